package messenger

import (
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// The line's record is lost while boxes wait for their outcomes, so their results never come.
func TestBoxesAreCountedThoughTheLinesRecordWasLost(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		b.Takes = func(uint64) (time.Duration, bool) { return 3 * gw.Period, false }
		source, toDesk := b.sendTip(b.create(Options{Desk: "Desk"}), shortTip)
		b.until("a piece is posted", func() bool { return source.sees(toDesk).Tip.Pieces > 0 })
		check(source.reopen().store.Delete(lineRecord(1)))

		source.reopen().start()
		b.until("the tip is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		b.rounds(8)

		boxes := 0
		for round := range source.round() {
			boxes += len(b.Board(round)) / onion.BoxSize
		}
		if shown := source.sees(toDesk).Knocks; shown < boxes {
			b.Errorf("%d knocks are on the boards, and the contact shows %d", boxes, shown)
		}
	})
}

// The store is copied at several moments, as a crash would leave it, and the only line's record is lost from each copy.
func TestRoundsStayCountedThoughTheLinesRecordWasLost(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{}).start()
		b.rounds(10)
		for range 5 {
			time.Sleep(gw.Period / 4)
			crashed := b.open(b.copyStore(u.dir))
			spent := crashed.Status().RoundsUsed
			check(crashed.store.Delete(lineRecord(1)))
			if got := crashed.reopen().Status().RoundsUsed; got < spent || got > spent+2 {
				b.Errorf("%d rounds were spent, and %d are counted", spent, got)
			}
		}
	})
}

func TestRoundsStayCountedThoughEveryCopyOfTheCountWasLost(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{}).start()
		b.rounds(10)
		spent := u.reopen().Status().RoundsUsed
		check(u.store.Delete(lineRecord(1)))
		check(u.store.Delete(clockRecord))

		u.reopen().start()
		b.rounds(2)
		if got := u.reopen().Status().RoundsUsed; got < spent {
			b.Errorf("%d rounds were spent, and %d are counted", spent, got)
		}
	})
}
