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
// are down, or out of the gateways' reach (reach.go). So in each round a replica asks the workers
// which replies they can serve, and the outcome record says for which earlier rounds this commit does
// not count (record.Pause). Each outcome record carries all the pauses forward, so the latest one is enough.
//
// None of this may hold up a commit. A record that cannot be read counts as having no pauses.

// servable holds, by a worker's index, the rounds whose replies it can serve. A worker that did not
// answer has no entry.
type servable map[int][]uint64

func (s servable) has(worker int) bool {
	_, answered := s[worker]
	return answered
}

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
	r.reach.update(r.number, r.Net.RoundAt(r.clock.Now()), func(known *roundReach) { known.heard = answers })
	return answers
}

// awaits reports whether a table of an earlier round is waiting for a worker or a link to come back. No gateway
// can fetch it, but a worker has it or is silent. If both workers answer without it, it is lost for good.
func (r round) awaits(workers servable, earlier uint64, ended record.Ended) bool {
	return slices.ContainsFunc(ended.ReplyReplicas, func(pair [2]int) bool {
		mayReturn := false
		for _, id := range record.Holders(r.Net, earlier, pair) {
			serves := slices.Contains(workers[id.Index], earlier)
			if serves && r.reachedByGateway(id.Index) {
				return false
			}
			mayReturn = mayReturn || serves || !workers.has(id.Index)
		}
		return mayReturn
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
		return !workers.has(id.Index) || !r.reachedByGateway(id.Index)
	})
	pauses := list.NextPauses(netconf.Retention, func(round uint64) bool {
		if empty || allAnswered {
			return false
		}
		ended, err := wait(ctx, r.Replica, record.Outcome, round)
		return err == nil && r.awaits(workers, round, ended)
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
