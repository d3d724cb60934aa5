package property

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestOneSeedGivesTheSameCases(t *testing.T) {
	var runs [2][]string
	for i := range runs {
		Check(t, func(t *rapid.T) { runs[i] = append(runs[i], fmt.Sprint(rapid.Uint64().Draw(t, "case"), rand.Text())) })
	}
	if !slices.Equal(runs[0], runs[1]) || runs[0][0] == runs[0][1] {
		t.Errorf("the runs began with %q and %q", runs[0][:2], runs[1][:2])
	}
}
