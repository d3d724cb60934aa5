package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

func TestMain(m *testing.M) { testnet.Main(m, testnet.Server) }

// A fixture is a network with one round under test. The period is long, so that a busy
// machine still has time for restarts before the cutoff, and the first deadline is
// soon.
type fixture struct {
	*cluster.Cluster
	t     *testing.T
	round uint64
	// flooded says that honest uploads may have to win a draw.
	flooded bool
	routes  sync.Map // of *onion.Route, by round
}

func newFixture(t *testing.T) *fixture { return newFixtureOf(t, 90*time.Second, 100) }

func newFixtureOf(t *testing.T, period time.Duration, clients int) *fixture {
	return newFixtureFrom(t, cluster.Config{Period: period, Clients: clients})
}

func newFixtureFrom(t *testing.T, cfg cluster.Config) *fixture {
	cfg.Noise = 600
	cfg.Lead = 18*time.Second - cfg.Period
	return &fixture{Cluster: testnet.New(t, cfg), t: t}
}

func (b *fixture) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// tapChain puts hook on every link between the workers of two positions.
func (b *fixture) tapChain(hook tap.Hook) {
	for p := 1; p < onion.Positions; p++ {
		up, down := b.Net.All(p, netconf.Worker), b.Net.All(p+1, netconf.Worker)
		b.must(tap.Between(b.t.Context(), b.Cluster, up, down, hook))
		b.must(tap.Between(b.t.Context(), b.Cluster, down, up, hook))
	}
	b.must(tap.Between(b.t.Context(), b.Cluster, b.Net.All(1, netconf.Worker), b.Net.All(onion.Positions, netconf.Worker), hook))
}

func (b *fixture) start() {
	b.must(b.Start(b.t.Context()))
	b.awaitHealthyPolls()
	b.round = b.Net.RoundAt(time.Now().Add(8 * time.Second))
	time.Sleep(time.Until(b.Net.Opens(b.round).Add(100 * time.Millisecond)))
}

// keys is the key set that position 1 has logged for the round under test.
func (b *fixture) keys() onion.KeySet { return b.keysOf(b.round) }

func (b *fixture) keysOf(round uint64) onion.KeySet {
	client, err := b.Connect(netconf.ID{Position: 1, Role: netconf.Worker})
	b.must(err)
	keys, err := replicaclient.Get(b.t.Context(), replicaclient.New(b.Net, 1, client), record.Keys, round)
	b.must(err)
	return keys
}

func (b *fixture) restart(nodes []*cluster.Node) {
	for _, n := range nodes {
		b.must(n.Start())
	}
}

// talk has pairs of clients trade payloads in the round under test. One of each pair
// uses datagrams, and the other only TLS. The function that it returns waits for each to
// get its partner's payload.
func (b *fixture) talk(pairs int) (wait func()) {
	ctx, cancel := context.WithDeadline(b.t.Context(), b.Net.Deadline(b.round+1))
	var wg sync.WaitGroup
	for range pairs {
		var secret [32]byte
		var payloads [2]onion.Payload
		rand.Read(secret[:])
		for side := range payloads {
			rand.Read(payloads[side][:])
		}
		for side := range payloads {
			wg.Go(func() {
				if got, err := b.exchange(ctx, &secret, side == 0, &payloads[side]); err != nil || got != payloads[1-side] {
					b.t.Errorf("a client did not get its partner's payload: %v", err)
				}
			})
		}
	}
	wait = func() { wg.Wait(); cancel() }
	b.t.Cleanup(wait)
	return wait
}

func (b *fixture) exchange(ctx context.Context, secret *[32]byte, first bool, send *onion.Payload) (got onion.Payload, err error) {
	cfg := session.Config{Net: b.Net, Dial: session.TLS(b.Net, new(net.Dialer).DialContext), Gateway: -1}
	if first {
		cfg.Listen = session.ListenUDP
	}
	c := session.New(cfg)
	go c.Run(ctx)
	route, err := c.Route(ctx, b.round)
	if err != nil {
		return got, err
	}
	drop := route.Drop(secret, first)
	core := drop.Seal(send)
	shard := c.Shard(route)
	o, keys, err := route.Wrap(&core, shard, rand.Reader)
	if err != nil {
		return got, err
	}
	outcome, err := c.Deliver(ctx, b.round, shard, &o, &keys[0])
	if err != nil || outcome.Status != wire.Replied {
		return got, fmt.Errorf("outcome %v, error %v", outcome.Status, err)
	}
	body, _ := keys.Open(outcome.Reply)
	got, _ = drop.Open(body)
	return got, nil
}

// await fails the test if the round's cutoff comes before the event.
func (b *fixture) await(what string, happened func() bool) {
	b.t.Helper()
	for !happened() {
		if time.Now().After(b.Net.Cutoff(b.round)) {
			b.t.Fatalf("the round ended before %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// awaitHealthyPolls gives the gateways a few seconds to stop saying "stalled". They can have a ticket key
// before their polls have shown that the new ledger works.
func (b *fixture) awaitHealthyPolls() {
	ctx, cancel := context.WithTimeout(b.t.Context(), 5*time.Second)
	defer cancel()
	stalled := func(gateway int) bool {
		conn, err := session.TLS(b.Net, new(net.Dialer).DialContext)(ctx, gateway)
		if err != nil {
			return false
		}
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(time.Second))
		welcome, err := wire.Greet(conn, b.Net.RoundAt(time.Now()))
		return err == nil && welcome.Status != wire.Ready
	}
	for _, gateway := range b.Net.Current().Serving(1, netconf.Gateway) {
		for stalled(gateway.Index) && sleep.For(ctx, 100*time.Millisecond) {
		}
	}
}
