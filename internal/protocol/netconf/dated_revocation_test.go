package netconf_test

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// An earlier release revoked old issuers by date. docs/operating.md promises that such a revocation stays
// in force, whether a node has stored it or finds it in a certificate.
func TestADatedRevocationOfOldIssuersStaysInForce(t *testing.T) {
	for _, carried := range []bool{false, true} {
		n, f := nt.Found()
		root, now := f.Authorities[0], time.Now()
		made := func(ago time.Duration) *netconf.Issuer {
			return nt.Must(root.Delegate(now.Add(-ago), netconf.IssuerLife))
		}
		older, sameSecond, kept, later := made(2*time.Hour), made(time.Hour), made(time.Hour), made(0)

		dated := netconf.Revocation{Position: 1, Key: netconf.KeyHash(kept.Cert), Unix: now.Add(-time.Hour).Unix(), OldIssuers: true}
		dated.Signature = ed25519.Sign(root.Key, slices.Concat(binary.BigEndian.AppendUint64([]byte("deaddrop old issuers\x01"), uint64(dated.Unix)), dated.Key))
		if carried {
			n.LearnFrom(nt.Must(netconf.Chain(nt.Must(kept.Issue(id("replica0.p1"), now, time.Hour, dated)))))
		} else if err := n.Revoke(dated); err != nil {
			t.Fatal(err)
		}

		n.Recheck()
		if admits(n, enrol(older, "worker0.p1")) || admits(n, enrol(sameSecond, "worker0.p1")) {
			t.Errorf("carried: %v; a revoked issuer is valid again", carried)
		}
		if !admits(n, enrol(kept, "worker0.p1")) || !admits(n, enrol(later, "worker0.p1")) {
			t.Errorf("carried: %v; the issuer that was kept, or a later one, is refused", carried)
		}
	}
}
