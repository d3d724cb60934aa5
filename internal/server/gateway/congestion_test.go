package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// slowLogs is a position whose workers answer pings at once, while some intake logs take a time to confirm.
type slowLogs struct {
	suffix string // of the paths of the slow logs
	delay  time.Duration

	sent     atomic.Int64 // onions, with all their copies
	reported atomic.Int32 // the gateway's last report
}

func (p *slowLogs) start(f *fixture, options ...func(*gateway.Config)) *server {
	position := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
		switch rpctest.Endpoint(at) {
		case "load":
			p.reported.Store(int32(body[0]))
			return []byte{}
		case "append":
			p.sent.Add(int64(len(body) / onion.Size))
			for end := time.Now().Add(p.delay); strings.HasSuffix(at, p.suffix) && time.Now().Before(end); {
				httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil) // a heartbeat
				if !sleep.For(ctx, 250*time.Millisecond) {
					return nil
				}
			}
		}
		return f.answer(ctx, at, body)
	})

	m := &machine{at: time.Now()}
	m.percent.Store(100)
	return f.start(0, append(options, through(position), func(cfg *gateway.Config) { cfg.Processors = m })...)
}

// uploadSteadily has so many clients upload to shard 0 over 10 s, from the start of a round's upload time.
func uploadSteadily(s *server, round uint64, count int) []*client {
	s.sleepUntil(round, -period/2)
	clients := s.newClients(count, 0, count)
	for _, c := range clients {
		time.Sleep(10 * time.Second / time.Duration(count))
		c.send(s, inShard(0, upload(round)))
	}
	return clients
}

func TestBatchesAreRepeatedOnlyWhileThatHelps(t *testing.T) {
	const count = 2000
	for name, c := range map[string]struct {
		logs *slowLogs
		most int64
	}{
		"every log is slow": {&slowLogs{delay: 3 * time.Second}, count * 13 / 10},
		"the first hangs":   {&slowLogs{suffix: "/0", delay: time.Hour}, count * 2},
	} {
		withFixture(t, 2, 2*count, func(f *fixture) {
			s := c.logs.start(f)
			clients := uploadSteadily(s, 3, count)
			f.sleepUntil(3, 0)

			accepted := 0
			for _, client := range clients {
				accepted += client.receive(s).count(wire.Accepted)
			}
			if sent := c.logs.sent.Load(); accepted != count || sent > c.most {
				f.Errorf("%s: %d of %d uploads were accepted, and the logs were sent %d onions", name, accepted, count, sent)
			}
		})
	}
}

func TestSlowLogsKeepOutNoFailedGatewaysClient(t *testing.T) {
	for _, count := range []int{100, 2000} {
		withFixture(t, 2, 4000, func(f *fixture) {
			logs := &slowLogs{delay: time.Second}
			s := logs.start(f)
			uploadSteadily(s, 3, count)

			stranger := s.newClient(count)
			stranger.send(s, inShard(1, upload(3)))
			f.sleepUntil(3, time.Second)
			if stranger.receive(s).count(wire.Accepted) != 1 {
				f.Errorf("after %d uploads, another gateway's client did not get in", count)
			}
		})
	}
}

func TestLateLogsBehindAFullLinkKeepOutOnlyOtherGatewaysClients(t *testing.T) {
	const count = 100
	for delay, wantStrangers := range map[time.Duration]int{0: 1, time.Second: 0} {
		withFixture(t, 2, 4000, func(f *fixture) {
			s := (&slowLogs{delay: delay}).start(f, func(cfg *gateway.Config) { cfg.Sockets[0] = busyInterface{cfg.Sockets[0]} })
			uploadSteadily(s, 3, count)

			stranger, own := s.newClient(count), s.newClient(count+1)
			stranger.send(s, inShard(1, upload(3)))
			own.send(s, inShard(0, upload(3)))
			f.sleepUntil(3, time.Second)
			if got := stranger.receive(s).count(wire.Accepted); got != wantStrangers {
				f.Errorf("with logs that take %v, another gateway's client was accepted %d times, want %d", delay, got, wantStrangers)
			}
			if own.receive(s).count(wire.Accepted) != 1 {
				f.Errorf("with logs that take %v, the gateway's own client did not get in", delay)
			}
		})
	}
}

// A busyInterface always reports a queue of 25 datagrams. That congests the link, and leaves room for handshakes.
type busyInterface struct{ gateway.Socket }

func (busyInterface) Unsent() int { return 25 * memoryPerDatagram }

const memoryPerDatagram = 832

func TestLateLogsAreCongestionOnlyIfTheyFallBehindUnderLoad(t *testing.T) {
	for _, c := range []struct {
		count     int
		delay     time.Duration
		congested bool
	}{
		{100, time.Second, false},
		{100, 7 * time.Second, false},
		{2000, time.Second, false},    // or an abort for any other reason would shed most clients
		{2000, 7 * time.Second, true}, // the last fifth misses the deadline
	} {
		withFixture(t, 2, 4000, func(f *fixture) {
			logs := &slowLogs{delay: c.delay}
			uploadSteadily(logs.start(f), 3, c.count)
			f.sleepUntil(3, time.Second)
			if share := logs.reported.Load(); (share == api.Congested) != c.congested {
				f.Errorf("after %d uploads that took %v each, the gateway reported %d", c.count, c.delay, share)
			}

			f.sleepUntil(3+4, time.Second)
			if share := logs.reported.Load(); share != wire.Everybody {
				f.Errorf("four rounds later, it reported %d", share)
			}
		})
	}
}

// Without that report the replicas shed nobody, however many rounds the workers' narrow links abort.
func TestLogsThatKeepFallingBehindFewUploadsAreCongestion(t *testing.T) {
	withFixture(t, 2, 4000, func(f *fixture) {
		logs := &slowLogs{delay: 7 * time.Second}
		s := logs.start(f)
		const last = 6
		for round := uint64(3); round <= last; round++ {
			uploadSteadily(s, round, 800)
		}
		f.sleepUntil(last, time.Second)

		if share := logs.reported.Load(); share != api.Congested {
			f.Errorf("the gateway reported %d", share)
		}
	})
}

// A queuedInterface is a slowInterface that reports its queue as Linux does.
type queuedInterface struct{ *slowInterface }

func (s queuedInterface) Unsent() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return int(max(time.Until(s.emptyAt), 0)/s.interval) * memoryPerDatagram
}

// The gateway has no pace. Half of the clients uploaded here, and half send hedged claims.
func TestANarrowLinkDropsNoUploadersOutcome(t *testing.T) {
	const count = 1000
	for slower, want := range map[time.Duration]int{0: 2 * count, period / 2: count} {
		withFixture(t, 2, 2*count, func(f *fixture) {
			f.slower = slower
			link := &slowInterface{interval: time.Millisecond, queue: 400}
			s := f.start(0, func(cfg *gateway.Config) {
				link.Socket = cfg.Sockets[0]
				cfg.Sockets[0] = queuedInterface{link}
			})
			other := f.start(1)

			f.sleepUntil(2, -period/2)
			own := uploadAll(s, 2, f.newClients(count, 0, count))
			for c, u := range uploadAll(other, 2, f.newClients(count, count, count)) {
				c.send(s, claimOf(u))
			}
			f.sleepUntil(2, 0)
			link.activate()
			f.sleepUntil(3, 0)

			replied := own.replied(s)
			link.mu.Lock()
			defer link.mu.Unlock()
			if replied != count || link.dropped > 0 || len(link.peers) != want {
				f.Errorf("with a commit %v later, %d uploaders had replies, %d datagrams were dropped and %d sent", slower, replied, link.dropped, len(link.peers))
			}
		})
	}
}

// With three workers, one whose disk hangs is in two of a shard's three logs. It still answers pings.
func TestBatchesGoPastTwoHungLogs(t *testing.T) {
	if err := uploadPastTwoHungLogs(t, 0, 100); err != nil {
		t.Error(err)
	}
}

// These batches have time to reach the third log, unless they wait until the first of them has been confirmed.
func TestBatchesGoPastHungLogsToASlowOne(t *testing.T) {
	if err := uploadPastTwoHungLogs(t, 7*time.Second, 40); err != nil {
		t.Error(err)
	}
}

// Behind a congested link, a hung log cannot be told from one whose batches are queueing.
func TestBugBatchesGoPastHungLogsToASlowOneOnABusyLink(t *testing.T) {
	busy := func(cfg *gateway.Config) { cfg.Sockets[0] = busyInterface{cfg.Sockets[0]} }
	knownbug.FailsWith(t, uploadPastTwoHungLogs(t, 7*time.Second, 40, busy))
}

func TestLogsThatAreSilentBehindAFullLinkGetFewBackups(t *testing.T) {
	const count = 2000
	withFixture(t, 2, 2*count, func(f *fixture) {
		logs := &slowLogs{delay: time.Hour}
		s := logs.start(f, func(cfg *gateway.Config) { cfg.Sockets[0] = busyInterface{cfg.Sockets[0]} })
		uploadSteadily(s, 3, count)
		f.sleepUntil(3, 0)
		if sent := logs.sent.Load(); sent < count || sent > count*3/2 {
			f.Errorf("for %d uploads, the logs were sent %d onions", count, sent)
		}
	})
}

func uploadPastTwoHungLogs(t *testing.T, thirdTakes time.Duration, wantPercent int, options ...func(*gateway.Config)) (err error) {
	const count = 2000
	withFixture(t, 2, 2*count, func(f *fixture) {
		third := fmt.Sprintf("/%d", 2*f.net.Newest().Positions[0].Shards)
		position := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			for began := time.Now(); rpctest.Endpoint(at) == "append" && (!strings.HasSuffix(at, third) || time.Since(began) < thirdTakes); {
				httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil)
				if !sleep.For(ctx, 250*time.Millisecond) {
					return nil
				}
			}
			return f.answer(ctx, at, body)
		})
		s := f.start(0, append(options, through(position))...)

		uploadSteadily(s, 3, count)
		f.sleepUntil(3, 0)
		if in := f.inRound(3); in < count*wantPercent/100 || in > count {
			err = fmt.Errorf("%d of %d uploads got in", in, count)
		}
	})
	return err
}
