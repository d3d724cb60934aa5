package gateway_test

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

func TestTheCrowdIsWhatAMajorityHasLatelyCounted(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, through(rpctest.Peers(func(ctx context.Context, to netconf.ID, at string, body []byte) []byte {
			if at != api.Poll.Pattern {
				return f.answer(ctx, at, body)
			}
			var answer api.PollAnswer
			json.Unmarshal(f.answer(ctx, at, body), &answer)
			if f.net.RoundAt(time.Now()) > 1 {
				answer.Mixed = api.Mixed{Round: 1, Uploads: []int{7, 7, 1_000_000}[to.Index], Latency: 0.1}
			}
			return nt.Must(json.Marshal(answer))
		})))

		for _, want := range []struct {
			round uint64
			crowd wire.Count
		}{{1, 0}, {2, wire.CountOf(7)}, {13, 0}} {
			time.Sleep(time.Until(f.net.Opens(want.round).Add(period / 2)))
			if got := s.newClient(0).ask(s, keysOf(want.round))[0].answer.Crowd; got != want.crowd {
				f.Errorf("in round %d the crowd is %d, and not %d", want.round, got, want.crowd)
			}
		}
	})
}

// P28. The replicas' time is 20 periods behind this machine's.
func TestAGatewayWithAFastClockTellsTheCrowd(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		const ahead = 20 * period
		time.Sleep(ahead)
		s := f.start(0, through(rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			if at != api.Poll.Pattern {
				return f.answer(ctx, at, body)
			}
			var answer api.PollAnswer
			json.Unmarshal(f.answer(ctx, at, body), &answer)
			answer.UnixNano -= int64(ahead)
			answer.Mixed = api.Mixed{Round: 1, Uploads: 7, Latency: 0.1}
			return nt.Must(json.Marshal(answer))
		})))

		time.Sleep(time.Until(f.net.Opens(3).Add(ahead + period/2)))
		if got := s.newClient(0).ask(s, keysOf(3))[0].answer.Crowd; got != wire.CountOf(7) {
			f.Errorf("the crowd is %d, and not %d", got, wire.CountOf(7))
		}
	})
}
