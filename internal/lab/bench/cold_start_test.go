//go:build cluster

package bench_test

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/check"
)

// Promise: a position that loses power while one machine of five is dead resumes by itself within three rounds.
func TestFourReplicasOfFiveResumeAfterAPowerCut(t *testing.T) {
	w := loadWorkload(t, "testdata/cold-start.toml", mostlyDatagrams)
	r := runFaults(t, w)

	const powerCut = 2
	for i, row := range r.Rows {
		if round := i + 1; (round < powerCut || round >= powerCut+3) && row.Verdict != check.Committed {
			t.Errorf("round %d is %v", round, row.Verdict)
		}
	}
}
