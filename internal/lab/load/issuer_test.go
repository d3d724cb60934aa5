//go:build cluster

package load

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestMain(m *testing.M) { testnet.Main(m) }

// A client's actions follow from its seed, the clock and the frames that it gets. So if the generator's
// greeting has the frames of a real one, the client behaves as if it had made the handshake.
func TestAnIssuedGreetingEqualsARealOne(t *testing.T) {
	c := testnet.Start(t, cluster.Config{Period: 10 * time.Minute, Noise: 60, Clients: 100})
	if err := c.WriteIdentity(IssuerID, filepath.Join(filepath.Dir(c.NetworkFile), IssuerFile)); err != nil {
		t.Fatal(err)
	}
	spec := Spec{Workload: workload.Default(), Network: c.NetworkFile, To: 100, Sources: Sources(c.Net)}
	spec.Workload.RealHandshakes = 0.5
	g := &generator{Spec: spec, net: c.Net, numbers: newNumbering(spec, c.Net), prefixes: spec.Prefixes()}
	pool := nt.Must(newClientPool(g))
	defer pool.closeSockets()

	pool.issuer.observe(realGreeting(t, pool, 0)[0].(wire.Ticket))
	if err := pool.issuer.prepare(t.Context()); err != nil {
		t.Fatal(err)
	}

	// open leaves out of a greeting's ticket what is drawn at random, and requires that to be new.
	drawn := map[any]bool{}
	open := func(greeting []wire.Frame) (wire.Ticket, ticket.Contents) {
		f := greeting[0].(wire.Ticket)
		contents := openWithListedKey(t, pool.issuer, f)
		if contents.Key != f.Key || drawn[f.Key] || drawn[contents.Serial] {
			t.Error("a ticket has the wrong key, or shares its key or its serial with another")
		}
		drawn[f.Key] = true
		drawn[contents.Serial] = true

		f.Key = ticket.ClientKey{}
		f.Ticket = ticket.Ticket{}
		contents.Key = ticket.ClientKey{}
		contents.Serial = ticket.Serial{}
		return f, contents
	}
	for client := 1; client <= 2; client++ {
		genuine := realGreeting(t, pool, client)
		issued := pool.greeting(g.source(client, 0), time.Now())
		wantFrame, wantContents := open(genuine)
		if frame, contents := open(issued); frame != wantFrame || contents != wantContents {
			t.Errorf("client %d was issued %+v, and a gateway gives it %+v", client, contents, wantContents)
		}
		if len(genuine) < 2 || !slices.Equal(issued[1:], genuine[1:]) {
			t.Errorf("the greetings differ after the ticket: one has %d frames, and the real one %d", len(issued), len(genuine))
		}
	}
}

// openWithListedKey opens a ticket with any replica's keys. Several replicas of a new network may each make
// a key, and a gateway seals with the one that it heard of last.
func openWithListedKey(t *testing.T, i *issuer, f wire.Ticket) ticket.Contents {
	for _, replica := range i.net.All(1, netconf.Replica) {
		if model, err := i.open(t.Context(), f, replica); err == nil {
			return model.contents
		}
	}
	t.Fatal("no replica lists the key to a ticket")
	return ticket.Contents{}
}

// realGreeting returns what a handshake brings a client, without the edition, which all clients of a generator share.
func realGreeting(t *testing.T, pool *clientPool, client int) (frames []wire.Frame) {
	g := pool.g
	conn := nt.Must(session.TLS(g.net, g.dialFrom(g.source(client, 0), nil))(t.Context(), 0))
	defer conn.Close()
	for {
		f, err := wire.Read(conn)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return frames
		}
		switch f := nt.Must(f, err).(type) {
		case wire.Edition:
			continue
		case wire.Announce:
			nt.Must(pool.verify(f.Announcement))
		}
		frames = append(frames, f)
		conn.SetReadDeadline(time.Now().Add(time.Second))
	}
}
