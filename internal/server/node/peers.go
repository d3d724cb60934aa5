package node

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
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
