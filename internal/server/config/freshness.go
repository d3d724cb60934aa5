package config

// This file alone decides whether a node's configuration is stale, and what a node
// with a stale configuration may do.
//
// An operator's publication succeeds once a majority of its replicas have stored it, so
// any majority includes one that has every edition and revocation. A node that
// starts may have lost its disk, and could then trust a revoked key. So it is stale
// until a majority of its position's replicas have answered. An attacker could also cut a
// running node off from updates, so before each round it needs a majority of recent answers.
// A gateway passes records on at any time, so without those it believes none about a later round.

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// freshFor is how long an answer counts as recent, from when it was requested.
const freshFor = 10 * time.Second

// freshness is what a node knows about the age of its configuration. The zero value is
// not stale, which suits tools that serve nobody.
type freshness struct {
	stale atomic.Bool

	mu     sync.Mutex
	synced map[netconf.ID]syncResult // the latest from each of the position's replicas
}

type syncResult struct {
	requested time.Time
	peerStale bool
}

// MarkStale must be called before a server serves or makes any call.
func (n *Node) MarkStale() { n.freshness.stale.Store(true) }

// IgnoreStaleness lets a diagnostic tool call every peer while the replicas are down.
// A server must never call it.
func (n *Node) IgnoreStaleness() { n.freshness.stale.Store(false) }

// Stale reports whether the node may have missed an edition or a revocation before it started.
func (n *Node) Stale() bool { return n.freshness.stale.Load() }

// MayDial reports whether the node may connect to a peer. While it is stale, it may
// connect only to the replicas that can bring it up to date. Package configsync also reads the
// gateways' public greeting then, as an anonymous client.
func (n *Node) MayDial(to netconf.ID) bool {
	return !n.Stale() || (to.Position == n.ID.Position && to.Role == netconf.Replica)
}

// MayServe reports whether the node may answer a caller. While it is stale, it answers only
// operators, and requests for public data, which a revoked node is allowed to have.
func (n *Node) MayServe(from netconf.ID, public bool) bool {
	return !n.Stale() || public || from.Role == netconf.Operator
}

// RecordSync notes that the node has applied everything that a replica held at the
// time of a request. peerStale says whether that replica was itself stale.
func (n *Node) RecordSync(from netconf.ID, requested time.Time, peerStale bool) {
	if from.Position != n.ID.Position {
		return
	}
	// A replica needs a majority without itself, so it can count stale ones.
	// Otherwise replicas that start together would wait for each other for ever.
	if peerStale && n.ID.Role != netconf.Replica {
		return
	}

	f := &n.freshness
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.synced == nil {
		f.synced = map[netconf.ID]syncResult{}
	}
	f.synced[from] = syncResult{requested, peerStale}
	if len(f.synced) >= n.Net.Majority(n.ID.Position) {
		f.stale.Store(false)
	}
}

// Fresh reports whether the node has all that its position published until freshFor ago.
func (n *Node) Fresh() bool {
	f := &n.freshness
	f.mu.Lock()
	defer f.mu.Unlock()

	recent := 0
	current := 0 // the recent answers from replicas that were not stale
	for _, result := range f.synced {
		if time.Since(result.requested) >= freshFor {
			continue
		}
		recent++
		if !result.peerStale {
			current++
		}
	}

	// A replica counts itself too, if the others that it counts are not stale. That is safe
	// even if it has been revoked: a publication never counts a revoked replica.
	if n.ID.Role == netconf.Replica {
		current++
	}
	return max(recent, current) >= n.Net.Majority(n.ID.Position) && !n.Stale()
}

// CutOffFor is zero while the node is fresh. Otherwise it is the age of the newest answers that make
// a majority of the replicas. The node may have missed any revocation from that time.
// It is also zero until a majority has answered at all, which is for Stale to say.
func (n *Node) CutOffFor() time.Duration {
	if n.Fresh() {
		return 0
	}
	f := &n.freshness
	f.mu.Lock()
	defer f.mu.Unlock()

	var ages []time.Duration
	for _, result := range f.synced {
		ages = append(ages, time.Since(result.requested))
	}
	slices.Sort(ages)
	if majority := n.Net.Majority(n.ID.Position); len(ages) >= majority {
		return ages[majority-1]
	}
	return 0
}
