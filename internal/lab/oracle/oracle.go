// Package oracle states two rules of the protocol once, for the tests and
// checkers that need to know the right answer: which reply a mailbox gives, and
// how many onions a position may emit. It shares no code with package mix.
package oracle

import (
	"fmt"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// Partner applies the mailbox rule. bodies is everything that was left in one
// mailbox, including own. If exactly two of them are distinct, each sender gets
// the other's. In any other case ok is false, and the reply is empty.
func Partner[T comparable](own T, bodies []T) (partner T, ok bool) {
	var others []T
	for _, body := range bodies {
		if body != own && !slices.Contains(others, body) {
			others = append(others, body)
		}
		if len(others) > 1 {
			break
		}
	}

	if len(others) != 1 {
		return partner, false
	}
	return others[0], true
}

// Input bounds the number of distinct, valid onions that went in. An upload whose
// sender got no answer counts towards Most, but not towards Least.
type Input struct{ Least, Most int }

// Noise checks the number of onions that came out after the input had passed
// through some positions. Each position must have added an amount of noise that
// the distribution can produce. The minimum is never taken to be under nine tenths
// of the configured mean, so a mistake in package noise cannot lower it to nothing.
func Noise(distribution noise.Distribution, mean, positions int, in Input, out int) error {
	least := in.Least + positions*max(distribution.Min(), mean*9/10)
	if out < least {
		return fmt.Errorf("too little noise: %d onions came out, want at least %d", out, least)
	}

	mostNoise := positions * distribution.Max()
	if out-mostNoise > in.Most {
		return fmt.Errorf("too much noise: %d onions came out, want at most %d", out, in.Most+mostNoise)
	}
	return nil
}
