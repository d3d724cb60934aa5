package fetch

// A corrupt position 1 can sign a board of gigabytes, so a desk reads a large one in sections. A
// section is as many whole pages as fit in sectionBoxes.
//
// Only whole pages have signed digests, and one page can be the whole board. A page that is larger
// than a section is therefore fetched twice. The first time, the reader keeps only a survey of it: the
// digest of each section. If the page proves right, so are those digests, and the second time each
// section is checked against its own. So no box leaves the reader before it has been checked.

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// sectionBoxes makes 32 MiB. If 2,000,000 clients all knock, each of 60 pages has a tenth of that.
const sectionBoxes = (32 << 20) / onion.BoxSize

// A Section is consecutive boxes of a board, all of which position 1 has signed.
type Section struct {
	Boxes []byte
	Total int // the number of boxes on the whole board
}

// ReadInSections is like Read, but needs only two sections of memory, and 10 bytes for each box of the
// board. It gives earlier each section but the last, and returns that one. Most boards have only one.
//
// If there are several, each box is left out after its first copy, because opening copies would amplify
// any difference in timing. After an error, the next call for that round gives the same sections again.
// No connection is open while earlier runs, but a gateway can see when it returns.
func (r *Reader) ReadInSections(ctx context.Context, round uint64, earlier func(Section)) (last Section, err error) {
	return r.readInSections(ctx, round, sectionBoxes, earlier)
}

func (r *Reader) readInSections(ctx context.Context, round uint64, limit int64, earlier func(Section)) (Section, error) {
	var seen *boxSet
	last, err := r.read(ctx, round, limit, func(s Section) {
		if seen == nil {
			seen = newBoxSet(s.Total)
		}
		earlier(seen.newIn(s))
	})
	if err != nil || seen == nil {
		return last, err
	}
	return seen.newIn(last), nil
}

// A survey is the digests of a page, and of each of its sections.
type survey struct {
	sectionSize int64 // in bytes
	size        int64 // so far
	page        hash.Hash
	section     hash.Hash
	digests     [][sha256.Size]byte
	verified    bool
}

func newSurvey(limit int64) *survey {
	return &survey{sectionSize: limit * onion.BoxSize, page: sha256.New(), section: sha256.New()}
}

func (s *survey) add(boxes []byte) {
	s.page.Write(boxes)
	for len(boxes) > 0 {
		n := min(int64(len(boxes)), s.sectionSize-s.size%s.sectionSize)
		s.section.Write(boxes[:n])
		s.size += n
		boxes = boxes[n:]
		if s.size%s.sectionSize == 0 {
			s.endSection()
		}
	}
}

func (s *survey) endSection() {
	s.digests = append(s.digests, [sha256.Size]byte(s.section.Sum(nil)))
	s.section.Reset()
}

// verify ends the survey, and reports whether its page has the given digest.
func (s *survey) verify(digest [sha256.Size]byte) bool {
	s.endSection()
	s.verified = [sha256.Size]byte(s.page.Sum(nil)) == digest
	return s.verified
}

// A boxSet is a hash table of the keyed 64-bit hashes of boxes, with linear probing. Among 20,000,000
// boxes, the chance that a given one is mistaken for another is about one in a million million.
type boxSet struct {
	key   [16]byte
	slots []uint64 // zero is free; at most four fifths are used
}

func newBoxSet(boxes int) *boxSet {
	s := &boxSet{slots: make([]uint64, boxes+boxes/4+1)}
	rand.Read(s.key[:])
	return s
}

// newIn adds a section's boxes, and returns a copy of the section with only those that were new.
// It overwrites the section.
func (s *boxSet) newIn(section Section) Section {
	kept := section.Boxes[:0]
	for box := range slices.Chunk(section.Boxes, onion.BoxSize) {
		if s.add(box) {
			kept = append(kept, box...)
		}
	}
	return Section{Boxes: append([]byte(nil), kept...), Total: section.Total}
}

// add reports whether a box was new.
func (s *boxSet) add(box []byte) bool {
	var keyed [len(s.key) + onion.BoxSize]byte
	copy(keyed[copy(keyed[:], s.key[:]):], box)
	digest := sha256.Sum256(keyed[:])
	sum := max(1, binary.BigEndian.Uint64(digest[:]))

	for at := sum % uint64(len(s.slots)); ; at = (at + 1) % uint64(len(s.slots)) {
		switch s.slots[at] {
		case sum:
			return false
		case 0:
			s.slots[at] = sum
			return true
		}
	}
}
