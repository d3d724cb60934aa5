// Package counters samples what a machine does, from the kernel's counters on Linux. The servers take
// no part in it. At position 3 such figures could depend on who talks, so they belong only in the lab.
package counters

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// Interval is the time between samples. It equals the step to which the nodes round their moments.
const Interval = 100 * time.Millisecond

// The columns of a Sample. Times are in milliseconds, and the first five add up to the time of all the cores.
const (
	User = iota
	Kernel
	Interrupts // which includes the handling of packets
	Stolen     // by the host of a virtual machine
	Idle
	Servers      // the part of those times that the nodes' processes took
	WaitsForCore // the time for which some task was ready, and had no core
	DiskBusy
	KilobytesIn
	KilobytesOut
	PacketsIn
	PacketsOut
	Retransmissions // of TCP
	Drops           // by UDP sockets, and by the interface
	columns
)

// A Sample is a machine's counters at one time. One that cannot be read stays at zero.
type Sample struct {
	At     time.Time
	Counts [columns]int64
}

// A Series is one machine's samples, in order.
type Series []Sample

// Follow takes a sample at each multiple of Interval from origin, until ctx ends.
func Follow(ctx context.Context, origin time.Time, read func() Sample, note func(Sample)) {
	for {
		past := (time.Since(origin)%Interval + Interval) % Interval
		if !sleep.For(ctx, Interval-past) {
			return
		}
		note(read())
	}
}

// Growth is how much some counters rose, and in how many seconds.
type Growth struct {
	Seconds float64
	Counts  [columns]float64
}

// Add adds what a machine did between two times. It takes each counter to rise evenly between two samples.
func (g *Growth) Add(s Series, from, to time.Time) {
	first, _ := slices.BinarySearchFunc(s, from, func(s Sample, t time.Time) int { return s.At.Compare(t) })
	for k := max(first, 1); k < len(s) && s[k-1].At.Before(to); k++ {
		before, after := s[k-1], s[k]
		overlap := min(after.At.Sub(from), to.Sub(from)) - max(before.At.Sub(from), 0)
		if overlap <= 0 {
			continue
		}

		g.Seconds += overlap.Seconds()
		part := float64(overlap) / float64(after.At.Sub(before.At))
		for c := range g.Counts {
			rise := float64(after.Counts[c] - before.Counts[c])
			if c != Idle {
				rise = max(rise, 0) // a process that restarts counts from zero
			}
			g.Counts[c] += part * rise
		}
	}
}
