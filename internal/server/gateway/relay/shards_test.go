package relay

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A position has six machines in three zones, each with a gateway and a worker. It notes the calls that it gets.
type position struct {
	net      *netconf.Network
	founders *nt.Founders
	intake   record.Assignment

	mu    sync.Mutex
	calls []string
}

func withPosition(t *testing.T, test func(*testing.T, *position)) {
	bubble.Test(t, func(t *testing.T) {
		p := new(position)
		p.net, p.founders = nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			entry := &d.Positions[0]
			entry.Shards, entry.Gateways, entry.Workers = 6, nil, nil
			for k := range 6 {
				entry.Gateways = append(entry.Gateways, netconf.Node{Address: fmt.Sprintf("machine%d:443", k), Zone: fmt.Sprint("zone", k%3)})
				entry.Workers = append(entry.Workers, netconf.Node{Address: fmt.Sprintf("machine%d:7000", k), Zone: fmt.Sprint("zone", k%3)})
			}
		})
		p.assign(0, 1, 2, 3, 4, 5)
		test(t, p)
		time.Sleep(time.Minute) // hedged calls that lost may still be running
	})
}

func (p *position) assign(workers ...int) {
	var live []record.IntakeReplica
	for _, worker := range workers {
		live = append(live, record.IntakeReplica{Worker: worker})
	}
	time.Sleep(time.Millisecond) // a broadcast's slower calls still read the old record
	p.mu.Lock()
	defer p.mu.Unlock()
	p.intake = nt.Must(record.NewAssignment(p.net.Newest(), live))
}

func (p *position) relay(gateway int) *Relay {
	return New(p.net, netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway}, rpc.NewClient(rpctest.Peers(p.answer)))
}

func (p *position) answer(_ context.Context, to netconf.ID, path string, body []byte) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	var round uint64
	fmt.Sscanf(path, "/summary/%d", &round)

	endpoint := rpctest.Endpoint(path)
	p.calls = append(p.calls, fmt.Sprint(endpoint, " at ", to))
	switch endpoint {
	case "intake":
		return record.Intake.Encode(p.intake)
	case "prefetch", "lookup":
		return make([]byte, len(body)/intake.IDSize*intake.AnswerSize)
	case "summary":
		return board.Sign(p.founders.SigningKeys[0], p.net, round, nil).Encode()
	case "expiry":
		return nt.Must(json.Marshal(wire.SignExpiry(p.founders.SigningKeys[0], p.net, 10)))
	}
	return nil
}

// takeCalls returns the calls since the last time.
func (p *position) takeCalls() (calls []string) {
	time.Sleep(time.Millisecond)
	p.mu.Lock()
	defer p.mu.Unlock()
	calls, p.calls = p.calls, nil
	return calls
}

func TestOthersNameAnAbsentGatewaysShardUnlessItsWorkerIsGoneToo(t *testing.T) {
	withPosition(t, func(t *testing.T, p *position) {
		p.assign(0, 1, 2, 3, 4)
		p.intake.Absent = []int{4, 5}
		r := p.relay(1)
		nt.Must(0, r.Open(t.Context(), 1))

		named := map[uint16]bool{}
		random := rand.New(rand.NewPCG(1, 1))
		for range 200 {
			named[r.Picker(2).Pick(random.Uint64())] = true
		}
		if len(named) != 2 || !named[1] || !named[4] {
			t.Errorf("gateway 1 names the shards %v", named)
		}
	})
}

// A slow gateway's shard has gone to a spare. It stays as full as the others while the clients leave, and while they return.
func TestShardsStayEvenWhileASlowGatewaysClientsAreAway(t *testing.T) {
	withPosition(t, func(t *testing.T, p *position) {
		const slow, shards = 2, 5
		p.net, _ = nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			entry := &d.Positions[0]
			entry.Shards = shards
			entry.Gateways = p.net.Newest().Positions[0].Gateways
			entry.Workers = p.net.Newest().Positions[0].Workers
		})
		var relays []*Relay
		for gateway := range 6 {
			relays = append(relays, p.relay(gateway))
		}

		random := rand.New(rand.NewPCG(1, 1))
		check := func(round uint64, atHome int) {
			named := make([]int, shards)
			for gateway, r := range relays {
				nt.Must(0, r.Open(t.Context(), round))
				if r.IsSlow(round) != slices.Contains(p.intake.Slow, gateway) || r.IsSlow(round+1) {
					t.Errorf("round %d: gateway %d is wrong about whether it is slow", round, gateway)
				}
				clients := 6000 - atHome/5
				if gateway == slow {
					clients = atHome
				}
				for range clients {
					named[r.Picker(round+1).Pick(random.Uint64())]++
				}
			}
			if slices.Max(named) > 6300 {
				t.Errorf("round %d: the shards have %v clients", round, named)
			}
		}

		p.assign(0, 1, 3, 4, 5)
		p.intake.Slow = []int{slow}
		check(1, 0)
		p.assign(0, 1, 2, 3, 4, 5)
		check(2, 1000)
		check(3, 5000)
	})
}

func TestRepliesAreReadFromTheCopyOnTheGatewaysMachine(t *testing.T) {
	withPosition(t, func(t *testing.T, p *position) {
		const shard = 2
		holders := [2]int{p.intake.Logs[shard][0].Worker, p.intake.Logs[shard][1].Worker}
		end := Ending{Round: 1, Status: wire.Replied, storedBy: slices.Repeat([][2]int{holders}, 6)}
		ids := make([]onion.ID, 3)

		for _, gateway := range []int{shard, p.net.BackupGateway(p.net.Newest(), shard, 0)} {
			r := p.relay(gateway)
			nt.Must(0, r.Open(t.Context(), 1))
			p.takeCalls()
			nt.Must(r.Lookup(t.Context(), end, shard, ids, r.Prefetch(t.Context(), 1, shard, ids)))
			nt.Must(r.Lookup(t.Context(), end, shard, ids, nil))

			local := record.Workers(gateway)[0]
			if calls := p.takeCalls(); !slices.Equal(calls, []string{fmt.Sprint("prefetch at ", local), fmt.Sprint("lookup at ", local)}) {
				t.Errorf("gateway %d made the calls %q", gateway, calls)
			}
		}
	})
}

func TestDenialsAreProvedWithALimitedNumberOfCalls(t *testing.T) {
	withPosition(t, func(t *testing.T, p *position) {
		r := p.relay(0)
		proved := func(round uint64, status wire.Status) bool {
			var outcome wire.Outcome
			answers := nt.Must(r.Lookup(t.Context(), r.Denial(t.Context(), round, status), 0, make([]onion.ID, 1), nil))
			answers.Outcome(0, &outcome)
			return outcome.Status == status && outcome.Proved(p.net)
		}
		if !proved(20, wire.Aborted) || !proved(9, wire.Expired) || proved(10, wire.Expired) {
			t.Error("a denial that position 1 has signed lacks its proof, or another has one")
		}

		p.takeCalls()
		if !proved(20, wire.Aborted) || !proved(3, wire.Expired) || len(p.takeCalls()) > 0 {
			t.Error("the proofs were not kept")
		}
		for round := range uint64(1000) {
			r.Denial(t.Context(), 100+round, wire.Aborted)
		}
		if calls := len(p.takeCalls()); calls > proofBurst*p.net.Replicas(1) {
			t.Errorf("invented claims caused %d calls", calls)
		}
	})
}
