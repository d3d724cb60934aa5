// Package netconftest makes networks for tests. But for Fresh's, their keys are the
// same in every process, as test vectors and fuzz corpora need, and anyone can derive them.
package netconftest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Seed is 32 bytes that depend on their label alone.
func Seed(label ...any) [32]byte { return sha256.Sum256(fmt.Append(nil, label...)) }

// farFuture is when a test's configuration expires, unless the test says otherwise.
var farFuture = time.Date(2200, 1, 1, 0, 0, 0, 0, time.UTC)

// Describe returns a small unsigned configuration. Its genesis is the moment at
// which testing/synctest starts its clock.
func Describe() netconf.Configuration {
	d := netconf.Configuration{Name: "test", Genesis: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC), Period: 2 * time.Second, Noise: 60, Capacity: 1000, Expires: farFuture}
	for p := 1; p <= onion.Positions; p++ {
		host := func(k, port int) string { return fmt.Sprintf("192.0.2.%d:%d", 10*p+k, port) }
		position := netconf.Position{Shards: 2, Workers: []netconf.Node{{Address: host(3, 7000)}, {Address: host(4, 7000)}}}
		for k := range netconf.MinReplicas {
			position.Replicas = append(position.Replicas, netconf.Node{Address: host(k, 7000), Ledger: host(k, 7001)})
		}
		d.Positions = append(d.Positions, position)
	}
	d.Positions[0].Gateways = []netconf.Node{{Address: "gateway.example.org:443"}}
	return d
}

// FiveReplicas is a change for Found that gives every position five replicas.
func FiveReplicas(d *netconf.Configuration) {
	for i := range d.Positions {
		p := &d.Positions[i]
		for k := len(p.Replicas); k < netconf.MaxReplicas; k++ {
			host := fmt.Sprintf("198.51.100.%d", 10*(i+1)+k)
			p.Replicas = append(p.Replicas, netconf.Node{Address: host + ":7000", Ledger: host + ":7001"})
		}
	}
}

// Found is Fresh with the fixed keys, for Describe's configuration after
// any changes.
func Found(changes ...func(*netconf.Configuration)) (*netconf.Network, *Founders) {
	d, f := Describe(), new(Founders)
	for i := range d.Positions {
		root, signing := Seed("root ", i+1), Seed("signing ", i+1)
		key := ed25519.NewKeyFromSeed(root[:])
		template := &x509.Certificate{
			SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: fmt.Sprint("test position ", i+1)},
			NotBefore: d.Genesis, NotAfter: d.Genesis.AddDate(200, 0, 0),
			KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true,
		}
		cert := Must(x509.ParseCertificate(Must(x509.CreateCertificate(nil, template, template, key.Public(), key))))
		f.Authorities[i], f.SigningKeys[i] = &netconf.Authority{Position: i + 1, Cert: cert, Key: key}, ed25519.NewKeyFromSeed(signing[:])
		d.Positions[i].CA, d.Positions[i].SigningKey = cert.Raw, netconf.Bytes(f.SigningKeys[i].Public().(ed25519.PublicKey))
	}
	for _, change := range changes {
		change(&d)
	}
	return Must(Sign(d, f).Verify()), f
}

// Sign has all three positions sign a configuration, however bad it is.
func Sign(d netconf.Configuration, f *Founders) netconf.Configuration {
	d.Signatures = nil
	for _, a := range f.Authorities {
		d.Signatures = append(d.Signatures, a.Sign(d))
	}
	return d
}

// RoundKey is a position's key in the sets that Keys makes.
func RoundKey(position int) *onion.PrivateKey {
	return new(onion.PrivateKey(Seed("round key ", position)))
}

// Keys is a sound key set for a round.
func Keys(n *netconf.Network, round uint64) onion.KeySet {
	set := onion.KeySet{Network: n.ID, Round: round, Noise: uint32(n.At(round).Noise)}
	for i, p := range n.Newest().Positions {
		set.Offers[i] = onion.Offer{Key: RoundKey(i + 1).Public(), Shards: uint16(p.Shards)}
	}
	return set
}

// Announce has all three positions sign a key set, however bad it is.
func Announce(set onion.KeySet, f *Founders) netconf.Announcement {
	a := netconf.Announcement{Keys: set}
	for i, key := range f.SigningKeys {
		a.Signatures[i] = netconf.SignKeys(key, set)
	}
	return a
}

// Must panics on an error.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
