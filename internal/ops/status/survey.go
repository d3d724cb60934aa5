// Package status shows an operator the health of its position. It asks each node for its
// own health.Report, so it works without a quorum, and it shows nothing that is not in those
// reports. survey.go collects them, view.go and round.go interpret them, and print.go formats them.
package status

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/ops/probe"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/config/configsync"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// requestTimeout is how long a node has to answer.
const requestTimeout = 2 * time.Second

// An Answer is a node's report, or why there is none.
type Answer struct {
	ID     netconf.ID
	Report health.Report
	Err    error
}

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
func Survey(ctx context.Context, operator *config.Node, client *rpc.Client) []Answer {
	learning, cancel := context.WithTimeout(ctx, requestTimeout)
	configsync.Learn(learning, client, operator)
	cancel()

	ctx, cancel = context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var answers []Answer
	for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway} {
		for _, id := range operator.Net.All(operator.ID.Position, role) {
			answers = append(answers, Answer{ID: id})
		}
	}
	var wg sync.WaitGroup
	for i := range answers {
		wg.Go(func() {
			a := &answers[i]
			if a.ID.Role == netconf.Gateway {
				a.Report, a.Err = probeGateway(ctx, operator, a.ID)
				return
			}
			var b []byte
			if b, a.Err = client.Do(ctx, api.Status.Call(api.None{}, nil).At(a.ID)); a.Err == nil {
				a.Err = json.Unmarshal(b, &a.Report)
			}
		})
	}
	wg.Wait()
	return answers
}

// probeGateway makes up a report from what a client would see.
func probeGateway(ctx context.Context, operator *config.Node, id netconf.ID) (health.Report, error) {
	seen, err := probe.Gateway(ctx, operator, id)
	r := health.Report{Expires: seen.Expires}
	switch {
	case err != nil:
	case !seen.Keys:
		r.Waiting = "the open round's keys"
	case !seen.Ticket:
		r.Waiting = "a key for tickets"
	case !seen.Datagrams:
		r.Waiting = "datagrams: it answers by TLS, but not by UDP"
	}
	return r, err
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
	return err.Error()
}
