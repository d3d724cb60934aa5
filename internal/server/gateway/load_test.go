package gateway_test

import (
	"context"
	"encoding/json"
	"sync"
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

// A machine is a gateway.Processors that uses a tenth of a core, or as much of that as it can have.
type machine struct {
	percent  atomic.Int64 // of a core that it could have
	reported atomic.Int32 // the gateway's last report
	dropped  atomic.Uint64

	mu   sync.Mutex
	at   time.Time
	used time.Duration // by then
}

func (m *machine) Used() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.used += time.Since(m.at) * time.Duration(min(m.percent.Load(), 10)) / 100
	m.at = time.Now()
	return m.used
}

func (m *machine) limit(percent int64) {
	m.Used()
	m.percent.Store(percent)
}

// A crowdedSocket has a queue that overflows on request.
type crowdedSocket struct {
	gateway.Socket
	*machine
}

func (s crowdedSocket) Dropped() uint64 { return s.dropped.Load() }
func (crowdedSocket) LimitQueue(int)    {}

// overflow keeps the gateway's queue full for a time.
func (m *machine) overflow(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(period / 100) {
		m.dropped.Add(1)
	}
}

// fallShort leaves the gateway so little of a core from the start of a round's uploads, and returns after its deadline.
func (m *machine) fallShort(s *server, round uint64, percent int64) {
	m.limit(percent)
	m.overflow(time.Until(s.net.Deadline(round)))
	s.sleepUntil(round, period/10)
}

func (m *machine) Probe(_ context.Context, d time.Duration, _ float64) float64 {
	time.Sleep(d)
	return float64(m.percent.Load()) / 100
}

// withMachine starts a gateway for which half a core is enough.
func withMachine(t *testing.T, test func(*server, *machine), configure ...func(*gateway.Config)) {
	withFixture(t, 1, 125_000, func(f *fixture) {
		m := &machine{at: time.Now()}
		m.percent.Store(100)
		position := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			if at == api.Load.Pattern {
				m.reported.Store(int32(body[0]))
				return []byte{}
			}
			return f.answer(ctx, at, body)
		})
		configure = append(configure, through(position), func(cfg *gateway.Config) {
			cfg.Processors = m
			cfg.Sockets[0] = crowdedSocket{cfg.Sockets[0], m}
		})
		test(f.start(0, configure...), m)
	})
}

// lag gives the gateway a datagram that has waited for seconds.
func (s *server) lag() {
	s.in <- gateway.Datagram{Peer: addressOf(9), Data: make([]byte, wire.LongDatagram4), Age: 5 * time.Second}
}

func TestASlowGatewayAsksForFewerClientsAtOnceAndRecovers(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		if share := m.reported.Load(); share != wire.Everybody {
			s.Fatalf("a gateway that keeps up reported %d", share)
		}

		m.fallShort(s, 3, 5)
		half := m.reported.Load()
		if half < 256/6 || half > 256/2 {
			s.Errorf("with half the time that it needs, it reported %d", half)
		}
		if got := s.newClient(0).ask(s, keysOf(4)); int32(got[0].answer.Share) != half {
			s.Errorf("before the position had followed, a client was told the share %d", got[0].answer.Share)
		}

		// The round's Outcomes must tell of a second fall, or the next round would fall short too.
		s.sleepUntil(4, -period/2)
		c := s.newClient(1)
		c.ask(s, upload(4))
		m.fallShort(s, 4, 3)
		s.sleepUntil(4, commitTime+time.Second)
		got := c.receive(s)
		if share := m.reported.Load(); share > half*6/10 || len(got) != 1 || int32(wire.Everybody-got[0].outcome.Shed) != share {
			s.Errorf("after a second fall, it reported %d, and an uploader got %v", share, got)
		}

		m.limit(100)
		time.Sleep(period)
		if share := m.reported.Load(); share != wire.Everybody {
			s.Errorf("a period after the overload, it reported %d", share)
		}
	})
}

// In each case the gateway has a fifth of its need for a part of every round, and its queue is then full.
func TestAShortageThatPassesLeavesNobodyOut(t *testing.T) {
	for name, c := range map[string]struct{ from, until time.Duration }{
		"while rounds are mixed":         {-period, -period * 6 / 10},
		"until just before the deadline": {-period / 2, -period / 15},
		"until the deadline":             {-period / 2, 0},
		"at the deadline":                {-period / 12, period / 4},
	} {
		withMachine(t, func(s *server, m *machine) {
			for round := uint64(3); round < 6; round++ {
				s.sleepUntil(round, c.from)
				m.limit(2)
				m.overflow(c.until - c.from)
				m.limit(40) // which is still too little for its quota
				for range 10 {
					got := s.newClient(0).ask(s, keysOf(s.net.RoundAt(time.Now())))
					if share := min(got[0].answer.Share, uint8(m.reported.Load())); share < api.Congested {
						s.Fatalf("%s: the share is %d", name, share)
					}
				}
			}
		})
	}
}

// It has as much time in the round's uploads as before, but gets it late.
func TestOneStumbleDoesNotDeepenAnOverload(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		m.fallShort(s, 3, 5)
		before := m.reported.Load()

		s.sleepUntil(4, -period/2)
		m.limit(1)
		time.Sleep(period / 8)
		m.limit(5)
		m.overflow(period / 6)
		m.limit(8)
		s.sleepUntil(4, period/10)
		if after := m.reported.Load(); after < before*9/10 {
			s.Errorf("the share fell from %d to %d", before, after)
		}
	})
}

// Without hedged claims it may have enough.
func TestAGatewayWithLittleToSpareSaysSoAndLetsEverybodyIn(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		answer := func() *wire.Answer { return s.newClient(0).ask(s, keysOf(s.net.RoundAt(time.Now())))[0].answer }
		s.sleepUntil(3, -period/2)
		m.limit(11)
		m.overflow(period / 4)
		time.Sleep(3 * period)
		if got := answer(); got.Share != wire.Everybody || !got.Congested {
			s.Errorf("with a tenth to spare, the share is %d, and congested is %v", got.Share, got.Congested)
		}

		m.limit(20)
		time.Sleep(period)
		if got := answer(); got.Share != wire.Everybody || got.Congested {
			s.Errorf("with twice its need, the share is %d, and congested is %v", got.Share, got.Congested)
		}
	})
}

// However long a flood keeps uploads waiting, a gateway that has the cores for its quota turns nobody away.
func TestAFloodDoesNotMakeAGatewayShedClients(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		m.limit(50)
		s.sleepUntil(3, -period/2)
		for range 100 {
			s.lag()
			m.overflow(period / 10)
			if share := m.reported.Load(); share != wire.Everybody {
				s.Fatalf("it reported %d", share)
			}
		}
	})
}

// "Go elsewhere" would make a TLS client give up the connection on which it is owed its outcome.
func TestAnOverloadedGatewayKeepsItsClientsAndAnswersTheirClaims(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		u := upload(3)
		s.newClient(0).ask(s, u)
		m.fallShort(s, 3, 5)

		s.sleepUntil(4, -period*45/100)
		c := s.newClient(1)
		for _, r := range []wire.Request{upload(4), claimOf(u)} {
			s.in <- gateway.Datagram{Peer: c.address, Data: c.seal(s, r), Age: period / 10}
		}
		time.Sleep(time.Second)
		if got := c.receive(s); got.count(wire.Accepted) != 1 || s.replies(got, u) != 1 {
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
		m.fallShort(s, 3, 5)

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

// stuckProcessors hold up the gateway's reporter, as a deep shortage does.
type stuckProcessors struct {
	*machine
	until time.Time
}

func (p stuckProcessors) Probe(context.Context, time.Duration, float64) float64 {
	time.Sleep(time.Until(p.until))
	return 1
}

func TestAGatewayThatIsTooSlowToFindItsOverloadProvesItsDenials(t *testing.T) {
	withFixture(t, 1, 125_000, func(f *fixture) {
		m := &machine{at: time.Now()}
		m.percent.Store(100)
		s := f.start(0, func(cfg *gateway.Config) {
			cfg.Processors = stuckProcessors{m, f.net.Deadline(4)}
			cfg.Sockets[0] = crowdedSocket{cfg.Sockets[0], m}
		})
		proof := netconf.Signature{1}
		s.change(func() {
			s.override = func(endpoint string, _ uint64) ([]byte, bool) { return proof[:], endpoint == "exclusions" }
		})
		s.sleepUntil(3, -period/2)
		s.newClient(0).ask(s, upload(3))
		m.fallShort(s, 3, 1)

		got := s.newClient(1).ask(s, claimOf(upload(3)))
		if len(got) == 0 || got[0].Status != wire.NotIncluded || got[0].outcome.Proof != proof {
			s.Errorf("a claim for an onion that was left out got %v, without a proof", got)
		}
		s.sleepUntil(4, time.Second)
	})
}

// Such a gateway's call for the proof, when it learns of the abort, is apt to time out.
func TestAnOverloadedGatewayProvesThatARoundAborted(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.change(func() {
			s.aborts = true
			s.override = func(endpoint string, _ uint64) ([]byte, bool) { return nil, endpoint == "summary" }
		})
		s.sleepUntil(3, -period/2)
		c, u := s.newClient(0), upload(3)
		c.ask(s, u)
		m.fallShort(s, 3, 5)
		if got := c.receive(s); len(got) != 0 {
			s.Errorf("while the replicas gave no proof, an upload got %v", got)
		}

		s.change(func() { s.override = nil })
		time.Sleep(period / 4)
		if got := c.ask(s, claimOf(u)); len(got) == 0 || got[0].Status != wire.Aborted || got[0].outcome.Proof == (netconf.Signature{}) {
			s.Errorf("once they gave it, a claim got %v, without a proof", got)
		}
	})
}

func TestAStarvedGatewayAnswersClaimsThatHaveWaited(t *testing.T) {
	withMachine(t, func(s *server, m *machine) {
		s.sleepUntil(3, -period/2)
		clients := s.newClients(20, 0, 100)
		uploads := uploadAll(s, 3, clients)
		m.fallShort(s, 3, 1)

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
	})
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
				if want == wire.Accepted && got[1].outcome.Shed != wire.Everybody-share {
					s.Fatalf("in round %d an Outcome had the share %d", round, wire.Everybody-got[1].outcome.Shed)
				}
			}
		}
	})
}

// No Outcome can have told the clients of the cut.
func TestAGatewayEnforcesTheShareAtOnceWhileTheLastRoundIsOverdue(t *testing.T) {
	const share = 100
	withMachine(t, func(s *server, _ *machine) {
		s.change(func() { s.slower = period * 2 / 3 })
		s.sleepUntil(3, -period/2)
		s.newClient(0).ask(s, upload(3))
		s.sleepUntil(3, period/3)
		s.change(func() { s.shed = wire.Everybody - share })

		s.sleepUntil(4, -period/2)
		for _, c := range s.newClients(10, 1, 10) {
			want := wire.Accepted
			if c.serial.Draw(4) > share {
				want = wire.Busy
			}
			if got := c.ask(s, upload(4)); got.only() != want {
				s.Fatalf("an upload got %v, want %v", got, want)
			}
		}
	})
}

// The cut follows the gateway's own report, so the uploads' Answers may have given out the old share for one more round.
func TestACutForAnOverdueRoundOutlastsTheNextRound(t *testing.T) {
	const share = 100
	withMachine(t, func(s *server, _ *machine) {
		s.change(func() { s.slower = period * 2 / 3 })
		s.sleepUntil(3, -period/2)
		s.newClient(0).ask(s, upload(3))
		s.sleepUntil(3, period/2)
		s.change(func() { s.shed, s.slower = wire.Everybody-share, 0 })

		s.sleepUntil(5, -period/2)
		for _, c := range s.newClients(10, 1, 10) {
			if got := c.ask(s, upload(5)); (got.only() == wire.Busy) != (c.serial.Draw(5) > share) {
				s.Fatalf("an upload with the draw %d got %v", c.serial.Draw(5), got)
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

// The replicas say that heavy rounds abort while every position is up.
func TestAGatewayShedsForLateWorkersOnlyOnAMajoritysWord(t *testing.T) {
	for saying, sheds := range map[int]bool{1: false, 2: true} {
		withFixture(t, 1, 125_000, func(f *fixture) {
			m := &machine{at: time.Now()}
			m.percent.Store(100)
			position := rpctest.Peers(func(ctx context.Context, to netconf.ID, at string, body []byte) []byte {
				switch {
				case at == api.Load.Pattern:
					m.reported.Store(int32(body[0]))
					return []byte{}
				case at == api.Poll.Pattern:
					mixed := api.Mixed{Round: f.net.RoundAt(time.Now().Add(-period/2)) - 1, Uploads: 125_000, Latency: 0.1}
					if to.Index < saying {
						mixed.Latency = 1
					}
					return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Healthy: true, Mixed: mixed}))
				}
				return f.answer(ctx, at, body)
			})
			s := f.start(0, through(position), func(cfg *gateway.Config) { cfg.Processors = m })

			s.sleepUntil(6, time.Second)
			if share := m.reported.Load(); (share < wire.Everybody) != sheds {
				f.Errorf("on the word of %d of 3 replicas, it reported %d", saying, share)
			}
		})
	}
}
