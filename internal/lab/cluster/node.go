package cluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/lab/proc"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A Node is one server, across all of its restarts.
type Node struct {
	ID      netconf.ID
	Address string // as listed in the network configuration
	Dir     string
	// Machine and Zone say where in its position the node runs.
	Machine, Zone int
	// File is written to disk at each Start, so a change to it, such as a route through a
	// proxy, takes effect at the next Start.
	File config.File
	// Binary, if set, is run in place of the cluster's program from the next Start.
	Binary string

	cluster *Cluster
	cert    tls.Certificate

	mu      sync.Mutex
	process *proc.Process // the latest, running or not
	earlier proc.Usage    // the usage of the earlier processes

	stats, earlierStats Traffic // of the latest and the earlier processes
}

// Config is the path of the node's file.
func (n *Node) Config() string { return filepath.Join(n.Dir, "node.toml") }

// Log is the path of the node's output.
func (n *Node) Log() string { return filepath.Join(n.Dir, "node.log") }

// Data is the folder that represents the node's disk.
func (n *Node) Data() string { return filepath.Join(n.Dir, "data") }

// Route makes the node reach a peer at another address from its next Start.
func (n *Node) Route(to netconf.ID, address string) {
	if n.File.Routes == nil {
		n.File.Routes = map[string]string{}
	}
	n.File.Routes[to.String()] = address
}

// crowdedHost is the size of a position from which no node can use more than two of one host's cores.
const crowdedHost = 64

func (n *Node) launch(args ...string) (*proc.Process, error) {
	if err := n.Save(); err != nil {
		return nil, err
	}
	cmd := n.command(cmp.Or(n.Binary, n.cluster.cfg.Binary), args...)
	if n.cluster.cfg.Machines >= crowdedHost {
		cmd.Env = append([]string{"GOMAXPROCS=2"}, cmd.Env...) // a later setting wins
	}
	cmd.Env = append(append(cmd.Env, os.Environ()...), n.cluster.cfg.Env...)
	var cores []int
	if each := n.cluster.cfg.Cores; each > 0 {
		cores = proc.Cores()[(n.ID.Position-1)*each:][:each]
	}
	return proc.Start(cmd, n.Log(), cores)
}

// Command runs an operator's command, with its output in the node's log.
func (n *Node) Command(ctx context.Context, args ...string) error {
	p, err := n.launch(args...)
	if err == nil {
		defer context.AfterFunc(ctx, p.Kill)()
		err = p.Wait()
	}
	if err != nil {
		return fmt.Errorf("%v: %q: %w", n.ID, args, err)
	}
	return nil
}

// Start runs the node on whatever its disk holds. It does not wait for Ready.
func (n *Node) Start() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process != nil && n.process.Running() {
		return fmt.Errorf("%v is already running", n.ID)
	}
	p, err := n.launch("node", n.Config())
	if err != nil {
		return fmt.Errorf("start %v: %w", n.ID, err)
	}

	n.earlier = n.usage()
	n.process = p
	n.earlierStats = n.earlierStats.Plus(n.stats)
	n.stats = Traffic{}

	go func() {
		<-p.Done()
		if !p.Killed() && !p.DiskFull() {
			select {
			case n.cluster.failed <- n.died(p):
			default:
			}
		}
	}()
	return nil
}

func (n *Node) died(p *proc.Process) error {
	if err := p.Wait(); err != nil {
		return fmt.Errorf("%v died: %w", n.ID, err)
	}
	return fmt.Errorf("%v stopped by itself; see %s", n.ID, n.Log())
}

func (n *Node) latest() (*proc.Process, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return nil, fmt.Errorf("%v was never started", n.ID)
	}
	return n.process, nil
}

// Ready waits until the node answers under its own certificate and, if it is a
// gateway, announces a round.
func (n *Node) Ready(ctx context.Context) error {
	p, err := n.latest()
	if err != nil {
		return err
	}
	for {
		if err = n.probe(ctx); err == nil {
			return nil
		}
		select {
		case <-p.Done():
			return n.died(p)
		case <-ctx.Done():
			return fmt.Errorf("%v is not ready (%v): %w; see %s", n.ID, err, ctx.Err(), n.Log())
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (n *Node) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	dialer := tls.Dialer{Config: n.cluster.Net.DialTLS(n.ID)}
	if n.ID.Role == netconf.Gateway {
		dialer.Config.NextProtos = []string{wire.ALPN}
	} else {
		dialer.Config.Certificates = []tls.Certificate{n.cert}
	}
	conn, err := dialer.DialContext(ctx, "tcp", n.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if n.ID.Role != netconf.Gateway {
		return nil
	}

	welcome, err := wire.Greet(conn, n.cluster.Net.RoundAt(time.Now()))
	if err == nil && !welcome.HasKeys {
		err = errors.New(welcome.Status.String())
	}
	if err != nil {
		return fmt.Errorf("no round is announced: %w", err)
	}
	return nil
}

// Kill crashes the node, if it runs, and waits until it is gone. Writes that
// the node had not synced survive.
func (n *Node) Kill() {
	if p, err := n.latest(); err == nil {
		p.Kill()
	}
}

// Pause freezes the node. Its peers get no reset, only silence.
func (n *Node) Pause() error { return n.signal((*proc.Process).Pause) }

// Resume undoes Pause.
func (n *Node) Resume() error { return n.signal((*proc.Process).Resume) }

func (n *Node) signal(send func(*proc.Process) error) error {
	p, err := n.latest()
	if err != nil {
		return err
	}
	return send(p)
}

// Usage is the CPU time of all the node's runs, and the largest of their peaks.
func (n *Node) Usage() proc.Usage {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.usage()
}

func (n *Node) usage() proc.Usage {
	if n.process == nil {
		return proc.Usage{}
	}
	u := n.process.Usage()
	return proc.Usage{CPU: n.earlier.CPU + u.CPU, PeakRSS: max(n.earlier.PeakRSS, u.PeakRSS)}
}
