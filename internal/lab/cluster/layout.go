package cluster

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/config"
	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/onion"
)

// MaxConnections is the most clients of one gateway or load process. It leaves
// room under a limit of 20,000 open files.
const MaxConnections = 18_000

// MinMachines is the smallest position that can lose a machine and still keep
// two copies of everything.
const MinMachines = 3

// Config says what to lay out.
type Config struct {
	Binary string   // the deaddrop program
	Dir    string   // an empty folder for every node's keys, state and log
	Env    []string // added to each node's environment

	Period   time.Duration
	Noise    int
	Clients  int // sizes the network's capacity and its gateways
	Machines int // a position; MinMachines if zero
	Shards   int // a position; one a machine if zero
	Cores    int // a position, shared with no other; if zero, all share all

	// Lead is the time from New until the intake of round 1 opens. The nodes
	// need not be up by then: they open any round whose deadline is still ahead.
	Lead time.Duration
	// Played, if not zero, is a number of gateways that get keys and a folder
	// but no process, for the caller to play. There are then no others.
	Played int
	// Address, if set, hands out a machine's next address in place of one on
	// loopback. Each machine of position 1 then gets as many gateways as any other.
	Address func(position, machine int) string
}

// gateways is enough to hold every client while the fullest machine is down.
func (c Config) gateways() int {
	if c.Played > 0 {
		return c.Played
	}
	n := 2
	for (n-(n+c.Machines-1)/c.Machines)*MaxConnections < c.Clients || c.Address != nil && n%c.Machines != 0 {
		n++
	}
	return n
}

// New makes three organisations' keys, their signed description and a folder
// for each node. It starts nothing. The caller must call Stop.
func New(cfg Config) (c *Cluster, err error) {
	cfg.Machines = cmp.Or(cfg.Machines, MinMachines)
	if cfg.Machines < MinMachines || cfg.Machines > onion.MaxShards {
		return nil, fmt.Errorf("machines must be between %d and %d", MinMachines, onion.MaxShards)
	}
	if have := len(proc.Cores()); cfg.Cores*onion.Positions > have {
		return nil, fmt.Errorf("cannot give each position %d cores: this system can set aside %d in all", cfg.Cores, have)
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return nil, err
	}
	c = &Cluster{cfg: cfg, nodes: map[network.ID]*Node{}, failed: make(chan error, 1)}
	c.NetworkFile = filepath.Join(cfg.Dir, "network.toml")
	if err := c.layOut(); err != nil {
		c.Stop()
		return nil, fmt.Errorf("lay out the cluster: %w", err)
	}
	return c, nil
}

func (c *Cluster) layOut() error {
	d, err := c.describe()
	if err != nil {
		return err
	}
	if c.Net, c.Founders, err = network.Found(d, time.Now()); err != nil {
		return err
	}
	if err := os.WriteFile(c.NetworkFile, c.Net.Text(), 0o644); err != nil {
		return err
	}
	for p := 1; p <= onion.Positions; p++ {
		if c.operators[p-1], err = c.Connect(network.ID{Position: p, Role: network.Operator}); err != nil {
			return err
		}
		for _, role := range []network.Role{network.Replica, network.Worker, network.Gateway} {
			for _, id := range c.Net.All(p, role) {
				if err := c.add(id); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func (c *Cluster) describe() (d network.Description, err error) {
	address := func(position, index int) (a string) {
		if c.cfg.Address != nil {
			return c.cfg.Address(position, index%c.cfg.Machines)
		}
		if err == nil {
			a, err = c.ports.take()
		}
		return a
	}
	d = network.Description{
		Name:    "trial",
		Genesis: time.Now().Add(c.cfg.Lead).Round(time.Millisecond),
		Period:  c.cfg.Period,
		Noise:   c.cfg.Noise,
		// Resends count, and people may join a trial's crowd.
		Capacity:  c.cfg.Clients + c.cfg.Clients/2 + 1000,
		Positions: make([]network.Position, onion.Positions),
	}
	for i := range d.Positions {
		p := &d.Positions[i]
		p.Shards = cmp.Or(c.cfg.Shards, c.cfg.Machines)
		for k := range network.Replicas {
			p.Replicas = append(p.Replicas, network.Node{Address: address(i+1, k), Ledger: address(i+1, k)})
		}
		for k := range c.cfg.Machines {
			p.Workers = append(p.Workers, network.Node{Address: address(i+1, k)})
		}
	}
	for k := range c.cfg.gateways() {
		a := address(1, k)
		// Clients tell by the host which gateways fail together. Other systems have
		// only one loopback address.
		if m := k % c.cfg.Machines; c.cfg.Address == nil && runtime.GOOS == "linux" {
			a = strings.Replace(a, "127.0.0.1", fmt.Sprintf("127.3.%d.%d", m/250, m%250+1), 1)
		}
		d.Positions[0].Gateways = append(d.Positions[0].Gateways, network.Node{Address: a})
	}
	return d, err
}

func (c *Cluster) add(id network.ID) (err error) {
	listed, _ := c.Net.Node(id)
	n := &Node{ID: id, Address: listed.Address, Dir: filepath.Join(c.cfg.Dir, id.String()), cluster: c}
	n.File.Network = filepath.Join("..", filepath.Base(c.NetworkFile))
	if id.Role != network.Gateway {
		n.File.Data = "data"
	}
	if n.cert, err = c.Identity(id); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Join(n.Dir, n.File.Data), 0o700); err != nil {
		return err
	}
	c.nodes[id] = n
	if id.Role != network.Gateway || c.cfg.Played == 0 {
		c.servers = append(c.servers, n)
	}
	return n.write()
}

func (n *Node) write() error {
	var signing ed25519.PrivateKey
	if n.ID.Role == network.Replica {
		signing = n.cluster.Founders.SigningKeys[n.ID.Position-1]
	}
	_, err := config.Write(n.Dir, n.File, n.cert, signing)
	return err
}
