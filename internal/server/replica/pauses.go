package replica

import (
	"context"
	"encoding/json"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
)

// Replies lapse by later commits, but rounds go on committing while the two workers that store a table
// are down. So in each round a replica asks the workers which replies they can serve, and the outcome
// record says for which earlier rounds this commit does not count (record.Pause). Each outcome record
// carries all the pauses forward, so the latest one is enough.
//
// None of this may hold up a commit. A record that cannot be read counts as having no pauses.

// servable holds, by a worker's index, the rounds whose replies it can serve. A worker that did not
// answer has no entry.
type servable map[int][]uint64

// askServable asks every worker once, drained ones too, more than a period before the commit.
func (r round) askServable(ctx context.Context) servable {
	if r.clock.SleepUntil(ctx, r.Net.Assign(r.number)) != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	workers := r.Net.All(1, netconf.Worker)
	bodies, errs := r.Client.BroadcastAll(ctx, api.Servable.Call(api.None{}, nil).Each(workers))

	answers := servable{}
	for i, id := range workers {
		var rounds []uint64
		if errs[i] == nil && json.Unmarshal(bodies[i], &rounds) == nil {
			answers[id.Index] = rounds
		}
	}
	return answers
}

// awaits reports whether a table of a round is waiting for a worker to come back: neither of its two
// can serve it, and one of them is silent. If both answer without it, it is lost for good.
func (s servable) awaits(n *netconf.Network, round uint64, ended record.Ended) bool {
	return slices.ContainsFunc(ended.ReplyReplicas, func(pair [2]int) bool {
		silent := false
		for _, id := range record.Holders(n, round, pair) {
			rounds, answered := s[id.Index]
			if slices.Contains(rounds, round) {
				return false
			}
			silent = silent || !answered
		}
		return silent
	})
}

// pauses returns the pauses for this round's outcome record. An empty round counts for no round anyway.
func (r round) pauses(ctx context.Context, workers servable, empty bool) ([]record.Pause, error) {
	list, err := r.Ledger.Commits(ctx, 0) // this waits for no round, and for no other replica
	if err != nil {
		return nil, err
	}
	list = r.withPauses(ctx, list.Before(r.number))

	allAnswered := !slices.ContainsFunc(r.Net.All(1, netconf.Worker), func(id netconf.ID) bool {
		_, answered := workers[id.Index]
		return !answered
	})
	pauses := list.NextPauses(netconf.Retention, func(round uint64) bool {
		if empty || allAnswered {
			return false
		}
		ended, err := wait(ctx, r.Replica, record.Outcome, round)
		return err == nil && workers.awaits(r.Net, round, ended)
	})
	return pauses, ctx.Err()
}

// withPauses gives a list the pauses of its last commit.
func (r *Replica) withPauses(ctx context.Context, list record.Commits) record.Commits {
	if len(list.Rounds) > 0 {
		ended, _ := wait(ctx, r, record.Outcome, list.Rounds[len(list.Rounds)-1])
		list.Pauses = ended.Pauses
	}
	return list
}
