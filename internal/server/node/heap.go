package node

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/sleep"
)

// holdHeap keeps a worker's memory at a little over the most that its last few
// rounds needed.
//
// The heap is a few large buffers with no pointers in them. Collecting it costs
// next to nothing, and letting it double costs gigabytes. And with any goal or
// limit of its own, Go gives memory back that it must fault in again while
// clients wait. So this decides when to collect, and when to give back.
func holdHeap(ctx context.Context, n *netconf.Network) {
	const spare, rounds = 32 << 20, 8
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	read := func() (used, free, live uint64) {
		metrics.Read(samples)
		return samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	}
	var needs [rounds]uint64
	var round, tidied uint64
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for sleep.For(ctx, 10*time.Millisecond) {
		room := slices.Max(needs[:])*17/16 + spare
		if next := n.RoundAt(time.Now()); next != tidied && time.Now().After(n.Start(next)) {
			tidied, room = next, room*7/8 // or the input would land on top of the last round's garbage
		}
		used, free, _ := read()
		if now := n.RoundAt(time.Now().Add(n.Period / 2)); now != round { // far from any deadline
			if round, needs[now%rounds] = now, 0; used+free > 2*room {
				debug.FreeOSMemory()
			}
		} else if used > room {
			runtime.GC()
			_, _, live := read()
			needs[round%rounds] = max(needs[round%rounds], live)
		}
	}
}
