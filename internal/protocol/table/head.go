package table

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"
)

const (
	rowsPerBucket = 4
	fixedHeadSize = ed25519.PublicKeySize + 8 + 2 + SaltSize + sha256.Size

	// MaxHeadsSize is the most bytes in the heads of one table.
	MaxHeadsSize = MaxBlocks*fixedHeadSize + MaxRows/rowsPerBucket*2
)

var (
	errHead = errors.New("malformed head of a block")
	// ErrSpoiled means that a row is not the one that the head commits to.
	ErrSpoiled = errors.New("the table servers' answers do not add up to the row")
)

// A Desk is a desk's public identity key.
type Desk = [ed25519.PublicKeySize]byte

// A Head describes a block. It fixes each contact's row, and what every row holds.
type Head struct {
	Desk   Desk
	Issue  uint64 // the first round of the issue for which the block was built
	Rows   int
	Salt   Salt
	Root   Hash
	Pilots []uint16 // of a perfect hash function, by hash and displace: one for each bucket
}

func headSize(rows int) int { return fixedHeadSize + rows/rowsPerBucket*2 }

// Encode returns the head's bytes.
func (h Head) Encode() []byte {
	b := append(make([]byte, 0, headSize(h.Rows)), h.Desk[:]...)
	b = binary.BigEndian.AppendUint64(b, h.Issue)
	b = binary.BigEndian.AppendUint16(b, uint16(h.Rows))
	b = append(append(b, h.Salt[:]...), h.Root[:]...)
	for _, pilot := range h.Pilots {
		b = binary.BigEndian.AppendUint16(b, pilot)
	}
	return b
}

// Hash names the head, and so the block.
func (h Head) Hash() Hash { return sha256.Sum256(h.Encode()) }

// rowsOf reads the number of rows from the start of an encoded head.
func rowsOf(b []byte) (int, error) {
	if len(b) < fixedHeadSize {
		return 0, errHead
	}
	rows := int(binary.BigEndian.Uint16(b[len(Desk{})+8:]))
	if !ValidRows(rows) {
		return 0, errHead
	}
	return rows, nil
}

// ParseHeads parses any number of heads, one after another.
func ParseHeads(b []byte) (heads []Head, err error) {
	for len(b) > 0 {
		var h Head
		h, b, err = cutHead(b)
		if err != nil {
			return nil, err
		}
		heads = append(heads, h)
	}
	return heads, nil
}

// cutHead parses the head at the start of b, and returns the rest.
func cutHead(b []byte) (h Head, rest []byte, err error) {
	h.Rows, err = rowsOf(b)
	if err != nil || len(b) < headSize(h.Rows) {
		return Head{}, nil, errHead
	}
	b = b[copy(h.Desk[:], b):]
	h.Issue = binary.BigEndian.Uint64(b)
	b = b[8+2:]
	b = b[copy(h.Salt[:], b):]
	b = b[copy(h.Root[:], b):]
	h.Pilots = make([]uint16, h.Rows/rowsPerBucket)
	for i := range h.Pilots {
		h.Pilots[i] = binary.BigEndian.Uint16(b[2*i:])
	}
	return h, b[2*len(h.Pilots):], nil
}

// A tag stands for one conversation in one block.
type tag Hash

// derive is the messenger's D.
func derive(secret, salt []byte, label string) Hash {
	key, err := hkdf.Key(sha256.New, secret, salt, "deaddrop talk 1 "+label, len(Hash{}))
	if err != nil {
		panic(err)
	}
	return Hash(key)
}

// A Locator finds a conversation's row. Unlike the ID, it cannot tell whether the block has one for it,
// except beside another that is known to have one: two such never find the same row.
type Locator [sha256.Size]byte

// LocatorOf returns the Locator of a conversation's ID.
func LocatorOf(id []byte) Locator { return Locator(derive(id, nil, "row locator")) }

// saltMark is how many zeros end the salt of a block whose tags come from locators. Earlier releases took
// them from the IDs, and the servers keep such a block until its desk replaces it.
const saltMark = 4

func newTag(id []byte, salt Salt) tag {
	if [saltMark]byte(salt[SaltSize-saltMark:]) != [saltMark]byte{} {
		return tag(derive(id, salt[:], "row tag"))
	}
	return LocatorOf(id).tag(salt)
}

func (l Locator) tag(salt Salt) tag { return tag(derive(l[:], salt[:], "row tag")) }

func (t tag) bucket(rows int) int {
	return int(binary.BigEndian.Uint32(t[:]) % uint32(rows/rowsPerBucket))
}

func (t tag) index(pilot uint16, rows int) int {
	var b [len(t) + 2]byte
	copy(b[:], t[:])
	binary.BigEndian.PutUint16(b[len(t):], pilot)
	sum := sha256.Sum256(b[:])
	return int(binary.BigEndian.Uint32(sum[:]) % uint32(rows))
}

// Index is the row of the conversation with that ID. Every ID has one, but the row of an ID
// that was not given to Build holds something else.
func (h Head) Index(id []byte) int { return h.indexOf(newTag(id, h.Salt)) }

// Locate is Index for the ID's Locator. In a block of an earlier release, it gives a random row.
func (h Head) Locate(l Locator) int { return h.indexOf(l.tag(h.Salt)) }

func (h Head) indexOf(t tag) int { return t.index(h.Pilots[t.bucket(h.Rows)], h.Rows) }

// Check returns the row's cell if the row is the block's, at that very index.
func (h Head) Check(index int, row *Row) (*Cell, error) {
	cell := (*Cell)(row[:CellSize])
	sum := leaf(index, cell)
	for sibling := range slices.Chunk(row[CellSize:], sha256.Size) {
		left, right := sum, Hash(sibling)
		subtle.ConstantTimeCopy(index&1, left[:], sibling)
		subtle.ConstantTimeCopy(index&1, right[:], sum[:])
		sum = parent(left, right)
		index >>= 1
	}
	if sum != h.Root {
		return nil, ErrSpoiled
	}
	return cell, nil
}

func leaf(index int, cell *Cell) (sum Hash) {
	h := sha256.New()
	h.Write([]byte{0, byte(index >> 8), byte(index)})
	h.Write(cell[:])
	h.Sum(sum[:0])
	return sum
}

func parent(left, right Hash) Hash {
	b := [1 + 2*sha256.Size]byte{1}
	copy(b[1:], left[:])
	copy(b[1+len(left):], right[:])
	return sha256.Sum256(b[:])
}
