package rpc

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// If every worker pinged every other that it waits for, pings would grow with the square of their number.
// So one node's failure detector can give its findings to another's, which then need not ping those peers.

// FindingLife is how long an adopted finding stands. After that the detector goes by its own pings again.
const FindingLife = 1500 * time.Millisecond

// A Finding is what a failure detector knows of one peer.
type Finding struct {
	Suspected bool
	RoundTrip time.Duration // the slowest recent one
}

// Finding returns what this node's own pings show of a peer. It counts only silence as a reason for suspicion.
func (c *Client) Finding(id netconf.ID) Finding {
	d := c.detector
	silent, _ := d.verdict(id)

	d.mu.Lock()
	defer d.mu.Unlock()
	return Finding{Suspected: silent, RoundTrip: d.peer(id).roundTrip()}
}

// Adopt takes over what other nodes have found. Meanwhile hedged requests do not ping that peer,
// unless this node has its own reason to suspect it.
func (c *Client) Adopt(id netconf.ID, f Finding) {
	d := c.detector
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.peer(id)
	isNews := f.Suspected && !p.standing().Suspected
	p.judged = true
	p.adopted = f
	p.adoptedUntil = time.Now().Add(FindingLife)

	if isNews {
		for w := range p.watchers {
			w.notify()
		}
	}
}

// confirms reports whether a peer is suspected, and by more than this node's own pings if other nodes judge that peer for it.
func (d *detector) confirms(id netconf.ID) bool {
	silent, impaired := d.verdict(id)
	d.mu.Lock()
	defer d.mu.Unlock()
	return impaired || (silent && !d.peers[id].judged)
}

// Vouch puts off the next ping of a peer by d, unless the peer is watched by Watch or AwaitSuspicion.
func (c *Client) Vouch(id netconf.ID, d time.Duration) {
	c.detector.mu.Lock()
	defer c.detector.mu.Unlock()
	p := c.detector.peer(id)
	p.adopted = Finding{}
	p.adoptedUntil = time.Now().Add(d)
}

// WatchUnlessVouched is Watch without the pings of a peer that somebody vouches for.
func (c *Client) WatchUnlessVouched(ctx context.Context, id netconf.ID) {
	defer c.detector.watch(ctx, id, nil)()
	<-ctx.Done()
}

// standing returns the adopted finding, or the zero Finding if that has lapsed. The caller holds the detector's lock.
func (p *peerState) standing() Finding {
	if time.Now().Before(p.adoptedUntil) {
		return p.adopted
	}
	return Finding{}
}

// sharedPingSpacing replaces pingSpacing at a node that pings for others, so that up to 400 peers are all found at once.
const sharedPingSpacing = 500 * time.Microsecond

// PingWith is for a node that monitors a group of nodes for others. Its failure detector then sends
// the given call in place of each ping of that group.
func (c *Client) PingWith(group Group, call func(netconf.ID) Call) {
	d := c.detector
	d.mu.Lock()
	defer d.mu.Unlock()
	d.spacing = sharedPingSpacing
	d.ping = func(ctx context.Context, id netconf.ID) error {
		if (Group{id.Position, id.Role}) == group {
			return c.pingWith(ctx, call(id))
		}
		return c.ping(ctx, id)
	}
}
