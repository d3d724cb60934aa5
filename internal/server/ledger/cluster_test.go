package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

const (
	replicas = netconf.MinReplicas // where a test does not choose

	patience = 60 * time.Second // for things that must happen, on a busy machine
	quiet    = 3 * time.Second  // for things that must not: longer than an election
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var nextPort atomic.Int32

// freeAddress must stay free while its replica is stopped. So it avoids the ephemeral ports, and where
// the system allows it, uses a loopback address that belongs to this process alone.
func freeAddress(t testing.TB) string {
	pid := os.Getpid()
	own := net.IPv4(127, byte(pid>>16)|0x80, byte(pid>>8), byte(pid))
	for range 1000 {
		port := 2000 + nextPort.Add(1)%6000
		for _, host := range []string{own.String(), "127.0.0.1"} {
			if l, err := net.Listen("tcp", fmt.Sprint(host, ":", port)); err == nil {
				l.Close()
				return l.Addr().String()
			}
		}
	}
	t.Fatal("no free port")
	return ""
}

// A cluster is three or five real etcd members on loopback.
type cluster struct {
	t          testing.TB
	all        []int // the replicas' indexes
	founders   *nt.Founders
	issuer     *netconf.Issuer
	cfg        [netconf.MaxReplicas]Config
	slow       [netconf.MaxReplicas]atomic.Bool // the disk probe reports a slow disk
	fast       [netconf.MaxReplicas]atomic.Bool // it reports a fast one, whatever the machine's disk does
	suspicious [netconf.MaxReplicas]atomic.Bool // the failure detector suspects everyone

	mu    sync.Mutex
	nodes [netconf.MaxReplicas]*node
}

type node struct {
	*Ledger
	ctx    context.Context // ends when the node is stopped
	cancel context.CancelFunc
	done   chan error
}

// newCluster makes three empty folders, and starts nothing.
func newCluster(t testing.TB) *cluster { return newClusterOf(t, replicas) }

// newClusterOf puts each replica in a zone of its own, unless zones names them.
func newClusterOf(t testing.TB, size int, zones ...string) *cluster {
	n, founders := nt.Found(func(d *netconf.Configuration) {
		if size == netconf.MaxReplicas {
			nt.FiveReplicas(d)
		}
		for i := range size {
			d.Positions[0].Replicas[i].Ledger = freeAddress(t)
		}
		for i, zone := range zones {
			d.Positions[0].Replicas[i].Zone = zone
		}
	})
	c := &cluster{t: t, founders: founders, issuer: nt.Must(founders.Authorities[0].Delegate(time.Now(), netconf.IssuerLife))}
	for i := range size {
		c.all = append(c.all, i)
		c.cfg[i] = Config{
			Dir: filepath.Join(t.TempDir(), "ledger"), Self: i, Node: c.enrol(i, n.Text()), Cluster: t.Name(),
			Log: slog.New(slog.NewTextHandler(t.Output(), nil)).With("replica", i),
			Call: func(ctx context.Context, peer int, req []byte) ([]byte, error) {
				if n := c.node(peer); n != nil {
					return n.Serve(ctx, i, req)
				}
				return nil, errors.New("down")
			},
			AwaitSuspicion: func(ctx context.Context, peer int) bool {
				for sleep.For(ctx, 10*time.Millisecond) {
					if c.suspicious[i].Load() {
						// All suspect at the same moment, which drifts against Raft's heartbeats.
						return sleep.UntilTick(ctx, 1237*time.Millisecond)
					}
					if c.node(peer) == nil {
						return true
					}
				}
				return false
			},
		}
	}
	t.Cleanup(func() { c.stop(c.all...) })
	return c
}

// enrol gives a replica a new key, and files of its own.
func (c *cluster) enrol(i int, configuration []byte) *config.Node {
	dir := c.t.TempDir()
	check(c.t, os.WriteFile(filepath.Join(dir, "network.toml"), configuration, 0o600))
	cert := nt.Must(c.issuer.Issue(netconf.ID{Position: 1, Role: netconf.Replica, Index: i}, time.Now(), time.Hour))
	return nt.Must(config.Load(nt.WriteNode(dir, "network.toml", ".", cert, c.founders.SigningKeys[0])))
}

// bootCluster starts a new ledger and waits for all three to join.
func bootCluster(t testing.TB) *cluster { return bootClusterOf(t, replicas) }

func bootClusterOf(t testing.TB, size int, zones ...string) *cluster {
	c := newClusterOf(t, size, zones...)
	c.init(0, c.all...)
	c.start(c.all...)
	c.joined(c.all...)
	return c
}

func (c *cluster) init(lowWater uint64, which ...int) {
	for _, i := range which {
		check(c.t, Init(c.cfg[i].Dir, lowWater))
	}
}

func (c *cluster) node(i int) *node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i]
}

func (c *cluster) swap(i int, n *node) (old *node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	old, c.nodes[i] = c.nodes[i], n
	return old
}

func (c *cluster) start(which ...int) {
	for _, i := range which {
		l, err := New(c.cfg[i])
		check(c.t, err)
		measureDisk := l.measureDisk
		l.measureDisk = func() (time.Duration, error) {
			if c.slow[i].Load() {
				return time.Minute, nil
			}
			if c.fast[i].Load() {
				return 0, nil
			}
			return measureDisk()
		}
		n := &node{Ledger: l, done: make(chan error, 1)}
		n.ctx, n.cancel = context.WithCancel(context.Background())
		c.swap(i, n)
		go func() { n.done <- l.Run(n.ctx) }()
	}
}

func (c *cluster) stop(which ...int) {
	var stopping []*node
	for _, i := range which {
		if n := c.swap(i, nil); n != nil {
			n.cancel()
			stopping = append(stopping, n)
		}
	}
	for _, n := range stopping {
		if err := <-n.done; err != nil {
			c.t.Errorf("replica %d: %v", n.cfg.Self, err)
		}
	}
}

func (c *cluster) eventually(what string, ok func() bool) {
	c.t.Helper()
	for began := time.Now(); !ok(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > patience {
			c.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

func (c *cluster) joined(which ...int) {
	c.t.Helper()
	for _, i := range which {
		c.eventually(fmt.Sprintf("replica %d is healthy", i), c.node(i).Healthy)
	}
}

func (c *cluster) leader() (leader int) {
	c.t.Helper()
	c.eventually("there is a leader", func() bool {
		for leader = range c.all {
			if n := c.node(leader); n != nil && n.ownStatus().Leader {
				return true
			}
		}
		return false
	})
	return leader
}

// backup copies a stopped replica's folder.
func (c *cluster) backup(i int) string {
	dir := filepath.Join(c.t.TempDir(), "copy")
	check(c.t, os.MkdirAll(c.cfg[i].Dir, 0o700))
	check(c.t, os.CopyFS(dir, os.DirFS(c.cfg[i].Dir)))
	return dir
}

// restore gives a stopped replica an old disk, or with "" an empty one.
func (c *cluster) restore(i int, backup string) {
	check(c.t, os.RemoveAll(c.cfg[i].Dir))
	if backup != "" {
		check(c.t, os.CopyFS(c.cfg[i].Dir, os.DirFS(backup)))
	}
}

func (c *cluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), d)
	c.t.Cleanup(cancel)
	return ctx
}

// put offers value to replica i, and expects want to be the record.
func (c *cluster) put(i int, round uint64, value, want string) {
	c.t.Helper()
	if got, err := c.node(i).Put(c.within(patience), round, "plan", []byte(value)); err != nil || string(got) != want {
		c.t.Fatalf("replica %d, round %d: got %q, %v; want %q", i, round, got, err, want)
	}
}

// holds checks that no replica lets the record be replaced.
func (c *cluster) holds(round uint64, want string) {
	c.t.Helper()
	for i := range c.all {
		c.put(i, round, "a second draw", want)
	}
}

func (c *cluster) gone(round uint64) {
	c.t.Helper()
	for i := range c.all {
		_, putErr := c.node(i).Put(c.within(patience), round, "new kind", nil)
		_, waitErr := c.node(i).Wait(c.within(patience), round, "plan")
		if !errors.Is(putErr, ErrGone) || !errors.Is(waitErr, ErrGone) {
			c.t.Fatalf("replica %d, round %d: got %v and %v; want ErrGone", i, round, putErr, waitErr)
		}
	}
}

// stalls checks that none of these replicas answers for a round that it has not seen.
func (c *cluster) stalls(round uint64, which ...int) {
	ctx := c.within(quiet)
	var puts sync.WaitGroup
	for _, i := range which {
		puts.Go(func() {
			if got, err := c.node(i).Put(ctx, round, "plan", []byte("a second draw")); !errors.Is(err, context.DeadlineExceeded) {
				c.t.Errorf("replica %d answered %q, %v; it should stall", i, got, err)
			}
		})
	}
	puts.Wait()
}
