package worker

import (
	"context"

	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// noted has the diary note when a route's answer leaves for another machine, which
// the network sees too. No step's own time may be noted: see dawdle.
func (w *Worker) noted(m health.Moment, serve rpc.Handler) rpc.Handler {
	return func(ctx context.Context, req rpc.Request) ([]byte, error) {
		piece, err := serve(ctx, req)
		if err == nil && req.From != w.Self {
			w.Recorder.Record(req.Round, m, w.clock.Now())
		}
		return piece, err
	}
}

// noteShard notes that a shard's input has arrived, and whose shard it is.
func (r *round) noteShard(i int) {
	r.Recorder.Record(r.number, health.Received, r.clock.Now())
	if order, err := r.shardOrder(i); err == nil && order[0] != r.Self {
		r.Recorder.RecordBackup(r.number, order[0])
	}
}

// report says what must still happen before the position can spare another worker.
func (w *Worker) report(report *health.Report) {
	report.Spare = !w.Needed()
	if _, report.Majority = w.clock.Contact(); !report.Majority {
		return
	}
	inRound := false
	if r, err := w.round(report.Open); err == nil {
		_, inRound = r.shape().known()
	}
	switch {
	case !inRound:
		report.Waiting = "the open round's keys, in its own format and edition"
	case !w.CaughtUp():
		report.Waiting = "its copies of replies and boards"
	case !w.holds(report.Open):
		report.Waiting = "a round that opened after its start"
	}
}

// holds reports whether this life of the worker was there when a round's holders
// were chosen. One that was not takes no uploads in it. In any position, waiting for
// that also means that a round loses one worker at most to a rolling restart.
func (w *Worker) holds(round uint64) bool {
	return w.started.Before(w.Net.Assign(round))
}
