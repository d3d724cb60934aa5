package worker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A position's cells wait for its slowest peel, and a machine's speed can change after any probe. So a worker that is
// still peeling has idle ones multiply for it (mix/backlog.go). That moves 32 bytes each way for an onion, where a backup
// worker fetches all of it again, and it makes no second version of any piece.

const (
	// helpers is how many workers one shard asks. Several chunks must be under way, since a slow worker is slow to see an answer.
	helpers = 6
	// helpAfter is how long a worker peels alone. One that keeps up with its input therefore never asks.
	helpAfter = 50 * time.Millisecond
)

// askForHelp is the mix.Shard.Help of shard i.
func (r *Round) askForHelp(i int, backlog *mix.Backlog) (stop func()) {
	ctx, cancel := context.WithCancel(r.Ctx)
	products := r.Pool.NewArena()
	var asking sync.WaitGroup
	asking.Go(func() {
		if !r.behind.Load() && !sleep.For(ctx, helpAfter) {
			return
		}
		r.behind.Store(true)
		// Until the input is logged, the links are needed for it.
		if _, err := r.inputRecord().Wait(ctx); err != nil {
			return
		}
		orders, err := r.orders(r.Self.Position).Wait(ctx)
		if err != nil {
			return
		}
		others := slices.DeleteFunc(slices.Clone(orders[i]), func(id netconf.ID) bool { return id == r.Self })
		for _, helper := range others[:min(len(others), helpers)] {
			asking.Go(func() { r.useHelper(ctx, helper, backlog, products) })
		}
	})

	return func() {
		cancel()
		asking.Wait()
		products.Release()
	}
}

// useHelper gives a helper one chunk after another, until a call fails. Its first call has no points, and waits until the helper is idle.
func (r *Round) useHelper(ctx context.Context, helper netconf.ID, backlog *mix.Backlog, into *arena.Arena) {
	multiply := func(points []byte) ([]byte, error) {
		call := api.Multiply.CallUpTo(len(points), r.Number, points).At(helper)
		call.Bulk = false // or it would wait behind a cell
		call.Memory = receiveCellsInto(into)
		return r.Client.Do(ctx, call)
	}
	if _, known := r.idlePeers.Load(helper); !known {
		if _, err := multiply(nil); err != nil {
			return
		}
		r.idlePeers.Store(helper, true)
	}
	for points, put := backlog.Take(); points != nil; points, put = backlog.Take() {
		products, err := multiply(points)
		if err != nil {
			return
		}
		put(products)
	}
}

// serveMultiply multiplies some points by the round key, which its callers may all have anyway.
func (w *Worker) serveMultiply(ctx context.Context, req rpc.Request, number uint64) ([]byte, error) {
	r, err := w.Round(number)
	if err != nil {
		return nil, err
	}
	if len(req.Body)%onion.KeySize != 0 {
		return nil, rpc.ErrBadRequest
	}
	if _, err := r.inputRecord().Wait(ctx); err != nil {
		return nil, err
	}
	mixer, err := r.mixer().Wait(ctx)
	if err != nil {
		return nil, err
	}
	if len(req.Body) == 0 {
		return nil, r.occupation.awaitIdle(ctx)
	}

	if !r.joinMixing() {
		return nil, rpc.ErrGone
	}
	defer r.mixing.Done()
	memory := r.Pool.NewArena()
	defer memory.Release()
	products := arena.Make[byte](memory, len(req.Body))
	if !mixer.Multiply(products, req.Body, func() bool { return r.occupation.isIdle() && ctx.Err() == nil && r.Ctx.Err() == nil }) {
		return nil, rpc.ErrUnavailable
	}
	return r.Lend(req, memory, products)
}

// joinMixing keeps the round's keys until r.mixing.Done is called. It reports false if they are being erased.
func (r *Round) joinMixing() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.futures == nil {
		return false
	}
	r.mixing.Add(1)
	return true
}

// An occupation counts the steps that keep a worker from helping. Those include every step whose duration is secret, until
// its jitter has ended, since the speed of the help would show when the step itself did. The zero value is idle.
type occupation struct {
	mu    sync.Mutex
	steps int
	ended chan struct{} // closed when steps falls to zero
}

func (o *occupation) begin() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.steps == 0 {
		o.ended = make(chan struct{})
	}
	o.steps++
}

func (o *occupation) end() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.steps--
	if o.steps == 0 {
		close(o.ended)
		o.ended = nil
	}
}

func (o *occupation) isIdle() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.steps == 0
}

func (o *occupation) awaitIdle(ctx context.Context) error {
	o.mu.Lock()
	ended := o.ended
	o.mu.Unlock()
	if ended == nil {
		return nil
	}

	select {
	case <-ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
