package table

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"slices"
)

// These bound the search for pilots. In practice only a repeated ID makes a salt fail.
const (
	maxSalts = 16
	maxDraws = 1 << 16 // for one bucket
)

// Build makes and signs a desk's block for an issue, with a row for each conversation's ID.
//
// It calls fill for every i below Capacity(rows), in order. From len(ids) on, i is a dummy: fill
// should do the same work with random keys, so that the time does not show the number of
// contacts. Each cell holds random bytes when fill gets it.
//
// pace, unless it is nil, is called before each short piece of work, and may block.
func Build(network Hash, identity ed25519.PrivateKey, issue uint64, rows int, ids [][]byte, fill func(i int, salt Salt, cell *Cell), pace func()) (*Block, error) {
	return BuildFrom(rand.Reader, network, identity, issue, rows, ids, fill, pace)
}

// BuildFrom is Build with a given source of randomness, which must never fail. It is for test vectors and test beds.
func BuildFrom(random io.Reader, network Hash, identity ed25519.PrivateKey, issue uint64, rows int, ids [][]byte, fill func(int, Salt, *Cell), pace func()) (*Block, error) {
	if !ValidRows(rows) || len(ids) > Capacity(rows) {
		return nil, fmt.Errorf("a block cannot have %d rows and %d contacts", rows, len(ids))
	}
	if pace == nil {
		pace = func() {}
	}

	pace()
	padded := make([][]byte, Capacity(rows))
	for i := range padded {
		padded[i] = make([]byte, 32)
		random.Read(padded[i])
	}
	copy(padded, ids)

	head := Head{Desk: Desk(identity.Public().(ed25519.PublicKey)), Issue: issue, Rows: rows}
	for try := 0; head.Pilots == nil; try++ {
		if try == maxSalts {
			return nil, errors.New("build a block: two contacts have the same ID")
		}
		random.Read(head.Salt[:SaltSize-saltMark])
		head.Pilots = findPilots(padded, head.Salt, rows, pilotDraws(random), pace)
	}

	cells := make([]Cell, rows)
	for i := range cells {
		pace()
		random.Read(cells[i][:])
	}
	for i, id := range padded {
		pace()
		fill(i, head.Salt, &cells[head.Index(id)])
	}

	b := &Block{Head: head}
	b.Root, _ = b.load(func(i int) (*Cell, error) { return &cells[i], nil }, pace)
	b.signature = ed25519.Sign(identity, b.statement(network))
	return b, nil
}

// findPilots gives each bucket, the largest first, a pilot that puts its tags on free rows.
// It returns nil if some bucket has none.
func findPilots(ids [][]byte, salt Salt, rows int, draw func() uint16, pace func()) []uint16 {
	buckets := make([][]tag, rows/rowsPerBucket)
	for _, id := range ids {
		pace()
		t := newTag(id, salt)
		buckets[t.bucket(rows)] = append(buckets[t.bucket(rows)], t)
	}
	order := make([]int, len(buckets))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return len(buckets[b]) - len(buckets[a]) })

	taken := make([]bool, rows)
	pilots := make([]uint16, len(buckets))
	for _, b := range order {
		pace()
		pilot, ok := place(buckets[b], taken, draw)
		if !ok {
			return nil
		}
		pilots[b] = pilot
	}
	return pilots
}

// place chooses uniformly among the pilots that put a bucket on free rows, and marks those rows as taken.
//
// Pilots are public, and so is the locator in a seized reader's storage. So every try must be a new draw, even
// for an empty bucket. Counting up from zero would show the bucket's size, to which a source's locator adds one.
// Counting up from a random start would show that the pilots just before the chosen one did not fit.
// journal/bugs/bug-890-pilots-show-a-source.md has the argument, and its limits.
func place(bucket []tag, taken []bool, draw func() uint16) (pilot uint16, ok bool) {
	indexes := make([]int, 0, len(bucket))
	for range maxDraws {
		pilot = draw()
		indexes = indexes[:0]
		for _, t := range bucket {
			i := t.index(pilot, len(taken))
			if taken[i] || slices.Contains(indexes, i) {
				break
			}
			indexes = append(indexes, i)
		}

		if len(indexes) == len(bucket) {
			for _, i := range indexes {
				taken[i] = true
			}
			return pilot, true
		}
	}
	return 0, false
}

// pilotDraws returns a generator of uniform pilots. It is cryptographic, or one could tell how many draws were refused.
func pilotDraws(random io.Reader) func() uint16 {
	var seed [32]byte
	random.Read(seed[:])
	stream := mathrand.NewChaCha8(seed)
	return func() uint16 { return uint16(stream.Uint64()) }
}
