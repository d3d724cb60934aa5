package gateway_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// behindQueue is an option of fixture.start. The gateway sees the interface's queue, and has the given ceiling.
func (s *slowInterface) behindQueue(ceiling int) func(*gateway.Config) {
	return func(cfg *gateway.Config) {
		s.Socket = cfg.Sockets[0]
		cfg.Sockets[0] = queuedInterface{s}
		cfg.Datagrams = ceiling
	}
}

func (s *slowInterface) counts() (sent, dropped int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.peers), s.dropped
}

// The operator's ceiling is none, or ten times what the link carries.
func TestAGatewayKeepsToItsLinkAndTellsClientsHowSlowThatIs(t *testing.T) {
	const count, perSecond = 2500, 2500
	for _, ceiling := range []int{0, 10 * perSecond} {
		withFixture(t, 1, 2*count, func(f *fixture) {
			link := &slowInterface{interval: time.Second / perSecond, queue: 400}
			s := f.start(0, link.behindQueue(ceiling))
			uploadAll(s, 1, s.newClients(count, 1, count))
			f.sleepUntil(1, 0)
			link.activate()

			const needed = count * time.Second / perSecond
			f.sleepUntil(1, commitTime+needed)
			if sent, dropped := link.counts(); sent != count || dropped > 0 {
				f.Errorf("with a ceiling of %d, %d outcomes were sent and %d dropped", ceiling, sent, dropped)
			}
			if _, spread := s.newClient(0).expectedIn(s, 2); spread < needed*3 || spread > needed*5 {
				f.Errorf("with a ceiling of %d, claims are spread over %v, and the outcomes took %v", ceiling, spread, needed)
			}
		})
	}
}

// No round has shown the link's speed yet. If the claims of a slow first round came together, they would delay it further.
func TestAGatewaySpreadsTheClaimsOfItsFirstCrowd(t *testing.T) {
	for count, want := range map[int]time.Duration{100: 0, 3000: 2 * time.Second} {
		withFixture(t, 1, 2*count, func(f *fixture) {
			s := f.start(0)
			f.sleepUntil(1, -period/4)
			uploadAll(s, 1, s.newClients(count, 1, count))
			time.Sleep(time.Second)

			got := s.newClient(0).ask(s, keysOf(1))
			if len(got) != 1 {
				f.Fatalf("%d Answers came", len(got))
			}
			if spread := got[0].answer.Spread.Of(period); spread < want || spread > want*3/2 {
				f.Errorf("after %d uploads, claims are spread over %v, want about %v", count, spread, want)
			}
		})
	}
}

// The interface is a tunnel's, so its queue cannot be seen. The gateway has no ceiling, and makes its outcomes in no time.
// It still loses a few after the first round, since it keeps trying a higher rate.
func TestAGatewayFindsItsPaceFromTheCountOfDrops(t *testing.T) {
	const count, perSecond, rounds = 6000, 40_000, 2
	withFixture(t, 1, 2*count, func(f *fixture) {
		link := &slowInterface{interval: time.Second / perSecond, queue: 2000}
		s := f.start(0, link.install, func(cfg *gateway.Config) {
			cfg.Datagrams = 0
			cfg.Dropped = func() uint64 {
				_, dropped := link.counts()
				return uint64(dropped)
			}
		})
		clients := s.newClients(count, 0, count)
		link.activate()

		var before int
		for round := uint64(1); round <= rounds; round++ {
			f.sleepUntil(round, -period/2)
			uploads := uploadAll(s, round, clients)
			f.sleepUntil(round, commitTime+2*count*link.interval)
			_, dropped := link.counts()
			replied := 0
			for c, u := range uploads {
				replied += f.replies(c.receive(s), u)
			}
			if replied < count*4/5 || (round > 1 && dropped-before > count/15) {
				f.Errorf("in round %d, %d replies came and %d datagrams were dropped", round, replied, dropped-before)
			}
			before = dropped
		}
	})
}

// The drops are another program's, or the queue is full of a flood's answers.
func TestNothingThatAGatewaySeesStopsItsOutcomes(t *testing.T) {
	const count = 3000
	endlessDrops := func(ceiling int) func(*gateway.Config) {
		var dropped atomic.Uint64
		return func(cfg *gateway.Config) {
			cfg.Datagrams = ceiling
			cfg.Dropped = func() uint64 { return dropped.Add(1) }
		}
	}
	for name, c := range map[string]struct {
		option    func(*gateway.Config)
		perSecond time.Duration
	}{
		"drops":                {endlessDrops(0), 10_000},
		"drops, and a ceiling": {endlessDrops(2000), 1000},
		"a queue":              {func(cfg *gateway.Config) { cfg.Sockets[0] = fullInterface{cfg.Sockets[0]} }, 600},
	} {
		withFixture(t, 1, 2*count, func(f *fixture) {
			s := f.start(0, c.option)
			uploads := uploadAll(s, 1, s.newClients(count, 0, count))
			f.sleepUntil(1, commitTime+count*time.Second/c.perSecond+100*time.Millisecond)
			if replied := uploads.replied(s); replied != count {
				f.Errorf("%s: %d outcomes came in time", name, replied)
			}
		})
	}
}

type fullInterface struct{ gateway.Socket }

func (fullInterface) Unsent() int { return 1000 * memoryPerDatagram }

// A slow round's second copies still take the link when the next uploads come. The rate is the link's own, or the operator's.
func TestSecondCopiesDelayNoAnswerOfTheNextRound(t *testing.T) {
	const copies, uploaders, perSecond = 4000, 500, 400
	// An Answer waits only for what has been written: a batch, and without a ceiling the kernel's short queue.
	for ceiling, written := range map[int]time.Duration{0: 150 + 64, perSecond: 64} {
		withFixture(t, 2, 2*copies, func(f *fixture) {
			f.slower = period / 4
			link := &slowInterface{interval: time.Second / perSecond, queue: 400}
			s := f.start(0, link.behindQueue(ceiling))
			for c, u := range uploadAll(f.start(1), 1, f.newClients(copies, 0, copies)) {
				c.send(s, claimOf(u))
			}
			f.sleepUntil(1, 0)
			link.activate()

			f.sleepUntil(2, -period/2)
			if sent, _ := link.counts(); sent < copies/2 || sent > copies-uploaders {
				f.Fatalf("with a ceiling of %d, %d copies were sent before the uploads", ceiling, sent)
			}
			next := uploadAll(s, 2, f.newClients(uploaders, copies, uploaders))
			time.Sleep(period/60 + (written+uploaders)*link.interval)
			accepted := 0
			for c := range next {
				accepted += c.receive(s).count(wire.Accepted)
			}
			if accepted != uploaders {
				f.Errorf("with a ceiling of %d, %d of %d uploads have their Answers", ceiling, accepted, uploaders)
			}

			f.sleepUntil(2, -time.Second)
			if sent, dropped := link.counts(); sent != copies+uploaders || dropped > 0 {
				f.Errorf("with a ceiling of %d, %d datagrams were sent and %d dropped", ceiling, sent, dropped)
			}
		})
	}
}

// TCP sends a packet again after 200 ms, and the servers' own packets share the queue. The link must be kept busy all the same.
func TestOutcomesKeepASlowLinksQueueShort(t *testing.T) {
	const count, perSecond = 3000, 1000
	withFixture(t, 1, 2*count, func(f *fixture) {
		link := &slowInterface{interval: time.Second / perSecond, queue: 400}
		s := f.start(0, link.behindQueue(0))
		uploadAll(s, 1, s.newClients(count, 1, count))
		f.sleepUntil(1, 0)
		link.activate()

		const needed = count * time.Second / perSecond
		for after := needed / 4; after < needed; after += 10 * time.Millisecond {
			f.sleepUntil(1, commitTime+after)
			if queued := (queuedInterface{link}).Unsent() / memoryPerDatagram; queued == 0 || queued > perSecond/10 {
				f.Fatalf("%v after the commit, the queue has %d datagrams", after, queued)
			}
		}
	})
}

// A client that heard nothing would dial another gateway. That helps only if this one cannot fetch its reply.
func TestAnOutcomeThatWaitsAtThePaceIsCalledPending(t *testing.T) {
	withFixture(t, 1, 100, func(f *fixture) {
		s := f.start(0, func(cfg *gateway.Config) { cfg.Writes = 1 })
		f.sleepUntil(2, -period/2)
		claims := map[*connection]func(){}
		for k := range 20 {
			c, u := s.connectFrom(k).welcomed(), upload(2)
			c.request(u)
			listen(c, 600*time.Millisecond)
			claims[c] = func() { c.request(claimOf(u)) }
		}

		f.sleepUntil(2, commitTime)
		var listening sync.WaitGroup
		for c, claim := range claims {
			listening.Go(func() {
				before := listen(c, 6*time.Second)
				claim()
				if len(before)+len(listen(c, 200*time.Millisecond)) == 0 {
					f.Error("a claim met silence")
				}
			})
		}
		listening.Wait()
	})
}
