package messenger

import (
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A privacyKnockPump is a corrupt position 1. It puts every onion in its round, and lies about
// that. It goes by round numbers alone, and repeats this cycle:
//
//	3 rounds    it refuses the uploads as late; these are boxes of the tip
//	30 rounds   it withholds the keys, so the line's backlog overflows and drops those three results
//	2 rounds    it accepts the uploads; these are idle, since three boxes seem to be outstanding
//
// It keeps the outcome of the cycle's last round back until the end of the next cycle, and then
// says that it has expired.
type privacyKnockPump struct {
	*gw.World
	first uint64 // the first round of the first cycle

	mu     sync.Mutex
	latest map[uint64]*gw.Conn // the latest request for each round
}

const privacyPumpCycle = 35

// place is a round's place in its cycle, or -1 before the first.
func (p *privacyKnockPump) place(round uint64) int {
	if round < p.first {
		return -1
	}
	return int((round - p.first) % privacyPumpCycle)
}

func (p *privacyKnockPump) announced(round uint64) bool {
	return p.place(round) < 3 || p.place(round) >= privacyPumpCycle-2
}

func (p *privacyKnockPump) script(c *gw.Conn) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	release := func(round uint64, status wire.Status) {
		if c := p.latest[round]; c != nil {
			c.Send(wire.Outcome{Status: status})
		}
	}

	switch c.Kind {
	case wire.Claim:
		p.latest[c.Round] = c
		c.Tell(wire.Stalled)
		return true
	case wire.Upload:
		if c.Round < p.first-4 {
			return false // the knock itself
		}
		p.Take(c.Request)
		p.latest[c.Round] = c
		if place := p.place(c.Round); place >= 0 && place < 3 {
			c.SayOpen(c.Round + 1)
			return true
		}
		c.Answer(wire.Accepted)
		if c.Round == p.first-1 { // three boxes are outstanding, so this round is idle
			for round := p.first - 4; round < c.Round; round++ {
				release(round, wire.NotIncluded)
			}
		} else if p.place(c.Round) == privacyPumpCycle-1 {
			release(c.Round-privacyPumpCycle, wire.Expired)
			release(c.Round-1, wire.Aborted)
		}
		return true
	}
	return false
}

// Promise: "Boxes are repeated only on a round's public outcome, and at most 16 times, so the
// longest tip costs 81 knocks and ε = 0.17 whatever the adversary does" (docs/privacy.md).
func TestATipCostsNoMoreKnocksThanTheUserWasTold(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, true, func(b fixture) {
		const text = "The harbour's accounts for March were signed twice."
		const knockRound = 2
		pump := &privacyKnockPump{World: b.World, first: knockRound + 5, latest: map[uint64]*gw.Conn{}}
		b.Script = pump.script
		b.Announced = pump.announced

		desk := b.create(Options{Desk: "Desk"})
		source := b.create(Options{}).start()
		b.rounds(1)
		cost := must(source.TipCost(text))
		toDesk := must(source.KnockWithTip("", must(desk.Card()), text))

		boxes := 0
		for round := uint64(knockRound); source.sees(toDesk).Tip.State == TipSending && boxes <= cost.MostKnocks; round++ {
			time.Sleep(time.Until(b.Net.Deadline(round)))
			boxes += len(b.Board(round)) / onion.BoxSize
		}
		if boxes < 4 {
			b.Fatalf("only %d boxes were posted, so the attack never began", boxes)
		}
		if shown := source.sees(toDesk).Knocks; shown < boxes {
			b.Errorf("%d knocks are on the boards, and the contact shows %d", boxes, shown)
		}
		if boxes > cost.MostKnocks {
			b.Errorf("the user was told of %d knocks at most; %d are on the boards, the contact shows %d, and the tip is still %q",
				cost.MostKnocks, boxes, source.sees(toDesk).Knocks, source.sees(toDesk).Tip.State)
		}
	})
}

// The messenger stops while boxes wait for their outcomes, and the contact is parked and resumed
// before it runs again. Those outcomes then belong to no contact, and no history knows of the boxes.
func TestBoxesFromBeforeARestartAreCountedThoughTheContactWasParked(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.Takes = func(uint64) (time.Duration, bool) { return 3 * gw.Period, false }
		source, toDesk := b.sendTip(b.create(Options{Desk: "Desk"}), shortTip)
		cost := must(source.TipCost(shortTip))
		for cycle := 0; cycle < 20 && source.tipState(toDesk) == TipSending; cycle++ {
			b.rounds(8)
			check(source.reopen().Park(toDesk))
			check(source.Resume(toDesk))
			source.start()
		}
		b.rounds(8)

		boxes := 0
		for round := range source.round() {
			boxes += len(b.Board(round)) / onion.BoxSize
		}
		if shown := source.sees(toDesk).Knocks; boxes < 4 || boxes > cost.MostKnocks || shown < boxes {
			b.Errorf("%d knocks are on the boards, of at most %d, and the contact shows %d", boxes, cost.MostKnocks, shown)
		}
	})
}
