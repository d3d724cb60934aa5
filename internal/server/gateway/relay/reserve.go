package relay

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A reserve is a round's reserve logs (record.Reserve). Asking for them makes the replicas choose them. So they are fetched only
// when a shard accepts nothing, or when a poll shows that they have been chosen already.
type reserve struct {
	asked atomic.Bool
	known chan struct{} // closed once logs is set, and never if the round has none
	logs  record.Reserve
}

func newReserve() *reserve { return &reserve{known: make(chan struct{})} }

// followReserves is a replicaclient.Subscriber.
func (r *Relay) followReserves(ctx context.Context, _ netconf.ID) replicaclient.PollHandler {
	return func(answer api.PollAnswer, _ error) (soon bool) {
		if intake := r.intake(answer.Reserved); answer.Reserved > 0 && intake.round == answer.Reserved {
			r.askForReserve(ctx, intake)
		}
		return false
	}
}

// askForReserve has the replicas give the shards reserve logs, and returns at once. The
// request lasts as long as ctx. If it fails, the next batch that is stuck asks again.
func (r *Relay) askForReserve(ctx context.Context, intake openIntake) {
	if intake.reserve.asked.Swap(true) {
		return
	}
	go func() {
		ctx, cancel := r.Until(ctx, r.net.SubmitEnds(intake.round))
		defer cancel()
		logs, err := replicaclient.Get(ctx, r.Client, record.Reassignment, intake.round)
		if err != nil {
			intake.reserve.asked.Store(false)
		} else if len(logs) > 0 {
			intake.reserve.logs = logs
			close(intake.reserve.known)
		}
	}()
}

// logsOf lists a shard's logs in the order in which they are tried, and returns a channel that is closed when there are more.
//
// The reserve was given to the workers that answered then. So it comes before any log that needs another worker,
// or an earlier run of one, for which there may be no time to wait.
func (i openIntake) logsOf(shard int) (logs []record.Log, more <-chan struct{}) {
	select {
	case <-i.reserve.known:
	default:
		return i.AllLogsOf(shard, nil), i.reserve.known
	}

	answered := func(w record.IntakeReplica) bool {
		return slices.ContainsFunc(i.reserve.logs, func(pair [2]record.IntakeReplica) bool { return pair[0] == w || pair[1] == w })
	}
	var doubtful []record.Log
	for _, log := range i.AllLogsOf(shard, i.reserve.logs) {
		if answered(log.IntakeReplicas[0]) && answered(log.IntakeReplicas[1]) {
			logs = append(logs, log)
		} else {
			doubtful = append(doubtful, log)
		}
	}
	return append(logs, doubtful...), nil
}

// untilReserve returns the context for one attempt to append a batch, which ends when there are more logs. A call to a silent
// worker takes seconds to fail, and the deadline may not wait for that. So once there has been time to try
// every log, a suspected worker is reason enough to ask for reserve logs.
func (r *Relay) untilReserve(ctx context.Context, intake openIntake, calls []rpc.Call, more <-chan struct{}) (context.Context, context.CancelFunc) {
	attempt, cancel := context.WithCancel(ctx)
	if more == nil {
		return attempt, cancel
	}

	isSuspected := func(call rpc.Call) bool { return r.client.Suspects(call.To) }
	go func() {
		defer cancel()
		for wait := netconf.LogsPerShard * max(r.net.HedgeDelay(), rpc.MinHedgeDelay); ; wait = retryInterval {
			select {
			case <-more:
				return
			case <-attempt.Done():
				return
			case <-time.After(wait):
			}
			if slices.ContainsFunc(calls, isSuspected) {
				r.askForReserve(ctx, intake)
			}
		}
	}()
	return attempt, cancel
}
