package worker

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Timed records in the status report when a handler's answer leaves for another machine,
// which an observer of the network sees too. The duration of a step itself must never be
// recorded; see jittered. The endpoint's first argument must be the round.
func Timed[A any](w *Worker, m health.Moment, handle api.Handler[A]) api.Handler[A] {
	return func(ctx context.Context, req rpc.Request, args A) ([]byte, error) {
		piece, err := handle(ctx, req, args)
		if err == nil && req.From != w.Self {
			w.Recorder.Record(req.Args[0], m, w.Clock.Now())
		}
		return piece, err
	}
}

// noteShard notes that a shard's input has arrived, and whose shard it is.
func (r *Round) noteShard(i int) {
	r.Recorder.Record(r.Number, health.Received, r.Clock.Now())
	if order, err := r.ShardOrder(i); err == nil && order[0] != r.Self {
		r.Recorder.RecordBackup(r.Number, order[0])
	}
}

// report says what must still happen before the position can spare another worker.
func (w *Worker) report(report *health.Report) {
	report.Spare = !w.Needed()
	_, report.Majority = w.Clock.Contact()
	if !report.Majority {
		return
	}

	inRound := false
	if r, err := w.Round(report.Open); err == nil {
		_, inRound = r.shape().Known()
	}
	switch lacks := w.lacks(); {
	case !inRound:
		report.Waiting = "the open round's keys, in its own format and edition"
	case lacks != "":
		report.Waiting = lacks
	case !w.CaughtUp():
		report.Waiting = "its copies of replies and boards"
	case !w.startedInTime(report.Open):
		report.Waiting = "a round that opened after its start"
	}
}

// startedInTime reports whether this process was running when a round's intake logs were
// assigned. If it was not, it takes no uploads in that round. Waiting for this in every
// position also means that a rolling restart takes at most one worker out of any round.
func (w *Worker) startedInTime(round uint64) bool {
	started := w.Clock.Now().Add(-time.Since(w.started)) // the machine's clock may have been wrong then
	return started.Before(w.Net.Assign(round))
}

// CaughtUp reports whether the worker's store, if it has one, has repaired its disk.
func (w *Worker) CaughtUp() bool { return w.store == nil || w.store.CaughtUp() }

// Needed reports whether this worker has rounds to come, or may be asked for a reply table or a page.
// A drained worker may be switched off once it is false.
func (w *Worker) Needed() bool {
	serves := func(e *netconf.Edition) bool {
		return slices.Contains(e.Serving(w.Self.Position, netconf.Worker), w.Self)
	}
	if slices.ContainsFunc(w.Net.Since(w.Net.RoundAt(w.Clock.Now())-1), serves) || !w.CaughtUp() {
		return true
	}
	return w.store != nil && w.store.MayBeAsked()
}
