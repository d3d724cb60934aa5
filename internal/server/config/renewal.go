package config

// This file holds the renewed certificates that a node has learnt. A renewal certifies a
// key that its node already has, so it is public, and of no use without that key. A replica
// holds those of its whole position, and any other server only its own.

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// MaxRenewals is the most nodes of one position whose renewals a replica holds.
const MaxRenewals = 1024

type renewals struct {
	mu     sync.Mutex                         // also held while the node's own certificate changes
	chains map[netconf.ID][]*x509.Certificate // each has passed Identify
	// unstored is the node's own renewal, while that waits for the revocation in it to be stored.
	unstored []*x509.Certificate
}

// newer reports whether chain a was issued after chain b. The issuers' generations and dates
// count first, because only the root can set those. So nothing from a stolen issuer can displace
// what a later generation has issued.
func newer(a, b []*x509.Certificate) bool {
	return cmp.Or(
		cmp.Compare(netconf.Generation(a[len(a)-1]), netconf.Generation(b[len(b)-1])),
		a[len(a)-1].NotBefore.Compare(b[len(b)-1].NotBefore),
		a[0].NotBefore.Compare(b[0].NotBefore),
		cmp.Compare(carriedAt(a[0]), carriedAt(b[0])),
		a[0].NotAfter.Compare(b[0].NotAfter),
		bytes.Compare(a[0].Raw, b[0].Raw),
	) > 0
}

// carriedAt is the generation in the revocation that a certificate carries, or zero.
func carriedAt(cert *x509.Certificate) int64 {
	r, _ := netconf.Carried(cert)
	return r.Unix
}

func sameKey(a, b []*x509.Certificate) bool {
	return bytes.Equal(a[0].RawSubjectPublicKeyInfo, b[0].RawSubjectPublicKeyInfo)
}

func rawChain(chain []*x509.Certificate) (raw [][]byte) {
	for _, cert := range chain {
		raw = append(raw, cert.Raw)
	}
	return raw
}

var ed25519Algorithm = pkix.AlgorithmIdentifier{Algorithm: asn1.ObjectIdentifier{1, 3, 101, 112}} // RFC 8410

// parseRenewal accepts only a chain that peers will accept in a handshake, because a node that
// presents any other cannot be sent a better one. Each certificate must also be exactly as its
// signer encoded it: crypto/x509 ignores bytes after the signature, which anyone can add.
func parseRenewal(der []byte) ([]*x509.Certificate, error) {
	chain, err := x509.ParseCertificates(der)
	if err != nil {
		return nil, err
	}
	if len(chain) == 0 {
		return nil, errors.New("a renewal holds no certificate")
	}
	for _, cert := range chain {
		canonical, err := asn1.Marshal(struct {
			Signed    asn1.RawValue
			Algorithm pkix.AlgorithmIdentifier
			Signature asn1.BitString
		}{
			asn1.RawValue{FullBytes: cert.RawTBSCertificate},
			ed25519Algorithm,
			asn1.BitString{Bytes: cert.Signature, BitLength: 8 * len(cert.Signature)},
		})
		if err != nil || !bytes.Equal(canonical, cert.Raw) {
			return nil, errors.New("a renewed certificate is not encoded as its signer made it")
		}
	}
	return chain, connlimit.CheckChain(chain)
}

// ErrForged is wrapped in the error for a renewal whose signatures do not verify. Unlike one
// that is out of date, no honest node passes it on.
var ErrForged = errors.New("the renewal is not genuine")

// AdoptRenewal verifies a chain of DER certificates, and keeps it unless a newer one is held
// for the same node. If it is for this node's own key, new connections present it.
// It returns an error unless that key is now certified for at least as long as the chain says.
//
// The operator takes a certificate that carries a revocation as proof that the node has it for good. So
// one that brings a new revocation is presented only once that is stored, here or by a later Persist.
func (n *Node) AdoptRenewal(der []byte) error {
	waiting := n.unstoredRenewal()
	err := n.adoptRenewal(der, n.Data == "")
	if now := n.unstoredRenewal(); now != nil && (waiting == nil || now[0] != waiting[0]) {
		n.Persist() // if this fails, the next call reports why
	}
	return err
}

// adoptRenewal is AdoptRenewal without any write. If stored is true, the chain need not wait for one.
func (n *Node) adoptRenewal(der []byte, stored bool) error {
	chain, err := parseRenewal(der)
	if err != nil {
		return err
	}
	id, err := netconf.Named(chain[0])
	if err != nil {
		return err
	}
	n.Net.LearnFrom(chain)
	if err := n.Net.CheckStillValid(id, chain); err != nil {
		return err
	}
	holdsAll := n.ID.Role == netconf.Replica || n.ID.Role == netconf.Operator
	if id.Position != n.ID.Position || (id != n.ID && !holdsAll) {
		return fmt.Errorf("%v has no use for the certificate of %v", n.ID, id)
	}
	if n.Net.Overflowed(id.Position) {
		return errors.New("the list of revocations has overflowed, so a restored folder may be renewing a revoked key")
	}

	r := &n.renewals
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.chains == nil {
		r.chains = map[netconf.ID][]*x509.Certificate{}
	}
	switch held := n.validRenewal(id); {
	case held == nil && len(r.chains) >= MaxRenewals:
		return fmt.Errorf("a position can renew at most %d nodes", MaxRenewals)
	case held == nil || newer(chain, held):
		// Signatures are the costly check, so only a chain that would be kept gets this far.
		if _, err := n.Net.Identify(chain...); err != nil {
			return fmt.Errorf("%w: %w", ErrForged, err)
		}
		r.chains[id] = chain
	case sameKey(chain, held) && !held[0].NotAfter.Before(chain[0].NotAfter):
		return nil
	default:
		return fmt.Errorf("%v has a later certificate, with another key or an earlier end; check the operator's clock and issuer", id)
	}

	if id != n.ID {
		return nil
	}
	r.unstored = nil
	if stored || !n.bringsRevocation(chain) {
		n.presentIfBetter(chain)
	} else {
		r.unstored = chain
	}
	return nil
}

// bringsRevocation reports whether a chain carries a revocation that the node's present certificate does not.
func (n *Node) bringsRevocation(chain []*x509.Certificate) bool {
	r, carries := netconf.Carried(chain[0])
	current, err := netconf.Chain(*n.Certificate())
	if !carries || err != nil {
		return carries
	}
	presented, _ := netconf.Carried(current[0])
	// All three fields count, because the thief of an issuer can put the real signature beside other values.
	return r.Unix != presented.Unix || !bytes.Equal(r.Key, presented.Key) || !bytes.Equal(r.Signature, presented.Signature)
}

func (n *Node) unstoredRenewal() []*x509.Certificate {
	n.renewals.mu.Lock()
	defer n.renewals.mu.Unlock()
	return n.renewals.unstored
}

// presentStored presents a result of unstoredRenewal, unless another has replaced it meanwhile.
func (n *Node) presentStored(chain []*x509.Certificate) {
	r := &n.renewals
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unstored != nil && r.unstored[0] == chain[0] {
		r.unstored = nil
		if n.validRenewal(n.ID) != nil {
			n.presentIfBetter(chain)
		}
	}
}

func (n *Node) presentIfBetter(chain []*x509.Certificate) {
	current := n.Certificate()
	old, err := netconf.Chain(*current)
	if err != nil || !sameKey(chain, old) {
		return
	}
	if newer(chain, old) || n.Net.CheckStillValid(n.ID, old) != nil {
		n.cert.Store(&tls.Certificate{Certificate: rawChain(chain), PrivateKey: current.PrivateKey, Leaf: chain[0]})
	}
}

// validRenewal forgets a renewal that has expired or is revoked, or whose node is no longer
// listed. The caller must hold the lock.
func (n *Node) validRenewal(id netconf.ID) []*x509.Certificate {
	if chain := n.renewals.chains[id]; chain != nil && n.Net.CheckStillValid(id, chain) != nil {
		delete(n.renewals.chains, id)
	}
	return n.renewals.chains[id]
}

// ForgetInvalidRenewals frees the places of the renewals that are no longer valid. The thief of an
// issuer can take them all.
func (n *Node) ForgetInvalidRenewals() {
	n.renewals.mu.Lock()
	defer n.renewals.mu.Unlock()
	for id := range n.renewals.chains {
		n.validRenewal(id)
	}
}

// Renewal returns the renewed chain of a node, or nil if none is held that is still valid.
func (n *Node) Renewal(id netconf.ID) []*x509.Certificate {
	n.renewals.mu.Lock()
	defer n.renewals.mu.Unlock()
	return n.validRenewal(id)
}

// RenewalsFor lists the renewals that a node should have, in an order that all nodes share.
// Each is in the form that AdoptRenewal takes.
func (n *Node) RenewalsFor(node netconf.ID) (list []netconf.Bytes) {
	if node.Position != n.ID.Position {
		return nil
	}
	n.renewals.mu.Lock()
	defer n.renewals.mu.Unlock()
	for id := range n.renewals.chains {
		if id != node && node.Role != netconf.Replica {
			continue
		}
		if chain := n.validRenewal(id); chain != nil {
			list = append(list, bytes.Join(rawChain(chain), nil))
		}
	}
	slices.SortFunc(list, func(a, b netconf.Bytes) int { return bytes.Compare(a, b) })
	return list
}

// RenewalOfLapsed returns the valid renewal of a peer's key, if the chain that the peer
// presents has lapsed. Otherwise it returns nil. The presented chain need not have been
// verified: the handshake proves that the peer has the key, and the renewal says whose it is.
func (n *Node) RenewalOfLapsed(presented []*x509.Certificate) []*x509.Certificate {
	id, err := netconf.Named(presented[0])
	if err != nil {
		return nil
	}
	renewal := n.Renewal(id)
	if renewal == nil || !sameKey(renewal, presented) || !errors.Is(n.Net.CheckStillValid(id, presented), netconf.ErrLapsed) {
		return nil
	}
	return renewal
}
