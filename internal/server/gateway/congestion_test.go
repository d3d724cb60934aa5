package gateway_test

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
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

func (p *slowLogs) start(f *fixture) *server {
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
	return f.start(0, through(position), func(cfg *gateway.Config) { cfg.Processors = m })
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

func TestLateLogsAreCongestionOnlyUnderLoad(t *testing.T) {
	for count, congested := range map[int]bool{100: false, 2000: true} {
		withFixture(t, 2, 4000, func(f *fixture) {
			logs := &slowLogs{delay: time.Second}
			s := logs.start(f)
			uploadSteadily(s, 3, count)

			stranger := s.newClient(count)
			stranger.send(s, inShard(1, upload(3)))
			f.sleepUntil(3, time.Second)
			if taken := stranger.receive(s).count(wire.Accepted) == 1; taken == congested {
				f.Errorf("after %d uploads, whether another gateway's client got in is %v", count, taken)
			}
			if share := logs.reported.Load(); (share == api.Congested) != congested {
				f.Errorf("after %d uploads, the gateway reported %d", count, share)
			}

			f.sleepUntil(3+ticket.BlockRounds, time.Second)
			if share := logs.reported.Load(); share != wire.Everybody {
				f.Errorf("four rounds later, it reported %d", share)
			}
		})
	}
}

// A queuedInterface is a slowInterface that reports its queue as Linux does.
type queuedInterface struct{ *slowInterface }

func (s queuedInterface) Unsent() int {
	const memoryPerDatagram = 832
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
