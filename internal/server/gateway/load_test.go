package gateway_test

import (
	"context"
	"encoding/json"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A machine is a gateway.Processors that has used a tenth of a core ever since it began.
type machine struct {
	began    time.Time
	percent  atomic.Int64 // of a core that it could have
	reported atomic.Int32 // the gateway's last report
}

func (m *machine) Used() time.Duration { return time.Since(m.began) / 10 }

func (m *machine) Probe(_ context.Context, d time.Duration, _ float64) (float64, time.Duration) {
	time.Sleep(d)
	return float64(m.percent.Load()) / 100, 0
}

// withMachine starts a gateway for which half a core is enough.
func withMachine(t *testing.T, test func(*server, *machine), configure ...func(*gateway.Config)) {
	withFixture(t, 1, 125_000, func(f *fixture) {
		m := &machine{began: time.Now()}
		m.percent.Store(100)
		position := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			if at == api.Load.Pattern {
				m.reported.Store(int32(body[0]))
				return []byte{}
			}
			return f.answer(ctx, at, body)
		})
		configure = append(configure, through(position), func(cfg *gateway.Config) { cfg.Processors = m })
		test(f.start(0, configure...), m)
	})
}

// lag gives the gateway a datagram that has waited for seconds.
func (s *server) lag() {
	s.in <- gateway.Datagram{Peer: addressOf(9), Data: make([]byte, wire.LongDatagram4), Age: 5 * time.Second}
}

// The report must come while the round's uploads are being answered, or the next round would be overloaded too.
func TestASlowGatewayAsksForFewerClientsAtOnceAndRecovers(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		if share := m.reported.Load(); share != wire.Everybody {
			s.Fatalf("a gateway that keeps up reported %d", share)
		}

		m.percent.Store(5)
		s.lag()
		time.Sleep(period / 10)
		if share := m.reported.Load(); share < 256/6 || share > 256/2 {
			s.Errorf("with half the time that it needs, it reported %d", share)
		}

		m.percent.Store(100)
		time.Sleep(period)
		if share := m.reported.Load(); share != wire.Everybody {
			s.Errorf("a period after the overload, it reported %d", share)
		}
	})
}

// However long a flood keeps uploads waiting, a gateway that has the cores for its quota turns nobody away.
func TestAFloodDoesNotMakeAGatewayShedClients(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		m.percent.Store(50)
		s.sleepUntil(2, -period/2)
		for range 100 {
			s.lag()
			time.Sleep(period / 10)
			if share := m.reported.Load(); share != wire.Everybody {
				s.Fatalf("it reported %d", share)
			}
		}
	})
}

// "Go elsewhere" would make a TLS client give up the connection on which it is owed its outcome.
func TestAnOverloadedGatewayKeepsItsClientsAndPutsUploadsFirst(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		u := upload(3)
		s.newClient(0).ask(s, u)
		m.percent.Store(5)
		s.lag()
		s.sleepUntil(3, period/10)

		c := s.newClient(1)
		for _, r := range []wire.Request{upload(4), claimOf(u)} {
			s.in <- gateway.Datagram{Peer: c.address, Data: c.seal(s, r), Age: period / 10}
		}
		time.Sleep(time.Second)
		if got := c.receive(s); got.only() != wire.Accepted {
			s.Errorf("an upload and a claim that had waited got %v", got)
		}
		if got := c.ask(s, claimOf(u)); s.replies(got, u) != 1 {
			s.Errorf("a claim that had not waited got %v", got)
		}

		s.change(func() { s.override = func(endpoint string, _ uint64) ([]byte, bool) { return nil, endpoint != "load" } })
		time.Sleep(period / 4)
		if got := listen(s.connect(keysOf(4), claimOf(upload(4))), time.Second); got.count(wire.Ready) != 1 || got.count(wire.Pending) != 1 {
			s.Errorf("without its position, it said %v", got)
		}
	})
}

// A datagram client's denial otherwise needs a second gateway. A proof that is slow to come must not be replaced by none.
func TestAnOverloadedGatewayProvesItsDenials(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		s.newClient(0).ask(s, upload(3))
		m.percent.Store(5)
		s.lag()
		s.sleepUntil(3, period/10)

		c := s.newClient(1)
		absent := claimOf(upload(3))
		if got := c.ask(s, absent); len(got) != 0 {
			s.Errorf("while the replicas gave no proof, a claim got %v", got)
		}

		proof := netconf.Signature{1}
		s.change(func() {
			s.override = func(endpoint string, _ uint64) ([]byte, bool) { return proof[:], endpoint == "exclusions" }
		})
		if got := c.ask(s, absent); len(got) == 0 || got[0].Status != wire.NotIncluded || got[0].outcome.Proof != proof {
			s.Errorf("a claim for an onion that was left out got %v", got)
		}
	})
}

// A filteringSocket notes the length that it is told to keep.
type filteringSocket struct {
	gateway.Socket
	kept *atomic.Int32
}

func (filteringSocket) Dropped() uint64       { return 0 }
func (filteringSocket) LimitQueue(int)        {}
func (s filteringSocket) KeepOnly(length int) { s.kept.Store(int32(length)) }

func TestAStarvedGatewayKeepsItsQueueForClaims(t *testing.T) {
	var kept atomic.Int32
	filtering := func(cfg *gateway.Config) { cfg.Sockets[0] = filteringSocket{cfg.Sockets[0], &kept} }
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		clients := s.newClients(20, 0, 100)
		uploads := uploadAll(s, 3, clients)
		s.sleepUntil(3, period/10)
		m.percent.Store(1)
		s.lag()
		time.Sleep(time.Second)

		s.lag()
		synctest.Wait() // the reader now pauses, so that the claims gather
		for c, u := range uploads {
			c.receive(s)
			s.in <- gateway.Datagram{Peer: c.address, Data: c.seal(s, claimOf(u)), Age: 2 * period}
		}
		time.Sleep(period / 3)
		for c, u := range uploads {
			if got := c.receive(s); s.replies(got, u) != 1 {
				s.Fatalf("a claim that had waited got %v", got)
			}
		}
		if length := kept.Load(); length != wire.ShortDatagram {
			s.Errorf("with many claims, the socket keeps the length %d", length)
		}

		s.lag()
		time.Sleep(time.Second)
		if length := kept.Load(); length != 0 {
			s.Errorf("without claims, the socket keeps the length %d", length)
		}
	}, filtering)
}

func TestAGatewayAnnouncesTheShareAndThenEnforcesIt(t *testing.T) {
	const share = 100
	withMachine(t, func(s *server, _ *machine) {
		s.change(func() { s.shed = wire.Everybody - share })
		clients := s.newClients(100, 0, 100)
		for round := uint64(1); round <= 3; round++ {
			s.sleepUntil(round, -period/2)
			uploads := uploadAll(s, round, clients)
			s.sleepUntil(round, commitTime+time.Second)

			for c, u := range uploads {
				// Until round 3, a client may be going by an earlier share.
				want := wire.Accepted
				if round == 3 && c.serial.Draw(round) > share {
					want = wire.Busy
				}
				got := c.receive(s)
				if got[0].Status != want || got[0].answer.Share != share || (s.replies(got, u) == 1) != (want == wire.Accepted) {
					s.Fatalf("in round %d an upload got %v with the share %d, want %v", round, got, got[0].answer.Share, want)
				}
			}
		}
	})
}

func TestOneReplicaCannotSilenceTheClients(t *testing.T) {
	for shedding, want := range map[int]uint8{1: wire.Everybody, 2: 0} {
		withFixture(t, 1, 1000, func(f *fixture) {
			s := f.start(0, through(rpctest.Peers(func(ctx context.Context, to netconf.ID, at string, body []byte) []byte {
				if at == api.Poll.Pattern && to.Index < shedding {
					return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Healthy: true, Shed: wire.Everybody}))
				}
				return f.answer(ctx, at, body)
			})))
			time.Sleep(period / 2)
			if got := s.newClient(0).ask(s, keysOf(1)); got[0].answer.Share != want {
				f.Errorf("with %d of 3 replicas shedding, the share is %d", shedding, got[0].answer.Share)
			}
		})
	}
}
