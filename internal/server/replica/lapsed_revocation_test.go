package replica

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// revokeUntilExpiry revokes a node with an issuer that then expires. It returns the key that the node had, and its replacement.
func (f *keyFixture) revokeUntilExpiry(left time.Duration) (stolen, replacement record.TicketKey) {
	issuer := nt.Must(f.founders.Authorities[0].Delegate(time.Now(), left))
	cert := nt.Must(issuer.Issue(netconf.ID{Position: 1, Role: netconf.Gateway}, time.Now(), left))
	nt.Must(0, f.net.Revoke(issuer.Revoke(cert.Leaf, time.Now())))
	time.Sleep(2 * time.Second)
	keys := f.keys(2)

	time.Sleep(time.Until(issuer.Cert.NotAfter) + time.Second)
	f.net.Recheck()
	if f.net.RevocationLevel(1) != 0 {
		f.t.Fatal("the revocation has not expired")
	}
	time.Sleep(time.Minute)
	return keys[0], keys[1]
}

// loseDisk restarts the replica with an empty disk, beside others that have what it had.
func (f *keyFixture) loseDisk() {
	salts := f.poll(netconf.Replica).Salts
	f.stop()
	f.peerSalts = salts
	f.disk = durable.Dir(f.t.TempDir())
	f.restartAfter(0)
	time.Sleep(time.Minute)
}

func TestAnEmptyReplicaCopiesTheKeyInUseAfterARevocationHasExpired(t *testing.T) {
	for name, left := range map[string]time.Duration{"in the round of the revocation": 5 * time.Second, "later": time.Hour} {
		t.Run(name, func(t *testing.T) {
			withKeyFixture(t, func(t *testing.T, f *keyFixture) {
				time.Sleep(time.Minute)
				stolen, replacement := f.revokeUntilExpiry(left)
				keys := f.listed()
				inUse := keys[len(keys)-1]
				// A gateway distrusts a key unless it is from a later round than every key of a higher level.
				if len(keys) != 3 || inUse.Round <= replacement.Round {
					t.Errorf("%d keys are listed; want one more, from a later round", len(keys))
				}

				f.loseDisk()
				if !slices.Contains(f.listed(), inUse) {
					t.Error("the key in use is lost")
				}
				if slices.Contains(f.listed(), stolen) {
					t.Error("the revoked node's key is listed without its replacement, so gateways trust it again")
				}
			})
		})
	}
}

// Tickets that were sealed before the expiry are valid for 24 more rounds.
func TestBugAnEmptyReplicaCopiesTheKeyOfAnExpiredRevocation(t *testing.T) {
	if knownbug.Fails(t, "the key from before the expiry is lost") {
		return
	}
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		_, replacement := f.revokeUntilExpiry(time.Hour)
		f.loseDisk()
		if !slices.Contains(f.listed(), replacement) {
			t.Error("the key from before the expiry is lost")
		}
	})
}

// A replica that was down from before a revocation until after its expiry never learns of it, and refuses the
// replacement that shows it. A gateway that hears only of the earlier key trusts it, although the revoked node has it.
func TestBugAReplicaThatMissedAWholeRevocationDoesNotListTheStolenKey(t *testing.T) {
	if knownbug.Fails(t, "the revoked node's key is listed without its replacement") {
		return
	}
	withKeyFixture(t, func(t *testing.T, f *keyFixture) {
		time.Sleep(time.Minute)
		f.stop()
		missed := durable.Dir(t.TempDir())
		nt.Must(0, os.CopyFS(string(missed), os.DirFS(string(f.disk))))

		// The fixture's replica plays those that stayed up, and then the one that returns.
		f.restartAfter(0)
		stolen, replacement := f.revokeUntilExpiry(time.Hour)
		salts := f.poll(netconf.Replica).Salts
		f.stop()
		f.peerSalts = salts
		f.disk = missed
		f.restartAfter(0)
		time.Sleep(time.Minute)

		// Another replica then loses its disk, and copies from that one.
		f.loseDisk()
		if keys := f.listed(); slices.Contains(keys, stolen) && !slices.Contains(keys, replacement) {
			t.Error("the revoked node's key is listed without its replacement, so gateways trust it again")
		}
	})
}
