package replica

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// The thief of an issuer revokes a key of its own, with a date of its choice, and then fetches the
// ticket keys as a gateway. Revoking that issuer must replace them.
func TestRevokingAStolenIssuerReplacesTheTicketKey(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"dated now": 0, "dated next year": 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			withKeyFixture(t, func(t *testing.T, f *keyFixture) {
				root := f.founders.Authorities[0]
				issuer := nt.Must(root.Delegate(time.Now(), netconf.IssuerLife))
				decoy := nt.Must(issuer.Issue(netconf.ID{Position: 1, Role: netconf.Operator, Index: 7}, time.Now(), time.Hour))
				if err := f.net.Revoke(issuer.Revoke(decoy.Leaf, time.Now().Add(ahead))); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Minute)
				stolen := f.listed()

				if err := f.net.Revoke(root.Revoke(issuer.Cert, time.Now())); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Hour)
				if keys := f.listed(); slices.Contains(stolen, keys[len(keys)-1]) {
					t.Error("an hour after its issuer was revoked, the thief still has the newest ticket key")
				}
			})
		})
	}
}

// A securitySlowListener stands for a thread that is held up just before it closes a connection.
type securitySlowListener struct {
	net.Listener
	proceed chan struct{}
}

func (l securitySlowListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return securitySlowConn{conn, l.proceed}, err
}

type securitySlowConn struct {
	net.Conn
	proceed chan struct{}
}

func (c securitySlowConn) Close() error {
	<-c.proceed
	return c.Conn.Close()
}

// An instantDisk drops its writes. A replica makes no key while it stores the previous one, so a slow
// sync would put the new key off until after the moments that a test watches.
type instantDisk struct{ durable.Folder }

func (instantDisk) Write(string, []byte) error { return nil }

// A stolen gateway polls without a break, on a connection that it opened before its revocation.
// It must never get the key that is made to shut it out.
func TestARevokedGatewayNeverGetsTheKeyThatFollowsItsRevocation(t *testing.T) {
	effort.SkipUnlessFull(t)
	l := securitySlowListener{nt.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})}
	proceed := sync.OnceFunc(func() { close(l.proceed) })
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Genesis = time.Now() // in an older network, the replica would first wait for the others' keys
		d.Positions[0].Replicas[0].Address = l.Addr().String()
	})
	root := founders.Authorities[0]
	enrol := func(role netconf.Role) *config.Node {
		id := netconf.ID{Position: 1, Role: role}
		return &config.Node{ID: id, Net: nt.Must(netconf.Parse(n.Text())), TLS: nt.Must(nt.Issue(root, id, time.Now(), time.Hour))}
	}
	node, thief := enrol(netconf.Replica), enrol(netconf.Gateway)

	log := slog.New(slog.DiscardHandler)
	peers := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return rpctest.Poll() })
	r := New(Config{
		Net: node.Net, Self: node.ID, Signing: founders.Signing(1), Client: rpc.NewClient(peers),
		Disk: instantDisk{durable.Dir(t.TempDir())}, Random: rand.Reader, Wall: time.Now, Log: log, Ledger: firstRound{},
	})
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	defer proceed()
	wg.Go(func() { r.poll(t.Context()) })
	wg.Go(func() { r.ticketKeys.run(t.Context()) })
	wg.Go(func() { rpc.Serve(t.Context(), l, node, r, log) })

	client := rpc.Connect(thief)
	var stolen []record.TicketKey
	pollFor := func(d time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			var answer api.PollAnswer
			body, err := client.Do(context.WithoutCancel(ctx), api.Poll.Call(api.None{}, nil).At(node.ID))
			if err == nil && json.Unmarshal(body, &answer) == nil {
				stolen = append(stolen, nt.Must(record.DecodeTicketKeys(answer.TicketKeys))...)
			}
		}
	}
	if pollFor(time.Second); len(stolen) == 0 {
		t.Fatal("the gateway got no key before its revocation")
	}

	wg.Go(func() { node.Net.Revoke(root.Revoke(thief.TLS.Leaf, time.Now())) })
	pollFor(1500 * time.Millisecond) // the replica looks for a revocation once a second
	proceed()

	time.Sleep(2 * time.Second)
	if keys := r.ticketKeys.list(); slices.Contains(stolen, keys[len(keys)-1]) {
		t.Error("the revoked gateway has the newest ticket key, which was made to shut it out")
	}
}
