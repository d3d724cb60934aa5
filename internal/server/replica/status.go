package replica

import (
	"context"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/health"
)

// observe records for the status report when each of a round's records reaches this replica.
// It only reads the ledger, and runs until ctx ends.
func (r *Replica) observe(ctx context.Context) {
	var outcomes sync.WaitGroup
	defer outcomes.Wait()
	r.clock.EachRound(ctx, r.Net.Plan, func(untilCutoff context.Context, number uint64) {
		if r.Self.Position == 1 {
			outcomes.Go(func() { r.observeOutcome(ctx, number) })
		}
		for _, kind := range record.Steps(r.Self.Position) {
			if _, err := r.Ledger.Wait(untilCutoff, number, kind); err != nil {
				break
			}
			r.Recorder.Record(number, health.Moment(kind), r.clock.Now())
		}
		<-untilCutoff.Done()
		if ctx.Err() == nil && !r.Ledger.Healthy() {
			r.Recorder.Record(number, health.NoMajority, r.clock.Now())
		}
	})
}

// observeOutcome outlasts the cutoff, since a stalled round aborts only later.
func (r *Replica) observeOutcome(ctx context.Context, number uint64) {
	ctx, cancel := r.clock.Until(ctx, r.Net.Expiry(number))
	defer cancel()
	if ended, err := wait(ctx, r, record.Outcome, number); ended.Committed {
		r.Recorder.Record(number, health.Committed, r.clock.Now())
	} else if err == nil {
		r.Recorder.Record(number, health.Aborted, r.clock.Now())
	}
}
