package cluster

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Leader asks a position's replicas, as its operator, which of them leads the ledger.
func (c *Cluster) Leader(ctx context.Context, position int) (replica int, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	calls := api.Leader.Call(api.None{}, nil).Each(c.Net.All(position, netconf.Replica))
	answers, err := c.operators[position-1].Broadcast(ctx, rpc.Broadcast{Calls: calls})
	if err != nil {
		return 0, false
	}
	return answers[0].Index, true
}

// Running reports whether the node's process is alive.
func (n *Node) Running() bool {
	p, err := n.latest()
	return err == nil && p.Running()
}

// Files is how many files and sockets the node has open, or 0 if that is unknown.
func (n *Node) Files() int {
	if p, err := n.latest(); err == nil {
		return p.Files()
	}
	return 0
}

// PID returns the ID of the node's latest process, or 0 if there is none.
func (n *Node) PID() int {
	if p, err := n.latest(); err == nil {
		return p.PID()
	}
	return 0
}

// FillDisk makes all of the running process's file writes fail, or succeed again. If
// the node exits while its disk is full, Failed does not report it.
func (n *Node) FillDisk(full bool) error {
	p, err := n.latest()
	if err != nil {
		return err
	}
	return p.FillDisk(full)
}
