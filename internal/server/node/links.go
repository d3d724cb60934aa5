package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const (
	linkInterval = time.Second
	probeTimeout = time.Second
	// cutAfter is longer than it takes to connect to a peer that has come back.
	cutAfter = 15 * time.Second
	// askAgainAfter is how long a node believes that the replicas reach it.
	askAgainAfter = 15 * time.Second
	// maxPingBacks is how many nodes of another position are asked to ping this one.
	maxPingBacks = 5
)

// A linkWatch tells a cut link from a dead peer by indirect probing, as SWIM does: it asks the replicas to ping
// the peers that this node misses. Only a cut link makes the node unready, or one dead worker would hold up
// every upgrade. It also has them ping the node itself, whose peers would take it for dead behind an inbound
// firewall, and it asks the other positions to do the same. Rounds make no use of the result.
type linkWatch struct {
	// self is this node, if the replicas keep connections to it. Otherwise it is empty.
	self []netconf.ID
	// missing lists the peers to which this node has no working connection.
	missing func() []netconf.ID
	// probe returns those that answer some replica. It reports false if no other replica could be asked.
	probe func(context.Context, []netconf.ID) ([]netconf.ID, bool)
	// uncalled lists the other positions that this node reaches, and that cannot reach it. Each is an ID with no role.
	uncalled func(context.Context) []netconf.ID

	cut atomic.Pointer[[]netconf.ID] // the far ends of the links that count as cut
}

// waiting gives no reason unless a link is cut, or the links have not been checked yet.
func (w *linkWatch) waiting() (reason string, cut []netconf.ID) {
	if w.cut.Load() == nil {
		return "a check of its links", nil
	}
	for _, id := range *w.cut.Load() {
		switch cut = append(cut, id); {
		case slices.Contains(w.self, id):
			reason = "a connection from a replica; check its address and its firewall"
		case id.Role == "":
			reason = fmt.Sprintf("a connection from position %d, which is up; check the firewalls and routes", id.Position)
		default:
			reason = fmt.Sprintf("its link to %v, which is up; check the firewalls and routes", id)
		}
	}
	return reason, cut
}

// run checks the links until ctx ends. It allows no cutAfter until they have been in order
// once, because a rolling restart would go on to the next node in that time.
func (w *linkWatch) run(ctx context.Context) {
	var patience time.Duration
	var reached time.Time // when a replica and the other positions last pinged this node
	since := map[netconf.ID]time.Time{}
	for ; ctx.Err() == nil; sleep.For(ctx, linkInterval) {
		var self []netconf.ID
		if time.Since(reached) >= askAgainAfter {
			self = w.self
		}
		up, asked := w.probe(ctx, slices.Concat(self, w.missing()))
		if !asked {
			continue
		}

		var cut []netconf.ID
		if len(self) > 0 {
			if cut = w.uncalled(ctx); !slices.Contains(up, self[0]) {
				cut = append(cut, self...)
			} else if len(cut) == 0 {
				reached = time.Now()
			}
		}
		cut = append(slices.DeleteFunc(w.missing(), func(id netconf.ID) bool { return !slices.Contains(up, id) }), cut...)
		maps.DeleteFunc(since, func(id netconf.ID, _ time.Time) bool { return !slices.Contains(cut, id) })
		if len(cut) == 0 {
			patience = cutAfter
		}

		cut = slices.DeleteFunc(cut, func(id netconf.ID) bool {
			since[id] = cmp.Or(since[id], time.Now())
			return time.Since(since[id]) < patience
		})
		w.cut.Store(&cut)
	}
}

// probe is for a linkWatch. It makes no call if there are no peers.
func (s server) probe(ctx context.Context, peers []netconf.ID) (up []netconf.ID, asked bool) {
	if len(peers) == 0 {
		return nil, true
	}
	request, err := json.Marshal(peers)
	if err != nil {
		return nil, false
	}

	ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
	defer cancel()
	replicas := s.cfg.Net.All(s.cfg.ID.Position, netconf.Replica)
	bodies, errs := s.client.BroadcastAll(ctx, api.Probe.Call(api.None{}, request).Each(replicas))
	for i, err := range errs {
		var answered []netconf.ID
		if err == nil && json.Unmarshal(bodies[i], &answered) == nil {
			up = append(up, answered...)
			asked = asked || replicas[i] != s.cfg.ID // a replica that is starting reaches nobody yet
		}
	}
	return up, asked
}

// uncalled is for a linkWatch. Its calls also show whether this node's idle connections still work.
func (s server) uncalled(ctx context.Context) (positions []netconf.ID) {
	for k, theirs := range s.foreignPeers() {
		theirs = slices.DeleteFunc(theirs, func(id netconf.ID) bool { return !s.client.IsConnected(id) })
		rand.Shuffle(len(theirs), func(a, b int) { theirs[a], theirs[b] = theirs[b], theirs[a] })
		failed := false
		for _, id := range theirs[:min(len(theirs), maxPingBacks)] {
			ctx, cancel := context.WithTimeout(ctx, 2*probeTimeout)
			answer, err := s.client.Do(ctx, api.PingBack.Call(api.None{}, nil).At(id))
			cancel()
			if _, refused := errors.AsType[rpc.Status](err); err == nil || refused {
				if failed = slices.Equal(answer, []byte{0}); !failed {
					break
				}
			}
		}
		if failed {
			positions = append(positions, netconf.ID{Position: k + 1})
		}
	}
	return positions
}

func (s server) servePingBack(ctx context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	if !slices.Contains(s.peers(), req.From) {
		return nil, rpc.ErrMissing
	}
	return []byte{byte(len(s.ping(ctx, []netconf.ID{req.From})))}, nil
}

func (s server) serveProbe(ctx context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	var wanted []netconf.ID
	if json.Unmarshal(req.Body, &wanted) != nil {
		return nil, rpc.ErrBadRequest
	}
	return json.Marshal(s.ping(ctx, wanted))
}

// ping returns the nodes that answer. It tries only peers to which this node is connected, so that no caller can make it dial.
func (s server) ping(ctx context.Context, wanted []netconf.ID) (up []netconf.ID) {
	peers := slices.DeleteFunc(s.peers(), func(id netconf.ID) bool {
		return id == s.cfg.ID || !slices.Contains(wanted, id) || !s.client.IsConnected(id)
	})
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, errs := s.client.BroadcastAll(ctx, rpc.Call{Path: rpc.PingPath}.Each(peers))
	for i, err := range errs {
		if err == nil || errors.Is(err, rpc.ErrImpaired) {
			up = append(up, peers[i])
		}
	}
	return up
}
