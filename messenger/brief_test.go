package messenger

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// briefText is the longest start of a piece of prose that packs into 131 bytes.
func briefText() string {
	n := 320
	for len(convo.Pack(tipOf(n))) > 131 {
		n -= 4
	}
	return strings.TrimSpace(tipOf(n))
}

func TestABriefTipFitsOneVisitAndItsKeysAreRenewedAtTheFirstPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w, servers := tabletest.NewWorld(t, issueRounds)
		b := &tableFixture{fixture: fixture{World: w, T: t, compress: true}, servers: servers}
		b.desk, b.source = b.create(Options{Desk: "Desk"}).start(), b.create(Options{})
		b.source.try = func(contact.Bill) (key [32]byte, found bool) {
			b.Error("a brief tip is being paid for")
			return key, true
		}
		b.source.start()
		b.rounds(1)

		text := briefText()
		cost := must(b.source.BriefTipCost(text))
		b.toDesk = must(b.source.KnockWithBriefTip("", must(b.desk.Card()), text))
		sent := time.Now()
		b.until("the desk shows it", func() bool {
			return len(b.desk.requests()) == 1 && b.desk.tipState(b.desk.requests()[0]) == TipWhole
		})
		if took := time.Since(sent); took > 3*time.Minute {
			b.Errorf("%d characters took %v", len(text), took)
		}
		b.until("it is posted", func() bool { return b.source.tipState(b.toDesk) == TipPosted })
		b.toSource = b.desk.reopen().start().requests()[0]
		b.wantTexts(b.desk, b.toSource, text)
		if cost.Knocks != 6 || b.knocksSent() != 6 || b.source.Status().KnocksUsed != 6 {
			b.Errorf("%d knocks were sent for %+v; %+v", b.knocksSent(), cost, b.source.Status())
		}
		if !b.desk.sees(b.toSource).Tip.Brief || !b.source.sees(b.toDesk).Tip.Brief {
			b.Errorf("the desk has %+v, and the source %+v", b.desk.sees(b.toSource).Tip, b.source.sees(b.toDesk).Tip)
		}

		b.listAndAccept()
		must(b.desk.Send(b.toSource, "Go on."))
		b.comeBack()
		b.wantTexts(b.source, b.toDesk, "Go on.")
		b.wantStates(b.source, b.toDesk, Delivered)
		if cost := b.post("There is more."); !cost.Renews {
			b.Errorf("the first post leaves the keys as they are: %+v", cost)
		}
		b.wantTexts(b.desk, b.toSource, text, "There is more.")
	})
}

func TestABriefTipIsWholeAfterARestartInAnyRound(t *testing.T) {
	effort.SkipUnlessFull(t)
	for rounds := range 6 {
		withFixtureOver(t, false, func(b fixture) {
			desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
			b.rounds(1)
			toDesk := must(source.KnockWithBriefTip("", must(desk.Card()), shortTip))
			time.Sleep(time.Duration(rounds) * source.net.Period())
			source.reopen().start()

			b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })
			b.rounds(2)
			toSource := desk.requests()[0]
			b.wantTexts(desk, toSource, shortTip)
			if used := source.Status().KnocksUsed; used < b.knocksSent() {
				b.Errorf("after a restart in round %d, %d of %d knocks are counted", rounds, used, b.knocksSent())
			}
			check(desk.Accept(toSource, ""))
			b.meetAfterTip(desk, source, toSource, toDesk, shortTip)
		})
	}
}

func TestABriefTipThatADeskDropsIsNotCalledDeliveredAndComesAfterAPaidKnock(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		desk.desk.Limits.Unpaid = 0
		var tries atomic.Int64
		source.try = func(owed contact.Bill) ([32]byte, bool) {
			tries.Add(1)
			return owed.Try()
		}
		desk.start()
		source.start()
		toDesk := must(source.KnockWithBriefTip("", must(desk.Card()), shortTip))
		b.rounds(20)
		b.wantStates(source, toDesk, Posted)

		// On the tests' network, one knock in 8,000 pays by chance, and is then kept.
		if ids := desk.requests(); len(ids) == 1 && !desk.sees(ids[0]).Unpaid {
			return
		}
		warned := slices.ContainsFunc(desk.Status().Warnings, func(w string) bool { return strings.Contains(w, "Brief tips") })
		if len(desk.requests()) != 0 || !warned || tries.Load() != 0 {
			b.Fatalf("after %d tries to pay, the desk has %+v; %q", tries.Load(), desk.Contacts(), desk.Status().Warnings)
		}

		check(source.KnockAgain(toDesk))
		b.until("a request", func() bool { return len(desk.requests()) == 1 })
		toSource := desk.requests()[0]
		b.wantStates(source, toDesk, Posted)
		check(desk.Accept(toSource, ""))
		b.meetAfterTip(desk, source, toSource, toDesk, shortTip)
	})
}

func TestABriefTipRefusesBadInput(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		card, source := must(b.create(Options{Desk: "Desk"}).Card()), b.create(Options{})
		b.want(errorOf(source.KnockWithBriefTip("", card, tipOf(1000))), ErrNotBrief)
		b.want(errorOf(source.KnockWithBriefTip("", card, strings.Repeat("a", MaxTip+1))), ErrTipTooLong)
		b.want(errorOf(source.KnockWithBriefTip("", card, "")), convo.ErrEmpty)
		if len(source.Contacts()) != 0 {
			b.Fatalf("a refusal left %+v", source.Contacts())
		}

		id := must(source.KnockWithBriefTip("", card, "Hello"))
		b.want(errorOf(source.KnockWithBriefTip("", card, "Hello")), ErrTipRepeated)
		check(source.Cancel(id, 1))
	})
}
