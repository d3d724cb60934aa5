package messenger

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// One gateway of four is stolen, and tells readers that every round aborted. The desk happens to
// connect to it. The desk's own line sees those rounds commit, and the other gateways have their boards.
// The desk must get the tip.
func TestOneGatewayCannotSilentlyHideEveryBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const gateways, stolen = 4, 0
		b := fixture{World: gw.New(t, gateways), T: t}
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Gateway != stolen {
				return false
			}
			d.Respond(http.StatusOK, wire.BoardHead(board.Summary{Round: d.Round})) // an abort, with no signature
			return true
		}

		for g := 1; g < gateways; g++ {
			b.Set(g, gw.Down)
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(10)
		for g := 1; g < gateways; g++ {
			b.Set(g, gw.Up)
		}

		source := b.create(Options{}).start()
		toDesk := must(source.KnockWithTip("", must(desk.Card()), "The ferries are not inspected."))
		b.until("the tip is posted", func() bool { return source.sees(toDesk).Last.State == Posted })
		b.rounds(int(2 * time.Hour / gw.Period))

		if s := desk.Status(); len(desk.Contacts()) == 0 {
			t.Errorf("two hours after a tip was posted, the desk has no request; it is %v, %d boards behind, and its last round was %q",
				s.State, s.BoardsBehind, s.LastOutcome)
		}
	})
}

// A gateway keeps the desk waiting for each of many old boards that no other gateway has. The desk
// goes on asking for them, but new boards must not wait for that.
func TestBoardsThatStallDoNotDelayNewOnes(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		const stalled = 20
		b.ScriptBoards = func(d *gw.Download) bool {
			return d.Round <= stalled
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(5 * stalled) // by now each has failed once

		b.knock(desk, randomNotes(1)...)
		if b.rounds(6); len(desk.requests()) != 1 {
			t.Errorf("six rounds after a knock, the desk has %d requests", len(desk.requests()))
		}
	})
}

// The same while the desk has yet to try some of those boards. Each takes four rounds to fail, so the
// knocks fall at every point of the reader's cycle.
func TestANewBoardWaitsForOnlyOneThatStalls(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const stalled = 40
		b := fixture{World: gw.New(t, 1), T: t}
		b.ScriptBoards = func(d *gw.Download) bool { return d.Round <= stalled }
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(stalled + 10)

		for knocks := 1; knocks <= 16; knocks++ {
			b.knock(desk, randomNotes(1)...)
			if b.rounds(1); len(desk.requests()) < knocks-5 {
				t.Fatalf("six rounds after knock %d, the desk has %d requests", knocks-5, len(desk.requests()))
			}
		}
	})
}

// slowlyLost makes the boards up to a round fail slowly: one of two gateways has lost them, and the other is
// silent. The board of the round that is then stored in the result cannot be had for its first six periods.
func (b fixture) slowlyLost(last uint64) (crowded *atomic.Uint64) {
	crowded = new(atomic.Uint64)
	b.ScriptBoards = func(d *gw.Download) bool {
		if d.Round == crowded.Load() && time.Now().Before(b.Net.Deadline(d.Round+6)) {
			d.Refuse()
			return true
		}
		if d.Round > last {
			return false
		}
		if d.Gateway == 1 {
			d.Expire()
		}
		return true
	}
	return crowded
}

// A desk comes back after six hours. The boards of the first five are lost, and each takes over a period to
// fail. The desk must still read every other board while it is kept, even one that fails at first.
func TestBoardsThatFailSlowlyHideNoOther(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const lost, absence = 600, 720
		b := fixture{World: gw.New(t, 2), T: t}
		crowded := b.slowlyLost(lost)
		desk := b.create(Options{Desk: "Desk"})
		wantInTime := func(requests int, knocked uint64) {
			for len(desk.requests()) != requests {
				if b.rounds(1); time.Since(b.Net.Deadline(knocked)) > client.BoardsKept {
					t.Fatalf("knock %d expired before the desk read it", requests)
				}
			}
		}

		b.rounds(lost + 30)
		knocked := desk.round()
		b.knock(desk, randomNotes(1)...)
		b.rounds(absence - lost - 30)
		desk.start()
		wantInTime(1, knocked)

		crowded.Store(desk.round())
		b.knock(desk, randomNotes(1)...)
		wantInTime(2, crowded.Load())
	})
}

// The same after one hour, of which 50 minutes are lost.
func TestBoardsThatFailSlowlyDelayNoNewKnock(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		b := fixture{World: gw.New(t, 2), T: t}
		b.slowlyLost(100)
		desk := b.create(Options{Desk: "Desk"})
		b.rounds(120)
		desk.start()
		b.rounds(60)

		b.knock(desk, randomNotes(1)...)
		if b.rounds(8); len(desk.requests()) != 1 {
			t.Errorf("eight rounds after a new knock, the desk has %d requests", len(desk.requests()))
		}
	})
}

// A desk comes back after six hours, and all their boards fail slowly, except for half an hour in the middle and
// the last 20 minutes. Trying them in order would take over six hours.
func TestADeskSearchesPastBoardsThatFailSlowly(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		b := fixture{World: gw.New(t, 2), T: t}
		crowded := b.slowlyLost(680)
		lose := b.ScriptBoards
		b.ScriptBoards = func(d *gw.Download) bool { return (d.Round < 400 || d.Round > 460) && lose(d) }
		desk := b.create(Options{Desk: "Desk"})
		want := func(requests, rounds int, which string) {
			if b.rounds(rounds); len(desk.requests()) < requests {
				t.Errorf("the knock %s is not shown after %d rounds", which, rounds)
			}
		}
		for _, wait := range []int{410, 280} {
			b.rounds(wait)
			b.knock(desk, randomNotes(1)...)
		}
		b.rounds(30)

		desk.start()
		want(1, 8, "after the lost boards")
		want(2, 60, "between the lost boards")
		crowded.Store(desk.round())
		b.knock(desk, randomNotes(1)...)
		want(3, 16, "whose new board failed at first")
	})
}

// A running desk's link is down for 75 minutes, so many boards fail once.
func TestTheBoardsOfALongOutageAreRead(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		b := fixture{World: gw.New(t, 2), T: t}
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(5)

		b.Set(0, gw.Down)
		b.Set(1, gw.Down)
		for _, wait := range []int{1, 119, 15} {
			b.rounds(wait)
			b.knock(desk, randomNotes(1)...)
		}
		b.rounds(15)
		b.Set(0, gw.Up)
		b.Set(1, gw.Up)

		if b.rounds(10); len(desk.requests()) != 3 {
			t.Errorf("the desk has %d of the three knocks", len(desk.requests()))
		}
	})
}
