package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// reportCongestion makes the replicas say that most gateways are congested.
func (f *fixture) reportCongestion() { f.change(func() { f.shed = wire.Everybody - api.Congested }) }

// The hedged claims begin a quarter of a period before the deadline, and most clients must have been told by then.
func TestANarrowLinkIsReportedBeforeTheHedgedClaims(t *testing.T) {
	const perSecond = 1000
	for busy, want := range map[float64]int32{0.12: wire.Everybody, 0.35: api.Congested} {
		withFixture(t, 2, 20_000, func(f *fixture) {
			link := &slowInterface{interval: time.Duration(busy * float64(time.Second) / perSecond), queue: perSecond}
			position := new(slowLogs)
			s := position.start(f, func(cfg *gateway.Config) {
				link.Socket = cfg.Sockets[0]
				cfg.Sockets[0] = queuedInterface{link}
			})
			link.activate()

			s.sleepUntil(3, -period/2)
			for _, c := range s.newClients(4*perSecond, 0, 4*perSecond) {
				time.Sleep(time.Second / perSecond)
				c.send(s, inShard(0, upload(3)))
			}
			if got := position.reported.Load(); got != want {
				f.Errorf("with Answers that take %v of its link, the gateway reported %d", busy, got)
			}
			if s.newClient(0).ask(s, keysOf(3))[0].answer.Congested {
				f.Error("one gateway's narrow link called off its clients' hedged claims")
			}

			s.sleepUntil(4, time.Second)
			if got := position.reported.Load(); got != wire.Everybody {
				f.Errorf("after a round without uploads, it reported %d", got)
			}
		})
	}
}

// The logs take longer than the uploads last. Only a refusal keeps their clients from repeating them, and then dialing.
func TestUploadsAreRefusedOnlyIfTheLinksOfMostGatewaysKeepThemFromTheLogs(t *testing.T) {
	const count, room = 2000, 1000
	for name, c := range map[string]struct {
		delay            time.Duration
		busyLink, others bool
		refused          int
	}{
		"a jam":           {11 * time.Second, true, true, count - room},
		"slow disks":      {11 * time.Second, false, true, 0},
		"one narrow link": {11 * time.Second, true, false, 0},
		"logs keep up":    {time.Second, true, true, 0},
	} {
		withFixture(t, 2, 2*count, func(f *fixture) {
			if c.others {
				f.reportCongestion()
			}
			s := (&slowLogs{delay: c.delay}).start(f, func(cfg *gateway.Config) {
				if c.busyLink {
					cfg.Sockets[0] = busyInterface{cfg.Sockets[0]}
				}
			})
			clients := uploadSteadily(s, 3, count)
			f.sleepUntil(3, time.Second)

			refused := 0
			for _, client := range clients {
				refused += client.receive(s).count(wire.Busy)
			}
			if refused != c.refused {
				f.Errorf("%s: %d uploads were refused, want %d", name, refused, c.refused)
			}
			if logged := f.inRound(3); logged > count-refused {
				f.Errorf("%s: the logs have %d onions, although %d of %d were refused", name, logged, refused, count)
			}
		})
	}
}

// Its first copy may still get into the round, so a repeat is not refused. Silence would make its client dial.
func TestAJammedGatewayAnswersARepeatAtOnce(t *testing.T) {
	withFixture(t, 2, 4000, func(f *fixture) {
		f.reportCongestion()
		s := (&slowLogs{delay: 11 * time.Second}).start(f, func(cfg *gateway.Config) { cfg.Sockets[0] = busyInterface{cfg.Sockets[0]} })
		s.sleepUntil(3, -period/2)
		first, request := s.newClient(5000), inShard(0, upload(3))
		first.send(s, request)
		uploadSteadily(s, 3, 2000)

		if got := first.ask(s, request); got.only() != wire.Entered {
			f.Errorf("the repeat got %v", got)
		}
	})
}

// Promise P38. An honest client stops at its first refusal, and a flood takes each place that comes free.
func TestAJamThatAFloodCausesRefusesNoClientOfASparsePrefix(t *testing.T) {
	const flooding, honest = 1500, 100
	withFixture(t, 2, 4000, func(f *fixture) {
		f.reportCongestion()
		s := (&slowLogs{delay: 11 * time.Second}).start(f, func(cfg *gateway.Config) { cfg.Sockets[0] = busyInterface{cfg.Sockets[0]} })
		s.sleepUntil(3, -period/2)
		flood, clients := s.newClients(flooding, 0, 4), s.newClients(honest, 10, honest)
		for _, c := range slices.Concat(flood, clients) {
			time.Sleep(time.Millisecond)
			c.send(s, inShard(0, upload(3)))
		}
		f.sleepUntil(3, time.Second)

		answered := func(clients []*client, status wire.Status) (n int) {
			for _, c := range clients {
				n += c.receive(s).count(status)
			}
			return n
		}
		if refused, accepted := answered(flood, wire.Busy), answered(clients, wire.Accepted); refused == 0 || accepted != honest {
			f.Errorf("%d of the flood were refused, and %d of %d honest uploads accepted", refused, accepted, honest)
		}
	})
}
