package oracle

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/noise"
)

func TestOnlyTwoDistinctBodiesAreSwapped(t *testing.T) {
	for bodies, want := range map[string]byte{"a": 0, "aa": 0, "ab": 'b', "baab": 'b', "abc": 0, "abbc": 0} {
		if got, ok := Partner('a', []byte(bodies)); got != want || ok != (want != 0) {
			t.Errorf("mailbox %q: got %q and %v, want %q", bodies, got, ok, want)
		}
	}
}

func TestNoiseBoundsAreExact(t *testing.T) {
	distribution := noise.Distribution{L: 5, E: 3} // from 10 to 13 onions
	for out, want := range map[int]bool{23: false, 24: true, 32: true, 33: false} {
		if err := Noise(distribution, 11, 2, Input{Least: 4, Most: 6}, out); (err == nil) != want {
			t.Errorf("%d onions: got %v", out, err)
		}
	}
}

func TestAnEmptyDistributionDoesNotExcuseMissingNoise(t *testing.T) {
	if Noise(noise.Distribution{}, 100, 1, Input{}, 0) == nil {
		t.Error("an output with no noise passed")
	}
}
