//go:build cluster

package adversary

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func TestMain(m *testing.M) { testnet.Main(m, testnet.Server) }

const (
	shards = cluster.MinMachines // and as many workers
	limit  = 4 << 20             // more than any piece here
)

// eachHonest runs a test with each position as the honest one, all at once. The runs
// mostly wait, and t.Parallel would allow only one for each core.
func eachHonest(t *testing.T, test func(t *testing.T, honest int)) {
	t.Parallel()
	var wg sync.WaitGroup
	for honest := 1; honest <= onion.Positions; honest++ {
		wg.Go(func() { t.Run(fmt.Sprint("honest", honest), func(t *testing.T) { test(t, honest) }) })
	}
	wg.Wait()
}

// A fixture is a network in which only the honest position has processes. The
// adversary listens at every address of the other two.
type fixture struct {
	*cluster.Cluster
	t       *testing.T
	honest  int
	corrupt []int
	signing [onion.Positions]ed25519.PrivateKey // read early: a late call can outlive the folders
	tasks   sync.WaitGroup                      // they end with the test's context

	mu      sync.Mutex
	clients map[netconf.ID]*rpc.Client
	rounds  map[uint64]*round
	private map[onion.PublicKey]*onion.PrivateKey // of every key that was offered
}

func newFixture(t *testing.T, honest int, period, firstDeadline time.Duration) *fixture {
	c := testnet.New(t, cluster.Config{Period: period, Noise: 300, Clients: 4000, ExternalGateways: 1, Lead: firstDeadline - period})
	b := &fixture{
		Cluster: c, t: t, honest: honest,
		clients: map[netconf.ID]*rpc.Client{}, rounds: map[uint64]*round{}, private: map[onion.PublicKey]*onion.PrivateKey{},
	}
	t.Cleanup(b.tasks.Wait) // before the network stops
	for p := 1; p <= onion.Positions; p++ {
		b.signing[p-1] = nt.Must(config.Load(c.Node(netconf.ID{Position: p, Role: netconf.Replica}).Config())).Signing[0]
	}
	for p := 1; p <= onion.Positions; p++ {
		if p != honest {
			b.corrupt = append(b.corrupt, p)
			for _, n := range c.Position(p) {
				b.play(n)
			}
		}
	}
	return b
}

func (b *fixture) must(err error) {
	b.t.Helper()
	if err != nil {
		b.t.Fatal(err)
	}
}

// play answers at a corrupt node's address, following each round's script.
func (b *fixture) play(n *cluster.Node) {
	mux := rpc.NewMux(n.ID.Position)
	for _, name := range []string{"offer", "signature", "output", "reply"} {
		pattern, callers := "/"+name+"/{round}", rpc.Group{Position: b.honest, Role: n.ID.Role}
		if n.ID.Role == netconf.Worker {
			pattern += "/{i}"
		}
		mux.Handle(pattern, sha256.Size, func(ctx context.Context, req rpc.Request) ([]byte, error) {
			return b.round(req.Args[0]).answer(ctx, name, question{req, n.ID})
		}, callers)
	}
	// No round commits without its board. This position 3 has dropped every knock.
	mux.Handle("/board/{round}/{i}", sha256.Size, func(context.Context, rpc.Request) ([]byte, error) { return nil, nil }, rpc.Group{Position: 1, Role: netconf.Worker})
	l, err := net.Listen("tcp", n.Address)
	b.must(err)
	node := &config.Node{Net: b.Net, TLS: nt.Must(b.Identity(n.ID))}
	b.tasks.Go(func() { rpc.Serve(b.t.Context(), l, node, mux, slog.New(slog.DiscardHandler)) })
}

func (b *fixture) start() {
	for _, id := range b.all(netconf.Replica) {
		n := b.Node(id)
		b.must(n.Command(b.t.Context(), "ledger", "init", n.Config()))
	}
	b.restart(b.all(netconf.Replica), b.all(netconf.Worker))
}

// restart crashes the nodes that run, and starts them all.
func (b *fixture) restart(groups ...[]netconf.ID) {
	var nodes []*cluster.Node
	for _, ids := range groups {
		for _, id := range ids {
			nodes = append(nodes, b.Node(id))
		}
	}
	cluster.Kill(nodes...)
	for _, n := range nodes {
		b.must(n.Start())
	}
	for _, n := range nodes {
		b.must(n.Ready(b.t.Context()))
	}
}

// all lists the honest nodes of a role.
func (b *fixture) all(role netconf.Role) []netconf.ID { return b.Net.All(b.honest, role) }

// as returns a client with the genuine certificate of a position's first node in a
// role.
func (b *fixture) as(position int, role netconf.Role) *rpc.Client {
	b.mu.Lock()
	defer b.mu.Unlock()
	id := netconf.ID{Position: position, Role: role}
	if b.clients[id] == nil {
		b.clients[id] = nt.Must(b.Connect(id))
	}
	return b.clients[id]
}

// insider is the test's view into the honest position. The adversary has none.
func (b *fixture) insider(role netconf.Role) *rpc.Client { return b.as(b.honest, role) }

func logged[T any](r *round, kind record.Kind[T]) (T, error) {
	return replicaclient.Get(r.ctx, replicaclient.New(r.Net, r.honest, r.insider(netconf.Worker)), kind, r.number)
}

// forge returns a certificate that a corrupt position's root issued in another
// position's name.
func (b *fixture) forge(root int, id netconf.ID) tls.Certificate {
	return nt.Must(nt.Issue(nt.Must(b.Operators[root-1].Root()), id, time.Now(), time.Hour))
}

// signingKey returns a position's key for announcements, which stealing a replica
// would yield.
func (b *fixture) signingKey(position int) ed25519.PrivateKey {
	return b.signing[position-1]
}

// freshKey makes a good round key, and keeps its private half.
func (b *fixture) freshKey() onion.PublicKey {
	private := new(onion.PrivateKey)
	rand.Read(private[:])
	public := private.Public()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.private[public] = private
	return public
}

func (b *fixture) privateKey(public onion.PublicKey) *onion.PrivateKey {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.private[public]
}

func encode(v any) []byte { return nt.Must(json.Marshal(v)) }

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// poll reports whether something happened before ctx ended.
func poll(ctx context.Context, every time.Duration, happened func() bool) bool {
	for !happened() {
		if !sleep.For(ctx, every) {
			return false
		}
	}
	return true
}

// ask repeats a call until it is answered or ctx ends.
func ask(ctx context.Context, client *rpc.Client, call rpc.Call) (body []byte, err error) {
	call.Limit = limit
	poll(ctx, 200*time.Millisecond, func() bool {
		body, err = client.Do(ctx, call)
		return err == nil
	})
	return body, err
}
