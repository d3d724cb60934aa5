// Package ledger keeps a position's write-once records on three or five embedded etcd members.
//
// A record that Put or Wait has returned is on a majority of the disks and never changes. Forget raises a
// low-water mark: the records of earlier rounds are deleted, and can never be written again.
// Only the records of commits are kept for longer (commits.go).
// This holds through any number of crashes, pauses and partitions, provided that only a minority
// at a time comes back with old, empty or damaged disks, or one zone's disks are lost and one other is old.
// Without a safe quorum, calls block.
//
// The cost is that a replica cannot tell whether its own disk is old, so after a restart it
// needs a running majority of the replicas, or else valid disks at all of three or four of five, before it
// takes part. With fewer it needs the operator. rules.go explains why.
package ledger

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Config describes one replica. Cluster must be the same on all of them, for the ledger's life.
type Config struct {
	Dir     string       // this replica's ledger folder; may be missing, empty or old
	Self    int          // this replica's index
	Cluster string       // names the network and the position
	Node    *config.Node // for certificates and addresses, which may change

	// Call is an authenticated RPC that reaches that peer's Serve. It must obey ctx.
	Call func(ctx context.Context, peer int, req []byte) ([]byte, error)
	// CallWorker, if set, lets a new ledger ask the workers about earlier rounds. It must obey ctx.
	CallWorker func(ctx context.Context, call rpc.Call) ([]byte, error)
	// AwaitSuspicion returns true once the node's failure detector suspects a peer, or false when ctx ends.
	AwaitSuspicion func(ctx context.Context, peer int) bool
	Log            *slog.Logger
}

func (c Config) openRound() uint64 { return c.Node.Net.RoundAt(time.Now()) }

// A Ledger is one replica's handle on the records. Its methods are safe for concurrent use.
type Ledger struct {
	cfg         Config
	address     string // this replica's address in the network configuration, when it started
	process     string // see status
	measureDisk func() (time.Duration, error)
	syncPath    func(path string) error
	peerWaits   chan struct{} // signalled when a peer that is not running asks for our status
	awaited     atomic.Bool   // set then too; see watchDisk
	probing     durable.Stall // see watchDisk
	answered    sync.Map      // by replica, the time.Time of the last response from its peer port
	damaged     bool          // the disk counts as lost until etcd has started afresh; only Run uses it
	confirmed   []string      // the addresses, if all replicas confirmed them as this one started first; only Run writes it

	mu         sync.Mutex
	status     status
	vouched    []string             // see status
	needs      health.LedgerCommand // see Needs
	offer      *offer               // nil once the import is complete
	member     *member              // the running etcd, if any
	joined     bool                 // member has caught up, and the view follows it
	lastQuorum time.Time            // when member last heard from a majority

	// These fields are the view: a local copy of committed state, which may lag.
	lowWater uint64 // earlier rounds are deleted; see Forget
	records  map[name][]byte
	closed   uint64       // earlier rounds are read-only; see Close
	keptFrom uint64       // earlier rounds' commits are deleted unless spared, or were imported from an earlier ledger
	commits  []uint64     // the rounds that have an outcome record, in order
	empty    []uint64     // those of them that had no onion
	aborts   record.Spans // rounds before keptFrom that aborted
	epochs   []byte       // see epochs.go

	proposed map[name]bool // records that some Put is proposing now
	changed  chan struct{} // closed and replaced when any of the above changes
}

// New checks the configuration. Nothing starts before Run.
func New(cfg Config) (*Ledger, error) {
	if cfg.Dir == "" || cfg.Cluster == "" || cfg.Node == nil || cfg.Call == nil || cfg.AwaitSuspicion == nil {
		return nil, errors.New("ledger: Dir, Cluster, Node, Call and AwaitSuspicion must all be set")
	}
	peers := cfg.peers()
	if cfg.Self < 0 || cfg.Self >= len(peers) {
		return nil, fmt.Errorf("ledger: replica index %d is not between 0 and %d", cfg.Self, len(peers)-1)
	}
	for i, addr := range peers {
		if slices.Contains(peers[:i], addr) {
			return nil, fmt.Errorf("ledger: two replicas share the address %s; give each its own", addr)
		}
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	return &Ledger{
		cfg:         cfg,
		address:     peers[cfg.Self],
		process:     rand.Text(),
		measureDisk: func() (time.Duration, error) { return timeSync(cfg.Dir) },
		syncPath:    syncPath,
		peerWaits:   make(chan struct{}, 1),
		records:     map[name][]byte{},
		proposed:    map[name]bool{},
		changed:     make(chan struct{}),
	}, nil
}

// Healthy reports whether this replica has joined and was recently in touch with a majority.
func (l *Ledger) Healthy() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.joined && time.Since(l.lastQuorum) < healthyFor
}

// Leads reports whether this replica believes that it is etcd's leader.
func (l *Ledger) Leads() bool { return l.ownStatus().Leader }

// update runs f under the lock and wakes everyone who waits for a change.
func (l *Ledger) update(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
	close(l.changed)
	l.changed = make(chan struct{})
}

// await blocks until ready, which runs under the lock, returns true.
func (l *Ledger) await(ctx context.Context, ready func() bool) error {
	for {
		l.mu.Lock()
		ok, changed := ready(), l.changed
		l.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
