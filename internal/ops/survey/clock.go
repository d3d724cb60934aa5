package survey

import (
	"context"
	"encoding/json"
	"iter"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// replicaClocks asks all the replicas for their time, and yields each answer as it comes.
func replicaClocks(ctx context.Context, client *rpc.Client, replicas []netconf.ID, wait time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		answers := make(chan []byte, len(replicas))
		for _, id := range replicas {
			go func() {
				b, _ := client.Do(ctx, api.Poll.Call(api.None{}, nil).At(id)) // a failure leaves nothing to decode
				answers <- b
			}()
		}

		for range replicas {
			var a api.PollAnswer
			if json.Unmarshal(<-answers, &a) == nil && !yield(time.Unix(0, a.UnixNano)) {
				return
			}
		}
	}
}

// clockError returns the least by which this machine's clock is wrong, if a round was open at some time between two of its readings.
func clockError(n *netconf.Network, open uint64, sent, received time.Time) time.Duration {
	if n.RoundAt(received) < open {
		return n.Opens(open).Sub(received)
	}
	return max(0, sent.Sub(n.Opens(open+1)))
}
