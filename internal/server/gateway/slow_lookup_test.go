package gateway_test

import (
	"context"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// overloadSlowLookups makes each fetch of replies take longer, as it does for a gateway that is short
// of processor time. The workers are alive throughout, and every fetch that is waited for succeeds.
func overloadSlowLookups(f *fixture, by time.Duration) func(*gateway.Config) {
	peers := rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
		answer := f.answer(ctx, at, body)
		if endpoint := rpctest.Endpoint(at); endpoint == "lookup" || endpoint == "prefetch" {
			for end := time.Now().Add(by); time.Now().Before(end); {
				httptrace.ContextClientTrace(ctx).Got1xxResponse(http.StatusProcessing, nil) // a heartbeat
				if !sleep.For(ctx, 250*time.Millisecond) {
					return nil
				}
			}
		}
		return answer
	})
	return through(peers)
}

// The brief: "Every client that submitted to a committed round gets exactly one reply". protocol.md:
// "When the round ends, the gateway sends the Outcome of each upload that it admitted, once and without
// being asked". The fault model has any number of nodes slowed. The period is 30 s.
func TestAnAcceptedOnionGetsItsReplyFromASlowGateway(t *testing.T) {
	for _, c := range []struct {
		name   string
		lookup time.Duration
		claims bool // an overloaded gateway reads few of a client's claims, or none
	}{
		{"lookups of 4 s, and no claim arrives", 4 * time.Second, false},
		{"lookups of 7 s, and no claim arrives", 7 * time.Second, false},
		{"lookups of 7 s, and every claim arrives", 7 * time.Second, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			withFixture(t, 1, 1000, func(f *fixture) {
				s := f.start(0, overloadSlowLookups(f, c.lookup))
				client, u := s.newClient(0), upload(1)
				if got := client.ask(s, u); got.count(wire.Accepted) != 1 {
					f.Fatalf("the upload was answered with %v", got)
				}

				claims := 0
				for f.sleepUntil(1, period/5); time.Now().Before(f.net.Expiry(1)); time.Sleep(period / 5) {
					if f.replies(client.receive(s), u) > 0 {
						return
					}
					if c.claims {
						client.send(s, claimOf(u))
						claims++
					}
				}
				f.Errorf("the onion was accepted and its round committed, but its reply expired unsent, after %d claims", claims)
			})
		})
	}
}

// The client's own gateway has failed, so it claims at another, whose lookups are slow too.
func TestASlowGatewayAnswersAClaim(t *testing.T) {
	withFixture(t, 2, 1000, func(f *fixture) {
		first, second := f.start(0), f.start(1, overloadSlowLookups(f, 40*time.Second))
		client, u := first.newClient(0), upload(1)
		client.ask(first, u)
		first.kill()

		f.sleepUntil(1, period/5)
		client.send(second, claimOf(u))
		time.Sleep(45 * time.Second)
		if f.replies(client.receive(second), u) != 1 {
			f.Error("the claim was not answered")
		}
	})
}

// Pending keeps a client at its gateway. One that cannot reach a shard's workers must stop saying so,
// since another gateway may reach them, and must send the reply if it reaches them after all.
func TestAGatewayThatCannotReachAShardHoldsNoClientAndKeepsTrying(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		repaired := f.net.Deadline(5)
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return nil, (endpoint == "lookup" || endpoint == "prefetch") && time.Now().Before(repaired)
		}
		s := f.start(0)
		client, u := s.newClient(0), upload(1)
		client.ask(s, u)

		f.sleepUntil(1, commitTime+6*time.Second)
		conn := s.connect(claimOf(u))
		if got := append(client.ask(s, claimOf(u)), listen(conn, time.Second)...); len(got) > 0 {
			f.Errorf("the claim was answered with %v", got)
		}
		time.Sleep(time.Until(repaired) + 5*time.Second)
		if f.replies(client.receive(s), u) != 1 {
			f.Error("the reply was not sent once it could be fetched")
		}
	})
}

// Every lookup takes longer than this client's connections last, so no claim can be answered by its own lookup.
func TestAClientWithShortConnectionsLearnsItsOutcomeFromASlowGateway(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		s := f.start(0, overloadSlowLookups(f, 2*period))
		included, absent := upload(1), upload(1)
		s.newClient(0).ask(s, included)
		claim := func(u wire.Request) responses {
			for ; time.Now().Before(f.net.Deadline(netconf.RecentRounds)); time.Sleep(period / 2) {
				c := s.connect(claimOf(u))
				got := listen(c, period/2)
				c.Close()
				if len(got.outcomes()) > 0 {
					return got
				}
			}
			return nil
		}

		f.sleepUntil(2, 0)
		if f.replies(claim(included), included) != 1 {
			f.Error("an onion that was in the round had no reply while that was kept")
		}
		got := claim(absent).outcomes()
		if len(got) != 1 || got[0].Status != wire.NotIncluded {
			f.Errorf("an onion that was not in the round had the outcomes %v", got)
		}

		// The same onion was not in the next round.
		included.Round = 2
		got = claim(included).outcomes()
		if len(got) != 1 || got[0].Status != wire.NotIncluded {
			f.Errorf("a claim for another round had the outcomes %v", got)
		}
	})
}
