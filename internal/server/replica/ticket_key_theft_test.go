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
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// wantReplaced fails the test unless every running replica trusts a key, and none of the stolen ones.
func (f *epochFixture) wantReplaced(stolen ...ticket.Secret) {
	f.t.Helper()
	for _, i := range everyReplica {
		if f.handler(i) == nil {
			continue
		}
		trusted := f.trusted(i)
		if len(trusted) == 0 || slices.ContainsFunc(trusted, func(secret ticket.Secret) bool { return slices.Contains(stolen, secret) }) {
			f.t.Errorf("replica %d trusts %d keys; want one at least, and none that the thief has", i, len(trusted))
		}
	}
}

func TestARevocationInPosition1ReplacesTheTicketKey(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		f.enforce(f.revocation(2), everyReplica...)
		old := f.keys(1)[0]

		// The old key stays, so that gateways can tell its clients to renew.
		f.enforce(f.revocation(1), everyReplica...)
		keys := f.keys(2)
		if keys[0].Secret != old.Secret || keys[0].ReplacedIn != 1 || keys[1].Statement.RevokedHash != f.nets[0].Enforced(1).Hash() {
			t.Error("the old key is gone or is not marked, or the new one does not name the revocations")
		}
		f.wantReplaced(old.Secret)

		f.restartAfter(0)
		if !slices.Equal(f.keys(2), keys) {
			t.Error("the restart changed the keys")
		}
	})
}

func TestARevocationThatSpreadsWithinASecondCostsOneEpoch(t *testing.T) {
	for _, first := range everyReplica {
		withEpochs(t, func(t *testing.T, f *epochFixture) {
			revocation := f.revocation(1)
			nt.Must(0, f.nets[first].Revoke(revocation))
			time.Sleep(time.Second + epochInterval)
			f.enforce(revocation, everyReplica...)
			time.Sleep(time.Minute)
			f.keys(2)
		})
	}
}

func TestNoKeyIsGivenOutBetweenARevocationAndTheEndOfAStall(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		stolen := f.trusted(0)
		f.ledger.change(func() { f.ledger.stalled = true })
		f.enforce(f.revocation(1), everyReplica...)
		f.keys(0)

		f.ledger.change(func() { f.ledger.stalled = false })
		time.Sleep(epochStepTimeout + 2*settleTime)
		f.wantReplaced(stolen...)
	})
}

// The operator revokes a machine's gateway and its worker with one command. Another position hears
// of that first, and passes on only the worker's revocation. The gateway is thus given the next key.
func TestAKeyThatFollowsOnlySomeRevocationsIsReplaced(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		withheld := f.revocation(1)
		f.enforce(f.revocation(1), everyReplica...)
		stolen := f.trusted(0)
		f.enforce(withheld, everyReplica...)
		f.wantReplaced(stolen...)
	})
}

// The stolen replica hears of its revocation first, and logs keys of its own that claim to follow it. It
// may hand over only the earlier of two, and the others may restart before they hear.
func TestAKeyThatAStolenReplicaPlantsDoesNotSurviveItsRevocation(t *testing.T) {
	for name, planted := range map[string]int{"one key": 1, "and one that it withholds": 2} {
		t.Run(name, func(t *testing.T) {
			withEpochs(t, func(t *testing.T, f *epochFixture) {
				stolen := f.trusted(0)
				revocation := f.revocation(1)
				f.stop(2)
				n := f.nets[2]
				nt.Must(0, n.Revoke(revocation))

				secret := ticket.Secret{7}
				thief := rpc.NewMux(1)
				api.EpochShare.Serve(thief, func(context.Context, rpc.Request, uint64) ([]byte, error) { return slices.Clone(secret[:]), nil })
				f.setHandler(2, thief)
				for k := range planted {
					f.ledger.change(func() {
						epochs := nt.Must(record.TicketEpochs.Decode(f.ledger.value))
						f.ledger.value = record.TicketEpochs.Encode(epochs.Next(n.Schedule, 1, hashOf(&ticket.Secret{7, byte(k)}), n.Enforced(1), k == 0))
					})
					time.Sleep(revocationWait + 2*epochInterval)
				}
				if !slices.Contains(f.trusted(0), secret) {
					t.Fatal("the key was not planted")
				}

				f.stop(everyReplica...)
				f.enforce(revocation, 0, 1)
				f.start(0, 1)
				time.Sleep(keyLostAfter + settleTime)
				f.wantReplaced(append(stolen, secret)...)
			})
		})
	}
}

// The thief of an issuer revokes a key of its own, with a date of its choice, and then fetches the
// ticket keys as a gateway. Revoking that issuer must replace them.
func TestRevokingAStolenIssuerReplacesTheTicketKey(t *testing.T) {
	for name, ahead := range map[string]time.Duration{"dated now": 0, "dated next year": 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			withEpochs(t, func(t *testing.T, f *epochFixture) {
				root := f.founders.Authorities[0]
				issuer := nt.Must(root.Delegate(time.Now(), netconf.IssuerLife))
				decoy := nt.Must(issuer.Issue(netconf.ID{Position: 1, Role: netconf.Operator, Index: 7}, time.Now(), time.Hour))
				f.enforce(issuer.Revoke(decoy.Leaf, time.Now().Add(ahead)), everyReplica...)
				stolen := f.trusted(0)

				f.enforce(root.Revoke(issuer.Cert, time.Now()), everyReplica...)
				f.wantReplaced(stolen...)
			})
		})
	}
}

// revokeUntilExpiry has some replicas revoke a node with an issuer that then expires. It returns the key that the node had, and its replacement.
func (f *epochFixture) revokeUntilExpiry(left time.Duration, replicas ...int) (stolen, replacement ticket.Secret) {
	issuer := nt.Must(f.founders.Authorities[0].Delegate(time.Now(), left))
	cert := nt.Must(issuer.Issue(netconf.ID{Position: 1, Role: netconf.Gateway}, time.Now(), left))
	f.enforce(issuer.Revoke(cert.Leaf, time.Now()), replicas...)
	keys := f.keys(2)

	time.Sleep(time.Until(issuer.Cert.NotAfter) + time.Second)
	for _, n := range f.nets {
		n.Recheck()
		if len(n.Enforced(1)) > 0 {
			f.t.Fatal("the revocation has not expired")
		}
	}
	time.Sleep(settleTime)
	return keys[0].Secret, keys[1].Secret
}

// Bug 185.
func TestEmptyReplicasCopyTheKeyOfAnExpiredRevocation(t *testing.T) {
	for name, left := range map[string]time.Duration{"in the round of the revocation": 10 * time.Second, "later": 5 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			withEpochs(t, func(t *testing.T, f *epochFixture) {
				stolen, replacement := f.revokeUntilExpiry(left, everyReplica...)
				for _, i := range everyReplica {
					f.loseDisk(i)
				}
				if f.keys(2)[1].Secret != replacement {
					t.Error("the key from before the expiry is lost")
				}
				f.wantReplaced(stolen)
			})
		})
	}
}

// Bug 185. The replica was down from before the revocation until after its expiry, and so never learns of it.
func TestAReplicaThatMissedAWholeRevocationDoesNotTrustTheStolenKey(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		f.stop(0)
		stolen, _ := f.revokeUntilExpiry(5*time.Minute, 1, 2)
		f.start(0)
		if slices.Contains(f.trusted(0), stolen) {
			t.Error("it trusts the stolen key while it catches up")
		}

		// The others then lose their disks, and copy from that one.
		time.Sleep(revocationWait)
		f.loseDisk(1)
		f.loseDisk(2)
		f.wantReplaced(stolen)
	})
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

// sharePeers plays replicas that only store shares of ticket keys.
type sharePeers struct{ shares sync.Map }

func (p *sharePeers) answer(to netconf.ID, body []byte) []byte {
	name := to.String() + string(body[:32])
	if len(body) > 32 {
		p.shares.Store(name, body[32+8:])
		return []byte{}
	}
	share, _ := p.shares.LoadOrStore(name, []byte{})
	return slices.Clone(share.([]byte))
}

// A stolen gateway polls without a break, on a connection that it opened before its revocation.
// It must never get the key that is made to shut it out.
func TestARevokedGatewayNeverGetsTheKeyThatFollowsItsRevocation(t *testing.T) {
	effort.SkipUnlessFull(t)
	l := securitySlowListener{nt.Must(net.Listen("tcp", "127.0.0.1:0")), make(chan struct{})}
	proceed := sync.OnceFunc(func() { close(l.proceed) })
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Positions[0].Replicas[0].Address = l.Addr().String()
	})
	root := founders.Authorities[0]
	enrol := func(role netconf.Role) *config.Node {
		id := netconf.ID{Position: 1, Role: role}
		return &config.Node{ID: id, Net: nt.Must(netconf.Parse(n.Text())), TLS: nt.Must(nt.Issue(root, id, time.Now(), time.Hour))}
	}
	node, thief := enrol(netconf.Replica), enrol(netconf.Gateway)

	log := slog.New(slog.DiscardHandler)
	var others sharePeers
	peers := rpctest.Peers(func(ctx context.Context, to netconf.ID, path string, body []byte) []byte {
		if path == "/poll" {
			return rpctest.Poll()
		}
		return others.answer(to, body)
	})
	r := New(Config{
		Net: node.Net, Self: node.ID, Signing: founders.Signing(1), Client: rpc.NewClient(peers),
		Disk: instantDisk{durable.Dir(t.TempDir())}, Random: rand.Reader, Wall: time.Now, Log: log, Ledger: new(register),
	})
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	defer proceed()
	wg.Go(func() { r.poll(t.Context()) })
	wg.Go(func() { r.epochs.run(t.Context()) })
	wg.Go(func() { rpc.Serve(t.Context(), l, node, r, log) })

	client := rpc.Connect(thief)
	var stolen []ticket.Secret
	pollFor := func(d time.Duration) {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		defer cancel()
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			var answer api.PollAnswer
			body, err := client.Do(context.WithoutCancel(ctx), api.Poll.Call(api.None{}, nil).At(node.ID))
			if err == nil && json.Unmarshal(body, &answer) == nil {
				for _, key := range nt.Must(api.DecodeTicketKeys(answer.TicketKeys)) {
					stolen = append(stolen, key.Secret)
				}
			}
		}
	}
	for len(stolen) == 0 {
		pollFor(100 * time.Millisecond)
	}

	wg.Go(func() { node.Net.Revoke(root.Revoke(thief.TLS.Leaf, time.Now())) })
	pollFor(1500 * time.Millisecond) // the replica looks for a revocation once a second
	proceed()

	var keys []api.TicketKey
	for ; len(keys) < 2; time.Sleep(20 * time.Millisecond) {
		keys = nt.Must(api.DecodeTicketKeys(r.epochs.give()))
	}
	if slices.Contains(stolen, keys[len(keys)-1].Secret) {
		t.Error("the revoked gateway has the newest ticket key, which was made to shut it out")
	}
}
