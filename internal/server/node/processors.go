package node

import (
	"context"
	"runtime"
	"sync"
	"time"
)

// processors is the gateway.Processors of this process.
type processors struct{}

func (processors) Used() time.Duration { return processorTime() }

// Probe spins, because only trying shows what a quota, a hypervisor or the other processes on the machine leave.
func (processors) Probe(ctx context.Context, d time.Duration, enough float64) (cores float64) {
	const slice = 40 * time.Microsecond // so that it takes little from a process that has work
	began := time.Now()
	used := processorTime()
	if used == 0 {
		return enough // this system does not say
	}

	isEnough := func() bool { return float64(processorTime()-used) >= enough*float64(d) }

	var spinning sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), int(enough)+1) {
		spinning.Go(func() {
			for time.Since(began) < d && ctx.Err() == nil && !isEnough() {
				for from := time.Now(); time.Since(from) < slice; {
				}
				runtime.Gosched()
			}
		})
	}
	spinning.Wait()
	return float64(processorTime()-used) / float64(time.Since(began))
}
