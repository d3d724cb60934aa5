package messenger

import (
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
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
		b.Script = func(c *gw.Conn, f wire.Frame) bool {
			fetch, isFetch := f.(wire.Fetch)
			if !isFetch || c.Gateway != stolen {
				return false
			}
			c.Send(wire.Leaf{Round: fetch.Round, Status: wire.Aborted})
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
		b.Script = func(_ *gw.Conn, f wire.Frame) bool {
			fetch, isFetch := f.(wire.Fetch)
			return isFetch && fetch.Round <= stalled
		}
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(5 * stalled) // by now each has failed once

		b.knock(desk, randomNotes(1)...)
		if b.rounds(6); len(desk.requests()) != 1 {
			t.Errorf("six rounds after a knock, the desk has %d requests", len(desk.requests()))
		}
	})
}

// In a flood of knocks, the gateways keep only the last hour's boards. A desk comes back after six hours.
// One of two gateways says nothing about the boards that are gone, so each takes over a period to fail.
// The desk must still reach those that are left before they are evicted.
func TestBoardsWhoseExpiryIsUnconfirmedDoNotHideTheRest(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const kept, absence = 120, 720
		b := fixture{World: gw.New(t, 2), T: t}
		var crowded atomic.Uint64 // a round whose board cannot be had for its first four periods
		b.Script = func(c *gw.Conn, f wire.Frame) bool {
			fetch, isFetch := f.(wire.Fetch)
			if isFetch && fetch.Round == crowded.Load() && time.Now().Before(b.Net.Deadline(fetch.Round+4)) {
				c.Send(wire.Waiting{Round: fetch.Round, State: wire.CutOff})
				return true
			}
			if !isFetch || fetch.Round+kept >= b.Net.RoundAt(time.Now()) {
				return false
			}
			if c.Gateway == 1 {
				c.Send(wire.Leaf{Round: fetch.Round, Status: wire.Expired})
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

// The same, but the desk has by now tried every evicted board once. A new board that fails must not queue behind them.
func TestAFailedBoardIsRetriedBeforeItIsEvicted(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const kept, absence = 30, 90
		b := fixture{World: gw.New(t, 2), T: t}
		var crowded atomic.Uint64 // a round whose board cannot be had for its first six periods
		b.Script = func(c *gw.Conn, f wire.Frame) bool {
			fetch, isFetch := f.(wire.Fetch)
			if isFetch && fetch.Round == crowded.Load() && time.Now().Before(b.Net.Deadline(fetch.Round+6)) {
				c.Send(wire.Waiting{Round: fetch.Round, State: wire.CutOff})
				return true
			}
			if !isFetch || fetch.Round+kept >= b.Net.RoundAt(time.Now()) {
				return false
			}
			if c.Gateway == 1 {
				c.Send(wire.Leaf{Round: fetch.Round, Status: wire.Expired})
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
			t.Error("the knock's board was evicted before the desk tried it again")
		}
	})
}

// In the same flood, a running desk's link is down for longer than boards last. So every board that
// is left has failed once, and so have many evicted ones before them.
func TestTheBoardsThatAreLeftAfterALongOutageAreRead(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		const kept, outage = 60, 150
		b := fixture{World: gw.New(t, 2), T: t}
		b.Script = func(c *gw.Conn, f wire.Frame) bool {
			fetch, isFetch := f.(wire.Fetch)
			if !isFetch || fetch.Round+kept >= b.Net.RoundAt(time.Now()) {
				return false
			}
			if c.Gateway == 1 {
				c.Send(wire.Leaf{Round: fetch.Round, Status: wire.Expired})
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
