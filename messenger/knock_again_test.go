package messenger

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/price"
)

// A tip is declined by mistake, twice, and the second time under a clock that is ahead.
func TestAKnockAfterADeclineIsShown(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		source, toDesk := b.sendTip(desk, shortTip)
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })

		for _, ahead := range []time.Duration{0, 5 * time.Hour} {
			desk.reopen().clockError.Store(int64(ahead))
			check(desk.DeclineAll())
			check(desk.put(boardsRecord, encode(progress{Next: 1}))) // so it reads the declined knocks again
			desk.reopen().start()
			if b.rounds(2); len(desk.Contacts()) != 0 {
				b.Fatal("a declined knock came back by itself")
			}

			for range 2 {
				check(source.KnockAgain(toDesk))
				if b.rounds(3); len(desk.requests()) != 1 {
					b.Fatalf("after another knock, the desk has %d requests", len(desk.requests()))
				}
			}
		}

		toSource := desk.reopen().requests()[0]
		check(desk.start().Accept(toSource, ""))
		b.meetAfterTip(desk, source, toSource, toDesk, shortTip)
	})
}

func TestARepeatedKnockOrTipIsRefused(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		card, other := must(b.create(Options{Desk: "Desk"}).Card()), must(b.create(Options{Desk: "Desk"}).Card())
		source := b.create(Options{})
		must(source.KnockOnce("", card, ""))
		first := must(source.KnockOnce("", card, shortTip))

		source.reopen()
		b.want(errorOf(source.KnockOnce("", card, "")), ErrKnocked)
		b.want(errorOf(source.KnockOnce("Another name", card, shortTip+"\n")), ErrTipRepeated)

		must(source.KnockOnce("Another name", card, ""))
		must(source.KnockOnce("", other, ""))
		must(source.KnockOnce("", other, shortTip))
		must(source.KnockOnce("", card, "Another tip."))
		check(source.Cancel(first, 1))
		must(source.KnockOnce("", card, shortTip))
	})
}

// The tip is written five hours before its source goes online.
func TestAPostedTipIsPaidForAndSaysUntilWhenItIsKept(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		toDesk := must(source.KnockWithTip("", must(desk.Card()), shortTip))
		time.Sleep(5*time.Hour + 20*time.Minute)
		round := source.start().round()
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		for len(b.Board(round)) == 0 {
			round++
		}

		key, _ := desk.desk.Keys().Key(round)
		knocks := onion.OpenPricedKnocks(b.Net.ID, round, (*onion.PrivateKey)(&key), b.Board(round), price.Price(desk.net.KnockPrice(round)))
		if len(knocks) != 1 || !knocks[0].Paid {
			b.Error("the first box is not a paid knock")
		}
		early := b.Net.Deadline(round).Add(client.BoardsKept).Sub(source.reopen().sees(toDesk).Tip.KeptUntil)
		if early < 0 || early > time.Hour {
			b.Errorf("the time that is shown is %v before the knock expires", early)
		}
	})
}

// Promise P48. On the fake clock, paying takes as long as the full price does on a real one. Meanwhile the
// line must send an onion in every round, and no knock, and no step of the work may overlap any traffic.
func TestPayingShowsInNoTiming(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		card := must(b.create(Options{Desk: "Desk"}).Card())
		source := b.create(Options{})
		var steps, exposed atomic.Int64
		source.try = func(owed contact.Bill) ([32]byte, bool) {
			gate := source.run.slots.Gate
			if gate() < time.Millisecond {
				exposed.Add(1)
			}
			time.Sleep(time.Millisecond)
			if steps.Add(1) < int64(price.Full/price.Step) {
				return [32]byte{}, false
			}
			return owed.Try()
		}
		source.start()
		b.rounds(1)

		first := source.round()
		toDesk := must(source.KnockWithTip("", card, shortTip))
		if b.rounds(4); b.knocksSent() > 0 {
			b.Error("a box left before the knock was paid for")
		}
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		for round := first; round < source.round(); round++ {
			if onions := len(b.onions()[round]); onions != 1 {
				b.Errorf("round %d has %d onions", round, onions)
			}
		}
		if exposed.Load() > 0 {
			b.Errorf("%d of %d steps ran while traffic could leave", exposed.Load(), steps.Load())
		}
	})
}
