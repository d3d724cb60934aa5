package intake

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sort"

	"github.com/harborline/deaddrop/internal/onion"
)

// A table is a shard's replies, each after its onion's ID, in order of ID. It
// can be searched on disk as it is, and outlives the onions.
const (
	IDSize  = len(onion.ID{})
	RowSize = IDSize + onion.ReplySize
	// AnswerSize is a byte that says whether an ID was found, and its reply.
	AnswerSize = 1 + onion.ReplySize
	// MaxLookup is the most IDs in one lookup.
	MaxLookup = 1 << 15
)

// An Index is the order of a shard's table, which is known before its replies.
type Index []row

type row struct {
	id    onion.ID
	onion int32
}

// NewIndex sorts a shard's onions by ID.
func NewIndex(onions []byte) Index {
	index := make(Index, len(onions)/onion.Size)
	for k := range index {
		index[k] = row{(*onion.Onion)(onions[k*onion.Size:]).ID(), int32(k)}
	}
	slices.SortFunc(index, func(a, b row) int {
		if x, y := binary.BigEndian.Uint64(a.id[:]), binary.BigEndian.Uint64(b.id[:]); x < y {
			return -1
		} else if x > y {
			return 1
		}
		return bytes.Compare(a.id[:], b.id[:])
	})
	return index
}

// Table joins the index with the replies, which are in the order of the onions.
func (index Index) Table(replies []byte) []byte {
	table := make([]byte, 0, len(index)*RowSize)
	for _, r := range index {
		table = append(append(table, r.id[:]...), replies[int(r.onion)*onion.ReplySize:][:onion.ReplySize]...)
	}
	return table
}

// Lookup returns an answer for each ID, in order.
func Lookup(table io.ReaderAt, size int64, ids []byte) (answers []byte, err error) {
	if len(ids)%IDSize != 0 || size%int64(RowSize) != 0 {
		return nil, errors.New("malformed lookup or table")
	}
	rows, buf := int(size/int64(RowSize)), make([]byte, RowSize)
	read := func(k, n int) []byte {
		if got, failed := table.ReadAt(buf[:n], int64(k)*int64(RowSize)); got < n {
			err = failed
		}
		return buf[:n]
	}
	answers = make([]byte, len(ids)/IDSize*AnswerSize)
	for i := range len(ids) / IDSize {
		id := ids[i*IDSize:][:IDSize]
		if k, found := sort.Find(rows, func(k int) int { return bytes.Compare(id, read(k, IDSize)) }); found {
			answers[i*AnswerSize] = 1
			copy(answers[i*AnswerSize+1:], read(k, RowSize)[IDSize:])
		}
		if err != nil {
			return nil, err
		}
	}
	return answers, nil
}
