package replica

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A keyFixture runs the part of one replica that serves gateways.
type keyFixture struct {
	t        *testing.T
	net      *netconf.Network
	founders *nt.Founders
	disk     durable.Dir
	signing  func(public []byte) ed25519.PrivateKey
	// peerSalts is what the other replicas answer. Set it only while the replica is stopped.
	peerSalts []byte

	replica *Replica
	stop    func()
}

func withKeyFixture(t *testing.T, test func(*testing.T, *keyFixture)) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Period = 30 * time.Second
			d.Positions[0].Gateways = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}}
		})
		f := &keyFixture{t: t, net: n, founders: founders, disk: durable.Dir(t.TempDir()), signing: founders.Signing(1), stop: func() {}}
		f.restartAfter(0)
		defer func() { f.stop() }()
		test(t, f)
	})
}

// restartAfter stops the replica, and starts it again later with only its disk.
func (f *keyFixture) restartAfter(down time.Duration) {
	f.stop()
	time.Sleep(down)

	peers := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte {
		return nt.Must(json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Salts: f.peerSalts}))
	})
	r := New(Config{
		Net: f.net, Self: netconf.ID{Position: 1, Role: netconf.Replica}, Signing: f.signing, Client: rpc.NewClient(peers),
		Disk: f.disk, Random: rand.Reader, Wall: time.Now, Log: slog.New(slog.DiscardHandler), Ledger: firstRound{},
	})
	ctx, cancel := context.WithCancel(f.t.Context())
	var wg sync.WaitGroup
	wg.Go(func() { r.ticketKeys.run(ctx) })

	// The clock keeps its last reading, and polling it for hours would only cost time.
	polling, stopPolling := context.WithTimeout(ctx, 100*time.Millisecond)
	defer stopPolling()
	r.poll(polling)

	f.replica = r
	f.stop = func() {
		cancel()
		wg.Wait()
	}
}

// poll returns the replica's answer to another node of its position.
func (f *keyFixture) poll(role netconf.Role) (answer api.PollAnswer) {
	f.t.Helper()
	body := rpctest.Call(f.t.Context(), f.replica, netconf.ID{Position: 1, Role: role, Index: 1}, "/poll", nil)
	if err := json.Unmarshal(body, &answer); err != nil || len(body) > api.Poll.MaxAnswer {
		f.t.Fatalf("an answer of %d bytes: %v", len(body), err)
	}
	return answer
}

// listed returns the keys that a gateway is given.
func (f *keyFixture) listed() []record.TicketKey {
	f.t.Helper()
	keys, err := record.DecodeTicketKeys(f.poll(netconf.Gateway).TicketKeys)
	if err != nil {
		f.t.Fatal(err)
	}
	return keys
}

// keys fails the test unless the replica hands out that many keys, and stores as many.
func (f *keyFixture) keys(want int) []record.TicketKey {
	f.t.Helper()
	keys := f.listed()
	files := nt.Must(f.disk.List())
	if len(keys) != want || len(files) != want {
		f.t.Fatalf("the replica has %d keys, and the files %q; want %d", len(keys), files, want)
	}
	return keys
}

func (f *keyFixture) path(key record.TicketKey) string {
	return filepath.Join(string(f.disk), ticketKeyName(key))
}

func (f *keyFixture) revoke(position int) {
	root := f.founders.Authorities[position-1]
	cert := nt.Must(nt.Issue(root, netconf.ID{Position: position, Role: netconf.Worker}, time.Now(), time.Hour))
	if err := f.net.Revoke(root.Revoke(cert.Leaf, time.Now())); err != nil {
		f.t.Fatal(err)
	}
	time.Sleep(2 * time.Second)
}

// Everyone polls the same endpoint, so its list of callers cannot protect the secrets in it.
func TestAPollGivesKeysOnlyToGatewaysAndSaltsOnlyToReplicas(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		for i := range 2 * record.MaxTicketKeys { // for the longest answer
			f.replica.ticketKeys.add(ticketSalt{Round: 1, Salt: [32]byte{byte(i)}})
		}
		for _, stale := range []bool{false, true} {
			f.replica.Describe = func(netconf.ID) ([]byte, bool) { return make([]byte, 32), stale }
			for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Operator} {
				answer := f.poll(role)
				wantKeys := role == netconf.Gateway && !stale
				wantSalts := role == netconf.Replica && !stale
				if (len(answer.TicketKeys) > 0) != wantKeys || (len(answer.Salts) > 0) != wantSalts || answer.Stale != stale {
					t.Errorf("a %s got %d bytes of keys and %d of salts (stale: %v)", role, len(answer.TicketKeys), len(answer.Salts), stale)
				}
			}
		}
	})
}

func TestTicketKeysSurviveARestart(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		time.Sleep(7 * time.Hour)
		before := f.keys(2)
		f.restartAfter(time.Minute)
		if !slices.Equal(f.keys(2), before) {
			t.Error("the restart changed the keys")
		}
	})
}

func TestAReplicaWithAnEmptyDiskCopiesTicketKeysFromTheOthers(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		before := f.keys(1)[0]
		planted := []ticketSalt{{Round: 1 << 40}, {Round: 1, Revoked: time.Now().Add(time.Hour).Unix()}}
		salts := nt.Must(binary.Append(f.poll(netconf.Replica).Salts, binary.BigEndian, planted))

		for _, peerSalts := range [][]byte{salts, nil} {
			f.stop()
			if f.peerSalts = peerSalts; peerSalts != nil {
				f.disk = durable.Dir(t.TempDir())
			}
			f.restartAfter(0)

			keys := f.listed()
			if !slices.Contains(keys, before) {
				t.Errorf("the key is lost (the others answer: %v)", peerSalts != nil)
			}
			if slices.ContainsFunc(keys, func(k record.TicketKey) bool { return k.Round != before.Round || k.Revoked != before.Revoked }) {
				t.Error("it took a key from the future")
			}
		}
	})
}

// A replica with an empty disk knows only the edition of its enrolment, and can get the salts before a later one.
func TestATicketKeyFollowsTheEditionThatReplacedTheSigningKey(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		f.stop()
		enrolled := nt.Must(netconf.Parse(f.net.Text()))
		public, private, _ := ed25519.GenerateKey(nil)
		next := f.net.Newest().Next(10, time.Now())
		next.Positions[0].SigningKey = netconf.Bytes(public)
		edition := nt.Must(nt.Sign(next, f.founders).Marshal())
		nt.Must(f.net.Adopt(edition))
		f.signing = func(wanted []byte) ed25519.PrivateKey {
			if bytes.Equal(wanted, public) {
				return private
			}
			return f.founders.Signing(1)(wanted)
		}
		f.disk = durable.Dir(t.TempDir())
		f.restartAfter(time.Hour)
		time.Sleep(time.Minute)
		want, salts := f.keys(1), f.poll(netconf.Replica).Salts

		f.stop()
		f.net, f.peerSalts = enrolled, salts
		f.disk = durable.Dir(t.TempDir())
		f.restartAfter(0)
		nt.Must(f.net.Adopt(edition))
		if !slices.Equal(f.listed(), want) {
			t.Error("it hands out another key than the other replicas do")
		}

		time.Sleep(2 * time.Second)
		f.stop()
		f.peerSalts = nil
		f.restartAfter(0)
		if !slices.Equal(f.listed(), want) {
			t.Error("the right key was not stored")
		}
	})
}

// If each lost disk added a key, the list would fill up, and the next key would be on one replica only.
func TestALostDiskAddsNoTicketKey(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		before := f.keys(1)
		salts := f.poll(netconf.Replica).Salts
		f.stop()
		f.peerSalts = salts
		f.disk = durable.Dir(t.TempDir())
		f.restartAfter(time.Minute)
		time.Sleep(time.Minute)
		if !slices.Equal(f.keys(1), before) {
			t.Error("the replica has drawn a key of its own")
		}
	})
}

// The other replicas have restarted too, so their first answers have no salts.
func TestALostDiskAddsNoTicketKeyWhenAllReplicasRestart(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		salts := f.poll(netconf.Replica).Salts
		f.stop()
		f.disk = durable.Dir(t.TempDir())
		f.restartAfter(time.Minute)
		time.Sleep(time.Second)
		f.replica.ticketKeys.receive(t.Context(), netconf.ID{Position: 1, Role: netconf.Replica, Index: 1})(api.PollAnswer{Salts: salts}, nil)
		time.Sleep(time.Minute)
		if len(f.listed()) != 1 {
			t.Error("the replica has drawn a key of its own")
		}
	})
}

// A stale replica keeps its salts back. That is worth a longer wait, but not one without end.
func TestAReplicaWithoutATicketKeyWaitsForAStaleOne(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		f.stop()
		f.disk = durable.Dir(t.TempDir())
		f.restartAfter(time.Minute)
		staleFor := func(seconds int) {
			for range seconds {
				f.replica.ticketKeys.receive(t.Context(), netconf.ID{Position: 1, Role: netconf.Replica, Index: 1})(api.PollAnswer{Stale: true}, nil)
				time.Sleep(time.Second)
			}
		}
		staleFor(10)
		f.keys(0)
		staleFor(10)
		f.keys(1)
	})
}

// A stolen replica answers, after its revocation, a poll that was sent before it.
func TestASaltFromAPollThatSpansARevocationIsRefused(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		handle := f.replica.ticketKeys.receive(t.Context(), netconf.ID{Position: 1, Role: netconf.Replica, Index: 1})
		f.revoke(1)
		planted := ticketSalt{Round: 1, Revoked: f.net.RevocationLevel(1)}
		handle(api.PollAnswer{Salts: nt.Must(binary.Append(nil, binary.BigEndian, planted))}, nil)
		time.Sleep(2 * time.Second)
		f.keys(2) // its own, from before the revocation and after
	})
}

func TestTicketKeysRotateAndAreErased(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		first := f.keys(1)[0]
		salt := nt.Must(os.ReadFile(f.path(first)))
		// A second name for the file shows what is left in its blocks after it is removed.
		blocks := filepath.Join(t.TempDir(), "link")
		if err := os.Link(f.path(first), blocks); err != nil {
			t.Skip(err)
		}

		time.Sleep(6*time.Hour - time.Minute)
		f.keys(1)
		time.Sleep(2 * time.Minute)
		second := f.keys(2)[1]
		if second.ID == first.ID || second.Secret == first.Secret {
			t.Error("the new key is like the old one")
		}

		time.Sleep(6*time.Hour - 2*time.Minute)
		if f.keys(2)[0] != first {
			t.Error("the first key was dropped before 12 hours had passed")
		}
		time.Sleep(2 * time.Minute)
		if f.keys(2)[0] != second {
			t.Error("the first key is still handed out after 12 hours")
		}
		if bytes.Contains(nt.Must(os.ReadFile(blocks)), salt) {
			t.Error("the first key's file was removed without being overwritten")
		}
	})
}

func TestTicketKeysThatExpiredWhileAReplicaWasDownAreErased(t *testing.T) {
	for name, lostSigningKey := range map[string]bool{"it can read them": false, "it no longer has their signing key": true} {
		t.Run(name, func(t *testing.T) {
			withKeyFixture(t, func(t *testing.T, f *keyFixture) {
				old := f.keys(1)[0]
				if lostSigningKey {
					f.signing = func([]byte) ed25519.PrivateKey { return nil }
				}
				f.restartAfter(13 * time.Hour)

				if slices.Contains(f.listed(), old) {
					t.Error("an expired key is handed out")
				}
				if _, err := os.Stat(f.path(old)); err == nil {
					t.Error("an expired key is still on the disk")
				}
			})
		})
	}
}

func TestARevocationInPosition1ReplacesTheTicketKey(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		f.revoke(2)
		old := f.keys(1)[0]

		// The old key stays, so that gateways can tell its clients to renew.
		f.revoke(1)
		keys := f.keys(2)
		if keys[0] != old || keys[1].Secret == old.Secret || keys[1].Revoked != f.net.RevocationLevel(1) || keys[1].Revoked <= old.Revoked {
			t.Errorf("the keys are marked with the revocations %d and %d, or the secret has not changed", keys[0].Revoked, keys[1].Revoked)
		}

		f.restartAfter(0)
		if after := f.keys(2); !slices.Contains(after, keys[0]) || !slices.Contains(after, keys[1]) {
			t.Error("the restart changed the keys")
		}
	})
}

// The operator revokes a machine's gateway and its worker with one command. Another position hears
// of that first, and passes on only the worker's revocation. The gateway is thus given the next key.
func TestAKeyThatFollowsOnlySomeRevocationsIsReplaced(t *testing.T) {
	for _, earlier := range []time.Duration{0, time.Minute} {
		withKeyFixture(t, func(t *testing.T, f *keyFixture) {
			root := f.founders.Authorities[0]
			gateway := nt.Must(nt.Issue(root, netconf.ID{Position: 1, Role: netconf.Gateway}, time.Now(), time.Hour))
			withheld := root.Revoke(gateway.Leaf, time.Now().Add(-earlier))
			f.revoke(1)
			stolen := f.keys(2)

			if err := f.net.Revoke(withheld); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
			trusted := slices.DeleteFunc(f.listed(), func(k record.TicketKey) bool { return k.Revoked < f.net.RevocationLevel(1) })
			if len(trusted) != 1 || slices.Contains(stolen, trusted[0]) {
				t.Error("the revoked gateway has the key that seals new tickets")
			}
		})
	}
}

func TestTheDataFolderAloneDoesNotGiveATicketKey(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		key := f.keys(1)[0]
		if bytes.Contains(nt.Must(os.ReadFile(f.path(key))), key.Secret[:8]) {
			t.Error("the key is on the disk")
		}

		// A thief runs the same code on the folder, with a signing key of his own.
		f.signing = func([]byte) ed25519.PrivateKey { return f.founders.SigningKeys[1] }
		f.restartAfter(0)
		salt := ticketSalt{Round: key.Round, Revoked: key.Revoked, Salt: [32]byte(nt.Must(os.ReadFile(f.path(key))))}
		if stolen := nt.Must(f.replica.ticketKeys.derive(salt)); stolen.ID == key.ID || stolen.Secret == key.Secret {
			t.Error("the key does not depend on the signing key")
		}

		// The signing key alone does not give it either.
		f.signing = f.founders.Signing(1)
		f.disk = durable.Dir(t.TempDir())
		f.restartAfter(0)
		if fresh := f.keys(1)[0]; fresh.Round != key.Round || fresh.Secret == key.Secret {
			t.Error("the key does not depend on the folder")
		}
	})
}

func TestADamagedTicketKeyIsNotUsedAndIsCopiedAgain(t *testing.T) {
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		key := f.keys(1)[0]
		salts := f.poll(netconf.Replica).Salts
		f.stop()
		intact := nt.Must(os.ReadFile(f.path(key)))
		damaged := bytes.Clone(intact)
		damaged[7] ^= 1
		nt.Must(0, os.WriteFile(f.path(key), damaged, 0o600))

		f.peerSalts = salts
		f.restartAfter(0)
		if bytes.Contains(f.poll(netconf.Replica).Salts, damaged) {
			t.Error("the damaged salt is given to the other replicas")
		}
		if !slices.Contains(f.listed(), key) || !bytes.Equal(nt.Must(os.ReadFile(f.path(key))), intact) {
			t.Error("the key was not repaired")
		}
	})
}
