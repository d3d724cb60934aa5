package netconf

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"slices"
)

// RevokedKeys is one position's revocations without their signatures, as a sorted list of entries. An entry
// is a byte for its kind, the Key, and the Unix field in 8 bytes, big-endian. Position 1's list is the file
// that tells clients which gateways are revoked, and its replicas sign the file's hash. It is never changed in place.
type RevokedKeys []byte

const (
	revokedEntrySize = 1 + sha256.Size + 8

	// MaxRevokedKeys is the length of the longest list.
	MaxRevokedKeys = MaxRevocations * revokedEntrySize
)

// The kinds of entry.
const (
	revokedByIssuer = iota // a node's key
	revokedByRoot          // a node's key or an issuer's
	revokedIssuers         // see Revocation.OldIssuers
)

func revokedKeysOf(list []verifiedRevocation) RevokedKeys {
	entries := make([][]byte, len(list))
	for i, v := range list {
		var kind byte = revokedByIssuer
		if v.OldIssuers {
			kind = revokedIssuers
		} else if v.byRoot() {
			kind = revokedByRoot
		}
		entries[i] = binary.BigEndian.AppendUint64(append([]byte{kind}, v.Key...), uint64(v.Unix))
	}
	slices.SortFunc(entries, bytes.Compare)
	return slices.Concat(slices.CompactFunc(entries, bytes.Equal)...)
}

// Enforced lists a position's revocations in force. One is added only once the revoked node's connections are closed.
func (n *Network) Enforced(position int) RevokedKeys {
	n.trust.mu.Lock()
	defer n.trust.mu.Unlock()
	return n.trust.enforced[position-1]
}

// ParseRevokedKeys checks a list's length. Only its Hash can show that it is genuine.
func ParseRevokedKeys(b []byte) (RevokedKeys, error) {
	if len(b)%revokedEntrySize != 0 || len(b) > MaxRevokedKeys {
		return nil, errors.New("the list of revoked keys is malformed")
	}
	return b, nil
}

// Hash is the list's SHA-256.
func (r RevokedKeys) Hash() [sha256.Size]byte { return sha256.Sum256(r) }

// Without returns the entries of r that other lacks.
func (r RevokedKeys) Without(other RevokedKeys) (rest RevokedKeys) {
	if bytes.Equal(r, other) {
		return nil
	}
	has := map[string]bool{}
	for entry := range slices.Chunk(other, revokedEntrySize) {
		has[string(entry)] = true
	}
	for entry := range slices.Chunk(r, revokedEntrySize) {
		if !has[string(entry)] {
			rest = append(rest, entry...)
		}
	}
	return rest
}

// Covers reports whether r has every entry of other.
func (r RevokedKeys) Covers(other RevokedKeys) bool { return len(other.Without(r)) == 0 }

// Revokes reports whether the list revokes a node, given its verified chain. The list must have been parsed.
func (r RevokedKeys) Revokes(chain []*x509.Certificate) bool {
	var list []verifiedRevocation
	for entry := range slices.Chunk(r, revokedEntrySize) {
		v := Revocation{Key: Bytes(entry[1:][:sha256.Size]), Unix: int64(binary.BigEndian.Uint64(entry[1+sha256.Size:]))}
		v.OldIssuers = entry[0] == revokedIssuers
		if entry[0] == revokedByIssuer {
			v.Issuer = Bytes("unknown")
		}
		list = append(list, verifiedRevocation{Revocation: v})
	}
	return revokes(list, chain)
}
