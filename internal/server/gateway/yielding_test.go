package gateway_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// afterASurge overloads a gateway in round 3, and has a crowd from sparse prefixes claim onions that were left out.
// A newcomer's onion was accepted, and its reply was lost. The replicas take so long for each call's proofs.
func afterASurge(t *testing.T, size int, proving time.Duration, test func(s *server, crowd []*client, newcomerGetsReply func() bool)) {
	var f *fixture
	replicas := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
		if rpctest.Endpoint(at) != "exclusions" {
			return f.answer(ctx, at, body)
		}
		select {
		case <-time.After(proving):
		case <-ctx.Done():
		}
		return slices.Repeat([]byte{1}, len(body)/len(onion.ID{})*len(netconf.Signature{}))
	})

	withFixture(t, 1, 125_000, func(started *fixture) {
		f = started
		m := &machine{at: time.Now()}
		m.percent.Store(100)
		s := f.start(0, through(replicas), func(cfg *gateway.Config) {
			cfg.Processors = m
			cfg.Sockets[0] = crowdedSocket{cfg.Sockets[0], m}
		})

		s.sleepUntil(3, -period/2)
		newcomer, u := s.newClient(0), upload(3)
		claim := newcomer.seal(s, claimOf(u)) // with the ticket from before the upload
		newcomer.ask(s, u)
		m.fallShort(s, 3, 5)
		s.sleepUntil(3, period/5)
		newcomer.receive(s)

		crowd := s.newClients(size, 1, size/32)
		for _, c := range crowd {
			s.in <- gateway.Datagram{Peer: c.address, Data: wire.PadYielding(c.message(s, claimOf(upload(3))))}
		}
		test(s, crowd, func() bool {
			s.in <- gateway.Datagram{Peer: newcomer.address, Data: claim}
			time.Sleep(time.Second)
			return s.replies(newcomer.receive(s), u) == 1
		})
	})
}

func TestAnAcceptedNewcomersClaimWaitsBehindNoneThatYields(t *testing.T) {
	afterASurge(t, effort.Pick(5000, 20_000), 4*time.Second, func(s *server, _ []*client, newcomerGetsReply func() bool) {
		if !newcomerGetsReply() {
			s.Error("the newcomer had no reply within a second")
		}
	})
}

func TestAnOverloadedGatewaySoonTellsACrowdThatWasLeftOut(t *testing.T) {
	size := effort.Pick(5000, 20_000)
	afterASurge(t, size, time.Millisecond, func(s *server, crowd []*client, _ func() bool) {
		time.Sleep(time.Second + time.Duration(size)*100*time.Microsecond)
		for k, c := range crowd {
			if got := c.receive(s); got.only() != wire.NotIncluded {
				s.Fatalf("client %d of %d got %v", k, size, got)
			}
		}
	})
}
