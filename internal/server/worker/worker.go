// Package worker mixes: it computes and serves the pieces of a round. It stores nothing on
// disk, and holds a round's secret in memory only until the round ends.
//
// Pieces are immutable, and are pulled by whoever needs them. A worker computes a piece
// that it is asked for, once, and pulls that piece's inputs in turn (pieces.go). A backup
// worker therefore needs no coordination: it simply gets asked. The requests for onions start
// at each worker's own shards (round.go), and those for replies at position 1's replicas. All are
// sent before the deadline, so every request is already waiting when its data appears.
//
// At position 1 the input comes from the uploads, and the replies must be stored. Package
// entry does both, behind the Store interface.
package worker

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Config is everything that a worker touches.
type Config struct {
	Net      *netconf.Network
	Self     netconf.ID
	Client   *rpc.Client
	Log      *slog.Logger
	Recorder *health.Recorder // may be nil
	// CatchUp, if set, returns once Net has what the replicas knew just now.
	CatchUp func(context.Context)
	// Sync, if set, keeps Net up to date. See package configsync.
	Sync replicaclient.Subscriber
	// Sleep, if set, replaces sleep.For in the worker's tests of itself.
	Sleep func(context.Context, time.Duration) bool
	// Multiply, if set, replaces onion.Rehearse in the worker's probe. It is called concurrently.
	Multiply func(points int)
	// Received, if set, counts what the machine's network interface has received, for the probe.
	Received func() (bytes, packets uint64)
	// Pool is the memory for rounds. If it is nil, New makes one on Go's heap.
	Pool *arena.Pool
	// OpenStore is called once by New, and only at position 1.
	OpenStore func(*Worker) Store
}

// A Store is the storage that runs beside a worker of position 1.
type Store interface {
	// Run does background work until ctx ends.
	Run(ctx context.Context)
	// Begin starts the store's own steps for a round.
	Begin(*Round) RoundStore
	// Sweep removes expired files. It is called at each round's cutoff.
	Sweep()
	// CaughtUp reports whether the disk holds every copy that it should, of the rounds before this
	// process started, and whether all its copies were intact when they were read, not too long ago.
	CaughtUp() bool
	// MayBeAsked reports whether the disk may hold a reply table or a page of a board, or other nodes must assume so.
	MayBeAsked() bool
}

// A RoundStore is a Store's part in one round.
type RoundStore interface {
	// Input returns the frozen onions of shard i.
	Input(i int) *Future[[]byte]
	// PeelEarly opens the onions of shard i as they are uploaded, until stop is closed. It returns
	// those that it then has in memory.
	PeelEarly(shard *mix.Shard, i int, stop <-chan struct{}) []byte
	// Ahead returns a guess at the start of that Input, if this worker has inherited the shard or its first log has failed.
	// It ends soon after the input record is logged, at the latest.
	Ahead(i int) *Future[[]byte]
	// DoneWithInput says that the mixing will not read that Input again.
	DoneWithInput(i int)
	// NewTable returns an empty reply table for shard i, and the place in it for the reply to each onion.
	// It may be called after DoneWithInput, from a step begun by Mixing.
	NewTable(i int) (table []byte, where func(k int) []byte, err error)
	// Stopped is called once all of the round's steps have stopped.
	Stopped()
}

// A Worker accepts calls from New on, and answers them while Run runs.
type Worker struct {
	Config
	*rpc.Mux
	Clock   *clock.Clock
	Records *replicaclient.Client

	store       Store // nil except at position 1
	started     time.Time
	tests       *selfTests
	bulletins   *replicaclient.Bulletins
	serveFiller api.Handler[int]

	lastRosters [onion.Positions]atomic.Pointer[record.Working]

	noiseBegun, noiseMade atomic.Int64 // these count shards

	mu     sync.Mutex
	rounds map[uint64]*Round
}

// New sets up a worker's endpoints.
func New(cfg Config) *Worker {
	if cfg.Sleep == nil {
		cfg.Sleep = sleep.For
	}
	if cfg.Multiply == nil {
		cfg.Multiply = onion.Rehearse
	}
	if cfg.Received == nil {
		cfg.Received = func() (bytes, packets uint64) { return 0, 0 }
	}
	if cfg.Pool == nil {
		cfg.Pool = new(arena.Pool)
	}
	p := cfg.Self.Position
	w := &Worker{
		Config:      cfg,
		Mux:         api.NewMux(p, cfg.Client),
		Clock:       clock.New(cfg.Net, p),
		Records:     replicaclient.New(cfg.Net, p, cfg.Client),
		started:     time.Now(),
		tests:       newSelfTests(cfg.Self),
		bulletins:   replicaclient.NewBulletins(cfg.Net, p),
		serveFiller: newFillerHandler(cfg.Net.Period),
		rounds:      map[uint64]*Round{},
	}

	api.Cell.Serve(w.Mux, Timed(w, health.Scattered, w.serveCell))
	api.Back.Serve(w.Mux, Timed(w, health.Returned, w.serveBackCell))
	api.Filler.Serve(w.Mux, w.serveFiller)
	api.Check.Serve(w.Mux, w.serveCheck)
	api.LinkTest.Serve(w.Mux, w.serveLinkTest)
	api.RollCall.Serve(w.Mux, w.serveRollCall)
	api.Probed.Serve(w.Mux, w.serveSpeed)
	api.Working.Serve(w.Mux, w.serveWorking)
	w.Mux.Impaired = w.notePing
	w.Mux.Bodies = cfg.Pool
	if p < onion.Positions {
		api.Output.Serve(w.Mux, Timed(w, health.Forwarded, w.serveOutput))
	} else {
		api.Board.Serve(w.Mux, w.serveBoardPart)
	}
	if p > 1 {
		api.Reply.Serve(w.Mux, Timed(w, health.Replied, w.serveReplies))
		api.Received.Serve(w.Mux, w.serveReceived)
	} else {
		api.EarlyCell.Serve(w.Mux, w.serveEarlyCell)
		w.store = cfg.OpenStore(w)
	}

	w.Recorder.SetServer(w.Clock.Now, w.report)
	cfg.Client.Shortcut(cfg.Self, w.Mux)
	return w
}

// Run takes part in rounds until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { w.Records.Poll(ctx, replicaclient.PollInterval, w.Clock.Read, w.Sync) })
	if w.CatchUp != nil {
		w.CatchUp(ctx) // otherwise the store might believe a revoked replica
	}
	wg.Go(func() { w.testSelf(ctx) })
	if w.store != nil {
		wg.Go(func() { w.store.Run(ctx) })
	}
	w.Clock.EachRound(ctx, w.Net.WorkerBegins, w.runRound)
}

func (w *Worker) runRound(ctx context.Context, number uint64) {
	// Without the latest revocations, it might serve a revoked worker or believe a revoked replica.
	if w.CatchUp != nil {
		w.CatchUp(ctx)
	}

	r := newRound(ctx, w, number)
	if w.store != nil {
		r.Store = w.store.Begin(r)
		defer w.store.Sweep()
	}
	w.mu.Lock()
	w.rounds[number] = r
	w.mu.Unlock()

	r.run()
	r.erase()
	go func() {
		w.Clock.SleepUntil(ctx, w.Net.Prepare(number+1))
		r.Lasting.Release()
	}()
	r.steps.Wait()
	if r.Store != nil {
		r.Store.Stopped()
	}
	<-ctx.Done() // until the cutoff, the store may answer from this round's state

	w.mu.Lock()
	delete(w.rounds, number)
	w.mu.Unlock()
}

// Round finds a round that this worker's own schedule has begun. No caller can begin one.
func (w *Worker) Round(number uint64) (*Round, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r := w.rounds[number]; r != nil {
		return r, nil
	}
	if number < w.Net.RoundAt(w.Clock.Now()) {
		return nil, rpc.ErrGone
	}
	return nil, rpc.ErrEarly
}
