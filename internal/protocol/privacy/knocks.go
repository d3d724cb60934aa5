package privacy

import "github.com/harborline/deaddrop/internal/protocol/noise"

// NewKnocks accounts for the knocks of group lines. Its rounds are those in
// which the lines knock in one scenario and not in the other.
func NewKnocks(dist noise.Distribution, group int) *Accountant { return forSampler(dist.K, group) }

// Together is the least ε that covers some rounds of talk and some knocks at
// once, or +Inf. Either number may be zero. The two draws are independent, also
// in a round where a line knocks in one scenario and talks in the other.
func Together(talk *Accountant, rounds int64, board *Accountant, knocks int64, delta float64) float64 {
	switch {
	case rounds == 0 && knocks == 0:
		return 0
	case rounds == 0:
		return board.Epsilon(knocks, delta)
	case knocks == 0:
		return talk.Epsilon(rounds, delta)
	}
	return compose(talk.after(rounds), board.after(knocks)).epsilon(delta)
}

// OfKnocks is the ε of some knocks of one line, at UsualDelta.
func OfKnocks(mean int, knocks int64) (float64, error) {
	dist, err := noise.ForMean(mean)
	if err != nil {
		return 0, err
	}
	return NewKnocks(dist, 1).Epsilon(knocks, UsualDelta), nil
}
