// Package status shows an operator the health of its position. It asks each node for its
// own health.Report, so it works without a quorum, and it shows nothing that is not in those
// reports. survey.go collects them, view.go and round.go interpret them, and print.go formats them.
package status

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// requestTimeout is how long a node has to answer.
const requestTimeout = 2 * time.Second

// CheckCertificate returns the reason why the nodes would refuse the operator. If its
// certificate has lapsed, it first asks the replicas for a renewal.
func CheckCertificate(ctx context.Context, operator *config.Node, client *rpc.Client) error {
	if operator.CheckCertificate() != nil {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		configsync.Learn(ctx, client, operator)
	}
	return operator.CheckCertificate()
}

// Survey queries every node of the operator's position at once. It first learns the
// revocations, so that it does not trust a stolen machine's report.
func Survey(ctx context.Context, operator *config.Node, client *rpc.Client) []survey.Answer {
	learning, cancel := context.WithTimeout(ctx, requestTimeout)
	configsync.Learn(learning, client, operator)
	cancel()

	var ids []netconf.ID
	for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Table} {
		ids = append(ids, operator.Net.All(operator.ID.Position, role)...)
	}
	return survey.Nodes(ctx, operator, client, ids, requestTimeout)
}

// briefError says why a node gave no answer, in a few words where it can.
func briefError(err error) string {
	if op, ok := errors.AsType[*net.OpError](err); ok && !op.Timeout() {
		for err = op; errors.Unwrap(err) != nil; {
			err = errors.Unwrap(err)
		}
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return "no answer"
	}
	return rpc.PrintableText(err.Error())
}
