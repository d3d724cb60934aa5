// Package worker computes and serves the pieces of a round.
//
// Pieces are immutable and pulled. A worker computes any piece that it is asked
// for, once, pulling what that piece needs in turn (pieces.go), so a stand-in
// needs no orders: being asked is its order. Demand starts at position 1's
// replicas, which ask for the replies to be kept, and runs down the chain and
// back before the deadline, so every request is waiting when its data appears.
//
// A worker holds a round's secret in memory only, until the round ends. Workers
// of position 1 also hold intake shards (intake.go), keep replies (tables.go) and
// boards (boards.go) on disk, and fetch back what they have lost (reconcile.go).
package worker

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/clock"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Config is everything that a worker touches.
type Config struct {
	Net      *netconf.Network
	Self     netconf.ID
	Client   *rpc.Client
	Disk     durable.Folder
	Boot     uint64 // random, and new each time the process starts
	Log      *slog.Logger
	Recorder *health.Recorder // may be nil
	// CatchUp, if set, returns once Net has what the replicas knew just now.
	CatchUp func(context.Context)
	// BoardRoom is the most bytes of boards to keep; boardstore.DefaultRoom if zero.
	BoardRoom int64
}

// A Worker serves calls from New on, and answers them while Run runs.
type Worker struct {
	Config
	*rpc.Mux
	clock     *clock.Clock
	replicas  *replicaclient.Client
	shelf     *boardstore.Store
	started   time.Time
	backlog   *backlog
	lastPeel  atomic.Int64 // how long the last shard took, as a time.Duration
	lastShard atomic.Int64 // how many onions the last intake shard had

	mu     sync.Mutex
	rounds map[uint64]*round
}

// New sets up a worker's routes. Cells go only to the position's own workers,
// output only to the next position, replies only to the previous one, and the
// board's parts only to the first.
func New(cfg Config) *Worker {
	p := cfg.Self.Position
	w := &Worker{Config: cfg, clock: clock.New(cfg.Net, p, cfg.Client), replicas: replicaclient.New(cfg.Net, p, cfg.Client), rounds: map[uint64]*round{}}
	w.shelf = boardstore.New(cfg.Disk, cmp.Or(cfg.BoardRoom, boardstore.DefaultRoom))
	w.backlog = newBacklog(cfg.Net.Schedule)
	group := func(position int, role netconf.Role) rpc.Group { return rpc.Group{Position: position, Role: role} }
	workers, replicas, gateways := group(p, netconf.Worker), group(p, netconf.Replica), group(p, netconf.Gateway)

	mux := rpc.NewMux(p, cfg.Client)
	mux.Handle("/cell/{round}/{i}/{j}", 0, w.noted(health.Scattered, w.piece(ofShard, (*round).serveCell)), workers)
	mux.Handle("/back/{round}/{i}/{j}", 0, w.noted(health.Returned, w.piece(ofBucket, (*round).serveBackCell)), workers)
	if p < onion.Positions {
		mux.Handle("/output/{round}/{j}", keysHashSize, w.noted(health.Forwarded, w.piece(ofBucket, underSameKeys((*round).serveOutput))), group(p+1, netconf.Worker))
	} else {
		mux.Handle("/board/{round}/{j}", keysHashSize, w.piece(ofBucket, underSameKeys((*round).servePart)), group(1, netconf.Worker))
	}
	if p > 1 {
		mux.Handle("/reply/{round}/{i}", keysHashSize, w.noted(health.Replied, w.piece(ofShard, underSameKeys((*round).serveReplies))), group(p-1, netconf.Worker))
		mux.Handle("/received/{round}/{i}", 0, w.piece(ofShard, (*round).serveReceived), replicas)
	} else {
		mux.Handle("/ping", 0, func(context.Context, rpc.Request) ([]byte, error) { return nil, nil }, gateways)
		mux.Handle("/boot", 0, w.serveBoot, replicas)
		mux.Handle("/append/{round}/{i}", intake.MaxBatch*onion.Size, w.held((*round).serveAppend), gateways)
		mux.Handle("/copy/{round}/{i}/{j}", intake.MaxBacklog*onion.Size, w.held((*round).serveCopy), workers)
		mux.Handle("/seal/{round}/{i}", 0, w.held((*round).serveSeal), replicas, workers)
		mux.Handle("/onions/{round}/{i}/{j}", 0, w.held((*round).serveOnions), workers)
		mux.Handle("/table/{round}/{i}", 0, w.piece(ofShard, (*round).serveTable), workers)
		mux.Handle("/keep/{round}/{i}", 0, w.noted(health.Replied, w.piece(ofKeeper, (*round).serveKeep)), replicas)
		mux.Handle("/kept/{round}/{i}", 0, w.serveKept, workers)
		mux.Handle("/lookup/{round}/{i}", intake.MaxLookup*intake.IDSize, w.serveLookup, gateways)
		mux.Handle("/leaf/{round}/{i}/{j}", 0, w.serveLeaf, gateways)
		mux.Handle("/page/{round}/{i}", 0, w.servePage, workers)
		mux.Handle("/ended/{round}", 0, w.serveEnded, workers, gateways)
		mux.Handle("/shelf", 0, w.serveShelf, workers)
	}
	w.Mux, w.started = mux, time.Now()
	w.Recorder.SetServer(w.clock.Now, w.report)
	cfg.Client.Shortcut(cfg.Self, mux)
	return w
}

// Run takes part in rounds until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	wg.Go(func() { w.clock.Run(ctx) })
	if w.Self.Position == 1 {
		wg.Go(func() { w.reconcile(ctx) })
	}
	begin := func(number uint64) time.Time { return w.Net.Opens(number).Add(-w.Net.Period / 4) }
	w.clock.EachRound(ctx, begin, w.runRound)
}

func (w *Worker) runRound(ctx context.Context, number uint64) {
	if w.CatchUp != nil { // or it might serve a revoked worker, or believe a revoked replica
		w.CatchUp(ctx)
	}
	r := newRound(ctx, w, number)
	w.mu.Lock()
	w.rounds[number] = r
	w.mu.Unlock()

	r.run()
	r.erase()
	r.over.Store(true)
	select {
	case w.backlog.wake <- struct{}{}:
	default:
	}
	<-ctx.Done() // until the cutoff, lookups are answered from memory

	w.mu.Lock()
	delete(w.rounds, number)
	w.mu.Unlock()
	if w.Self.Position == 1 {
		w.sweep()
		w.sweepShelf()
	}
}

// sweep removes what is of no more use once a round has passed its cutoff.
func (w *Worker) sweep() {
	now := w.clock.Now()
	err := errors.Join(
		durable.Sweep(w.Disk, intakeFile, func(r uint64) bool { return !now.Before(w.Net.Cutoff(r)) }, w.Disk.Remove),
		durable.Sweep(w.Disk, repliesFile, func(r uint64) bool { return r+1 < w.Net.Oldest(now) }, w.Disk.Remove),
	)
	if err != nil {
		w.Log.Warn("could not remove old files", "err", err)
	}
}

// round finds a round that this worker's own schedule has begun. No caller can
// begin one.
func (w *Worker) round(number uint64) (*round, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if r := w.rounds[number]; r != nil {
		return r, nil
	}
	if number < w.Net.RoundAt(w.clock.Now()) {
		return nil, rpc.ErrGone
	}
	return nil, rpc.ErrEarly
}

// A duty is what a worker takes on by serving a piece.
type duty string

const (
	ofShard  duty = "shard"
	ofBucket duty = "bucket"
	ofKeeper duty = "keeper"
)

// maxLoad is how many times its fair share of each duty a worker takes on in a
// round. Without it, a corrupt neighbour could have each hold the whole batch.
const maxLoad = 5

// A pieceHandler serves one piece of a round.
type pieceHandler func(*round, context.Context, mix.Shape, rpc.Request) ([]byte, error)

// piece serves a route from the round's Start on. It holds an early caller
// rather than refuse it, which would send it on to every other worker.
func (w *Worker) piece(d duty, serve pieceHandler) rpc.Handler {
	return func(ctx context.Context, req rpc.Request) ([]byte, error) {
		r, err := w.round(req.Round)
		if err != nil {
			return nil, err
		}
		if err := w.clock.SleepUntil(ctx, w.Net.Start(req.Round)); err != nil {
			return nil, err
		}
		shape, err := r.shape().wait(ctx)
		if err != nil {
			return nil, err
		}
		if req.I >= shape.Shards || req.J >= shape.Buckets {
			return nil, rpc.ErrBadRequest
		}
		index, among := req.I, shape.Shards
		if d == ofBucket {
			index, among = req.J, shape.Buckets
		}
		if !r.takeOn(d, index, maxLoad*(1+(among-1)/len(r.edition.Serving(w.Self.Position, netconf.Worker)))) {
			return nil, rpc.ErrUnavailable
		}
		return serve(r, ctx, shape, req)
	}
}
