package messenger

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/desk"
	"github.com/harborline/deaddrop/internal/device/records"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

func TestADeskThatWasMadeUnderAFastClockMissesNoTip(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		const fast = 60 // rounds
		u, made := b.create(Options{Desk: "Desk"}), records.Set{}
		must(desk.Create(made, u.net, "Desk", u.round()+fast))
		check(u.put(boardsRecord, made[boardsRecord]))
		u.reopen().clockError.Store(int64(fast * gw.Period))
		u.start()
		b.rounds(3)
		u.reopen()

		must(b.create(Options{}).start().Knock("", must(u.Card())))
		b.rounds(fast)
		u.start()
		b.rounds(5)
		if len(u.requests()) != 1 || len(u.Status().Warnings) > 0 {
			b.Errorf("the desk has %d requests, and the warnings %q", len(u.requests()), u.Status().Warnings)
		}
	})
}

func TestAClockThatIsSetBackRereadsNoBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		var reads atomic.Int32
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round == 5 {
				reads.Add(1)
			}
			return false
		}
		u := b.create(Options{Desk: "Desk"}).start()
		b.rounds(20)
		before := reads.Load()
		u.clockError.Store(int64(-4 * gw.Period))
		time.Sleep(10 * gw.Period)
		if before == 0 || reads.Load() != before {
			b.Errorf("an old board was asked for %d times, and then %d", before, reads.Load())
		}
	})
}
