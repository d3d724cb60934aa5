package gateway_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// proved counts the outcomes that have a proof.
func (got responses) proved() (n int) {
	for _, r := range got.outcomes() {
		if r.outcome.Proof != (netconf.Signature{}) {
			n++
		}
	}
	return n
}

// A client with no other gateway can only ask again, so one failed call for a proof must not be final.
func TestADenialThatLackedItsProofGetsOneLater(t *testing.T) {
	for name, aborts := range map[string]bool{"not included": false, "aborted": true} {
		t.Run(name, func(t *testing.T) {
			withFixture(t, 1, 1000, func(f *fixture) {
				f.aborts = aborts
				f.override = func(endpoint string, _ uint64) ([]byte, bool) { return nil, endpoint == "summary" }
				s := f.start(0)
				absent := claimOf(upload(1))
				f.sleepUntil(1, period/4)
				if got := listen(s.connect(absent), 5*time.Second); len(got.outcomes()) != 1 || got.proved() != 0 {
					f.Fatalf("while the replicas gave no proof, a claim got %v", got)
				}

				proof := netconf.Signature{1}
				f.change(func() {
					f.override = func(endpoint string, _ uint64) ([]byte, bool) { return proof[:], endpoint == "exclusions" }
				})
				if got := listen(s.connect(absent), time.Second); got.proved() != 1 {
					f.Errorf("once they gave it, a claim got %v, without a proof", got)
				}
			})
		})
	}
}

func TestProofsByDatagramAreOnlyForLateClaimsAndAreLimited(t *testing.T) {
	withFixture(t, 1, 1000, func(f *fixture) {
		var signed atomic.Int64
		s := f.start(0, through(rpctest.Peers(func(ctx context.Context, _ netconf.ID, at string, body []byte) []byte {
			if rpctest.Endpoint(at) != "exclusions" {
				return f.answer(ctx, at, body)
			}
			ids := len(body) / len(onion.ID{})
			signed.Add(int64(ids))
			return bytes.Repeat([]byte{1}, ids*len(netconf.Signature{}))
		})))
		c, absent := s.newClient(0), claimOf(upload(1))

		f.sleepUntil(1, period/4)
		if got := c.ask(s, absent); got.only() != wire.NotIncluded || signed.Load() != 0 {
			f.Errorf("a timely claim got %v, and cost %d signatures", got, signed.Load())
		}
		f.sleepUntil(1, period*3/4)
		if got := c.ask(s, absent); got.proved() != 1 {
			f.Errorf("a late claim got %v, without a proof", got)
		}

		for _, stranger := range s.newClients(1000, 1, 1000) {
			stranger.send(s, claimOf(upload(1)))
		}
		time.Sleep(time.Second)
		if n := signed.Load(); n < 100 || n > 600 {
			f.Errorf("a thousand late claims at once cost %d signatures", n)
		}
	})
}

// protocol.md: a request earns at most one Outcome. That holds too while the replicas give no proof, as in a stall.
func TestEachClaimForAnUnprovedDenialGetsOneOutcome(t *testing.T) {
	for _, denial := range []wire.Status{wire.NotIncluded, wire.Aborted} {
		for age, open := range map[string]uint64{"recent": 2, "cold": 2 * netconf.RecentRounds} {
			t.Run(fmt.Sprint(denial, ", ", age), func(t *testing.T) {
				withFixture(t, 1, 1000, func(f *fixture) {
					f.aborts = denial == wire.Aborted
					f.override = func(endpoint string, next uint64) ([]byte, bool) {
						list := record.Commits{From: 1, Below: f.net.RoundAt(time.Now())}
						if endpoint != "commits" || !list.Covers(next) {
							return nil, endpoint == "summary"
						}
						for round := max(next, 1); round < list.Below && !f.aborts; round++ {
							list.Rounds = append(list.Rounds, round)
						}
						return nt.Must(json.Marshal(list)), true
					}
					s := f.start(0)
					absent := claimOf(upload(1))
					f.sleepUntil(open, 0)

					conn, client := s.connect(), s.newClient(1)
					for k := range 5 {
						conn.request(absent)
						client.send(s, absent)
						if got := listen(conn, 5*time.Second).outcomes(); got.only() != denial {
							f.Errorf("claim %d on a connection got %v", k, got)
						}
						if got := client.receive(s); got.only() != denial {
							f.Errorf("claim %d by datagram got %v", k, got)
						}
					}
				})
			})
		}
	}
}
