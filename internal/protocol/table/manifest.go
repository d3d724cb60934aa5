package table

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

const (
	entrySize = sha256.Size + 2

	// MaxManifestSize is the length of the longest manifest.
	MaxManifestSize = 8 + 1 + MaxBlocks*entrySize
	// MaxPermittedSize is that of a permit and a manifest.
	MaxPermittedSize = len(Permit{}) + MaxManifestSize
)

var errManifest = errors.New("malformed manifest")

// An Entry names one block.
type Entry struct {
	Hash Hash // of the head
	Rows int
}

// Entry names the head's block.
func (h Head) Entry() Entry { return Entry{h.Hash(), h.Rows} }

// A Manifest lists the blocks that one position serves during one issue.
type Manifest struct {
	Issue  uint64 // its first round
	Blocks []Entry
}

// Rows is the number of rows in all the blocks.
func (m Manifest) Rows() (n int) {
	for _, e := range m.Blocks {
		n += e.Rows
	}
	return n
}

// Encode returns the manifest's bytes.
func (m Manifest) Encode() []byte {
	b := append(binary.BigEndian.AppendUint64(nil, m.Issue), byte(len(m.Blocks)))
	for _, e := range m.Blocks {
		b = binary.BigEndian.AppendUint16(append(b, e.Hash[:]...), uint16(e.Rows))
	}
	return b
}

// Hash names the manifest.
func (m Manifest) Hash() Hash { return sha256.Sum256(m.Encode()) }

// ParseManifest refuses a manifest that is over the table's limits, or repeats a hash.
func ParseManifest(b []byte) (Manifest, error) {
	if len(b) < 9 || len(b) > MaxManifestSize || len(b) != 9+int(b[8])*entrySize {
		return Manifest{}, errManifest
	}
	m := Manifest{Issue: binary.BigEndian.Uint64(b)}
	for raw := range slices.Chunk(b[9:], entrySize) {
		e := Entry{Hash(raw), int(binary.BigEndian.Uint16(raw[sha256.Size:]))}
		if !ValidRows(e.Rows) || slices.ContainsFunc(m.Blocks, func(o Entry) bool { return o.Hash == e.Hash }) {
			return Manifest{}, errManifest
		}
		m.Blocks = append(m.Blocks, e)
	}
	if m.Rows() > MaxRows {
		return Manifest{}, errManifest
	}
	return m, nil
}

// A Permit is a position's signed statement that it has logged a manifest, and that one server
// may answer from it. Clients need it because they do not hear of every position's revocations.
type Permit [ed25519.SignatureSize]byte

func (m Manifest) statement(network, server Hash) []byte {
	hash := m.Hash()
	return statement("permit", network, server[:], hash[:])
}

// Permit must be called only for the logged manifest. server is the hash of the server's SubjectPublicKeyInfo.
func (m Manifest) Permit(position ed25519.PrivateKey, network, server Hash) Permit {
	return Permit(ed25519.Sign(position, m.statement(network, server)))
}

// VerifyManifest parses a permit followed by a manifest. The manifest must be that of the issue, and the permit
// the position's, for that server. Replicas need not keep a replaced key, so a later edition's counts too.
func VerifyManifest(b []byte, n *netconf.Network, position int, server Hash, issue uint64) (Manifest, error) {
	var permit Permit
	m, err := ParseManifest(b[copy(permit[:], b):])
	if err != nil {
		return Manifest{}, err
	}
	signed := func(e *netconf.Edition) bool {
		return ed25519.Verify([]byte(e.Positions[position-1].SigningKey), m.statement(n.ID, server), permit[:])
	}
	if m.Issue != issue || !slices.ContainsFunc(n.Since(issue), signed) {
		return Manifest{}, errors.New("the position has not permitted this server to answer from that manifest")
	}
	return m, nil
}
