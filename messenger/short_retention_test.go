package messenger

import (
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// keepingBoardsFor returns a network of two gateways whose retention is so many rounds.
func keepingBoardsFor(t *testing.T, rounds int) fixture {
	d := gw.Describe(2, time.Now())
	d.Retention = time.Duration(rounds) * gw.Period
	return fixture{World: gw.NewDescribed(t, d), T: t}
}

// The network keeps only the last hour's boards. A desk comes back after six hours.
// One of two gateways says nothing about the boards that are gone, so each takes over a period to fail.
// The desk must still reach those that are left before they expire.
func TestBoardsWhoseExpiryIsUnconfirmedDoNotHideTheRest(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const kept, absence = 120, 720
		b := keepingBoardsFor(t, kept)
		var crowded atomic.Uint64 // a round whose board cannot be had for its first four periods
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round == crowded.Load() && time.Now().Before(b.Net.Deadline(d.Round+4)) {
				d.Refuse()
				return true
			}
			if d.Round+kept >= b.Net.RoundAt(time.Now()) {
				return false
			}
			if d.Gateway == 1 {
				d.Expire()
			}
			return true
		}

		desk := b.create(Options{Desk: "Desk"})
		b.rounds(absence - kept*3/4)
		b.knock(desk, randomNotes(1)...)
		b.rounds(kept * 3 / 4)
		desk.start()
		b.rounds(kept / 2)
		if got := len(desk.requests()); got != 1 {
			t.Errorf("the desk has %d requests from the boards that were left", got)
		}

		b.knock(desk, randomNotes(1)...)
		if b.rounds(8); len(desk.requests()) != 2 {
			t.Errorf("eight rounds after a new knock, the desk has %d requests", len(desk.requests()))
		}

		crowded.Store(desk.round())
		b.knock(desk, randomNotes(1)...)
		if b.rounds(16); len(desk.requests()) != 3 {
			t.Errorf("after a knock whose board failed at first, the desk has %d requests", len(desk.requests()))
		}
	})
}

// The same, but the desk has by now tried every expired board once. A new board that fails must not queue behind them.
func TestAFailedBoardIsRetriedBeforeItExpires(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const kept, absence = 30, 90
		b := keepingBoardsFor(t, kept)
		var crowded atomic.Uint64 // a round whose board cannot be had for its first six periods
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round == crowded.Load() && time.Now().Before(b.Net.Deadline(d.Round+6)) {
				d.Refuse()
				return true
			}
			if d.Round+kept >= b.Net.RoundAt(time.Now()) {
				return false
			}
			if d.Gateway == 1 {
				d.Expire()
			}
			return true
		}

		desk := b.create(Options{Desk: "Desk"})
		b.rounds(absence)
		desk.start()
		b.rounds(4 * absence)

		crowded.Store(desk.round())
		b.knock(desk, randomNotes(1)...)
		if b.rounds(kept); len(desk.requests()) != 1 {
			t.Error("the knock's board expired before the desk tried it again")
		}
	})
}

// A running desk's link is down for longer than boards last. So every board that
// is left has failed once, and so have many expired ones before them.
func TestTheBoardsThatAreLeftAfterALongOutageAreRead(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const kept, outage = 60, 150
		b := keepingBoardsFor(t, kept)
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round+kept >= b.Net.RoundAt(time.Now()) {
				return false
			}
			if d.Gateway == 1 {
				d.Expire()
			}
			return true
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(5)

		b.Set(0, gw.Down)
		b.Set(1, gw.Down)
		for _, wait := range []int{outage - kept/2, kept / 4} {
			b.rounds(wait)
			b.knock(desk, randomNotes(1)...)
		}
		b.rounds(kept / 4)
		b.Set(0, gw.Up)
		b.Set(1, gw.Up)

		if b.rounds(kept); len(desk.requests()) != 2 {
			t.Errorf("the desk has %d of the two knocks that were kept when its link came back", len(desk.requests()))
		}
	})
}

func TestAShortRetentionTakesNoTimeFromATip(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := keepingBoardsFor(t, 60)
		desk, source := b.create(Options{Desk: "Desk"}), b.create(Options{})
		toDesk := must(source.KnockWithTip("", must(desk.Card()), shortTip))
		time.Sleep(50 * time.Minute)
		round := source.start().round()
		b.until("it is posted", func() bool { return source.tipState(toDesk) == TipPosted })
		for len(b.Board(round)) == 0 {
			round++
		}

		early := b.Net.Deadline(round).Add(netconf.BoardsKept).Sub(source.sees(toDesk).Tip.KeptUntil)
		if early < 0 || early > time.Hour {
			t.Errorf("the time that is shown is %v before the knock is a day old", early)
		}
	})
}
