package netconf_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func TestBugAnIssuersThiefDisplacesNoRevocation(t *testing.T) {
	n, f := nt.Found()
	stolen := issuer(f, 1)
	revoked := enrol(stolen, "worker0.p1")
	if err := n.Revoke(stolen.Revoke(revoked[0], time.Now())); err != nil || admits(n, revoked) {
		t.Fatal("the worker was not revoked:", err)
	}

	var junk []netconf.Revocation
	for i := range netconf.MaxRevocations {
		junk = append(junk, stolen.Revoke(stolen.Cert, time.Now().Add(time.Duration(1+i)*time.Hour)))
	}
	if err := n.Revoke(junk...); err != nil {
		t.Fatal(err)
	}

	var displaced error
	if admits(n, revoked) {
		displaced = errors.New("the revoked worker is admitted again")
	}
	knownbug.FailsWith(t, displaced)
	knownbug.FailsWith(t, n.RevokeIfRoom(stolen.Revoke(enrol(stolen, "worker1.p1")[0], time.Now())))
}

// The other two operators do not sign the edition that replaces position 1's signing key.
func TestBugAnOperatorCanWithdrawItsSigningKeyAlone(t *testing.T) {
	n, f := nt.Found()
	from := n.RoundAt(time.Now()) + 1000
	d := n.Newest().Next(from, time.Now())
	key, _, _ := ed25519.GenerateKey(nil)
	d.Positions[0].SigningKey = netconf.Bytes(key)
	d = nt.Sign(d, f)
	clear(d.Signatures[1:])
	n.Adopt(nt.Must(d.Marshal())) // it is no edition, but it shows that position 1 has given up the old key

	set := onion.KeySet{Network: n.ID, Round: from, Noise: uint32(n.Newest().Noise)}
	for i := range set.Offers {
		var key onion.PrivateKey
		rand.Read(key[:])
		set.Offers[i] = onion.Offer{Key: key.Public(), Shards: 2}
	}
	announcement := netconf.Announcement{Keys: set}
	for i, key := range f.SigningKeys {
		announcement.Signatures[i] = netconf.SignKeys(key, set)
	}

	var trusted error
	if _, err := n.Route(announcement); err == nil {
		trusted = errors.New("a client takes round keys that the withdrawn key has signed")
	}
	knownbug.FailsWith(t, trusted)
}
