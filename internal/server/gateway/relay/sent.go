package relay

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/host/cli"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
)

// ReportSent tells the replicas, for the operator, how long after a round's deadline its outcomes had left.
func (r *Relay) ReportSent(ctx context.Context, round uint64, after time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, r.net.Period)
	defer cancel()
	report := api.SentReport{After: after.Round(health.Step), Release: cli.Version()}
	r.client.BroadcastAll(ctx, api.Sent.Call(round, report.Bytes()).Each(r.net.All(1, netconf.Replica)))
}
