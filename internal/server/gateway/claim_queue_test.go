package gateway_test

import (
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// gatewayInventClaims has one ticket from each of 64 prefixes, such as Tor exits. Each sends every
// gateway 60 Claims at first, and then two a second, so no prefix is ever busy. That is 128 datagrams
// a second for each gateway, or 0.25 Mbit/s.
func gatewayInventClaims(ctx context.Context, servers []*server, round uint64) {
	const prefixes = 64
	tickets := servers[0].newClients(prefixes, 100, prefixes)
	port := uint16(0)
	for tick := 0; tick == 0 || sleep.For(ctx, time.Second); tick++ {
		claims := 2
		if tick == 0 {
			claims = 60
		}
		for range claims {
			port = (port + 1) % 100
			for _, c := range tickets {
				c.asked = nil
				for _, s := range servers {
					claim := wire.Request{Kind: wire.Claim, Round: round, Shard: port % 2}
					rand.Read(claim.ID[:])
					s.in <- gateway.Datagram{Peer: netip.AddrPortFrom(c.address.Addr(), 2000+port), Data: c.seal(s, claim)}
				}
			}
		}
		for _, s := range servers {
			s.outMu.Lock()
			clear(s.out)
			s.outMu.Unlock()
		}
	}
}

// Round 1 has committed, and the two workers that store the replies of shard 1 have since gone down.
// A TLS client, alone in its prefix, comes back after a minute and claims its reply. That reply is in
// shard 0, whose workers answer at once. The client must get it before it expires, whatever claims
// a stranger invents.
func TestInventedClaimsKeepNobodyFromAReplyThatWorkersStillHave(t *testing.T) {
	effort.SkipUnlessFull(t)
	const round, home, gateways = 1, 7, 3
	for _, c := range []struct {
		name                  string
		shardIsDown, stranger bool
	}{
		{"only the stranger", false, true},
		{"only the failed workers", true, false},
		{"both", true, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			withFixture(t, gateways, 1000, func(f *fixture) {
				failsAt := f.net.Deadline(round).Add(period / 3)
				peers := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
					if c.shardIsDown && strings.HasPrefix(at, "/lookup/1/1") && time.Now().After(failsAt) {
						return nil
					}
					return f.answer(ctx, at, body)
				})
				var servers []*server
				for k := range gateways {
					servers = append(servers, f.start(k, through(peers)))
				}

				sent := upload(round)
				servers[0].newClient(home).ask(servers[0], sent)
				time.Sleep(time.Until(failsAt))

				ctx, stop := context.WithDeadline(f.ctx, f.net.Expiry(round))
				defer stop()
				attacking, stopAttack := context.WithCancel(ctx)
				attacked := make(chan struct{})
				go func() {
					defer close(attacked)
					if c.stranger {
						gatewayInventClaims(attacking, servers, round)
					}
				}()
				f.sleepUntil(round+2, 0) // too late for a new upload to make it a participant

				handshakes := 0
				victim := session.New(session.Config{
					Net: f.net, Seed: 1,
					Dial: func(_ context.Context, gateway int) (net.Conn, error) {
						handshakes++
						return servers[gateway].dial(home), nil
					},
					Route: func(netconf.Announcement) (*onion.Route, error) { return nil, nil },
				})
				ran := make(chan struct{})
				go func() {
					defer close(ran)
					victim.Run(ctx)
				}()
				asked := time.Now()
				outcome, _ := victim.Claim(ctx, round, 0, sent.Onion.ID(0), scriptedReplies{})
				waited := time.Since(asked)
				stopAttack()
				stop()
				<-attacked
				<-ran

				t.Logf("waited %v, with %d handshakes", waited.Round(time.Millisecond), handshakes)
				if outcome.Status != wire.Replied {
					t.Errorf("the client asked for %v, made %d handshakes, and had no reply when the round expired", waited.Round(time.Second), handshakes)
				}
			})
		})
	}
}

// A stranger claims in a shard whose workers are down, for every round that is kept. That must neither
// delay a claim in another shard, nor pile up lookups for the workers' return.
func TestClaimsForADeadShardOfManyRoundsDelayNoOther(t *testing.T) {
	const rounds = 12
	withFixture(t, 1, 1000, func(f *fixture) {
		var calls atomic.Int64
		peers := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			if rpctest.Endpoint(at) == "lookup" && strings.HasSuffix(at, "/1") {
				calls.Add(1)
				return nil
			}
			return f.answer(ctx, at, body)
		})
		s := f.start(0, through(peers))
		sent := upload(1)
		s.newClient(0).ask(s, sent)

		f.sleepUntil(rounds, period/3)
		victim, strangers := s.newClient(20), s.newClients(8, 1, 8)
		for second := range 20 {
			calls.Store(0)
			for _, c := range strangers {
				for round := range uint64(rounds) {
					c.send(s, claimOf(inShard(1, upload(1+round))))
				}
			}
			if second < 19 {
				time.Sleep(time.Second)
			}
		}
		victim.send(s, claimOf(sent))
		time.Sleep(time.Second)

		if f.replies(victim.receive(s), sent) != 1 {
			f.Error("a claim for a healthy shard was not answered within a second")
		}
		const classes, workers = 2, 2
		if n := calls.Load(); n == 0 || n > 2*rounds*classes*workers {
			f.Errorf("the dead shard's workers were called %d times in a second", n)
		}
	})
}
