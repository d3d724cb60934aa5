package messenger

import (
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// Like a lost tip, a lost addition can be posted only under renewed keys. But nothing tells its source so.
func TestBugASourceIsToldHowToPostALostAddition(t *testing.T) {
	withEmptyTable(t, func(f fixture) {
		var firstWithheld, endWithheld atomic.Uint64
		f.ScriptBoards = func(d *gw.Download) bool {
			withheld := d.Round < endWithheld.Load() && d.Round >= firstWithheld.Load()
			if withheld {
				d.SendAbort()
			}
			return withheld
		}
		b := &tableFixture{fixture: f, desk: f.create(Options{Desk: "Desk"}).start(), source: f.create(Options{}).start()}
		b.toDesk = must(b.source.KnockOnce("", must(b.desk.Card()), ""))
		b.until("the desk has the knock", func() bool { return len(b.desk.requests()) == 1 })
		b.toSource = b.desk.requests()[0]

		firstWithheld.Store(b.source.round())
		endWithheld.Store(math.MaxUint64)
		number := must(b.source.Send(b.toDesk, "an addition"))
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		b.until("the addition is posted", func() bool { return b.source.Messages(b.toDesk)[0].State == Posted })
		endWithheld.Store(b.source.round())
		b.listAndAccept()
		b.until("the hour is over", func() bool { return b.source.round() > uint64(time.Hour/b.Net.Period) })
		b.comeBack()
		b.wantTexts(b.desk, b.toSource)
		b.wantStates(b.source, b.toDesk, Queued)

		var failure error
		if !b.source.Messages(b.toDesk)[0].CanPost && b.source.sees(b.toDesk).Problem == "" {
			failure = errors.New("the addition cannot be posted, and the source is told nothing")
		}
		knownbug.FailsWith(b.T, failure)

		b.post("did you get it?")
		b.comeBack()
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		b.until("the post ends", func() bool { return b.source.sees(b.toDesk).Offline.Posting == nil })
		b.comeBack()
		b.wantTexts(b.desk, b.toSource, "did you get it?", "an addition")
		b.wantStates(b.source, b.toDesk, Delivered, Delivered)
	})
}
