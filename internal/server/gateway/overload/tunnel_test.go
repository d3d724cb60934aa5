package overload

import (
	"slices"
	"testing"
)

// A tunnel is a position whose links drop packets and show no queue. Its clients fill four fifths of its capacity.
type tunnel struct {
	Controller
	heard   float64 // the share that clients go by
	present float64
	before  Mixing
}

func newTunnel() *tunnel {
	p := &tunnel{heard: 1, present: 1}
	p.play(Round{}, 1, 1, 0.3)
	return p
}

// play takes the parts of the uploads that arrive and of those that are confirmed, and the round's commit.
// Clients hear of a cut in a timely Outcome, and of anything else in the next round's Answers.
func (p *tunnel) play(r Round, arrive, confirmed, commit float64) {
	r.Share = p.Share()
	r.Taken = int(usualClients * p.present * arrive)
	r.Confirmed = int(float64(r.Taken) * confirmed)
	r.Capacity = usualClients * 5 / 4
	r.Enough = enough
	r.Before = p.before
	p.Controller = p.Next(r)

	p.before = Mixing{Commit: commit, Finish: min(commit+0.1, 1), Load: float64(r.Confirmed) / float64(r.Capacity), Heavy: true}
	p.heard = r.Share
	if commit < wantedFinish {
		p.heard = min(p.heard, p.Share())
	}
	p.present = min(p.heard, p.present+returning)
}

// run returns the part of the clients in each round, and the number of jams. The logs lag from four fifths of what fits, as in the simulator.
func (p *tunnel) run(rounds int, fits float64) (in []float64, jams int) {
	for range rounds {
		in = append(in, p.present)
		if p.present > fits {
			jams++
			p.play(Round{LogsLag: true, LogsLate: true}, 0.7, 0.3, 1)
		} else {
			p.play(Round{LogsLag: p.present > 0.8*fits}, 1, 1, 0.1+0.2*p.present)
		}
	}
	return in, jams
}

// The commits are those of a real run, in which far more clients took less time once the jam's claims had ended.
func TestTheRoundsThatAJamLeavesSlowShedNobodyMore(t *testing.T) {
	p := newTunnel()
	for range 2 {
		p.play(Round{LogsLag: true, LogsLate: true}, 0.9, 0.65, 1)
	}
	cut := p.Share()
	p.play(Round{LogsLag: true, LogsLate: true}, 0.6, 0.8, 24.6/30) // its clients had not heard of the cut
	for _, seconds := range []float64{22.3, 24.3, 10.8} {
		p.play(Round{}, 1, 1, seconds/30)
		if p.Share() < cut || cut < 0.55 || cut > 0.7 {
			t.Fatalf("the jam cut the share to %.2f, and it is now %.2f", cut, p.Share())
		}
	}
}

func TestTheShareStopsShortOfASecondJam(t *testing.T) {
	for _, fits := range []float64{0.55, 0.6, 0.7, 0.8, 0.9} {
		p := newTunnel()
		p.run(4, fits)
		in, jams := p.run(waryRounds-2, fits)
		if jams > 0 || slices.Min(in[8:]) < fits*2/3 {
			t.Errorf("%v fit, and %d more intakes jammed; these took part: %.2f", fits, jams, in)
		}

		if in, _ := p.run(10, 2); in[9] != 1 {
			t.Errorf("%v had fitted, and then these came back: %.2f", fits, in)
		}
	}
}

func TestEverybodyIsBackSoonAfterAJam(t *testing.T) {
	p := newTunnel()
	p.run(3, 0.5)
	if in, _ := p.run(10, 2); in[9] != 1 {
		t.Errorf("these came back: %.2f", in)
	}
}

func TestLogsThatWereLateAndThenConfirmNothingAreJammed(t *testing.T) {
	p := newTunnel()
	p.play(Round{LogsLag: true, LogsLate: true}, 1, 0.3, 0.3)
	if p.Share() != 1 {
		t.Errorf("one stall took the share to %.2f", p.Share())
	}
	p.play(Round{}, 0.4, 0, 0.3)
	cut := p.Share()
	if cut < 0.35 || cut > 0.5 {
		t.Errorf("the share is %.2f", cut)
	}

	// That may be an outage, which no further cut would end.
	for range 10 {
		p.play(Round{}, 0.4, 0, 0.3)
	}
	if p.Share() < gentleCut*cut {
		t.Errorf("logs that stay silent took the share from %.2f to %.2f", cut, p.Share())
	}
}

// Slow disks make the logs lag at any share.
func TestLogsThatOnlyLagShedFewAndNotForLong(t *testing.T) {
	for _, every := range []int{1, 2, 5} {
		p := newTunnel()
		lag := func(rounds int) (least float64) {
			least = 1
			for round := range rounds {
				p.play(Round{LogsLag: round%every == 0}, 1, 1, 0.2)
				least = min(least, p.Share())
			}
			return least
		}
		if least := lag(10); least != 1 {
			t.Errorf("with no jam, the share fell to %.2f", least)
		}

		p.run(3, 0.5)
		cut := p.Share()
		if least := lag(waryRounds + 4); least < 0.75*cut || p.Share() != 1 {
			t.Errorf("with lag in one round of %d, the share went from %.2f to %.2f, and ended at %.2f", every, cut, least, p.Share())
		}
	}
}

// The commits follow a real run, in which 72% of the clients fitted in 15 s, and two rounds aborted once all were back.
// The logs give no warning here, and whichever shortage began the overload has passed.
func TestTheShareClimbsOnlyAsFarAsRoundsStayQuick(t *testing.T) {
	for name, failure := range map[string]Round{
		"links": {LogsLag: true, LogsLate: true},
		"cores": {Queue: LastingQueue, Used: 9, Got: 9, Probed: 9},
	} {
		p := newTunnel()
		for range 2 {
			p.play(failure, 0.9, 0.5, 1)
		}
		if p.Share() > 0.6 {
			t.Fatalf("%s: the overload left the share at %.2f", name, p.Share())
		}

		run := func(rounds int, speed float64) (in []float64) {
			for range rounds {
				p.Controller = p.Probed(enough, enough)
				in = append(in, p.present)
				p.play(Round{}, 1, 1, (0.5+13.3*p.present)/30/speed)
			}
			return in
		}
		if in := run(14, 1); slices.Max(in[1:]) > 0.75 || slices.Min(in[8:]) < 0.8*0.72 {
			t.Errorf("%s: these took part: %.2f", name, in)
		}
		if in := run(6, 2); in[5] != 1 {
			t.Errorf("%s: on machines twice as fast, these came back: %.2f", name, in)
		}
	}
}

// Its rounds commit after 13 s however few clients they have.
func TestASlowNetworkStillLetsEverybodyBack(t *testing.T) {
	p := newTunnel()
	p.run(3, 0.5)
	for range waryRounds + 12 {
		p.play(Round{}, 1, 1, 13.0/30)
	}
	if p.present != 1 {
		t.Errorf("%.2f of the clients take part", p.present)
	}
}

// A light round's time is mostly a fixed cost, and says little about one with more clients.
func TestTheShareReturnsAtOnceToALoadThatIsLight(t *testing.T) {
	p := newTunnel()
	for range 6 {
		p.play(Round{Queue: LastingQueue, Used: 2, Got: 2, Probed: 2}, 1, 0.2, 0.1)
	}
	p.before = Mixing{Commit: 0.3, Finish: 0.3, Load: p.before.Load, Light: 0.8}
	p.play(Round{Queue: LastingQueue, Used: 2, Got: 2, Probed: 2}, 1, 0.2, 0.1)
	if cut, share := p.Share(), p.Probed(enough, enough).Share(); cut > 0.3 || share != 0.8 {
		t.Errorf("with enough cores again, the share went from %.2f to %.2f", cut, share)
	}
}

// A small gateway is starved for some rounds. It then sees late logs, and no shortage of cores, since any are enough for it.
func TestAStarvedSmallGatewayLetsEverybodyBackAtOnce(t *testing.T) {
	calm := Round{Share: 1, Taken: 1500, Confirmed: 1500, Capacity: 2000, Used: 0.1, Enough: AnyCores}
	calm.Before = Mixing{Commit: 0.1, Finish: 0.1, Load: 0.5, Light: 5}
	starved := calm
	starved.Confirmed = 300
	starved.Queue = LastingQueue
	starved.Got = 0.005
	starved.Probed = 0.005
	starved.LogsLag = true
	starved.LogsLate = true

	for rounds := 2; rounds <= 6; rounds++ {
		c := Controller{}.Next(calm)
		for range rounds {
			starved.Share = c.Share()
			c = c.Next(starved)
		}
		cut := c.Share()

		for range 2 {
			r := calm
			r.Share = c.Share()
			r.Taken = int(1500 * r.Share)
			r.Confirmed = r.Taken
			c = c.Next(r)
		}
		if cut == 1 || c.Share() != 1 || c.Wary() {
			t.Errorf("%d starved rounds cut the share to %.2f, and two rounds later it is %.2f", rounds, cut, c.Share())
		}
	}
}
