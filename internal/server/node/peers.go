package node

import (
	"context"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// peersOf lists the nodes that a node may call in a round, with those of its own position first. It includes
// the nodes of editions that have not begun yet, and leaves out those that a stale node may not dial.
func peersOf(cfg *config.Node, neighbours *worker.Neighbours) []netconf.ID {
	self := cfg.ID
	if self.Role == netconf.Table { // it has no part in rounds
		return cfg.Net.All(self.Position, netconf.Replica)
	}
	peers := slices.Concat(cfg.Net.All(self.Position, netconf.Replica), cfg.Net.All(self.Position, netconf.Worker))
	for position := 1; position <= onion.Positions; position++ {
		if position != self.Position && self.Role != netconf.Gateway {
			peers = append(peers, cfg.Net.All(position, self.Role)...)
		}
	}
	if self.Role == netconf.Worker {
		peers = slices.Concat(cfg.Net.All(self.Position, netconf.Replica), neighbours.All(cfg.Net))
	}
	return slices.DeleteFunc(peers, func(id netconf.ID) bool { return !cfg.MayDial(id) })
}

// ownPeers lists the other replicas and workers of a node's own position.
func ownPeers(cfg *config.Node) []netconf.ID {
	own := slices.Concat(cfg.Net.All(cfg.ID.Position, netconf.Replica), cfg.Net.All(cfg.ID.Position, netconf.Worker))
	return slices.DeleteFunc(own, func(id netconf.ID) bool { return id == cfg.ID })
}

// unreached lists the ownPeers to which a node cannot connect.
func unreached(cfg *config.Node, client *rpc.Client) []netconf.ID {
	return slices.DeleteFunc(ownPeers(cfg), func(id netconf.ID) bool { return !client.CannotReach(id) })
}

// watchLinks makes the node's readiness depend on its links, until ctx ends. A replica passes the
// function that lists the ownPeers whose ledger's port is silent, and any other node passes nil.
func (s server) watchLinks(ctx context.Context, silentLedgers func() []netconf.ID) {
	w := &linkWatch{
		missing: func() []netconf.ID {
			var silent []netconf.ID
			if silentLedgers != nil {
				silent = silentLedgers()
			}
			missing := slices.DeleteFunc(ownPeers(s.cfg), func(id netconf.ID) bool { return s.client.IsConnected(id) && !slices.Contains(silent, id) })
			for _, theirs := range s.foreignPeers() { // the replicas can probe only other replicas
				if s.cfg.ID.Role == netconf.Replica && !slices.ContainsFunc(theirs, s.client.IsConnected) {
					missing = append(missing, theirs...)
				}
			}
			return missing
		},
		probe:    s.probe,
		uncalled: s.uncalled,
	}
	if s.cfg.ID.Role != netconf.Gateway {
		w.self = []netconf.ID{s.cfg.ID}
	}
	s.recorder.AddSource(func(r *health.Report) {
		var cut []netconf.ID
		r.Link, cut = w.waiting()
		r.Apart = slices.ContainsFunc(cut, func(id netconf.ID) bool { return id.Position != s.cfg.ID.Position })
	})
	go w.run(ctx)
}

// foreignPeers lists the peers in each other position.
func (s server) foreignPeers() (byPosition [onion.Positions][]netconf.ID) {
	for _, id := range s.peers() {
		if id.Position != s.cfg.ID.Position {
			byPosition[id.Position-1] = append(byPosition[id.Position-1], id)
		}
	}
	return byPosition
}
