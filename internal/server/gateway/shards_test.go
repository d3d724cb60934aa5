package gateway_test

import (
	"context"
	"path"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// onlyIn is an option of start. The workers of all other shards have no onion.
func (f *fixture) onlyIn(shard int) func(*gateway.Config) {
	return through(rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
		answer := f.answer(ctx, at, body)
		if endpoint := rpctest.Endpoint(at); (endpoint == "lookup" || endpoint == "prefetch") && path.Base(at) != strconv.Itoa(shard) {
			clear(answer)
		}
		return answer
	}))
}

// Promise P81. The thief of the first gateway knows the onion's ID. If he could make the second
// deny the hedged claim, his own denial would end the client's wait.
func TestClaimsThatNameAnotherShardDenyNobodyElsesOnion(t *testing.T) {
	withFixture(t, 3, 100, func(f *fixture) {
		first, second := f.start(0), f.start(1, f.onlyIn(0))
		victim, thief := f.newClient(1), f.newClient(2)
		u := upload(f.net.RoundAt(time.Now()))
		victim.ask(first, u)

		thief.ask(second, claimOf(u))
		victim.ask(second, claimOf(u))
		thief.ask(second, inShard(1, claimOf(u)))
		f.sleepUntil(u.Round, commitTime+time.Second)
		if got := victim.receive(second); f.replies(got, u) != 1 {
			t.Errorf("the hedged claim got %v", got)
		}
	})
}

// Only the outcome record tells the shard of an onion from before version 6, and that of one whose round
// runs under an edition that this gateway lacks. The gateway asks for replies before it has that record.
func TestAClaimIsNotLookedUpInAGuessedShard(t *testing.T) {
	key := record.ShardKey{1}
	for name, named := range map[string]uint16{"version 5": onion.ShardByID, "a later edition": 2} {
		t.Run(name, func(t *testing.T) {
			withFixture(t, 3, 100, func(f *fixture) {
				u := inShard(named, upload(f.net.RoundAt(time.Now())))
				for key.ShardOf(u.Onion.ID(named), 3) != 2 {
					u.Onion = upload(u.Round).Onion
				}
				f.onions[u.Round] = []onion.ID{u.Onion.ID(named)}
				f.override = func(endpoint string, round uint64) ([]byte, bool) {
					if endpoint != "outcome" || round != u.Round {
						return nil, false
					}
					if time.Now().Before(f.net.Deadline(round).Add(commitTime)) {
						return nil, true
					}
					return record.Outcome.Encode(record.Ended{Committed: true, ReplyReplicas: [][2]int{{0, 1}, {1, 0}, {0, 1}}, ShardKey: key}), true
				}

				s, c := f.start(0, f.onlyIn(2)), f.newClient(1)
				c.send(s, claimOf(u))
				f.sleepUntil(u.Round, period/2)
				if got := c.receive(s); f.replies(got, u) != 1 {
					t.Errorf("the claim got %v", got)
				}
			})
		})
	}
}
