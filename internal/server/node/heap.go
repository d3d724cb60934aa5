package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/clock"
)

// tuneCollector sets how often a worker collects garbage, unless GOGC does. Go's default would let
// a large heap grow to twice what is in use, so it collects at 30% growth. But a heap that starts
// each round nearly empty would then be collected 30 times on its way up. The ballast, which the
// caller must keep, counts as heap and so spaces those collections out. It is never written, and
// so takes no physical memory.
func tuneCollector() (ballast []byte) {
	if os.Getenv("GOGC") != "" {
		return nil
	}
	debug.SetGCPercent(30)
	return make([]byte, 128<<20)
}

// tuneGatewayCollector sets how often a gateway collects garbage, unless GOGC does. Most of its heap
// is TLS connections, which live long, so it collects at 50% growth. But the replies that it fetches
// would then start a collection in most rounds, just when they should be sent. So from Start until
// the outcomes are overdue, it lets the heap grow further.
func tuneGatewayCollector(ctx context.Context, clock *clock.Clock, schedule netconf.Schedule) {
	if os.Getenv("GOGC") != "" {
		return
	}
	for ctx.Err() == nil {
		round := schedule.RoundAt(clock.Now())
		debug.SetGCPercent(50)
		clock.SleepUntil(ctx, schedule.Start(round))
		debug.SetGCPercent(120)
		clock.SleepUntil(ctx, schedule.Overdue(round))
	}
}

// warmHeap gets from the kernel, just before each deadline, the memory that the round will need.
//
// A worker's heap grows by hundreds of megabytes after the deadline, and Go returns that memory
// to the kernel between rounds. Getting it back costs a page fault for every 4 KiB, which is
// better paid while the round is not yet waiting. The amount is what the last round needed, and
// follows from public sizes. A flood of handshakes also makes the heap grow, and must not be paid for
// twice, so the amount is limited to what a full round could need.
func warmHeap(ctx context.Context, clock *clock.Clock, n *netconf.Network, position int) {
	schedule := n.Schedule
	for growth := 0; ; {
		round := schedule.RoundAt(clock.Now())
		if clock.SleepUntil(ctx, schedule.Start(round)) != nil {
			return
		}
		chunks := touch(min(growth, mostHeap(n.At(round), position)))
		if clock.SleepUntil(ctx, schedule.Deadline(round)) != nil {
			return
		}
		runtime.KeepAlive(chunks)
		runtime.GC()

		before := heapSize()
		growth = 0
		for clock.Now().Before(schedule.Prepare(round+1)) && sleep.For(ctx, 200*time.Millisecond) {
			growth = max(growth, heapSize()-before)
		}
	}
}

// mostHeap is a generous estimate of the memory that one worker needs for a round at the network's capacity.
func mostHeap(e *netconf.Edition, position int) int {
	const bytesPerOnion = 4 << 10
	onions := (e.Capacity + position*e.Noise) / len(e.Serving(position, netconf.Worker))
	return min(onions, math.MaxInt/bytesPerOnion) * bytesPerOnion
}

// touch gets size bytes from the kernel, in chunks that fit the gaps in the heap.
func touch(size int) (chunks [][]byte) {
	const chunkSize = 1 << 20
	for range size / chunkSize {
		chunks = append(chunks, mix.Touched[byte](chunkSize))
	}
	return chunks
}

func heapSize() int {
	sample := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(sample)
	return int(sample[0].Value.Uint64())
}
