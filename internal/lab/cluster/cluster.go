// Package cluster runs a whole network on one host. Each node is a separate process
// with its own keys, ports and folder. The package controls nodes only from outside,
// as an operator or a power cut would, and no node outlives the caller.
package cluster

import (
	"context"
	"crypto/tls"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/lab/machines"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/lab/webcert"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// startLimit is generous because twenty processes may share two busy cores.
const startLimit = 2 * time.Minute

// A Cluster is a network's nodes. Different nodes may be worked on concurrently.
type Cluster struct {
	Net         *netconf.Network
	NetworkFile string
	Operators   [onion.Positions]*operator.Operator

	cfg       Config
	ports     ports
	room      *machines.Room     // nil on loopback
	web       *webcert.Authority // nil without Config.WebSockets
	operators [onion.Positions]*rpc.Client
	failed    chan error

	mu      sync.Mutex
	nodes   map[netconf.ID]*Node
	servers []*Node
}

// Start runs every node for the first time. It returns once all of them answer
// and a round is announced, which takes all three ledgers.
func (c *Cluster) Start(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range c.Nodes() {
		group.Go(func() error {
			if n.ID.Role == netconf.Replica {
				if err := n.Command(ctx, "ledger", "init", n.Config()); err != nil {
					return err
				}
			}
			if err := n.Start(); err != nil {
				return err
			}
			return n.Ready(ctx)
		})
	}
	if c.cfg.ExternalGateways > 0 {
		group.Go(func() error { return c.announced(ctx) })
	}
	ready := make(chan error, 1)
	go func() { ready <- group.Wait() }()
	select {
	case err := <-ready:
		return err
	case err := <-c.failed: // a node that was ready may die while others wait for it
		cancel()
		<-ready
		return err
	}
}

// announced waits until a round is announced. It asks the replicas directly, because
// there is no gateway process to ask.
func (c *Cluster) announced(ctx context.Context) error {
	client, err := c.Connect(netconf.ID{Position: 1, Role: netconf.Gateway})
	if err != nil {
		return err
	}
	for asker := replicaclient.New(c.Net, 1, client); ctx.Err() == nil; {
		try, cancel := context.WithTimeout(ctx, time.Second)
		_, err := replicaclient.Get(try, asker, record.Announcement, c.Net.RoundAt(time.Now()))
		cancel()
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("no round is announced: %w; see the replicas' logs in %s", ctx.Err(), c.cfg.Dir)
}

// Stop kills every node and frees the ports and machines. The folders stay.
func (c *Cluster) Stop() {
	Kill(c.Nodes()...)
	c.ports.release()
	c.room.Close()
}

// Kill crashes several nodes at once, and waits until all are gone.
func Kill(nodes ...*Node) {
	var wg sync.WaitGroup
	for _, n := range nodes {
		wg.Go(n.Kill)
	}
	wg.Wait()
}

// Failed receives an error when a node ends without having been killed.
func (c *Cluster) Failed() <-chan error { return c.failed }

// Node returns nil for a node that the network does not list.
func (c *Cluster) Node(id netconf.ID) *Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[id]
}

// Nodes lists every node that has a process, which excludes external gateways. A node
// whose machine was replaced is listed twice.
func (c *Cluster) Nodes() []*Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.servers)
}

// Position lists the nodes of one position.
func (c *Cluster) Position(position int) []*Node {
	return slices.DeleteFunc(c.Nodes(), func(n *Node) bool { return n.ID.Position != position })
}

// Machine lists the nodes that fail together: at most one worker and one replica,
// and a share of the gateways.
func (c *Cluster) Machine(position, k int) []*Node {
	return slices.DeleteFunc(c.Position(position), func(n *Node) bool { return n.Machine != k })
}

// Zone lists the nodes of all the machines in one zone of a position.
func (c *Cluster) Zone(position, zone int) []*Node {
	return slices.DeleteFunc(c.Position(position), func(n *Node) bool { return n.Zone != zone })
}

// Identity issues a certificate under any name, so that a test can impersonate a node.
func (c *Cluster) Identity(id netconf.ID) (tls.Certificate, error) {
	issuer, err := c.Operators[id.Position-1].Issuer()
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("identity of %v: %w", id, err)
	}
	return issuer.Issue(id, time.Now(), certLife)
}

// Connect returns an RPC client that calls under any node's name.
func (c *Cluster) Connect(id netconf.ID) (*rpc.Client, error) {
	cert, err := c.Identity(id)
	if err != nil {
		return nil, err
	}
	return rpc.Connect(&config.Node{ID: id, Net: c.Net, TLS: cert}), nil
}

// Usage adds up what the nodes of some roles have cost since they first started.
func (c *Cluster) Usage(roles ...netconf.Role) (sum proc.Usage) {
	for _, n := range c.Nodes() {
		if slices.Contains(roles, n.ID.Role) {
			u := n.Usage()
			sum.CPU += u.CPU
			sum.PeakRSS += u.PeakRSS
		}
	}
	return sum
}

// SpareAddress is a loopback address that stays free until Stop, for a node that
// listens behind a proxy.
func (c *Cluster) SpareAddress() (string, error) { return c.ports.take() }
