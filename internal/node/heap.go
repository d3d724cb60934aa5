package node

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/network"
)

// holdHeap keeps a worker's memory at a little over the most that its last few
// rounds needed, neither more nor less.
//
// The heap is a few large buffers with no pointers in them. Collecting it costs
// next to nothing, and letting it double costs gigabytes. And left alone, Go
// gives it back between rounds, to fault it in again while clients wait. So it
// is collected only when it is full, and "full" follows what was live.
func holdHeap(ctx context.Context, schedule network.Schedule) {
	const spare, rounds = 32 << 20, 8
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	var needs [rounds]int64
	var limit int64
	var round uint64
	debug.SetMemoryLimit(spare)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for clerk.Sleep(ctx, 20*time.Millisecond) {
		if now := schedule.RoundAt(time.Now()); now != round {
			round, needs[now%rounds] = now, 0
		}
		metrics.Read(samples)
		need := value(0)*9/8 + value(1) - value(2) - value(3) - value(4) + spare
		needs[round%rounds] = max(needs[round%rounds], need)
		if most := slices.Max(needs[:]) &^ (1<<20 - 1); most != limit {
			limit = most
			debug.SetMemoryLimit(limit)
		}
	}
}
