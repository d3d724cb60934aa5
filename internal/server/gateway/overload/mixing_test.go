package overload

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/lab/property"
)

// A position's rounds take a time that grows with the uploads. Its clients fill four fifths of its capacity.
type position struct {
	Controller
	// narrow says that the time goes to its links, and that it has too few clients to make workers late.
	narrow bool
	absent float64
	before Mixing
	lowest float64 // share
}

// play takes a round's uploads, as a part of the capacity, and its latency.
func (p *position) play(load, latency float64, linkFull bool) {
	taken := int(usualClients * load)
	p.Controller = p.Next(Round{
		Share: p.Share(), Taken: taken, Confirmed: taken, Capacity: usualClients, Few: usualClients / 10,
		Enough: enough, LinkFull: linkFull, Before: p.before,
	})
	if latency > wantedFinish {
		p.Controller = p.Overdue()
	}
	p.before = Mixing{Commit: latency, Finish: latency, Load: load, Heavy: !p.narrow}
	p.lowest = min(p.lowest, p.Share())
}

// load is the honest uploads of the next round.
func (p *position) load() float64 {
	p.absent = max(1-p.Share(), p.absent-returning)
	return 0.8 * (1 - p.absent)
}

// run returns each round's latency. full is what the honest clients would add to it, if all uploaded.
// On narrow links, a round that aborts has a fifth of its uploads in its input, as on real processes.
func (p *position) run(rounds int, full, flood float64) (latencies []float64) {
	for range rounds {
		load := p.load() + flood
		latency := 0.05 + full*load/0.8
		if latency > 5.0/6 {
			latency = 1
		}
		p.play(load, latency, p.narrow && latency > 0.5) // the round then overlaps the next one's uploads
		if p.narrow && latency == 1 {
			p.before.Load /= 5
		}
		latencies = append(latencies, latency)
	}
	return latencies
}

func hasSettled(latencies []float64) bool {
	return slices.Max(latencies) <= lateCommit && slices.Min(latencies) >= 0.6*wantedCommit
}

func TestIntakeSlowsUntilTheWorkersKeepUp(t *testing.T) {
	for _, full := range []float64{0.75, 1.5, 3} {
		var p position
		if settled := p.run(40, full, 0)[12:]; !hasSettled(settled) {
			t.Errorf("with %v periods of work, rounds took %.2f", full, settled)
		}

		p.run(6, 0.1, 0)
		if p.Share() != 1 {
			t.Errorf("six rounds after the overload, the share is %.2f", p.Share())
		}
	}
}

func TestNeitherAFloodNorAShortFaultSlowsIntake(t *testing.T) {
	p := position{lowest: 1}
	const enough = 0.4 // for the capacity
	for _, flood := range []float64{0.5, 1, 2} {
		p.run(20, enough, flood)
		p.run(1, enough, 0)
		p.run(1, 100, 0) // an abort
		p.run(1, enough, 0)
		p.run(lateRounds-1, 0.75, 0)
		p.run(1, enough, 0)
	}

	p.narrow = true
	for range 20 {
		p.play(0.001, 1, false) // so few uploads are not why rounds abort
	}
	if p.lowest != 1 {
		t.Errorf("the share fell to %.2f", p.lowest)
	}
}

func TestACongestedPositionShedsUntilRoundsCommit(t *testing.T) {
	for _, full := range []float64{0.9, 1.5, 3, 8} {
		p := position{narrow: true}
		if settled := p.run(60, full, 0)[20:]; !hasSettled(settled) {
			t.Errorf("with %v periods of transfers, rounds took %.2f", full, settled)
		}
	}
}

// Nothing lowers the share before a round has had its uploads.
func TestBugASuddenShortageOfBandwidthAbortsNoRound(t *testing.T) {
	p := position{narrow: true}
	var failure error
	if latencies := p.run(6, 1.5, 0); slices.Max(latencies) == 1 {
		failure = fmt.Errorf("rounds aborted; they took %.2f", latencies)
	}
	knownbug.FailsWith(t, failure)
}

// The round had no input, so the replicas have nothing to say about it.
func TestAnIntakeThatFailsOnAFullLinkShedsAtItsDeadline(t *testing.T) {
	var c Controller
	for round := range 5 {
		before := c.Share()
		c = c.Next(Round{Share: before, Taken: int(before * usualClients), Capacity: usualClients, Enough: enough, LinkFull: true})
		if c.Share() > before*2/3 {
			t.Errorf("in round %d the share went from %.2f to %.2f", round, before, c.Share())
		}
	}
}

// Rounds that abort bring no timely Outcomes, so each cut reaches the clients a round late, with the Answers.
func TestACutThatNoClientHasHeardIsNotRepeated(t *testing.T) {
	jam := func(c Controller, present, confirmed float64) Controller {
		return c.Next(Round{
			Share: c.Share(), Taken: int(present * usualClients), Confirmed: int(confirmed * usualClients),
			Capacity: 2 * usualClients, Enough: enough, LinkFull: true,
		})
	}
	first := jam(Controller{}, 1, 0.6)
	second := jam(first, 1, 0)
	if first.Share() < 0.5 || first.Share() > 0.6 || second.Share() < gentleCut*first.Share() {
		t.Errorf("two rounds with all clients took the share to %.2f and %.2f", first.Share(), second.Share())
	}

	// However many clients come, it goes on falling.
	c := second
	for range 6 {
		c = jam(c, 10, 0)
	}
	if c.Share() > 0.2 {
		t.Errorf("after six more failures, the share is %.2f", c.Share())
	}
}

// P83: the links carry the capacity, and the flood is what they cannot.
func TestAFloodOfUploadsThatFillsTheLinksShedsNobody(t *testing.T) {
	var c Controller
	for range 20 {
		c = c.Next(Round{
			Share: 1, Taken: 3 * usualClients, Confirmed: 2 * usualClients, Capacity: usualClients, Enough: enough, LinkFull: true,
			Before: Mixing{Commit: 1, Finish: 1, Load: 2, Heavy: true},
		})
		if c.Share() != 1 {
			t.Fatalf("the share fell to %.2f", c.Share())
		}
	}
}

// These rounds are slow for a reason that has nothing to do with their uploads. They begin with at most an eighth of the clients.
func TestSheddingEndsAfterCongestionEvenIfRoundsStaySlow(t *testing.T) {
	const few = 0.08 // of the usual load
	for latency, rounds := range map[float64]int{0.44: 45, 0.5: 7, 0.65: 7, 0.8: 7} {
		p := position{narrow: true}
		for range 3 {
			before := p.Share()
			p.play(few*p.load(), 1, true)
			p.play(few*p.load(), 1, true) // at whose deadline the abort is known
			if p.Share() > before/2 {
				t.Errorf("one abort took the share only from %.2f to %.2f", before, p.Share())
			}
		}
		cut := p.Share()

		for range rounds {
			p.play(few*p.load(), latency, false)
		}
		if p.Share() != 1 {
			t.Errorf("in %d rounds of %v periods, the share went from %.2f to %.2f", rounds, latency, cut, p.Share())
		}
	}
}

// No position is down, so the first round that aborts lowers the share, however the earlier ones went.
func TestBusyLinksThatMayHaveCostARoundShedAtOnce(t *testing.T) {
	const usual = 2.0 / 3
	for name, c := range map[string]struct {
		before float64 // the earlier rounds' latency
		load   float64 // of the round that aborts
	}{
		"uploads were kept out": {0.1, usual * 3 / 4},
		"more clients came":     {0.1, usual * 5 / 4},
		"as many clients came":  {0.1, usual},
		"rounds were slow":      {0.5, usual},
	} {
		p := position{narrow: true}
		for range 2 {
			p.play(usual, c.before, true)
		}

		p.play(c.load, 1, true)
		p.play(usual, 1, true) // at whose deadline the abort is known
		if p.Share() > 0.501 {
			t.Errorf("%s: the share is %.2f", name, p.Share())
		}
	}
}

// The links to position 2 become too narrow for all the uploads. Every upload still gets into the input, and no gateway notices.
func TestANarrowLinkToTheNextPositionShedsClients(t *testing.T) {
	const rounds, usual = 100, 2.0 / 3
	p := position{narrow: true}
	p.play(usual, 0.1, false)
	for range rounds {
		p.play(usual, 1, false)
	}

	if p.Share() == 1 {
		t.Errorf("nobody is shed after %d aborted rounds", rounds)
	}
}

// No gateway sees the queue. A round fits if it commits in half a period, and the network's capacity says nothing about that.
func TestAnyHiddenShortageAbortsAtMostTwoRounds(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		const fixed, fitting = 0.1, 0.5
		times := rapid.Float64Range(1, 3).Draw(t, "times what fits")
		usual := rapid.Float64Range(0.2, 0.8).Draw(t, "load")
		p := position{narrow: true}
		p.play(usual, fixed, false)

		for round := 1; round <= 60; round++ {
			in := p.load() / 0.8
			latency := fixed + (fitting-fixed)*times*in
			if latency > 5.0/6 {
				latency = 1
			}
			if (round > 2 && latency == 1) || (round > 3 && in < 2.0/3/times) {
				t.Fatalf("round %d had %.2f of the clients, and took %.2f periods", round, in, latency)
			}
			p.play(usual*in, latency, false)
		}

		for range 6 {
			p.play(usual*p.load()/0.8, fixed, false)
		}
		if p.Share() != 1 {
			t.Errorf("six rounds after the shortage, the share is %.2f", p.Share())
		}
	})
}

// Either may be a fault.
func TestOnlyLateLogsAndAnOverdueRoundTogetherShedAtOnce(t *testing.T) {
	calm := Round{Share: 1, Taken: usualClients, Confirmed: usualClients, Capacity: usualClients, Enough: enough}
	failed := calm
	failed.Confirmed = usualClients / 2
	down := Controller{}.Next(calm).Next(failed)
	failed.LogsLag = true
	failed.LogsLate = true
	late := Controller{}.Next(calm).Next(failed)

	if late.Share() != 1 || down.Overdue().Share() != 1 {
		t.Errorf("late logs left the share at %.2f, and an overdue round at %.2f", late.Share(), down.Overdue().Share())
	}
	if share := late.Overdue().Share(); share != 0.5 {
		t.Errorf("half of the uploads were confirmed, and the share is %.2f", share)
	}
}
