package bench_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bench"
	"github.com/harborline/deaddrop/internal/lab/check"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestAddCommits(t *testing.T) {
	n, _ := nt.Found()
	var rounds []check.Round
	var commits []bench.Commit
	var r bench.Result
	for i, seen := range [][]time.Duration{
		{9, 1, 2}, // the median counts
		{4},       // after the first reply
		{},
	} {
		round := uint64(i + 1)
		rounds = append(rounds, check.Round{Round: round, Verdict: check.Committed, FirstReply: 3})
		r.Rows = append(r.Rows, bench.Row{P999: 5})
		for _, seconds := range seen {
			commits = append(commits, bench.Commit{Round: round, At: n.Deadline(round).Add(seconds * time.Second)})
		}
	}

	r.AddCommits(n, rounds, commits)
	if *r.Rows[0].Commit != 2 || *r.Rows[1].Commit != 3 || r.Rows[2].Commit != nil {
		t.Errorf("the commits are at %v, %v and %v", *r.Rows[0].Commit, *r.Rows[1].Commit, r.Rows[2].Commit)
	}
	if *r.Rows[1].AfterCommit != 2 || *r.AfterCommit != 3 {
		t.Errorf("replies took %v s after the second commit, and at most %v s", *r.Rows[1].AfterCommit, *r.AfterCommit)
	}
}
