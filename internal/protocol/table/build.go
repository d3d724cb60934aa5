package table

import (
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

// maxSalts bounds the search for pilots. In practice only a repeated ID makes a salt fail.
const maxSalts = 16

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
		head.Pilots = findPilots(padded, head.Salt, rows, pace)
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

// findPilots gives each bucket, the largest first, the least pilot that puts its tags on free
// rows. It returns nil if some bucket has none.
func findPilots(ids [][]byte, salt Salt, rows int, pace func()) []uint16 {
	buckets := make([][]tag, rows/rowsPerBucket)
	for _, id := range ids {
		pace()
		t := newTag(id, salt)
		buckets[t.bucket(rows)] = append(buckets[t.bucket(rows)], t)
	}
	slices.SortStableFunc(buckets, func(a, b []tag) int { return len(b) - len(a) })

	taken := make([]bool, rows)
	var indexes []int
	fits := func(bucket []tag, pilot uint16) bool {
		indexes = indexes[:0]
		for _, t := range bucket {
			i := t.index(pilot, rows)
			if taken[i] || slices.Contains(indexes, i) {
				return false
			}
			indexes = append(indexes, i)
		}
		return true
	}

	pilots := make([]uint16, len(buckets))
	for _, bucket := range buckets {
		if len(bucket) == 0 {
			break
		}
		pace()
		var pilot uint16
		for ; !fits(bucket, pilot); pilot++ {
			if pilot == math.MaxUint16 {
				return nil
			}
		}
		pilots[bucket[0].bucket(rows)] = pilot
		for _, i := range indexes {
			taken[i] = true
		}
	}
	return pilots
}
