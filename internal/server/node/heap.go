package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// A worker's live heap is almost empty between rounds, and holds gigabytes during one. Go's
// default lets the heap grow to twice the live size, and returns memory to the system whenever
// that size falls. So a worker would need twice the memory, and would take a page fault for every
// page of it in each round. A heapPolicy instead keeps the heap's goal level: a little above the
// largest live heap of the last few rounds.
type heapPolicy struct {
	window   time.Duration // a peak is remembered for between one and two of these
	started  time.Time     // when the current window began
	current  uint64        // the largest live heap in it
	previous uint64        // and in the one before
}

const (
	// headroomPercent is how far the heap may grow beyond the peak. The buffers hold no pointers,
	// so frequent collections are cheap.
	headroomPercent = 25
	// minLiveHeap is counted as live in any case. Go scales its own minimum heap, of this size, by
	// the percentage.
	minLiveHeap = 4 << 20
	// minHeapGoal keeps a worker with little to do from collecting all the time.
	minHeapGoal = 16 << 20
)

// percent returns the setting of GOGC after a collection that found this much in use.
func (p *heapPolicy) percent(live uint64, now time.Time) int {
	if age := now.Sub(p.started); age >= p.window {
		p.previous = p.current
		if age >= 2*p.window {
			p.previous = 0
		}
		p.current = 0
		p.started = now
	}
	live = max(live, minLiveHeap)
	p.current = max(p.current, live)

	goal := max(max(p.current, p.previous)*(100+headroomPercent)/100, minHeapGoal)
	return max(int(goal*100/live)-100, headroomPercent)
}

// steadyHeap applies a heapPolicy to this process, after each collection from now on.
func steadyHeap(period time.Duration) {
	policy := heapPolicy{window: 3 * period}
	// Go's heap goal is a multiple of the sum of these.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}

	var adjust func(struct{})
	adjust = func(struct{}) {
		metrics.Read(samples)
		var live uint64
		for _, s := range samples {
			live += s.Value.Uint64()
		}
		debug.SetGCPercent(policy.percent(live, time.Now()))
		debug.SetMemoryLimit(int64(max(policy.current, policy.previous)*145/100 + 48<<20))
		runtime.AddCleanup(new(*byte), adjust, struct{}{}) // the next collection frees this object
	}
	adjust(struct{}{})
}
