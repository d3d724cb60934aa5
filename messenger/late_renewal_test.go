package messenger

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// The desk catches up, and gets one board of a renewal only after it has searched the board of a post under the new keys.
func TestAPostIsFoundAlthoughABoardOfItsRenewalComesLate(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, between := range []time.Duration{0, 2*day + time.Hour} {
		withTable(t, "", func(b *tableFixture) {
			var withheld atomic.Uint64
			b.ScriptBoards = func(d *gw.Download) bool {
				refused := d.Round == withheld.Load()
				if refused {
					d.Refuse()
				}
				return refused
			}
			check(b.source.Park(b.toDesk))
			b.listAndAccept()
			b.comeBack()
			check(b.desk.Close())
			b.servers.Close()

			withheld.Store(b.source.round() + 10)
			if cost := b.post("first"); !cost.Renews || len(b.Board(withheld.Load())) == 0 {
				b.Fatalf("the withheld board has no piece of a renewal: %+v", cost)
			}
			check(b.source.Close())
			time.Sleep(between)
			b.source.reopen().start()
			b.post("second")
			check(b.source.Close())

			b.desk.reopen().start()
			b.until("the desk has the other boards", func() bool { return b.desk.Status().BoardsBehind <= 2 })
			b.rounds(2)
			withheld.Store(0)
			b.until("the desk has caught up", func() bool { return b.desk.desk.Progress().Next+3 > b.desk.round() })
			b.wantTexts(b.desk, b.toSource, "first", "second")
		})
	}
}

func TestASourceIsToldOfALostPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	withMissedBoards(t, func(b *tableFixture, miss func(func())) {
		told := func() bool { return strings.Contains(b.source.sees(b.toDesk).Problem, "has not reached the desk") }
		check(b.source.Park(b.toDesk))
		b.listAndAccept()
		b.comeBack()
		b.post("")
		b.comeBack()
		miss(func() { b.post("lost") })
		if told() {
			b.Error("the post is called lost before any row has shown that")
		}

		b.until("a row shows the loss", func() bool { return b.source.Messages(b.toDesk)[0].State == Queued })
		if !told() {
			b.Errorf("the post is queued again, and the problem is %q", b.source.sees(b.toDesk).Problem)
		}
		check(b.source.Post(b.toDesk, 1, must(b.source.PostCost(b.toDesk, 1))))
		b.until("the desk has the text", func() bool { return slices.Contains(b.desk.texts(b.toSource, false), "lost") })
		if told() {
			b.Error("the problem outlasts the second post")
		}
	})
}
