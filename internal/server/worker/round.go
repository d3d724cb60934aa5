package worker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A round is a worker's memory of the steps that it has begun for one round.
type round struct {
	*Worker
	number  uint64
	edition *netconf.Edition // as known when the round began; shape checks it against the plan
	ctx     context.Context  // ends with the round
	end     context.CancelFunc
	outcome *future[record.Ended] // at position 1
	over    atomic.Bool           // its steps have stopped

	steps    sync.WaitGroup
	mu       sync.Mutex
	futures  map[step]any
	late     map[step]chan struct{}
	duties   map[duty][]int
	arrivals map[int]*arrival
	erasers  []func()
	tables   map[int][]byte // the reply tables that this worker has synced
}

// A step is one computation: its name, and the index of its shard or bucket.
type step struct {
	name  string
	index int
}

func newRound(ctx context.Context, w *Worker, number uint64) *round {
	r := &round{Worker: w, number: number, edition: w.Net.At(number), futures: map[step]any{}, late: map[step]chan struct{}{}, duties: map[duty][]int{}, tables: map[int][]byte{}}
	r.arrivals = map[int]*arrival{}
	r.ctx, r.end = context.WithCancel(ctx)
	return r
}

// run begins the steps that are this worker's own, and waits for the round's end.
func (r *round) run() {
	if r.Self.Position == 1 {
		r.logs()
		r.outcome = once(r, step{name: "outcome"}, func() (record.Ended, error) {
			ended, err := replicaclient.Get(r.ctx, r.replicas, record.Outcome, r.number)
			r.end()
			if ended.Committed {
				r.Recorder.Record(r.number, health.Committed, r.clock.Now())
			}
			return ended, err
		})
	}
	r.logged()
	shape, err := r.shape().wait(r.ctx)
	if err == nil && r.clock.SleepUntil(r.ctx, r.Net.Prepare(r.number)) == nil {
		for i := range shape.Shards {
			if order, err := r.shardOrder(i); err == nil && order[0] == r.Self {
				r.peeled(i)
			}
		}
		r.watch(shape)
	}
	<-r.ctx.Done()
}

// watch follows, while a round is under way, the workers of other positions that this one
// would call as a stand-in. If machines of two positions fail together, it then does
// not wait out one silence after the other.
func (r *round) watch(shape mix.Shape) {
	p, watched := r.Self.Position, map[netconf.ID]bool{}
	for i := range shape.Shards {
		if p > 1 && r.edition.Order(p, i)[1] == r.Self {
			watched[r.edition.Order(p-1, i)[0]] = true
		}
	}
	for j := range shape.Buckets {
		if !shape.Last() && r.edition.Order(p, j)[1] == r.Self {
			watched[r.edition.Order(p+1, j)[0]] = true
		}
	}
	if r.clock.SleepUntil(r.ctx, r.Net.Start(r.number)) != nil {
		return
	}
	var watches sync.WaitGroup
	for id := range watched {
		watches.Go(func() { r.Client.Watch(r.ctx, id) })
	}
	watches.Wait()
}

// erase waits for the steps to stop, so that none of them computes on a wiped key.
func (r *round) erase() {
	r.mu.Lock()
	r.futures = nil
	r.mu.Unlock()
	r.steps.Wait()
	for _, erase := range r.erasers {
		erase()
	}
	r.erasers = nil
}

func (r *round) eraseAtEnd(erase func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.erasers = append(r.erasers, erase)
}

func (r *round) takeOn(d duty, index, limit int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.duties[d], index) && len(r.duties[d]) < limit {
		r.duties[d] = append(r.duties[d], index)
	}
	return slices.Contains(r.duties[d], index)
}

// A future is the result of a step.
type future[T any] struct {
	done  chan struct{}
	value T
	err   error
}

// once begins a step unless it has begun. The step belongs to the round, and
// goes on if whoever asked for it leaves. Steps retry their own calls, so an
// error is final: the piece is refused for the rest of the round.
func once[T any](r *round, s step, compute func() (T, error)) *future[T] {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f, begun := r.futures[s]; begun {
		return f.(*future[T])
	}
	f := &future[T]{done: make(chan struct{})}
	if r.futures == nil {
		f.err = rpc.ErrGone
		close(f.done)
		return f
	}
	r.futures[s] = f
	r.steps.Go(func() {
		defer close(f.done)
		if f.value, f.err = compute(); f.err != nil && r.ctx.Err() == nil {
			r.Log.Warn("step failed", "round", r.number, "step", s.name, "index", s.index, "err", f.err)
		}
	})
	return f
}

func (f *future[T]) wait(ctx context.Context) (v T, err error) {
	select {
	case <-f.done:
		return f.value, f.err
	case <-ctx.Done():
		return v, ctx.Err()
	}
}

// take is wait for a step that has one user only. The round then no longer keeps
// the value in memory.
func (f *future[T]) take(ctx context.Context) (T, error) {
	v, err := f.wait(ctx)
	if err == nil {
		f.value = *new(T)
	}
	return v, err
}

// known returns the value if the step has already succeeded.
func (f *future[T]) known() (v T, ok bool) {
	select {
	case <-f.done:
		return f.value, f.err == nil
	default:
		return v, false
	}
}

// overdue is closed once a caller has found a step's result late. A step that
// pulls one piece has no siblings to judge by, so it goes by this.
func (r *round) overdue(s step) chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.late[s] == nil {
		r.late[s] = make(chan struct{})
	}
	return r.late[s]
}

func (r *round) hurry(s step, isLate bool) {
	if isLate {
		late := r.overdue(s)
		once(r, step{"hurry " + s.name, s.index}, func() (any, error) { close(late); return nil, nil })
	}
}
