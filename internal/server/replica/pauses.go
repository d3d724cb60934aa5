package replica

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/ledger"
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
// can fetch it, but a worker has it, is silent, or is out of the gateways' reach. A worker also leaves out a round
// that it has yet to hear of or to check, and then serves the table all the same to any gateway that reaches it.
// So a table is left to lapse only if the gateways reach both workers that answer without it.
func (r round) awaits(workers servable, isReached func(worker int) bool, earlier uint64, ended record.Ended) bool {
	return slices.ContainsFunc(ended.ReplyReplicas, func(pair [2]int) bool {
		for _, id := range record.Holders(r.Net, earlier, pair) {
			if slices.Contains(workers[id.Index], earlier) && isReached(id.Index) {
				return false
			}
		}
		isAway := func(id netconf.ID) bool { return !workers.has(id.Index) || !isReached(id.Index) }
		return slices.ContainsFunc(record.Sources(r.Net, earlier, pair), isAway)
	})
}

// earlierCommits holds the outcome records of the commits that a ledger may have inherited, and whose
// replies may still be kept. A record that could not be read in time is the zero value.
type earlierCommits map[uint64]record.Ended

// recallEarlier runs long before the commit, because it may wait for other replicas.
func (r round) recallEarlier(ctx context.Context) earlierCommits {
	own, err := r.Ledger.Commits(ctx, 0)
	if err != nil || own.From <= 1 {
		return nil
	}
	listing, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	all, _ := r.Ledger.Commits(listing, 1) // if a replica is down, this has what the others know

	reading, cancel := context.WithTimeout(ctx, r.Net.AssignTimeout())
	defer cancel()
	rounds := slices.Clone(all.Spared())
	if last := slices.Concat(rounds, own.Since(own.From)); len(last) > 0 {
		for _, p := range r.pausesOf(reading, last[len(last)-1]) {
			rounds = append(rounds, p.Round)
		}
	}

	earlier := earlierCommits{}
	for _, round := range rounds {
		if ended, err := wait(reading, r.Replica, record.Outcome, round); round < own.From && !errors.Is(err, ledger.ErrGone) {
			earlier[round] = ended
		}
	}
	return earlier
}

// pauses returns the pauses for this round's outcome record. An empty round counts for no round anyway.
func (r round) pauses(ctx context.Context, workers servable, earlier earlierCommits, empty bool) ([]record.Pause, error) {
	list, err := r.Ledger.Commits(ctx, 0) // this waits for no round, and for no other replica
	if err != nil {
		return nil, err
	}
	list = list.Before(r.number).With(slices.Collect(maps.Keys(earlier)))
	outcome := func(round uint64) record.Ended {
		ended, recalled := earlier[round]
		if !recalled {
			ended, _ = wait(ctx, r.Replica, record.Outcome, round)
		}
		return ended
	}
	if len(list.Rounds) > 0 {
		list.Pauses = outcome(list.Rounds[len(list.Rounds)-1]).Pauses
	}

	allAnswered := !slices.ContainsFunc(r.Net.All(1, netconf.Worker), func(id netconf.ID) bool {
		return !workers.has(id.Index) || !r.reachedByGateway(id.Index)
	})
	mayBeReached := r.mayBeReached()
	pauses := list.NextPauses(netconf.Retention, func(round uint64) bool {
		if empty || allAnswered {
			return false
		}
		isReached := func(worker int) bool { return mayBeReached[worker] }
		if awaitsBusyGateways(list, round) {
			isReached = r.reachedByGateway
		}
		ended := outcome(round)
		return !ended.Committed || r.awaits(workers, isReached, round, ended) // if its record was not read, it may be waiting
	})
	return pauses, ctx.Err()
}

// awaitsBusyGateways reports whether a commit may still be skipped for a round only because the gateways are too
// busy. They pause every round, so without a limit they would use up the room that an outage of workers needs.
func awaitsBusyGateways(list record.Commits, round uint64) bool {
	return !slices.ContainsFunc(list.Pauses, func(p record.Pause) bool { return p.Round == round && p.Skipped >= netconf.Retention })
}

func (r *Replica) pausesOf(ctx context.Context, commit uint64) []record.Pause {
	ended, _ := wait(ctx, r, record.Outcome, commit)
	return ended.Pauses[:min(len(ended.Pauses), record.MaxPauses)]
}

// withPauses gives an answer of Ledger.Commits the pauses of the last commit that it covers. It also adds the
// paused rounds of an earlier ledger, since the ledger lists only the latest of those, and only for a while.
func (r *Replica) withPauses(ctx context.Context, update record.Commits) (record.Commits, error) {
	own, err := r.Ledger.Commits(ctx, 0)
	if err != nil {
		return update, err
	}
	if all := slices.Concat(update.Spared(), own.Before(update.Below).Since(update.From)); len(all) > 0 {
		update.Pauses = r.pausesOf(ctx, all[len(all)-1])
	}

	var inherited []uint64
	for _, p := range update.Pauses {
		if p.Round >= update.From {
			continue
		}
		if ended, _ := wait(ctx, r, record.Outcome, p.Round); ended.Committed {
			inherited = append(inherited, p.Round)
		}
	}
	return update.With(inherited), ctx.Err() // if it has ended, pauses may be missing
}
