// Package intake defines what position 1 stores for its clients: the logs of uploaded onions,
// and the tables of their replies.
//
// A log uses chain replication over two workers. The head orders the batches and passes them
// to the tail, so each copy is a prefix of one sequence. A batch is confirmed when both have
// synced it and neither is frozen. Freezing either copy therefore fences the log, and the
// frozen copy has every confirmed onion, unless its worker has restarted.
package intake

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/maphash"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const (
	// MaxBatch is the most onions that a gateway sends at once.
	MaxBatch = 4096
	// MaxBacklog is the most onions that a head holds unconfirmed.
	MaxBacklog = 8 * MaxBatch
)

var (
	errFrozen    = errors.New("the intake log is frozen")
	errNotOnions = errors.New("a batch must be whole onions")
	errFull      = errors.New("the intake log is full")
)

// A Log is one worker's copy of one intake log. It is safe for concurrent use.
type Log struct {
	folder durable.Folder
	name   string
	seed   maphash.Seed
	limit  int // in bytes, like every length below

	writing chan struct{} // held while writing to disk
	written int
	broken  error // after a failed write the file's length is unknown; after a failed read it may be intact

	mu        sync.Mutex
	data      []byte // only ever appended to, so any prefix can be shared
	expected  int
	indexes   map[uint64]int32 // at the head: the index of each onion, by its hash
	confirmed int
	digest    hash.Hash // of the confirmed onions, so that freezing takes no time
	frozen    bool
	state     State
}

// StoredSize is the size of an onion in a log's file, where a checksum follows it (durable.Sum).
const StoredSize = onion.Size + crc32.Size

// encode returns the part of a log's file that holds data from an offset on.
func encode(name string, data []byte, from int) []byte {
	file := make([]byte, 0, (len(data)-from)/onion.Size*StoredSize)
	for at := from; at < len(data); at += onion.Size {
		o := data[at:][:onion.Size]
		file = binary.BigEndian.AppendUint32(append(file, o...), durable.Sum(name, int64(at), o))
	}
	return file
}

// decode stops at the first onion that is torn or damaged. So a damaged copy is a prefix of the
// log, as an old one is.
func decode(name string, file []byte) []byte {
	data := make([]byte, 0, len(file)/StoredSize*onion.Size)
	for ; len(file) >= StoredSize; file = file[StoredSize:] {
		o := file[:onion.Size]
		if durable.Sum(name, int64(len(data)), o) != binary.BigEndian.Uint32(file[onion.Size:]) {
			break
		}
		data = append(data, o...)
	}
	return data
}

// A State says how far a copy can be trusted.
type State int

// The states.
const (
	Whole     State = iota + 1 // held by one process from the start, or caught up from such a copy
	Restarted                  // read back from a disk that may be old or damaged
	Lost                       // the worker restarted, and found no file that it could read
)

// Create starts an empty log, of at most limit onions. If the disk fails, the
// log accepts nothing, but can still be frozen.
func Create(folder durable.Folder, name string, limit int) *Log {
	return &Log{
		folder: folder, name: name, limit: limit * onion.Size, state: Whole, digest: sha256.New(),
		seed: maphash.MakeSeed(), indexes: map[uint64]int32{},
		writing: make(chan struct{}, 1), broken: folder.Write(name, nil),
	}
}

// Recover reads the log of a worker that has restarted. It is frozen, because
// the worker cannot know what it has forgotten. If the read fails, Recover returns
// the error with a log that is Lost, and that will not overwrite the file.
func Recover(folder durable.Folder, name string) (*Log, error) {
	l := &Log{folder: folder, name: name, state: Restarted, digest: sha256.New(), frozen: true, writing: make(chan struct{}, 1)}
	data, err := durable.Read(folder, name)
	if err != nil {
		l.state = Lost
		if !errors.Is(err, fs.ErrNotExist) {
			l.broken = fmt.Errorf("recover intake: %w", err)
		}
		return l, l.broken
	}
	l.data = decode(name, data)
	l.advance(len(l.data))
	return l, nil
}

// CatchUp makes a recovered log whole, from the other worker's whole and frozen
// copy, so that the onions survive if that worker fails next. The log stays frozen.
func (l *Log) CatchUp(onions []byte) (err error) {
	data := l.All()
	if !bytes.HasPrefix(data, onions) {
		data = onions
		if err = l.broken; err == nil {
			err = l.folder.Write(l.name, encode(l.name, onions, 0))
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.data = data
	l.confirmed = 0
	l.state = Whole
	l.digest.Reset()
	l.advance(len(onions))
	return err
}

// Append is the head's side. It returns nil once the onions are confirmed.
// After an error they may still end up in the round. forward calls the tail's
// Copy.
//
// This is group commit: batches that arrive during one sync all go in the next. If syncInterval is
// not zero, so do all that arrive before the clock's next multiple of it.
func (l *Log) Append(ctx context.Context, onions []byte, syncInterval time.Duration, forward func(offset int, onions []byte) error) error {
	end, err := l.addNew(onions)
	if err != nil {
		return err
	}
	if syncInterval > 0 && !sleep.UntilTick(ctx, syncInterval) {
		return ctx.Err()
	}

	return l.exclusively(ctx, func() error {
		l.mu.Lock()
		data := l.data
		from := l.confirmed
		l.mu.Unlock()
		if from >= end {
			return nil
		}
		forwarded := make(chan error)
		go func() { forwarded <- forward(from/onion.Size, data[from:]) }()
		if err := errors.Join(l.sync(data), <-forwarded); err != nil {
			return err
		}
		return l.confirm(len(data))
	})
}

// addNew appends the onions that the log does not have yet, and returns its length.
// All copies of an onion have one assigned shard, so without this a client could fill
// that shard by sending one onion again and again.
func (l *Log) addNew(onions []byte) (end int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(onions)%onion.Size != 0 {
		return 0, errNotOnions
	}
	if l.frozen {
		return 0, errFrozen
	}

	for o := range slices.Chunk(onions, onion.Size) {
		hash := maphash.Bytes(l.seed, o)
		index, known := l.indexes[hash]
		if known && bytes.HasPrefix(l.data[int(index)*onion.Size:], o) {
			continue
		}
		if err := l.add(o); err != nil {
			return 0, err
		}
		l.indexes[hash] = int32(len(l.data)/onion.Size - 1)
	}
	return len(l.data), nil
}

// add appends onions. The caller holds l.mu.
func (l *Log) add(onions []byte) error {
	end := len(l.data) + len(onions)
	switch {
	case len(onions)%onion.Size != 0:
		return errNotOnions
	case l.frozen:
		return errFrozen
	case end > l.limit || end-l.confirmed > MaxBacklog*onion.Size:
		return errFull
	}
	if end > l.expected/16 && cap(l.data) < l.expected {
		l.data = append(make([]byte, 0, l.expected), l.data...)
	}
	l.data = append(l.data, onions...)
	return nil
}

// Copy is the tail's side: it syncs the head's onions from an offset on. The
// head may repeat what it has sent before.
func (l *Log) Copy(ctx context.Context, offset int, onions []byte) error {
	return l.exclusively(ctx, func() error {
		have := len(l.All()) - offset*onion.Size
		if have < 0 {
			return errors.New("the batch would leave a gap")
		}
		l.mu.Lock()
		err := l.add(onions[min(have, len(onions)):])
		l.mu.Unlock()
		if err != nil {
			return err
		}
		data := l.All()
		if err := l.sync(data); err != nil {
			return err
		}
		return l.confirm(len(data))
	})
}

func (l *Log) exclusively(ctx context.Context, f func() error) error {
	select {
	case l.writing <- struct{}{}:
		defer func() { <-l.writing }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *Log) sync(data []byte) error {
	if l.broken == nil && len(data) > l.written {
		l.broken = l.folder.Append(l.name, encode(l.name, data, l.written))
		l.written = len(data)
	}
	return l.broken
}

func (l *Log) confirm(length int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.frozen {
		return errFrozen
	}
	l.advance(length)
	return nil
}

func (l *Log) advance(confirmed int) {
	l.digest.Write(l.data[l.confirmed:confirmed])
	l.confirmed = confirmed
}

// Expect makes the log allocate space for n onions in one step, to avoid repeated copying as
// it grows. The allocation waits until a sixteenth of them have arrived. By then the previous
// round has normally ended, and its memory can be reused.
func (l *Log) Expect(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expected = min(n*onion.Size, l.limit)
}

// Prefix returns the first want.Len onions, if this copy has that many and they have the wanted digest.
func (l *Log) Prefix(want mix.Source) ([]byte, bool) {
	l.mu.Lock()
	data := l.data
	confirmed := l.source()
	l.mu.Unlock()
	size := want.Len * onion.Size
	if size > len(data) || (want != confirmed && want != mix.SourceOf(data[:size], onion.Size)) {
		return nil, false
	}
	return data[:size:size], true
}

func (l *Log) source() mix.Source {
	return mix.Source{Len: l.confirmed / onion.Size, Digest: mix.Digest(l.digest.Sum(nil))}
}

// Confirmed is how many onions both workers have synced.
func (l *Log) Confirmed() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.confirmed / onion.Size
}

// All returns every onion that this worker has, confirmed or not.
func (l *Log) All() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.data[:len(l.data):len(l.data)]
}

// A Frozen describes one worker's copy of a log once it is frozen.
type Frozen struct {
	mix.Source
	State State
}

// Freeze fences the log, without waiting for a write under way. It names only the
// confirmed onions, which the other worker has too.
func (l *Log) Freeze() Frozen {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.frozen = true
	l.indexes = nil
	return Frozen{l.source(), l.state}
}

// Choose picks a copy that holds every accepted onion, if the answers so far
// allow that. A worker that has not answered is the zero Frozen.
func Choose(a, b Frozen) (mix.Source, bool) {
	if b.State == Whole && (a.State != Whole || b.Len < a.Len) {
		return b.Source, true
	}
	if a.State == Whole {
		return a.Source, true
	}
	// Both have restarted. The longer copy is complete unless both have lost data, which the caller
	// must rule out (replica/rollback.go). If both files are gone, the round aborts.
	if a.State == 0 || b.State == 0 || (a.State == Lost && b.State == Lost) {
		return mix.Source{}, false
	}
	if b.Len > a.Len {
		return b.Source, true
	}
	return a.Source, true
}
