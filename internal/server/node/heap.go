package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/clock"
)

// tuneGatewayCollector sets how often a gateway collects garbage, unless GOGC does. Most of its heap
// is TLS connections, which live long, so it collects at 30% growth. But the replies that it fetches
// would then start a collection in most rounds, just when they should be sent. So from Start until
// the outcomes are overdue, it leaves room for those too.
func tuneGatewayCollector(ctx context.Context, clock *clock.Clock, n *netconf.Network) {
	const usualPercent, mostPercent, bytesPerReply = 30, 120, 512
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for ctx.Err() == nil {
		round := n.RoundAt(clock.Now())
		debug.SetGCPercent(usualPercent)
		clock.SleepUntil(ctx, n.Start(round))

		metrics.Read(live)
		e := n.At(round)
		replies := uint64(e.Capacity/len(e.Serving(1, netconf.Gateway))) * bytesPerReply
		debug.SetGCPercent(int(min(usualPercent+100*replies/(live[0].Value.Uint64()+1), mostPercent)))
		clock.SleepUntil(ctx, n.Overdue(round))
	}
}

// trimPool gives back the memory that no round has needed lately, such as that of a flood. The rest is kept,
// because fresh pages cost a hundred times as much as erasing old ones does.
func trimPool(ctx context.Context, pool *arena.Pool, period time.Duration) {
	const rounds = 20
	for sleep.For(ctx, rounds*period) {
		pool.Trim()
	}
}
