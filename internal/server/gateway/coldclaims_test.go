package gateway_test

import (
	"context"
	"encoding/json"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Promise: a reply can be claimed for a day, and a gateway's memory does not grow with the rounds that are kept.
// A stranger claims in every round of the day, and the workers of one of the two shards are down.
func TestClaimsForADayOfRoundsShareOneSetOfLimits(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		day := uint64(f.net.CommitsKept())
		list := record.Commits{From: 2, Below: day + 2}
		for round := list.From; round < list.Below; round++ {
			list.Rounds = append(list.Rounds, round)
		}
		f.override = func(endpoint string, next uint64) ([]byte, bool) {
			if endpoint != "commits" || !list.Covers(next) {
				return nil, false
			}
			return nt.Must(json.Marshal(list)), true
		}

		sent := upload(list.From)
		f.onions[sent.Round] = []onion.ID{sent.Onion.ID(0)}

		var deadCalls atomic.Int64
		peers := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			if rpctest.Endpoint(at) == "lookup" && strings.HasSuffix(at, "/1") {
				deadCalls.Add(1)
				return nil
			}
			return f.answer(ctx, at, body)
		})
		f.sleepUntil(day+1, period/3)
		f.beginEpoch(2)
		s := f.start(0, through(peers))
		victim, strangers := s.newClient(0), s.newClients(200, 1, 200)

		before := runtime.NumGoroutine()
		for k, round := range list.Rounds {
			strangers[k%len(strangers)].send(s, claimOf(inShard(uint16(k%2), upload(round))))
			time.Sleep(2 * time.Millisecond)
		}
		time.Sleep(5 * time.Second)
		deadCalls.Store(0)
		victim.send(s, claimOf(sent))
		time.Sleep(time.Second)

		if f.replies(victim.receive(s), sent) != 1 {
			f.Error("a claim for the day's oldest round was not answered within a second")
		}
		if more, calls := runtime.NumGoroutine()-before, deadCalls.Load(); more > 500 || calls > 200 {
			f.Errorf("the claims left %d goroutines, which called the dead workers %d times in a second", more, calls)
		}
		if got := victim.ask(s, claimOf(upload(1))); len(got) != 1 || got[0].Status != wire.Expired {
			f.Errorf("a claim for a round whose record is gone got %v", got)
		}
	})
}

// The round's first onion is still taken, so that its commit makes an old round lapse.
func TestAGatewayWithAFullDiskSendsUploadersElsewhere(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		var full atomic.Bool
		s := f.start(0, func(cfg *gateway.Config) { cfg.DiskIsFull = full.Load })
		first, second := s.newClient(0), s.newClient(1)

		full.Store(true)
		first.ask(s, upload(1))
		if got := second.ask(s, upload(1)); got.only() != wire.Elsewhere || f.inRound(1) != 1 {
			f.Errorf("the second upload got %v, and the round has %d", got, f.inRound(1))
		}

		full.Store(false)
		f.sleepUntil(1, period/2)
		first.ask(s, upload(2))
		second.ask(s, upload(2))
		if f.inRound(2) != 2 {
			f.Errorf("once there was room, the round took %d of 2 uploads", f.inRound(2))
		}
	})
}
