package sim

import (
	"context"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A resource is a machine's cores, or one direction of its link. Its jobs divide it in proportion to their
// weights, which is generalised processor sharing. The world's lock guards it.
type resource struct {
	w       *world
	rate    float64 // seconds of work in each second
	jobs    []*job
	weight  float64 // of all jobs
	updated time.Time
	timer   *time.Timer
}

// A demand is some work for a resource. A nil resource has no limit.
type demand struct {
	on      *resource
	seconds float64
	weight  float64
	used    *float64 // if it is set, the work is added to it as it is done
}

type job struct {
	demand
	done func()
}

// newResource returns nil for a rate of zero.
func (w *world) newResource(rate float64) *resource {
	if rate == 0 {
		return nil
	}
	r := &resource{w: w, rate: rate}
	r.timer = time.AfterFunc(math.MaxInt64, func() { w.do(r.finishJobs) })
	return r
}

// change brings the jobs up to date, calls f, and sets the timer for the job that will then end first.
func (r *resource) change(f func()) {
	work := time.Since(r.updated).Seconds() * r.rate
	r.updated = time.Now()
	for _, j := range r.jobs {
		part := min(work*j.weight/r.weight, j.seconds)
		j.seconds -= part
		if j.used != nil {
			*j.used += part
		}
	}

	f()

	r.weight = 0
	least := math.Inf(1)
	for _, j := range r.jobs {
		r.weight += j.weight
		least = min(least, j.seconds/j.weight)
	}
	if len(r.jobs) > 0 {
		r.timer.Reset(seconds(least*r.weight/r.rate) + time.Microsecond) // so that rounding leaves nothing over
	}
}

func (r *resource) finishJobs() {
	var finished []*job
	r.change(func() {
		r.jobs = slices.DeleteFunc(r.jobs, func(j *job) bool {
			if j.seconds == 0 {
				finished = append(finished, j)
			}
			return j.seconds == 0
		})
	})
	for _, j := range finished {
		j.done()
	}
}

// scale multiplies the rate.
func (r *resource) scale(by float64) {
	if r != nil {
		r.change(func() { r.rate *= by })
	}
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

// begin starts demands side by side. It calls done, under the lock, once all are met, unless they are cancelled first.
func (w *world) begin(done func(), demands ...demand) (cancel func()) {
	var jobs []*job
	left := 0
	for _, d := range demands {
		if d.on == nil {
			continue
		}
		j := &job{d, func() {
			left--
			if left == 0 {
				done()
			}
		}}
		jobs = append(jobs, j)
		left++
		d.on.change(func() { d.on.jobs = append(d.on.jobs, j) })
	}
	if left == 0 {
		done()
	}

	return func() {
		for _, j := range jobs {
			j.on.change(func() { j.on.jobs = slices.DeleteFunc(j.on.jobs, func(other *job) bool { return other == j }) })
		}
	}
}

// meet returns once demands are met, or ctx has ended. Meanwhile it calls heartbeat, if that is set, once a second.
func (w *world) meet(ctx context.Context, heartbeat func(), demands ...demand) error {
	met := make(chan struct{})
	var cancel func()
	w.do(func() { cancel = w.begin(func() { close(met) }, demands...) })
	err := awaitClosed(ctx, met, heartbeat)
	if err != nil {
		w.do(cancel)
	}
	return err
}

func awaitClosed(ctx context.Context, closed <-chan struct{}, heartbeat func()) error {
	var beats <-chan time.Time
	if heartbeat != nil {
		beats = time.Tick(time.Second)
	}
	for {
		select {
		case <-closed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-beats:
			heartbeat()
		}
	}
}

// A lane does one job at a time, as one goroutine does.
type lane chan struct{}

func (l lane) meet(ctx context.Context, w *world, d demand) error {
	return l.do(ctx, func() error { return w.meet(ctx, nil, d) })
}

func (l lane) do(ctx context.Context, f func() error) error {
	select {
	case l <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-l }()
	return f()
}

func TestJobsShareAResourceByWeight(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := new(world)
		r := w.newResource(2)
		began := time.Now()
		var used float64
		var took []time.Duration
		done := func() { took = append(took, time.Since(began).Round(time.Millisecond)) }

		w.do(func() {
			w.begin(done, demand{on: r, seconds: 3, weight: 3})
			w.begin(done, demand{on: r, seconds: 4, weight: 1, used: &used}, demand{seconds: 100})
			w.begin(done, demand{on: r, seconds: 100, weight: 1})()
		})
		time.Sleep(3 * time.Second)
		w.do(func() { r.scale(0.25) })
		time.Sleep(time.Minute)

		w.do(func() {
			if want := []time.Duration{2 * time.Second, 5 * time.Second}; !slices.Equal(took, want) || math.Abs(used-4) > 1e-6 {
				t.Errorf("the jobs took %v, and the second used %v; want %v and 4", took, used, want)
			}
		})
	})
}
