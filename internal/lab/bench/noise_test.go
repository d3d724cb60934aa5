package bench_test

import (
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestCheckNoise(t *testing.T) {
	n, _ := nt.Found()
	const accepted = 500
	least := n.At(1).Distribution.Min()
	report := &check.Report{ByKind: map[check.ViolationKind]int{}}
	for round, verdict := range []check.Verdict{check.Committed, check.Committed, check.Aborted, check.Aborted} {
		report.Rounds = append(report.Rounds, check.Round{Round: uint64(round + 1), Verdict: verdict, Honest: check.Tally{Accepted: accepted}})
	}

	got := bench.CheckNoise(n, report, []bench.Output{
		{Round: 1, Position: 1, Onions: accepted + least},
		{Round: 1, Position: 2, Onions: accepted + 2*least - 1}, // short
		{Round: 2, Position: 1, Onions: accepted + least},       // and position 2's was not read
		{Round: 3, Position: 1, Onions: accepted},               // short, in an aborted round
	})
	if got.Outputs != 4 || report.ByKind[tap.ShortOfNoise] != 2 || report.Violations() != 2 {
		t.Errorf("%d outputs were counted, with the violations %v", got.Outputs, report.Examples)
	}
	if len(got.NotRun) != 1 || !strings.Contains(got.NotRun[0], "position 2 in 1 committed") {
		t.Errorf("not run: %q", got.NotRun)
	}

	var nothing bench.Result
	nothing.AddNoise(bench.NoiseCheck{})
	if len(nothing.NotRun) != 1 {
		t.Errorf("a run in which no output was seen lists %q as not run", nothing.NotRun)
	}
}
