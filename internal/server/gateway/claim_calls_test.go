package gateway_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// After a slow round, other gateways' clients claim here, and they name every shard.
func TestClaimsForAllShardsMakeFewCallsAndWaitLittle(t *testing.T) {
	const shards, seconds, perSecond = 28, 2, 1000
	withShards(t, 1, shards, 10_000, func(f *fixture) {
		var calls atomic.Int64
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			switch endpoint {
			case "lookup":
				calls.Add(1)
			case "outcome":
				f.sleepUntil(1, commitTime)
				return record.Outcome.Encode(record.Ended{Committed: true, ReplyReplicas: slices.Repeat([][2]int{{0, 1}}, shards)}), true
			}
			return nil, false
		}
		s := f.start(0)
		clients := s.newClients(seconds*perSecond, 0, seconds*perSecond)
		var uploads []wire.Request
		for k, c := range clients {
			uploads = append(uploads, inShard(uint16(k%shards), upload(1)))
			c.send(s, uploads[k])
		}
		f.sleepUntil(1, commitTime+5*time.Second)
		for _, c := range clients {
			c.receive(s) // as if its outcome had been lost
		}

		calls.Store(0)
		const longestWait = 200 // in claims
		for k := range len(clients) + longestWait {
			if k < len(clients) {
				clients[k].send(s, claimOf(uploads[k]))
			}
			if k >= longestWait && f.replies(clients[k-longestWait].receive(s), uploads[k-longestWait]) != 1 {
				f.Fatalf("claim %d had no reply after 0.2 s", k-longestWait)
			}
			if got := calls.Load(); k == len(clients) && got > 200*seconds+shards {
				f.Errorf("the workers got %d calls in %d s", got, seconds)
			}
			time.Sleep(time.Second / perSecond)
		}
	})
}
