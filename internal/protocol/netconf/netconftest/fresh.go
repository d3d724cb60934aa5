package netconftest

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Founders are the private keys of all three organisations. Whoever holds them
// all is every position at once, so they serve only for tests.
type Founders struct {
	Authorities [onion.Positions]*netconf.Authority
	SigningKeys [onion.Positions]ed25519.PrivateKey
}

// Signing finds a position's one signing key.
func (f *Founders) Signing(position int) func(public []byte) ed25519.PrivateKey {
	return func([]byte) ed25519.PrivateKey { return f.SigningKeys[position-1] }
}

// Fresh makes random keys for a configuration that has none, and signs it with them.
func Fresh(d netconf.Configuration, now time.Time) (*netconf.Network, *Founders, error) {
	f := new(Founders)
	if d.Expires.IsZero() {
		d.Expires = farFuture
	}
	d.Positions, d.Signatures = slices.Clone(d.Positions), nil
	for i := range min(len(d.Positions), onion.Positions) {
		a, err := netconf.NewAuthority(i+1, now)
		if err != nil {
			return nil, nil, err
		}
		public, key, _ := ed25519.GenerateKey(nil)
		f.Authorities[i], f.SigningKeys[i] = a, key
		d.Positions[i].CA, d.Positions[i].SigningKey = a.Cert.Raw, netconf.Bytes(public)
	}
	for _, a := range f.Authorities {
		if a != nil {
			d.Signatures = append(d.Signatures, a.Sign(d))
		}
	}
	n, err := d.Verify()
	return n, f, err
}
