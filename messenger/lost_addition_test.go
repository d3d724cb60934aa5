package messenger

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
)

// withMissedBoards is like withTable with no tip. The desk never gets the boards of the rounds that pass during a call of miss.
func withMissedBoards(t *testing.T, test func(b *tableFixture, miss func(during func()))) {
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

		test(b, func(during func()) {
			firstWithheld.Store(b.source.round())
			endWithheld.Store(math.MaxUint64)
			during()
			endWithheld.Store(b.source.round())
		})
	})
}

// Like a lost tip, a lost addition can be posted only under renewed keys. Its source must be told so.
func TestASourceIsToldHowToPostALostAddition(t *testing.T) {
	withMissedBoards(t, func(b *tableFixture, miss func(func())) {
		number := must(b.source.Send(b.toDesk, "an addition"))
		miss(func() {
			check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
			b.until("the addition is posted", func() bool { return b.source.Messages(b.toDesk)[0].State == Posted })
		})
		b.listAndAccept()
		b.until("the hour is over", func() bool { return b.source.round() > uint64(time.Hour/b.Net.Period) })
		b.comeBack()
		b.wantTexts(b.desk, b.toSource)
		b.wantStates(b.source, b.toDesk, Queued)

		b.want(errorOf(b.source.PostCost(b.toDesk, number)), ErrRenewFirst)
		if !b.source.told(b.toDesk, "Post any other message") {
			b.Errorf("the addition cannot be posted, and the source is told %q", b.source.sees(b.toDesk).Problem)
		}

		b.post("did you get it?")
		b.comeBack()
		if problem := b.source.sees(b.toDesk).Problem; !strings.HasPrefix(problem, "Something that you posted") || !b.source.Messages(b.toDesk)[0].CanPost {
			b.Errorf("after the renewal the addition is not offered, or the source is told %q", problem)
		}
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		b.until("the post ends", func() bool { return b.source.sees(b.toDesk).Offline.Posting == nil })
		b.comeBack()
		b.wantTexts(b.desk, b.toSource, "did you get it?", "an addition")
		b.wantStates(b.source, b.toDesk, Delivered, Delivered)
		if problem := b.source.sees(b.toDesk).Problem; problem != "" {
			b.Errorf("the desk has everything, and the source is still told %q", problem)
		}
	})
}
