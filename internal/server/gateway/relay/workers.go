package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A gateway may reach the replicas and no worker, as behind a wrong firewall rule. So it pings a worker
// a few times in each period, whatever its clients do, and all of them if that one does not answer.
//
// Silence alone proves little: the workers may all be down or overloaded, and clients that left would only
// add a storm of handshakes. But an intake record shows that workers have just answered a replica. So the gateway
// is cut off from the workers if its pings failed before a round's intake logs were assigned, and still do after.

const (
	workerPingTimeout = 5 * time.Second
	// minFailedPings is how many times in a row no worker must have answered.
	minFailedPings = 3
	// linksPerRound is about the most links that a gateway tests in a round, of those that worked when last tested.
	linksPerRound = 32
)

// WatchWorkers runs until ctx ends. It begins with the worker in place next of the list. A failure does not
// count while busy reports true, since it may then show only this gateway's own delays.
func (r *Relay) WatchWorkers(ctx context.Context, next int, busy func() bool) {
	var failures int
	var failingSince time.Time
	for ctx.Err() == nil {
		if r.client.Starved() { // a ping would only add to its work, and its failure would prove nothing
			failures = 0
			sleep.For(ctx, r.net.Period/4)
			continue
		}

		intake := r.latestIntake()
		answered := r.pingWorkers(ctx, &next)
		_, healthy := r.Contact()

		pause := r.net.Period / 20
		switch {
		case answered:
			failures = 0
			pause = r.net.Period / 4
			r.heardWorker.Store(true)
			r.cutOffFromWorkers.Store(false)
		case !healthy || busy():
			failures = 0
		case failures == 0:
			failures = 1
			failingSince = r.Now()
		default:
			failures++
			if failures >= minFailedPings && intake > 0 && failingSince.Before(r.net.Assign(intake)) {
				r.cutOffFromWorkers.Store(true)
			}
		}
		sleep.For(ctx, pause)
	}
}

// pingWorkers reports whether any serving worker answers. It tries the one in place *next of the
// list first, and leaves there one that has answered.
func (r *Relay) pingWorkers(ctx context.Context, next *int) bool {
	workers := r.net.At(r.net.RoundAt(r.Now())).Serving(1, netconf.Worker)
	firstToAnswer := func(ids ...netconf.ID) int {
		ctx, cancel := context.WithTimeout(ctx, workerPingTimeout)
		defer cancel()
		_, errs := r.client.BroadcastAll(ctx, rpc.Call{Path: rpc.PingPath}.Each(ids))
		return slices.IndexFunc(errs, isAnswer)
	}

	if firstToAnswer(workers[*next%len(workers)]) >= 0 {
		return true
	}
	place := firstToAnswer(workers...)
	if place >= 0 {
		*next = place
	}
	return place >= 0
}

// isAnswer reports whether the result of a ping shows that the link works. A refusal does.
func isAnswer(err error) bool {
	_, refused := errors.AsType[rpc.Status](err)
	return err == nil || refused
}

// ReportReached pings the workers, and tells the replicas which ones answered (replica/reach.go). Call it
// once in each round, at netconf.Schedule.CheckLinks. A silence proves nothing while busy reports true.
// The report has the value answered for each worker that answers. In a large position they take turns,
// and one that answered last time is reported so until its next turn.
func (r *Relay) ReportReached(ctx context.Context, round uint64, answered byte, busy func() bool) {
	if r.client.Starved() {
		return // its pings would only add to its work
	}
	// A gateway that has just started reports on several rounds at once. Those must not count as separate failures.
	late := r.Now().After(r.net.Assign(round))

	workers := r.net.All(1, netconf.Worker)
	report := make([]byte, workers[len(workers)-1].Index+1)
	turns := uint64(1 + (len(workers)-1)/linksPerRound)
	var due []netconf.ID
	for _, id := range workers {
		if _, worked := r.reached.Load(id); worked && (round+uint64(id.Index))%turns != 0 {
			report[id.Index] = answered
		} else {
			due = append(due, id)
		}
	}

	pinging, cancel := context.WithTimeout(ctx, r.net.AssignTimeout())
	defer cancel()
	_, errs := r.client.BroadcastAll(pinging, rpc.Call{Path: rpc.PingPath}.Each(due))
	for i, id := range due {
		r.reached.Delete(id)
		switch {
		case isAnswer(errs[i]):
			r.reached.Store(id, true)
			report[id.Index] = answered
		case !late && !busy():
			report[id.Index] = api.WorkerSilent
		}
	}
	r.client.BroadcastAll(ctx, api.Reached.Call(round, report).Each(r.net.All(1, netconf.Replica)))
}

// latestIntake is the latest round whose intake record this relay has, or zero.
func (r *Relay) latestIntake() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(r.intakes[0].round, r.intakes[1].round)
}

// CutOffFromWorkers reports whether WatchWorkers reaches no worker, although the replicas do.
func (r *Relay) CutOffFromWorkers() bool { return r.cutOffFromWorkers.Load() }

// HeardWorker reports whether a worker has ever answered WatchWorkers.
func (r *Relay) HeardWorker() bool { return r.heardWorker.Load() }
