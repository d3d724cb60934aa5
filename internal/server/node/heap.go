package node

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/clock"
)

// tuneGatewayCollector decides when a gateway collects garbage, unless GOGC does. Most of its heap lives long, and most of
// its garbage is the replies that it has fetched. So it collects between one round's outcomes and the next one's uploads,
// and each round's replies take the place of the last one's. From Start until then, it leaves room for them, or they
// would start a collection just when they should be sent.
func tuneGatewayCollector(ctx context.Context, clock *clock.Clock, n *netconf.Network) {
	const usualPercent, mostPercent, bytesPerReply = 30, 120, 512
	const worthCollecting = 8 << 20
	if os.Getenv("GOGC") != "" {
		return
	}

	for ctx.Err() == nil {
		round := n.RoundAt(clock.Now())
		debug.SetGCPercent(usualPercent)
		clock.SleepUntil(ctx, n.Start(round))

		live, _ := heapSizes()
		e := n.At(round)
		replies := uint64(e.Capacity/len(e.Serving(1, netconf.Gateway))) * bytesPerReply
		debug.SetGCPercent(int(min(usualPercent+100*replies/(live+1), mostPercent)))
		clock.SleepUntil(ctx, n.Prepare(round+1))

		if live, allocated := heapSizes(); allocated > live+worthCollecting {
			runtime.GC()
		}
	}
}

// heapSizes returns the bytes that the last collection found live, and those that are allocated now.
func heapSizes() (live, allocated uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64()
}

// trimPool gives back the memory that no round has needed lately, such as that of a flood. The rest is kept,
// because fresh pages cost a hundred times as much as erasing old ones does.
func trimPool(ctx context.Context, pool *arena.Pool, period time.Duration) {
	const rounds = 20
	for sleep.For(ctx, rounds*period) {
		pool.Trim()
	}
}
