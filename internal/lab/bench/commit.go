package bench

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/config"
)

// A Commit is when an observer in position 1 learnt that a round had committed.
type Commit struct {
	Round uint64
	At    time.Time
}

// FollowCommits waits for each round's outcome record with the keys of a worker of position 1,
// as gateways do. It passes each commit to note, from several goroutines.
func FollowCommits(ctx context.Context, worker *config.Node, first, last uint64, note func(Commit)) {
	followRecords(ctx, worker, record.Outcome, first, last, func(round uint64, ended record.Ended) {
		if ended.Committed {
			note(Commit{Round: round, At: time.Now()})
		}
	})
}

// Committed returns a function that reports whether a round is among some commits.
func Committed(commits []Commit) func(round uint64) bool {
	return func(round uint64) bool {
		return slices.ContainsFunc(commits, func(c Commit) bool { return c.Round == round })
	}
}

// AddCommits adds the time of the commit to each of the measured rounds. Of several observers
// the median counts, as it does among position 1's clocks.
func (r *Result) AddCommits(n *netconf.Network, measured []check.Round, commits []Commit) {
	for i, round := range measured {
		var seen []float64
		for _, c := range commits {
			if c.Round == round.Round {
				seen = append(seen, c.At.Sub(n.Deadline(c.Round)).Seconds())
			}
		}
		if len(seen) == 0 || round.Verdict != check.Committed {
			continue
		}

		// An observer may wait for a processor, or ask a replica that has failed. The round had
		// certainly committed when its first reply arrived.
		slices.Sort(seen)
		commit := min(seen[(len(seen)-1)/2], round.FirstReply)

		row := &r.Rows[i]
		row.Commit = new(Seconds(commit))
		row.AfterCommit = new(row.P999 - Seconds(commit))
		if r.AfterCommit == nil || *row.AfterCommit > *r.AfterCommit {
			r.AfterCommit = row.AfterCommit
		}
	}
}
