package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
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
)

// A linkWatch tells a cut link from a dead peer by indirect probing, as SWIM does: it asks the replicas to ping
// the peers that this node misses. Only a cut link makes the node unready, or one dead worker would hold up
// every upgrade. It also has them ping the node itself, whose peers would take it for dead behind an inbound
// firewall. Rounds make no use of the result.
type linkWatch struct {
	// self is this node, if the replicas keep connections to it. Otherwise it is empty.
	self []netconf.ID
	// missing lists the peers to which this node has no working connection.
	missing func() []netconf.ID
	// probe returns those that answer some replica. It reports false if no other replica could be asked.
	probe func(context.Context, []netconf.ID) ([]netconf.ID, bool)

	verdict atomic.Pointer[string]
}

// waiting is empty unless a link is cut, or the links have not been checked yet.
func (w *linkWatch) waiting() string {
	if verdict := w.verdict.Load(); verdict != nil {
		return *verdict
	}
	return "a check of its links"
}

// run checks the links until ctx ends. It allows no cutAfter until they have been in order
// once, because a rolling restart would go on to the next node in that time.
func (w *linkWatch) run(ctx context.Context) {
	var patience time.Duration
	var reached time.Time // when a replica last pinged this node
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

		cut := slices.DeleteFunc(w.missing(), func(id netconf.ID) bool { return !slices.Contains(up, id) })
		for _, id := range self {
			if slices.Contains(up, id) {
				reached = time.Now()
			} else {
				cut = append(cut, id)
			}
		}
		maps.DeleteFunc(since, func(id netconf.ID, _ time.Time) bool { return !slices.Contains(cut, id) })
		if len(cut) == 0 {
			patience = cutAfter
		}

		var verdict string
		for _, id := range cut {
			if since[id].IsZero() {
				since[id] = time.Now()
			}
			switch {
			case time.Since(since[id]) < patience:
			case slices.Contains(self, id):
				verdict = "a connection from a replica; check its address and its firewall"
			default:
				verdict = fmt.Sprintf("its link to %v, which is up; check the firewalls and routes", id)
			}
		}
		w.verdict.Store(&verdict)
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

// serveProbe pings only the nodes to which this replica is connected, so that no caller can make it dial.
func (s server) serveProbe(ctx context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	var wanted []netconf.ID
	if json.Unmarshal(req.Body, &wanted) != nil {
		return nil, rpc.ErrBadRequest
	}
	peers := slices.DeleteFunc(ownPeers(s.cfg), func(id netconf.ID) bool { return !slices.Contains(wanted, id) || !s.client.IsConnected(id) })

	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, errs := s.client.BroadcastAll(ctx, rpc.Call{Path: rpc.PingPath}.Each(peers))
	var up []netconf.ID
	for i, err := range errs {
		if err == nil || errors.Is(err, rpc.ErrImpaired) {
			up = append(up, peers[i])
		}
	}
	return json.Marshal(up)
}
