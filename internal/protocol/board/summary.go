package board

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// EntrySize is the length of a page's entry in a Summary: the page's SHA-256 digest, and then its
// number of boxes, as a big-endian uint32.
const EntrySize = sha256.Size + 4

// MaxSummary is the length of the longest encoded Summary.
const MaxSummary = ed25519.SignatureSize + onion.MaxShards*EntrySize

// A Summary is position 1's signed statement of how a round ended for readers. It lists the
// board's pages, or none if the round aborted. Only replicas hold the signing key, so a gateway
// can neither alter a board nor deny that there is one.
type Summary struct {
	Round     uint64
	Signature netconf.Signature
	Entries   []byte // one for each page, in order
}

// AppendEntry adds a page's entry to b.
func AppendEntry(b, digest []byte, boxes int) []byte {
	return binary.BigEndian.AppendUint32(append(b, digest...), uint32(boxes))
}

// ParseEntry reverses AppendEntry. The entry must have EntrySize bytes.
func ParseEntry(entry []byte) (digest []byte, boxes int) {
	return entry[:sha256.Size], int(binary.BigEndian.Uint32(entry[sha256.Size:]))
}

// Entries returns the entries of whole pages.
func Entries(pages ...[]byte) (entries []byte) {
	for _, page := range pages {
		digest := sha256.Sum256(page)
		entries = AppendEntry(entries, digest[:], len(page)/onion.BoxSize)
	}
	return entries
}

// Sign must be called only for an outcome that is final in the ledger.
func Sign(key ed25519.PrivateKey, n *netconf.Network, round uint64, entries []byte) Summary {
	s := Summary{Round: round, Entries: entries}
	s.Signature = netconf.Signature(ed25519.Sign(key, s.message(n)))
	return s
}

func (s Summary) message(n *netconf.Network) []byte {
	round := binary.BigEndian.AppendUint64(nil, s.Round)
	return slices.Concat([]byte("deaddrop board summary"), n.ID[:], round, s.Entries)
}

// Verify checks a summary's signature and its size.
//
// The size is not held to the round's edition, because an edition that is released late names
// rounds that ran under an earlier one.
func (s Summary) Verify(n *netconf.Network) error {
	if len(s.Entries)%EntrySize != 0 || s.Pages() > onion.MaxShards {
		return errors.New("the summary of the board is malformed")
	}

	if !n.SignedByEntry(s.Round, s.message(n), s.Signature) {
		return errors.New("position 1 did not sign the summary of the board")
	}

	size := s.Size()
	fits := func(e *netconf.Edition) bool { return size <= int64(maxBoxes(e))*onion.BoxSize }
	if !slices.ContainsFunc(n.Since(0), fits) {
		return errors.New("the board is larger than the network allows")
	}
	return nil
}

// Pages is how many pages the board has. It is zero if the round aborted.
func (s Summary) Pages() int { return len(s.Entries) / EntrySize }

func (s Summary) entry(page int) []byte { return s.Entries[page*EntrySize:][:EntrySize] }

// Boxes is how many boxes a page has.
func (s Summary) Boxes(page int) int64 {
	return int64(binary.BigEndian.Uint32(s.entry(page)[sha256.Size:]))
}

// Digest is a page's SHA-256 digest.
func (s Summary) Digest(page int) [sha256.Size]byte { return [sha256.Size]byte(s.entry(page)) }

// Size is the length of the board in bytes.
func (s Summary) Size() (size int64) {
	for page := range s.Pages() {
		size += s.Boxes(page) * onion.BoxSize
	}
	return size
}

// Matches reports whether boxes is the given page.
func (s Summary) Matches(page int, boxes []byte) bool {
	return bytes.Equal(Entries(boxes), s.entry(page))
}

// Encode returns the form in which servers send and store a summary.
func (s Summary) Encode() []byte { return slices.Concat(s.Signature[:], s.Entries) }

// ParseSummary reverses Encode, and verifies the result.
func ParseSummary(n *netconf.Network, round uint64, b []byte) (Summary, error) {
	s := Summary{Round: round}
	s.Entries = b[copy(s.Signature[:], b):]
	if err := s.Verify(n); err != nil {
		return Summary{}, err
	}
	return s, nil
}
