package replica

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

func TestANewNetworkHasOneTicketKeyBeforeItsFirstRound(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		f.stop(everyReplica...)
		f.ledger.value = nil
		for i, n := range f.nets {
			d := n.Newest().Configuration
			d.Genesis = time.Now().Add(time.Hour).Truncate(time.Second)
			if i == 0 {
				n, f.founders, _ = nt.Fresh(d, time.Now())
				f.nets[0] = n
				f.signing = f.founders.Signing(1)
			}
			f.nets[i] = nt.Must(netconf.Parse(f.nets[0].Text()))
			f.wipe(i)
		}
		f.start(everyReplica...)
		f.keys(1)
	})
}

// Everyone polls the same endpoint, so its list of callers cannot protect the secrets in it.
func TestOnlyAFreshReplicaGivesOutKeysAndAPollOnlyToGateways(t *testing.T) {
	effort.SkipUnlessFull(t)
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		for range record.MaxEpochs + 2 { // for the longest answer
			f.enforce(f.revocation(1), everyReplica...)
		}
		key := f.keys(record.MaxEpochs)[0]
		hash := hashOf(&key.Secret)

		r := f.handler(0).(*Replica)
		f.stop(everyReplica...)
		f.setHandler(0, r)
		for _, stale := range []bool{false, true} {
			r.Describe = func(netconf.ID) ([]byte, bool) { return make([]byte, 32), stale }
			for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Operator} {
				polled := f.poll(0, role).TicketKeys
				fetched := rpctest.Call(t.Context(), r, netconf.ID{Position: 1, Role: role}, api.EpochShare.Path(key.Statement.FirstRound), hash[:])
				if (len(polled) > 0) != (role == netconf.Gateway && !stale) || (len(fetched) > 0) != (role == netconf.Replica && !stale) {
					t.Errorf("a %s got %d bytes by a poll, and %d by asking (stale: %v)", role, len(polled), len(fetched), stale)
				}
			}
		}
	})
}

// Promise P33: tickets work after restarts.
func TestTicketKeysSurviveARestartOfEveryReplicaAndALostDisk(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		f.restartAfter(7 * time.Hour)
		time.Sleep(settleTime)
		before := f.keys(2)

		for _, lost := range everyReplica {
			f.stop(everyReplica...)
			f.wipe(lost)
			f.start(everyReplica...)
			time.Sleep(time.Minute)
			if !slices.Equal(f.keys(2), before) {
				t.Fatalf("the keys changed when replica %d lost its disk", lost)
			}
		}
	})
}

func TestAKeyWhoseSharesAreLostGivesWayToANewOne(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		lost := f.keys(1)[0]
		f.stop(everyReplica...)
		f.wipe(0)
		f.wipe(1)
		f.start(everyReplica...)
		time.Sleep(keyLostAfter + settleTime)
		if next := f.keys(1)[0]; next.Statement.Epoch <= lost.Statement.Epoch || next.ReplacedIn != 0 {
			t.Errorf("epoch %d follows epoch %d", next.Statement.Epoch, lost.Statement.Epoch)
		}
	})
}

// Promise P33. The replica that would go first has missed a revocation, which has expired since.
func TestANewLedgerKeepsTheTicketKeysAndWhichOfThemAreStolen(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		f.stop(0)
		f.revokeUntilExpiry(5*time.Minute, 1, 2)
		before := f.keys(2)

		f.stop(1, 2)
		f.ledger.value = nil
		f.start(everyReplica...)
		time.Sleep(settleTime)
		after := f.keys(3)
		if !slices.Equal(after[:2], before) || after[2].Statement.Epoch <= before[1].Statement.Epoch {
			t.Error("the earlier keys have changed, or the numbers do not rise")
		}
	})
}

func TestEpochNumbersRiseEvenIfEveryDiskIsLost(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		before := f.keys(1)[0]
		f.stop(everyReplica...)
		f.ledger.value = nil
		for i := range f.disks {
			f.wipe(i)
		}
		time.Sleep(time.Minute)
		f.start(everyReplica...)
		if after := f.keys(1)[0]; after.Statement.Epoch <= before.Statement.Epoch {
			t.Errorf("epoch %d follows epoch %d", after.Statement.Epoch, before.Statement.Epoch)
		}
	})
}

// The edition comes late, and the old signing key is then destroyed.
func TestANewSigningKeySignsTheTicketKeyInUse(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		inUse := f.keys(1)[0]
		public, private, _ := ed25519.GenerateKey(nil)
		next := f.nets[0].Newest().Next(10, time.Now())
		next.Positions[0].SigningKey = netconf.Bytes(public)
		edition := nt.Must(nt.Sign(next, f.founders).Marshal())

		old := f.signing
		f.signing = func(wanted []byte) ed25519.PrivateKey {
			if bytes.Equal(wanted, public) {
				return private
			}
			return old(wanted)
		}
		f.restartAfter(time.Hour)
		f.keys(1)
		for _, n := range f.nets {
			nt.Must(n.Adopt(edition))
		}

		key := f.keys(1)[0]
		want := key.Statement
		want.Sign(private, f.nets[0])
		if key.Secret != inUse.Secret || key.ReplacedIn != 0 || key.Statement != want {
			t.Error("the ticket key has changed, or the new signing key has not signed it")
		}
	})
}

// Promise P40.
func TestTicketKeysRotateAndAreErased(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		first := f.keys(1)[0]
		share := nt.Must(os.ReadFile(f.path(0, first)))
		// A second name for the file shows what is left in its blocks after it is removed.
		blocks := filepath.Join(t.TempDir(), "link")
		if err := os.Link(f.path(0, first), blocks); err != nil {
			t.Skip(err)
		}

		f.restartAfter(6*time.Hour - 2*time.Minute)
		time.Sleep(time.Minute)
		f.keys(1)
		time.Sleep(2 * time.Minute)
		second := f.keys(2)[1]
		if uint8(second.Statement.Epoch) == uint8(first.Statement.Epoch) || second.Secret == first.Secret {
			t.Error("the new key is like the old one")
		}

		f.restartAfter(6*time.Hour - 3*time.Minute)
		time.Sleep(time.Minute)
		if f.keys(2)[0] != first {
			t.Error("the first key was dropped before 12 hours had passed")
		}
		time.Sleep(2 * time.Minute)
		if f.keys(2)[0] != second {
			t.Error("the first key is still handed out after 12 hours")
		}
		if bytes.Contains(nt.Must(os.ReadFile(blocks)), share) {
			t.Error("the first key's file was removed without being overwritten")
		}
	})
}

func TestTicketKeysAreErasedInAStall(t *testing.T) {
	for name, down := range map[string]time.Duration{"while the replicas run": 12*time.Hour - time.Minute, "while they are down": 13 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			withEpochs(t, func(t *testing.T, f *epochFixture) {
				old := f.keys(1)[0]
				f.restartAfter(down)
				f.ledger.change(func() { f.ledger.stalled = true })
				time.Sleep(2 * time.Minute)

				for _, i := range everyReplica {
					if _, err := os.Stat(f.path(i, old)); err == nil || slices.Contains(f.listed(i), old) {
						t.Errorf("replica %d still has the expired key", i)
					}
				}
			})
		})
	}
}

func TestTheTicketKeysOfTheFirstReleaseAreErased(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		nt.Must(0, f.disks[0].Write("ticketkey-1-0-0a0b0c0d", make([]byte, 32)))
		time.Sleep(2 * time.Minute)
		if _, err := durable.Read(f.disks[0], "ticketkey-1-0-0a0b0c0d"); err == nil {
			t.Error("the file is still there")
		}
		f.restartAfter(0)
		f.keys(1)
	})
}

func TestTheDataFolderAloneDoesNotGiveATicketKey(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		key := f.keys(1)[0]
		f.stop(everyReplica...)
		for _, name := range nt.Must(f.disks[0].List()) {
			if bytes.Contains(nt.Must(durable.Read(f.disks[0], name)), key.Secret[:8]) {
				t.Errorf("the key is in %s", name)
			}
		}

		// A thief runs the same code on the folder, and has the ledger and the signing key too.
		f.start(0)
		time.Sleep(time.Minute)
		f.keys(0)
	})
}

func TestADamagedShareIsNotUsedAndIsMadeAgain(t *testing.T) {
	withEpochs(t, func(t *testing.T, f *epochFixture) {
		key := f.keys(1)[0]
		intact := nt.Must(os.ReadFile(f.path(0, key)))
		damaged := bytes.Clone(intact)
		damaged[7] ^= 1
		nt.Must(0, os.WriteFile(f.path(0, key), damaged, 0o600))

		f.restartAfter(0)
		if f.keys(1)[0] != key || !bytes.Equal(nt.Must(os.ReadFile(f.path(0, key))), intact) {
			t.Error("the key was not repaired")
		}
	})
}
