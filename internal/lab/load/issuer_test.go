//go:build cluster

package load

import (
	"crypto/rand"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestMain(m *testing.M) { testnet.Main(m) }

// A client's actions follow from its seed, the clock and the messages that it gets. So if the generator's
// Welcome is like a real one, the client behaves as if it had made the handshake.
func TestAnIssuedWelcomeEqualsARealOne(t *testing.T) {
	c := testnet.Start(t, cluster.Config{Period: 10 * time.Minute, Noise: 60, Clients: 100})
	if err := c.WriteIdentity(IssuerID, filepath.Join(filepath.Dir(c.NetworkFile), IssuerFile)); err != nil {
		t.Fatal(err)
	}
	spec := Spec{Workload: workload.Default(), Network: c.NetworkFile, To: 100, Sources: Sources(c.Net)}
	spec.Workload.RealHandshakes = 0.5
	g := &generator{Spec: spec, net: c.Net, numbers: newNumbering(spec, c.Net), prefixes: spec.Prefixes()}
	pool := nt.Must(newClientPool(g))
	defer pool.closeSockets()

	pool.issuer.observe(new(realWelcome(t, pool, 0)))
	if err := pool.issuer.prepare(t.Context()); err != nil {
		t.Fatal(err)
	}

	// open leaves out of a Welcome what is drawn at random, and requires that to be new and consistent.
	tickets := pool.issuer.model.Load().epoch.Issuer(rand.Reader)
	drawn := map[any]bool{}
	open := func(w wire.Welcome, gateway int) (wire.Welcome, ticket.State) {
		var key [1]ticket.ClientKey
		var state [1]ticket.State
		tickets.Keys(key[:], []ticket.Ticket{w.Credential.Ticket})
		tickets.Read(state[:], []ticket.Ticket{w.Credential.Ticket}, c.Net.RoundAt(time.Now()))
		if key[0] != w.Credential.Key || state[0].Serial != w.Serial || drawn[key[0]] || drawn[w.Serial] {
			t.Error("a ticket has the wrong key or serial, or shares one with another")
		}
		drawn[key[0]] = true
		drawn[w.Serial] = true
		if !slices.Contains(c.Net.Current().Homes().Of(gateway), w.Shard) && w.HasKeys {
			t.Errorf("gateway %d names shard %d", gateway, w.Shard)
		}

		// Clients share the keys, and gateways each have their own estimates.
		state[0].Serial = 0
		return wire.Welcome{Answer: wire.Answer{Status: w.Status, Share: w.Share, Edition: w.Edition, HasKeys: w.HasKeys}, Statement: w.Statement}, state[0]
	}
	l := pool.loops[0]
	for client := 1; client <= 2; client++ {
		gateway := l.firstGateway(&l.clients[client])
		want, wantState := open(realWelcome(t, pool, client), gateway)
		for _, issued := range l.issue(clientsOf(l, client), time.Now()) {
			if got, state := open(*issued, gateway); got != want || state != wantState {
				t.Errorf("client %d was issued %+v and %+v, and a gateway gives it %+v and %+v", client, got, state, want, wantState)
			}
		}
	}
	if len(drawn) != 8 {
		t.Errorf("%d tickets were compared", len(drawn)/2)
	}
}

func clientsOf(l *loop, index int) []*client { return []*client{&l.clients[index]} }

// realWelcome returns what a handshake brings a client that asks for the next round's keys.
func realWelcome(t *testing.T, pool *clientPool, client int) wire.Welcome {
	g := pool.g
	conn := nt.Must(g.dialTLS(0, g.source(client, 0), nil, wire.ALPN)(t.Context(), pool.nth(client)))
	defer conn.Close()
	round := g.net.RoundAt(time.Now()) + 1
	w := nt.Must(wire.Greet(conn, round))

	// A gateway that looked at its position before the ledger had started says "stalled" until it looks again. Its keys take a moment too.
	for giveUp := time.Now().Add(time.Minute); (w.Status != wire.Ready || !w.HasKeys) && time.Now().Before(giveUp); {
		time.Sleep(time.Second)
		w = nt.Must(wire.Greet(conn, round))
	}
	if w.HasKeys {
		nt.Must(pool.verify(w.Keys.Announcement(g.net.ID, round)))
	}
	return w
}

// On a fleet's host, hundreds of requests wait at one port, so most responses fit several of them.
func TestClientsThatShareAnAddressGetTheirOwnReplies(t *testing.T) {
	w := workload.Default()
	w.Clients = 3000
	w.Rounds = 1
	w.TLSShare = 0
	w.Period = 10 * time.Second
	c := testnet.Start(t, cluster.Config{Period: w.Period, Noise: 60, Clients: w.Clients, Connectionless: w.Clients})
	spec := Spec{Workload: w, Network: c.NetworkFile, Records: t.TempDir(), To: w.Clients, Connect: w.Period / 2, Builders: 1}
	spec.First = c.Net.RoundAt(time.Now().Add(w.Period))
	if err := Run(t.Context(), spec, func(Progress) {}); err != nil {
		t.Fatal(err)
	}

	report := nt.Must(check.Check(spec.Covers(c.Net), check.Dir(spec.Records)))
	if replies := report.Rounds[w.Warmup].Replies; report.Violations() > 0 || report.Unpaid > 0 || replies != w.Clients {
		t.Errorf("%d replies, %d datagrams that nobody paid for, and the violations %v", replies, report.Unpaid, report.Examples)
	}
}
