package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// Handshakes arrive twice as fast as the link can answer them, before anybody has uploaded.
func TestAStormOfHandshakesDoesNotOverflowANarrowLink(t *testing.T) {
	withFixture(t, 2, 4000, func(f *fixture) {
		link := &slowInterface{interval: 4 * time.Millisecond, queue: 200}
		position := new(slowLogs)
		s := position.start(f, func(cfg *gateway.Config) {
			link.Socket = cfg.Sockets[0]
			cfg.Sockets[0] = queuedInterface{link}
		})
		storm := func() (dropped, sent int) {
			for end := time.Now().Add(period / 2); time.Now().Before(end); time.Sleep(link.interval / 2) {
				s.in <- gateway.Datagram{Peer: addressOf(1), Data: wire.KeyQuery{}.Append(nil)}
			}
			link.mu.Lock()
			defer link.mu.Unlock()
			return link.dropped, len(link.peers)
		}
		wantShare := func(round uint64, want uint8) {
			got := f.newClient(int(round)).ask(s, wire.Request{Kind: wire.Keys, Round: round})
			if len(got) != 1 || got[0].answer.Share != wire.Everybody || got[0].answer.Congested != (want == api.Congested) || position.reported.Load() != int32(want) {
				f.Errorf("a client got %v and the replicas %d, want a share of %d", got, position.reported.Load(), want)
			}
		}

		f.sleepUntil(2, time.Second)
		link.activate()
		droppedAtFirst, sentAtFirst := storm()
		dropped, sent := storm()
		if room := int(period / 2 / link.interval); dropped > droppedAtFirst || sent-sentAtFirst < room*9/10 {
			f.Errorf("the link dropped %d datagrams, and sent %d of the %d that it could", dropped-droppedAtFirst, sent-sentAtFirst, room)
		}
		wantShare(4, api.Congested)

		f.sleepUntil(7, time.Second)
		wantShare(8, wire.Everybody)
	})
}

// After a stall no client has keys. Each asks three times in a round, and misses it unless they come within a fifth of a period.
func TestRequestsForKeysKeepNoLongQueueOnANarrowLink(t *testing.T) {
	const count = 1500
	withFixture(t, 2, 2*count, func(f *fixture) {
		link := &slowInterface{interval: period / (2 * count), queue: count}
		s := new(slowLogs).start(f, func(cfg *gateway.Config) {
			link.Socket = cfg.Sockets[0]
			cfg.Sockets[0] = queuedInterface{link}
		})
		f.sleepUntil(2, 0)
		clients := f.newClients(count, 0, count)
		link.activate()

		for round := uint64(3); round <= 4; round++ {
			for k := range 3 * count {
				clients[k%count].send(s, keysOf(round))
				time.Sleep(period / (3 * count))
			}
		}

		link.mu.Lock()
		defer link.mu.Unlock()
		room := int(2 * period / link.interval)
		if wait := time.Until(link.emptyAt); wait > period/5 || len(link.peers) < room*9/10 {
			f.Errorf("an Answer waits for %v, and the link sent %d of the %d that it could", wait, len(link.peers), room)
		}
	})
}
