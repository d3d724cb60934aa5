package messenger

import (
	"sync/atomic"
	"testing"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// The desk is behind with the boards, so the source hears a hello from before the tip was whole.
// The journalist reads the tip and deletes it. It must not be shown again when the source returns.
func TestADeletedTipDoesNotComeBack(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		var caughtUp atomic.Bool
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round < 10 || caughtUp.Load() {
				return false
			}
			d.Close()
			return true
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.rounds(3)
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, ""))
		b.until("the source hears the desk", func() bool { return source.sees(toDesk).State == Active })
		check(source.Close())

		caughtUp.Store(true)
		b.until("it is whole", func() bool { return desk.tipState(toSource) == TipWhole })
		check(desk.DeleteMessage(toSource, 1))

		source.reopen().start()
		b.until("it is delivered", func() bool { return source.Messages(toDesk)[0].State == Delivered })
		if texts := desk.texts(toSource, false); len(texts) > 0 {
			b.Errorf("the tip was shown and deleted, and is now shown again as a new message: %q", texts)
		}
	})
}
