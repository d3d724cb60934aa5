package worker

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A Round holds the steps that a worker has begun for one round, and their results.
type Round struct {
	*Worker
	Number  uint64
	Edition *netconf.Edition // as known when the round began; shape checks it against the plan
	Ctx     context.Context  // ends with the round
	End     context.CancelFunc
	Store   RoundStore // nil except at position 1

	// memory.go says who may use these.
	Memory, Lasting *arena.Arena

	mixingStopped atomic.Bool // for good

	steps    sync.WaitGroup
	mixing   sync.WaitGroup // the steps that use keys or Memory
	mu       sync.Mutex
	futures  map[Step]any
	late     map[Step]chan struct{}
	duties   map[Duty][]int
	arrivals map[int]*incoming
	erasers  []func()
	erased   bool
}

// A Step identifies one computation by its name and the index of its shard or bucket.
type Step struct {
	Name  string
	Index int
}

// InputStep is the step that obtains an input shard.
func InputStep(shard int) Step { return Step{Name: "input", Index: shard} }

func newRound(ctx context.Context, w *Worker, number uint64) *Round {
	r := &Round{
		Worker:   w,
		Number:   number,
		Edition:  w.Net.At(number),
		Memory:   w.Pool.NewArena(),
		Lasting:  w.Pool.NewArena(),
		futures:  map[Step]any{},
		late:     map[Step]chan struct{}{},
		duties:   map[Duty][]int{},
		arrivals: map[int]*incoming{},
	}
	r.Ctx, r.End = context.WithCancel(ctx)
	return r
}

// run begins the steps for which this worker is the first choice, and waits for the round's end.
func (r *Round) run() {
	r.speed()
	r.inputRecord()
	shape, err := r.shape().Wait(r.Ctx)
	if err == nil && r.Clock.SleepUntil(r.Ctx, r.Net.Prepare(r.Number)) == nil {
		for _, position := range sources(r.Self.Position) {
			r.orders(position)
		}
		if r.Clock.Now().Before(r.Net.RosterDue(r.Number)) {
			r.prepare(shape)
		}
		for i := range shape.Shards {
			if order, err := r.ShardOrder(i); err == nil && order[0] == r.Self && r.takeOn(PeelShard, i, shape.Shards) {
				r.peeled(i)
			}
		}
		r.warmForRoster(shape)
	}
	<-r.Ctx.Done()
}

// prepare begins the work that is too long to wait for the roster, on a guess at that. A wrong guess wastes only
// this worker's own time. The heir of a shard has from the roster until the deadline to make its noise.
func (r *Round) prepare(shape mix.Shape) {
	if shape.Position == 1 {
		assignment, _ := Fetch(r, record.Intake).Wait(r.Ctx)
		for i := range min(shape.Shards, assignment.Shards()) {
			if assignment.Logs[i][0].Worker == r.Self.Index && r.takeOn(PeelShard, i, shape.Shards) {
				r.scatteredEarly(i)
			}
		}
	} else {
		for i, order := range r.expectedOrders(shape.Position)[:shape.Shards] {
			if order[0] == r.Self && r.takeOn(PeelShard, i, shape.Shards) {
				r.noise(i)
			}
		}
	}
	r.warmConnections(shape, r.expectedOrders, 2, r.Net.RollCall(r.Number))
}

// erase waits for the mixing to stop, so that no step computes on a wiped key. It does not
// wait for the other steps, since a disk may hang.
func (r *Round) erase() {
	r.mu.Lock()
	r.futures = nil
	r.mu.Unlock()
	r.mixing.Wait()
	r.steps.Go(r.noteMixingStopped)

	r.mu.Lock()
	erasers := r.erasers
	r.erasers = nil
	r.erased = true
	r.mu.Unlock()
	for _, erase := range erasers {
		erase()
	}
	r.Memory.Release()
}

// AtEnd calls erase once the mixing has stopped.
func (r *Round) AtEnd(erase func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.erased {
		go erase()
	} else {
		r.erasers = append(r.erasers, erase)
	}
}

// takeOn adds one of the round's total shards or buckets to one of the worker's duties. It reports false
// if that would exceed netconf.MaxLoad.
func (r *Round) takeOn(d Duty, index, total int) bool {
	evenShare := 1 + (total-1)/len(r.Edition.Serving(r.Self.Position, netconf.Worker))
	limit := netconf.MaxLoad * evenShare

	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Contains(r.duties[d], index) && len(r.duties[d]) < limit {
		r.duties[d] = append(r.duties[d], index)
	}
	return slices.Contains(r.duties[d], index)
}

// A Future is the result of a step.
type Future[T any] struct {
	Done  chan struct{}
	value T
	err   error
}

// Once begins a step unless it has begun. The step belongs to the round, and
// goes on if whoever asked for it leaves. Steps retry their own calls, so an
// error is final: the piece is refused for the rest of the round.
func Once[T any](r *Round, s Step, compute func() (T, error)) *Future[T] {
	return begin(r, &r.steps, s, compute)
}

// Mixing is Once for a step that may use the round's keys and Memory. It must end soon after the
// round does, so it must not wait for a disk.
func Mixing[T any](r *Round, s Step, compute func() (T, error)) *Future[T] {
	return begin(r, &r.mixing, s, compute)
}

func begin[T any](r *Round, group *sync.WaitGroup, s Step, compute func() (T, error)) *Future[T] {
	r.mu.Lock()
	defer r.mu.Unlock()
	if f, begun := r.futures[s]; begun {
		return f.(*Future[T])
	}
	f := &Future[T]{Done: make(chan struct{})}
	if r.futures == nil {
		f.err = rpc.ErrGone
		close(f.Done)
		return f
	}
	r.futures[s] = f
	group.Go(func() {
		defer close(f.Done)
		f.value, f.err = compute()
		if f.err != nil && r.Ctx.Err() == nil {
			r.Log.Warn("step failed", "round", r.Number, "step", s.Name, "index", s.Index, "err", f.err)
		}
	})
	return f
}

// Wait returns the result once the step is done.
func (f *Future[T]) Wait(ctx context.Context) (v T, err error) {
	select {
	case <-f.Done:
		return f.value, f.err
	case <-ctx.Done():
		return v, ctx.Err()
	}
}

// Take is Wait for a step that has one user only. The round then no longer keeps
// the value in memory.
func (f *Future[T]) Take(ctx context.Context) (T, error) {
	v, err := f.Wait(ctx)
	if err == nil {
		f.value = *new(T)
	}
	return v, err
}

// Known returns the value if the step has already succeeded.
func (f *Future[T]) Known() (v T, ok bool) {
	select {
	case <-f.Done:
		return f.value, f.err == nil
	default:
		return v, false
	}
}

// Late returns a channel that is closed once a caller has found a step's result late. A step
// that pulls a single piece has no others to compare it with, so it hedges on this signal.
func (r *Round) Late(s Step) chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.late[s] == nil {
		r.late[s] = make(chan struct{})
	}
	return r.late[s]
}

// MarkLate closes the step's Late channel if isLate is true.
func (r *Round) MarkLate(s Step, isLate bool) {
	if isLate {
		late := r.Late(s)
		Once(r, Step{Name: "MarkLate " + s.Name, Index: s.Index}, func() (any, error) { close(late); return nil, nil })
	}
}
