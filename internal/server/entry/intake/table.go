package intake

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"runtime"
	"slices"
	"sort"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A reply table has a row for each onion of a shard: the onion's ID, and then its reply. The rows
// are sorted by ID, so the table can be searched on disk, and after the onions have been deleted.
const (
	IDSize  = len(onion.ID{})
	RowSize = IDSize + onion.ReplySize
	// AnswerSize is the length of a lookup's answer for one ID: a byte that is 1 if it was found, and its reply.
	AnswerSize = 1 + onion.ReplySize
	// MaxLookup is the most IDs in one lookup.
	MaxLookup = 1 << 15
)

// An Indexer computes the IDs of a shard's onions as they arrive.
type Indexer struct {
	Shard  int
	Memory *arena.Arena

	onions []byte
	ids    []onion.ID
}

// Update takes the shard, or what has arrived of it, which must stay unchanged until the next Update.
// Its capacity is the length to expect.
func (x *Indexer) Update(onions []byte) {
	same := min(len(onions), len(x.onions))
	if !bytes.Equal(onions[:same], x.onions[:same]) {
		same = 0
	}
	x.ids = x.ids[:same/onion.Size]
	if len(onions)/onion.Size > cap(x.ids) {
		old := x.ids
		x.ids = append(arena.Make[onion.ID](x.Memory, cap(onions)/onion.Size)[:0], old...)
		arena.Free(x.Memory, &old)
	}
	for k := len(x.ids); k < len(onions)/onion.Size; k++ {
		x.ids = append(x.ids, (*onion.Onion)(onions[k*onion.Size:]).ID(uint16(x.Shard)))
	}

	x.onions = onions
}

// An Index gives the order of a table's rows. It needs only the onions, so it is made while the
// replies are still on their way.
type Index struct {
	ids  []onion.ID // by onion
	rows []int32    // by onion
}

// Index sorts the IDs, and reads no onion. It is a bucket sort. IDs are hashes, so the
// groups are small, unless a client has searched for onions with similar IDs.
func (x *Indexer) Index() Index {
	ids := x.ids
	ends := arena.Make[int32](x.Memory, len(ids)/2+2)
	defer arena.Free(x.Memory, &ends)
	group := func(id *onion.ID) int { return place(id[:], len(ends)-1) }
	for k := range ids {
		ends[group(&ids[k])+1]++
	}
	for g := 1; g < len(ends); g++ {
		ends[g] += ends[g-1]
	}

	type row struct {
		id    onion.ID
		onion int32
	}
	sorted := arena.Make[row](x.Memory, len(ids))
	defer arena.Free(x.Memory, &sorted)
	for k := range ids {
		at := &ends[group(&ids[k])]
		sorted[*at] = row{ids[k], int32(k)}
		*at++
	}
	start := int32(0)
	for _, end := range ends {
		slices.SortFunc(sorted[start:end], func(a, b row) int { return bytes.Compare(a.id[:], b.id[:]) })
		start = end
	}

	index := Index{ids, arena.Make[int32](x.Memory, len(ids))}
	for at, r := range sorted {
		index.rows[r.onion] = int32(at)
	}
	return index
}

// place estimates an ID's index in a sorted list of n uniformly random IDs.
func place(id []byte, n int) int { return int(uint64(binary.BigEndian.Uint32(id)) * uint64(n) >> 32) }

// TableSize is the length of the table.
func (index Index) TableSize() int { return len(index.ids) * RowSize }

// BeginRow writes the ID of onion k into a table, and returns the place for its reply.
func (index Index) BeginRow(table []byte, k int) (reply []byte) {
	row := table[int(index.rows[k])*RowSize:][:RowSize]
	copy(row, index.ids[k][:])
	return row[IDSize:]
}

// ErrMalformed means that a lookup or a table does not have a whole number of entries.
var ErrMalformed = errors.New("malformed lookup or table")

// A Table is a table in memory, with a directory that leads straight to an ID's row. Gateways ask
// for each row twice while the round is waiting, and a search would miss the cache at every step.
type Table struct {
	rows   []byte
	starts []int32 // the IDs whose place is g are in the rows from starts[g] to starts[g+1]
}

// NewTable makes the directory for a table. It does not copy rows.
func NewTable(rows []byte) (*Table, error) {
	if len(rows)%RowSize != 0 {
		return nil, ErrMalformed
	}
	n := len(rows) / RowSize
	t := &Table{rows: rows, starts: make([]int32, n+2)}
	for k := range n {
		t.starts[place(t.row(k), n)+1]++
	}
	for g := 1; g < len(t.starts); g++ {
		t.starts[g] += t.starts[g-1]
	}
	return t, nil
}

func (t *Table) row(k int) []byte { return t.rows[k*RowSize:][:RowSize] }

// candidates returns the range of rows that an ID can be in. It seldom has more than three.
func (t *Table) candidates(id []byte) (from, to int) {
	g := place(id, len(t.rows)/RowSize)
	return int(t.starts[g]), int(t.starts[g+1])
}

// Lookup returns an answer for each ID, in order.
func (t *Table) Lookup(memory *arena.Arena, ids []byte) ([]byte, error) {
	if len(ids)%IDSize != 0 {
		return nil, ErrMalformed
	}
	answers := arena.Make[byte](memory, len(ids)/IDSize*AnswerSize)
	answer := answers
	for some := range slices.Chunk(ids, 64*IDSize) {
		t.preload(some)
		for id := range slices.Chunk(some, IDSize) {
			from, to := t.candidates(id)
			k, found := sort.Find(to-from, func(k int) int { return bytes.Compare(id, t.row(from + k)[:IDSize]) })
			if found {
				answer[0] = 1
				copy(answer[1:AnswerSize], t.row(from + k)[IDSize:])
			}
			answer = answer[AnswerSize:]
		}
	}
	return answers, nil
}

// preload brings the IDs' rows into the processor's cache. Reads that follow each other closely
// wait for memory together.
func (t *Table) preload(ids []byte) {
	const cacheLine, mostRows = 64, 3
	var sum byte
	for id := range slices.Chunk(ids, IDSize) {
		from, to := t.candidates(id)
		for at := from * RowSize; at < min(to, from+mostRows)*RowSize; at += cacheLine {
			sum += t.rows[at]
		}
	}
	runtime.KeepAlive(sum)
}

// Lookup is Table.Lookup for a table on disk.
func Lookup(table io.ReaderAt, size int64, ids []byte) (answers []byte, err error) {
	if len(ids)%IDSize != 0 || size%int64(RowSize) != 0 {
		return nil, ErrMalformed
	}
	rows := int(size / int64(RowSize))
	buf := make([]byte, IDSize)
	read := func(dst []byte, k, offset int) []byte {
		if got, failed := table.ReadAt(dst, int64(k)*int64(RowSize)+int64(offset)); got < len(dst) {
			err = failed
		}
		return dst
	}
	answers = make([]byte, len(ids)/IDSize*AnswerSize)
	for i := range len(ids) / IDSize {
		if k, found := search(rows, ids[i*IDSize:][:IDSize], func(k int) []byte { return read(buf, k, 0) }); found {
			answers[i*AnswerSize] = 1
			read(answers[i*AnswerSize+1:][:onion.ReplySize], k, IDSize)
		}
		if err != nil {
			return nil, err
		}
	}
	return answers, nil
}

// search is an interpolation search for an ID among sorted rows. IDs are hashes, so an ID's value tells
// where it lies, in about four reads. A client can search for IDs that cluster, so after a few
// such guesses it halves the range instead.
func search(rows int, id []byte, idAt func(k int) []byte) (k int, found bool) {
	const guesses = 8
	k = place(id, rows)
	for low, high, reads := 0, rows, 0; low < high; reads++ {
		k = min(max(k, low), high-1)
		if reads >= guesses {
			k = (low + high) / 2
		}
		there := idAt(k)
		switch bytes.Compare(id, there) {
		case 0:
			return k, true
		case -1:
			high = k
		default:
			low = k + 1
		}
		k += place(id, rows) - place(there, rows)
	}
	return 0, false
}
