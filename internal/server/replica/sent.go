package replica

import (
	"context"

	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// serveSent passes a gateway's report on to the operator.
func (r *Replica) serveSent(_ context.Context, req rpc.Request, round uint64) ([]byte, error) {
	report, err := api.ParseSentReport(req.Body)
	if err != nil {
		return nil, err
	}
	if round+health.Kept < r.Net.RoundAt(r.clock.Now()) {
		return nil, rpc.ErrGone
	}
	r.Recorder.RecordSent(round, req.From, report.After, report.Release)
	return nil, nil
}
