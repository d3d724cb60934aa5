package netconf

// This file ends the theft of an issuer. The thief can certify any node, so it can pose as all of a
// node's replicas, or revoke the real ones. Either way the node's usual source of revocations is gone.
//
// So the root's revocation of the old issuers also travels inside every node certificate that is
// issued after it. That has three effects:
//
//   - A node applies and stores the revocation before it presents such a certificate.
//   - So the operator can tell from a handshake whether a node has it. That works for gateways too.
//   - Any server learns of it from one handshake with such a node, even one that the thief has revoked.
//
// Clients learn of the theft from the next edition instead. See Position.IssuersFrom.
//
// "Old" is decided by a counter that the root signs into an issuer's certificate, its generation. A date
// would not do, because the stolen issuer may have been made on a machine whose clock was ahead.

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"fmt"
	"slices"
)

// oldIssuersOID names the certificate extension. It is under the arc for examples (RFC 5612), because no
// other program reads it. The extension's value is u64(generation) key signature.
var oldIssuersOID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1}

// generationOID names the extension of an issuer's certificate that holds u64(generation).
var generationOID = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 2}

// BaseGeneration is where the counter starts. As a time, it is later than any date that a certificate can hold.
const BaseGeneration = 1_000_000_000_000

// Generation orders the issuers of a position. Until the first revocation of old issuers it is under
// BaseGeneration: for a certificate without the extension, it is the Unix time at which that was made.
func Generation(issuer *x509.Certificate) int64 {
	for _, e := range issuer.Extensions {
		if e.Id.Equal(generationOID) && len(e.Value) == 8 {
			return int64(binary.BigEndian.Uint64(e.Value))
		}
	}
	return issuer.NotBefore.Add(backdate).Unix()
}

// Promote certifies an issuer's key again, with the same dates and the given generation.
func (a *Authority) Promote(i *Issuer, generation int64) (*Issuer, error) {
	template := *i.Cert
	template.SerialNumber = nil
	template.ExtraExtensions = []pkix.Extension{{Id: generationOID, Value: binary.BigEndian.AppendUint64(nil, uint64(generation))}}
	der, err := x509.CreateCertificate(rand.Reader, &template, a.Cert, i.Cert.PublicKey, a.Key)
	if err != nil {
		return nil, fmt.Errorf("make issuer certificate: %w", err)
	}
	cert, err := x509.ParseCertificate(der)
	return &Issuer{i.Position, cert, i.Key, i.SigningKey}, err
}

// RevokeOldIssuers revokes every issuer of the given generation or an earlier one, except keep. That
// includes all under BaseGeneration, and any that the caller has no record of.
func (a *Authority) RevokeOldIssuers(keep *x509.Certificate, generation int64) Revocation {
	r := Revocation{Position: a.Position, Key: KeyHash(keep), Unix: max(generation, BaseGeneration), OldIssuers: true}
	r.Signature = ed25519.Sign(a.Key, r.message())
	return r
}

// NewestOldIssuers returns the latest result of RevokeOldIssuers in one position's list.
func NewestOldIssuers(list []Revocation) (newest Revocation, ok bool) {
	for _, r := range list {
		if r.OldIssuers && (!ok || r.Unix > newest.Unix) {
			newest = r
			ok = true
		}
	}
	return newest, ok
}

func (r Revocation) extension() pkix.Extension {
	return pkix.Extension{Id: oldIssuersOID, Value: slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(r.Unix)), r.Key, r.Signature)}
}

// Carried returns the revocation of old issuers that is in a node's certificate. It does not verify it.
func Carried(cert *x509.Certificate) (r Revocation, ok bool) {
	at := slices.IndexFunc(cert.Extensions, func(e pkix.Extension) bool { return e.Id.Equal(oldIssuersOID) })
	if at < 0 || len(cert.Extensions[at].Value) != 8+sha256.Size+ed25519.SignatureSize {
		return r, false
	}
	id, err := Named(cert)
	if err != nil {
		return r, false
	}

	value := slices.Clone(cert.Extensions[at].Value)
	return Revocation{
		Position: id.Position, OldIssuers: true,
		Unix: int64(binary.BigEndian.Uint64(value)), Key: value[8 : 8+sha256.Size], Signature: value[8+sha256.Size:],
	}, true
}

// LearnFrom applies the revocation that a chain carries, if the root has signed it. The chain itself
// need not be valid. Only servers call it: what a client accepts must not depend on which gateways
// it has met, or they could use that to recognise it.
func (n *Network) LearnFrom(chain []*x509.Certificate) {
	if len(chain) == 0 {
		return
	}
	r, ok := Carried(chain[0])
	if ok && !slices.ContainsFunc(n.trust.list(r.Position), func(v verifiedRevocation) bool { return v.same(r) }) {
		n.Revoke(r) // a forgery changes nothing
	}
}
