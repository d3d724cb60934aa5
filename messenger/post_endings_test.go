package messenger

// What a source is told, and can do, after a knock or a post has ended in one way or another.

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

func TestAParkedSourceCanKnockAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		check(b.source.Park(b.toDesk))
		before := b.knocksSent()
		check(b.source.KnockAgain(b.toDesk))
		b.rounds(8)
		if c := b.source.sees(b.toDesk); b.knocksSent() != before+1 || !c.Parked || b.source.Status().FreeLines != 1 {
			b.Errorf("%d knocks left, and the contact is %+v", b.knocksSent()-before, c)
		}

		b.listAndAccept()
		b.comeBack()
		b.post("a reply")
		b.wantTexts(b.desk, b.toSource, "a tip", "a reply")
	})
}

func TestAKnockThatWasParkedBlocksNoPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		check(b.source.KnockAgain(b.toDesk))
		check(b.source.Park(b.toDesk))
		b.listAndAccept()
		b.comeBack()
		b.post("a reply")
		b.wantTexts(b.desk, b.toSource, "a tip", "a reply")
	})
}

func TestKnockingAgainIsRefusedDuringAnAddition(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		number := must(b.source.Send(b.toDesk, "an addition"))
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		b.rounds(5)
		b.want(b.source.KnockAgain(b.toDesk), ErrPosting)
	})
}

func TestARenewalThatEndsEarlyBlocksNoOther(t *testing.T) {
	effort.SkipUnlessFull(t)
	withEmptyTable(t, func(f fixture) {
		var aborting atomic.Bool
		f.Takes = func(uint64) (time.Duration, bool) { return gw.Latency, aborting.Load() }
		b := &tableFixture{fixture: f, desk: f.create(Options{Desk: "Desk"}).start(), source: f.create(Options{}).start()}
		b.toDesk = must(b.source.KnockOnce("", must(b.desk.Card()), ""))
		b.until("the desk has the knock", func() bool { return len(b.desk.requests()) == 1 })
		b.toSource = b.desk.requests()[0]
		b.listAndAccept()
		b.comeBack()

		aborting.Store(true)
		check(b.source.Renew(b.toDesk, must(b.source.RenewCost(b.toDesk))))
		b.until("it is given up", func() bool { return b.source.sees(b.toDesk).Offline.Posting == nil })
		aborting.Store(false)
		if !b.source.reopen().start().sees(b.toDesk).Offline.PostFailed {
			b.Error("nothing says that the post has failed")
		}

		for range 6 {
			number := must(b.source.Send(b.toDesk, "cancelled"))
			check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
			check(b.source.Cancel(b.toDesk, number))
		}
		if cost := b.post("it renews"); !cost.Renews || b.source.sees(b.toDesk).Offline.PostFailed {
			b.Errorf("the next post had the cost %+v, and left %+v", cost, b.source.sees(b.toDesk).Offline)
		}
		must(b.desk.Send(b.toSource, "under the new keys"))
		b.comeBack()
		b.wantTexts(b.source, b.toDesk, "under the new keys")
	})
}

func TestCancelledPostsAreNotTakenForARestore(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		b.post("kept")
		b.comeBack()
		for i := range 33 {
			b.post(fmt.Sprint("erased ", i))
			check(b.source.Cancel(b.toDesk, uint64(i+3)))
		}
		b.comeBack()
		if problem := b.source.sees(b.toDesk).Problem; problem != "" {
			b.Error(problem)
		}
	})
}

func TestALineShowsThatADeskHasLostAPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	withEmptyTable(t, func(f fixture) {
		var gone atomic.Bool
		f.ScriptBoards = func(d *gw.Download) bool {
			withheld := gone.Load()
			if withheld {
				d.SendAbort()
			}
			return withheld
		}
		b := &tableFixture{fixture: f, desk: f.create(Options{Desk: "Desk"}).start()}
		b.source, b.toDesk = b.sendTip(b.desk, shortTip)
		b.until("it is posted", func() bool { return b.source.tipState(b.toDesk) == TipPosted })
		b.toSource = b.desk.requests()[0]
		b.listAndAccept()
		b.comeBack()
		check(b.desk.Close())
		old := b.copyStore(b.desk.dir)
		b.desk.reopen().start()
		b.post("lost")
		b.comeBack()
		b.wantStates(b.source, b.toDesk, Delivered, Delivered)

		check(b.desk.Close())
		gone.Store(true)
		b.desk = b.open(old).start()
		check(b.desk.Resume(b.toSource))
		for i := range 20 {
			must(b.source.Send(b.toDesk, fmt.Sprint(i)))
		}
		b.until("all are delivered", func() bool { return b.source.Messages(b.toDesk)[21].State == Delivered })
		for _, m := range b.source.Messages(b.toDesk) {
			if m.MayBeMissing != (m.Text == "lost") {
				b.Errorf("the source sees %+v", m)
			}
		}
	})
}

func TestLongAnswersKeepTheirOrderAndAreConfirmedOnce(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.desk.pack = func(text string) []byte { return []byte(text) }
		var answers []string
		for _, size := range []int{3000, 3100, 2700} {
			text := ""
			for len(text) < size {
				text += rand.Text()
			}
			answers = append(answers, text)
			must(b.desk.Send(b.toSource, text))
		}

		due := func() bool { return b.source.sees(b.toDesk).Offline.ConfirmDue }
		b.comeBack()
		before := due()
		if b.post(""); !before || due() {
			b.Errorf("a receipt was due before it was posted: %v, and after: %v", before, due())
		}
		b.comeBack()
		b.wantTexts(b.source, b.toDesk, answers...)
	})
}

func TestNoPostIsOfferedWithoutALineForIt(t *testing.T) {
	withTable(t, "", func(b *tableFixture) {
		check(b.source.Park(b.toDesk))
		other := must(b.source.Invite("Bob"))
		number := must(b.source.Send(b.toDesk, "it waits"))
		b.want(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))), ErrNoLine)
		if m := b.source.Messages(b.toDesk)[0]; m.CanPost || m.Left != 0 || b.source.sees(b.toDesk).Offline.CanPost {
			b.Errorf("without a line, the message is %+v", m)
		}

		check(b.source.Park(other))
		if !b.source.Messages(b.toDesk)[0].CanPost {
			b.Error("with a free line, no post is offered")
		}
	})
}

func TestARefusedReconnectLeavesTheLine(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.source.reopen().clockError.Store(int64(400 * day))
		b.want(errorOf(b.source.Reconnect(b.toDesk, must(b.desk.Card()))), convo.ErrCardExpired)
		if b.source.sees(b.toDesk).Parked {
			b.Error("the conversation has been parked")
		}
	})
}
