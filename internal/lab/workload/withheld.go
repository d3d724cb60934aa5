package workload

import (
	"errors"
	"math/rand/v2"
	"time"
)

// Withholding is the [machine.withheld] table: hosts take a part of some machines' cores for a few seconds at a time.
// Each machine is a Markov chain with two states, and is independent of the others.
type Withholding struct {
	Share float64 `toml:"share"` // of the machines, at any time
	// Least and Most bound the part of a machine's cores that is withheld.
	Least float64       `toml:"least"`
	Most  float64       `toml:"most"`
	Lasts time.Duration `toml:"lasts"` // on average
	// First and Last are rounds, counted from 1 after the warm-up.
	First int `toml:"first"`
	Last  int `toml:"last"`
}

// WithholdingStep is how often a machine's speed may change.
const WithholdingStep = time.Second

// WithholdingLead is how long before its deadline a round's withholding begins. It lasts for one period, so it covers
// the round's intake and its mixing.
func WithholdingLead(period time.Duration) time.Duration { return period * 6 / 10 }

// Next returns a machine's speed in a step of a round, given that in the step before. Full speed is 1.
func (h Withholding) Next(r *rand.Rand, round int, speed float64) float64 {
	if h.Share == 0 || round < h.First || round > h.Last {
		return 1
	}

	ends := float64(WithholdingStep) / float64(h.Lasts)
	begins := ends * h.Share / (1 - h.Share)
	switch draw := r.Float64(); {
	case speed < 1 && draw < ends:
		return 1
	case speed == 1 && draw < begins:
		return 1 - h.Least - r.Float64()*(h.Most-h.Least)
	}
	return speed
}

func (h Withholding) validate() error {
	switch {
	case h == Withholding{}:
		return nil
	case !(0 <= h.Share && h.Share <= 0.5):
		return errors.New("machine.withheld.share must be between 0 and 0.5")
	case !(0 < h.Least && h.Least <= h.Most && h.Most <= 0.99):
		return errors.New("machine.withheld needs least and most, in that order, above 0 and up to 0.99")
	case h.Lasts < WithholdingStep:
		return errors.New(`machine.withheld.lasts must be at least "1s"`)
	case h.First < 1 || h.Last < h.First:
		return errors.New("machine.withheld needs first and last rounds, from 1")
	}
	return nil
}
