package wire

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Only position 1's replicas hold its signing key, so no gateway can make the statements in this file.

// An Expiry says that no worker keeps the replies or the board of a round before Before any longer.
type Expiry struct {
	Before    uint64
	Signature netconf.Signature
}

// SignExpiry must be called only for what is final in the ledger.
func SignExpiry(key ed25519.PrivateKey, n *netconf.Network, before uint64) Expiry {
	e := Expiry{Before: before}
	e.Signature = netconf.Signature(ed25519.Sign(key, e.message(n)))
	return e
}

func (e Expiry) message(n *netconf.Network) []byte {
	return be.AppendUint64(append([]byte("deaddrop expiry"), n.ID[:]...), e.Before)
}

// Verify reports whether position 1 signed e.
func (e Expiry) Verify(n *netconf.Network) bool {
	return n.SignedByEntry(e.Before, e.message(n), e.Signature)
}

// An Exclusion says that a round committed without an onion in a shard.
type Exclusion struct {
	Round uint64
	Shard uint16
	ID    onion.ID
}

// Sign must be called only on the word of a worker that has the shard's replies.
func (e Exclusion) Sign(key ed25519.PrivateKey, n *netconf.Network) netconf.Signature {
	return netconf.Signature(ed25519.Sign(key, e.message(n)))
}

// Verify reports whether position 1 signed e.
func (e Exclusion) Verify(n *netconf.Network, signature netconf.Signature) bool {
	return n.SignedByEntry(e.Round, e.message(n), signature)
}

func (e Exclusion) message(n *netconf.Network) []byte {
	b := append([]byte("deaddrop exclusion"), n.ID[:]...)
	return append(be.AppendUint16(be.AppendUint64(b, e.Round), e.Shard), e.ID[:]...)
}

// A Loss says that a round did or may have committed, and that a shard's replies are gone. A lost disk or
// ledger may come back, so it holds only while the open round is under Before.
type Loss struct {
	Round  uint64
	Shard  uint16 // or AllShards
	Before uint64
}

// AllShards stands for every shard of a round that the ledger no longer knows.
const AllShards = 1<<16 - 1

// Sign must be called only for what the ledger or the workers have just said.
func (l Loss) Sign(key ed25519.PrivateKey, n *netconf.Network) netconf.Signature {
	return netconf.Signature(ed25519.Sign(key, l.message(n)))
}

// Verify reports whether position 1 signed l.
func (l Loss) Verify(n *netconf.Network, signature netconf.Signature) bool {
	return n.SignedByEntry(l.Round, l.message(n), signature)
}

func (l Loss) message(n *netconf.Network) []byte {
	b := append([]byte("deaddrop loss"), n.ID[:]...)
	return be.AppendUint64(be.AppendUint16(be.AppendUint64(b, l.Round), l.Shard), l.Before)
}

// A Statement describes an epoch, which is the time for which the gateways issue tickets under one key.
type Statement struct {
	Epoch      uint64
	FirstRound uint64
	KeyHash    [sha256.Size]byte // of the epoch's public handshake key
	// RevokedHash is that of the list of revoked gateways, which is a file that any gateway serves.
	RevokedHash [sha256.Size]byte
	Signature   netconf.Signature
}

const statementSize = 8 + 8 + 2*sha256.Size + ed25519.SignatureSize

// Sign must be called only for an epoch that is final in the ledger.
func (s *Statement) Sign(key ed25519.PrivateKey, n *netconf.Network) {
	s.Signature = netconf.Signature(ed25519.Sign(key, s.message(n)))
}

// Verify reports whether position 1 signed s. Whether the epoch is too old is for the caller to judge.
func (s *Statement) Verify(n *netconf.Network) bool {
	return n.SignedByEntry(s.FirstRound, s.message(n), s.Signature)
}

func (s *Statement) message(n *netconf.Network) []byte {
	return slices.Concat([]byte("deaddrop epoch"), n.ID[:], s.appendTo(nil)[:statementSize-ed25519.SignatureSize])
}

func (s *Statement) appendTo(b []byte) []byte {
	b = be.AppendUint64(be.AppendUint64(b, s.Epoch), s.FirstRound)
	return append(append(append(b, s.KeyHash[:]...), s.RevokedHash[:]...), s.Signature[:]...)
}

func parseStatement(b []byte) Statement {
	return Statement{
		Epoch:       be.Uint64(b),
		FirstRound:  be.Uint64(b[8:]),
		KeyHash:     [sha256.Size]byte(b[16:]),
		RevokedHash: [sha256.Size]byte(b[16+sha256.Size:]),
		Signature:   netconf.Signature(b[16+2*sha256.Size:]),
	}
}
