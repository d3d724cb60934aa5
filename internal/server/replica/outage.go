package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A round that is lost to an outage looks to position 1 like one that is lost to its load, but shedding clients would
// not have saved it. So while a round is overdue, position 1's replicas check the health of all three positions.
//
// A position is up if its ledger has a majority, it reaches the next one's replicas, and a third of its workers reach the others'.
// Rounds need that many, but it is few, so that a position which is only overloaded still passes. The check involves no round's data.

// maxUpWait is the longest wait for one check, however long the period is.
const maxUpWait = 5 * time.Second

// awaitUp returns nil once this replica's position is up.
func (r *Replica) awaitUp(ctx context.Context) error {
	for !r.Ledger.Healthy() {
		if !sleep.For(ctx, lookInterval) {
			return ctx.Err()
		}
	}

	p := r.Self.Position
	var checks []rpc.Call
	for _, worker := range r.Net.Current().Serving(p, netconf.Worker) {
		checks = append(checks, r.checkLinks(worker))
	}
	groups := []rpc.Broadcast{{Calls: checks, Need: (len(checks) + 2) / 3}}
	if p < onion.Positions {
		groups = append(groups, rpc.Broadcast{Calls: rpc.Call{Path: rpc.PingPath}.Each(r.Net.All(p+1, netconf.Replica))})
	}
	return r.askEach(ctx, groups)
}

// checkLinks pings a worker, and fails while its test of a link to another position does. A narrow link passes that test.
func (r *Replica) checkLinks(worker netconf.ID) rpc.Call {
	call := r.monitor.ping(worker)
	note := call.Check
	call.Check = func(vitals []byte) error {
		err := note(vitals)
		for p := 1; p <= onion.Positions && err == nil; p++ {
			if p != worker.Position && vitals[p] == api.Failing {
				err = errOutage
			}
		}
		return err
	}
	return call
}

func (r *Replica) serveUp(ctx context.Context, _ rpc.Request, _ api.None) ([]byte, error) {
	return nil, r.awaitUp(ctx)
}

// askEach returns nil once each group has the answers that it needs.
func (r *Replica) askEach(ctx context.Context, groups []rpc.Broadcast) error {
	var g errgroup.Group
	for _, group := range groups {
		g.Go(func() error {
			_, err := r.Client.Broadcast(ctx, group)
			return err
		})
	}
	return g.Wait()
}

// findOutage checks all positions again and again, from when a round is overdue. It returns
// true as soon as one fails to show in time that it is up, and false if ctx ends first.
func (r *Replica) findOutage(ctx context.Context, round uint64) bool {
	var others []rpc.Broadcast
	for p := 2; p <= onion.Positions; p++ {
		others = append(others, rpc.Broadcast{Calls: api.Up.Call(api.None{}, nil).Each(r.Net.All(p, netconf.Replica))})
	}

	r.clock.SleepUntil(ctx, r.Net.Overdue(round))
	for ctx.Err() == nil {
		checking, cancel := context.WithTimeout(ctx, min(r.Net.Period/4, maxUpWait))
		up := r.awaitUp(checking) == nil && r.askEach(checking, others) == nil
		cancel()
		if !up {
			return ctx.Err() == nil
		}
		sleep.For(ctx, r.Net.Period/10)
	}
	return false
}

// These are parts of the period after the deadline. A round says nothing about the load if
// this replica began to time it after lateStart, or if it aborted before earlyAbort.
const (
	lateStart  = 0.3
	earlyAbort = 0.7
)

var errOutage = errors.New("a position is down")

// timeRound finds out for the gateways how long a round took. It runs from the round's deadline to its cutoff.
func (r *Replica) timeRound(ctx context.Context, round uint64) {
	latency := func() float64 { return r.clock.Now().Sub(r.Net.Deadline(round)).Seconds() / r.Net.Period.Seconds() }
	if latency() > lateStart {
		return // this replica has only just started, or was paused
	}

	// The waits end with an outage, and the check ends with the waits.
	ctx, cancel := context.WithCancelCause(ctx)
	var checking sync.WaitGroup
	defer checking.Wait()
	defer cancel(nil)
	checking.Go(func() {
		if r.findOutage(ctx, round) {
			cancel(errOutage)
		}
	})

	input, err := wait(ctx, r, record.Input, round)
	if err != nil {
		return // the ledger may have stalled, or another position may have given no keys
	}
	uploads := countUploads(input)

	if ended, err := wait(ctx, r, record.Outcome, round); err == nil && ended.Committed {
		r.mixed.Store(&api.Mixed{Round: round, Uploads: uploads, Latency: latency()})
	} else if latency() > earlyAbort && context.Cause(ctx) != errOutage {
		r.mixed.Store(&api.Mixed{Round: round, Uploads: uploads, Latency: 1})
	}
}
