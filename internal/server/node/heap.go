package node

import (
	"context"
	"os"
	"runtime/debug"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/clock"
)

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

// trimPool gives back the memory that no round has needed lately, such as that of a flood. The rest is kept,
// because fresh pages cost a hundred times as much as erasing old ones does.
func trimPool(ctx context.Context, pool *arena.Pool, period time.Duration) {
	const rounds = 20
	for sleep.For(ctx, rounds*period) {
		pool.Trim()
	}
}
