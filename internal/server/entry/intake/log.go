// Package intake defines what position 1 stores for its clients: the logs of uploaded onions,
// and the tables of their replies.
//
// A log uses chain replication over two workers. The head orders the batches and passes them
// to the tail, so each copy is a prefix of one sequence. A batch is confirmed when both have
// synced it and neither is frozen. Freezing either copy therefore fences the log, and the
// frozen copy has every confirmed onion, unless its worker has restarted.
//
// Only the head keeps the onions in memory too, and only until they have been peeled.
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
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/arena"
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
	limit  int // in bytes, like every length below

	writing chan struct{} // held while writing to disk
	written int
	broken  error // after a failed write the file's length is unknown; after a failed read it may be intact

	mu        sync.Mutex
	length    int
	data      []byte       // all of the onions, or nil; only ever appended to, so any prefix can be shared
	memory    *arena.Arena // of data and seen, while the Log holds it
	expected  int
	seen      mix.DuplicateTable // at the head
	confirmed int
	digest    hash.Hash // of the confirmed onions, so that freezing takes no time
	frozen    bool
	state     State
}

// StoredSize is the size of an onion in a log's file, where a checksum follows it (durable.Sum).
const StoredSize = onion.Size + crc32.Size

// appendEncoded appends the stored form of some onions, which lie at an offset in their log.
func appendEncoded(file []byte, name string, onions []byte, offset int) []byte {
	file = slices.Grow(file, len(onions)/onion.Size*StoredSize)
	summer := durable.NewSummer(name)
	for o := range slices.Chunk(onions, onion.Size) {
		file = binary.BigEndian.AppendUint32(append(file, o...), summer.Sum(int64(offset), o))
		offset += onion.Size
	}
	return file
}

// decode stops at the first onion that is torn or damaged. So a damaged copy is a prefix of the
// log, as an old one is.
func decode(name string, file []byte) []byte {
	return appendDecoded(make([]byte, 0, len(file)/StoredSize*onion.Size), name, file, 0)
}

// appendDecoded is decode for the part of a file whose onions lie at an offset in their log.
func appendDecoded(data []byte, name string, file []byte, offset int) []byte {
	summer := durable.NewSummer(name)
	for ; len(file) >= StoredSize; file = file[StoredSize:] {
		o := file[:onion.Size]
		if summer.Sum(int64(offset), o) != binary.BigEndian.Uint32(file[onion.Size:]) {
			break
		}
		data = append(data, o...)
		offset += onion.Size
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

// Create starts an empty log, of at most limit onions. It does not wait for the disk. If that fails
// or hangs, the log accepts nothing, but can still be frozen.
func Create(folder durable.Folder, name string, limit int) *Log {
	l := &Log{folder: folder, name: name, limit: limit * onion.Size, state: Whole, digest: sha256.New(), writing: make(chan struct{}, 1)}
	l.writing <- struct{}{}
	go func() {
		l.broken = folder.Write(name, nil)
		<-l.writing
	}()
	return l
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
	l.length = len(l.data)
	l.advance(l.data)
	return l, nil
}

// CatchUp makes a recovered log whole, from the other worker's whole and frozen
// copy, so that the onions survive if that worker fails next. The log stays frozen.
func (l *Log) CatchUp(onions []byte) (err error) {
	data := l.All()
	if !bytes.HasPrefix(data, onions) {
		data = onions
		if err = l.broken; err == nil {
			err = l.folder.Write(l.name, appendEncoded(nil, l.name, onions, 0))
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.data = data
	l.length = len(data)
	l.confirmed = 0
	l.state = Whole
	l.digest.Reset()
	l.advance(onions)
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
		data, from, release := l.borrow()
		defer release()
		if from >= end {
			return nil
		}
		// Each batch that waited would otherwise send the tail the whole backlog again, and in vain.
		if data == nil || l.IsFrozen() {
			return errFrozen
		}

		forwarded := make(chan error)
		go func() { forwarded <- forward(from/onion.Size, data[from:]) }()
		if err := errors.Join(l.sync(data[l.written:]), <-forwarded); err != nil {
			return err
		}
		return l.confirm(data[from:])
	})
}

// borrow returns the onions in memory, which stay there until release is called, and the confirmed length.
func (l *Log) borrow() (data []byte, confirmed int, release func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.memory.Hold()
	return l.data, l.confirmed, l.memory.Release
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

	if l.length+len(onions) > l.expected/16 && cap(l.data) < l.expected {
		l.data = append(arena.Make[byte](l.memory, l.expected)[:0], l.data...)
	}
	l.seen.Reserve(max(cap(l.data), l.length+len(onions)) / onion.Size)

	for o, hash := range l.seen.Hashed(onions, onion.Size) {
		if _, known := l.seen.Find(l.data, o, hash); known {
			continue
		}
		if err := l.extend(onion.Size); err != nil {
			return 0, err
		}
		l.seen.Add(hash, len(l.data)/onion.Size)
		l.data = append(l.data, o...)
	}
	return l.length, nil
}

// extend adds to the log's length, if it may grow by that much. The caller holds l.mu.
func (l *Log) extend(by int) error {
	end := l.length + by
	switch {
	case by%onion.Size != 0:
		return errNotOnions
	case l.frozen:
		return errFrozen
	case end > l.limit || end-l.confirmed > MaxBacklog*onion.Size:
		return errFull
	}
	l.length = end
	return nil
}

// Copy is the tail's side: it syncs the head's onions from an offset on. The
// head may repeat what it has sent before.
func (l *Log) Copy(ctx context.Context, offset int, onions []byte) error {
	return l.exclusively(ctx, func() error {
		unseen, err := l.addUnseen(offset, onions)
		if err != nil {
			return err
		}
		if err := l.sync(unseen); err != nil {
			return err
		}
		return l.confirm(unseen)
	})
}

func (l *Log) addUnseen(offset int, onions []byte) (unseen []byte, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	have := l.length - offset*onion.Size
	if have < 0 {
		return nil, errors.New("the batch would leave a gap")
	}
	unseen = onions[min(have, len(onions)):]
	return unseen, l.extend(len(unseen))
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

// encoded holds buffers for sync.
var encoded = sync.Pool{New: func() any { return new([]byte) }}

// sync writes the onions that follow those written so far.
func (l *Log) sync(onions []byte) error {
	if l.broken == nil && len(onions) > 0 {
		file := encoded.Get().(*[]byte)
		defer encoded.Put(file)
		*file = appendEncoded((*file)[:0], l.name, onions, l.written)
		l.broken = l.folder.Append(l.name, *file)
		l.written += len(onions)
	}
	return l.broken
}

// confirm takes the onions that follow those confirmed so far.
func (l *Log) confirm(onions []byte) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.frozen {
		return errFrozen
	}
	l.advance(onions)
	return nil
}

func (l *Log) advance(confirmed []byte) {
	l.digest.Write(confirmed)
	l.confirmed += len(confirmed)
}

// Expect makes a new head allocate space for n onions in one step, to avoid repeated copying as it grows. The
// allocation waits until a sixteenth of them have arrived, since most logs get none. Close must follow.
func (l *Log) Expect(n int, pool *arena.Pool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expected = min(n*onion.Size, l.limit)
	l.memory = pool.NewArena()
	l.seen.Memory = l.memory
}

// Close freezes the log, and leaves its onions only on disk. What All and Prefix have returned must
// no longer be in use. It may be called again.
func (l *Log) Close() {
	l.mu.Lock()
	l.freeze()
	memory := l.memory
	l.memory = nil
	l.data = nil
	l.mu.Unlock()
	memory.Release()
}

// Recall returns a copy of the first n onions, but for those that it is to skip, if they are in memory.
func (l *Log) Recall(into *arena.Arena, skip, n int) ([]byte, bool) {
	data, _, release := l.borrow()
	defer release()
	if n > len(data)/onion.Size {
		return nil, false
	}
	return append(arena.Make[byte](into, (n-skip)*onion.Size)[:0], data[skip*onion.Size:n*onion.Size]...), true
}

var errTooShort = fmt.Errorf("the intake log is too short: %w", fs.ErrNotExist)

// Read is Recall from the disk. The error wraps fs.ErrNotExist if the file has fewer.
func (l *Log) Read(into *arena.Arena, skip, n int) ([]byte, error) {
	file, err := l.folder.Open(l.name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if int64(n) > file.Size()/StoredSize {
		return nil, errTooShort
	}

	data := arena.Make[byte](into, (n-skip)*onion.Size)[:0]
	buffer := make([]byte, min(n-skip, MaxBatch)*StoredSize)
	for from := skip; from < n; from += MaxBatch {
		to := min(from+MaxBatch, n)
		part := buffer[:(to-from)*StoredSize]
		if got, err := file.ReadAt(part, int64(from)*StoredSize); got < len(part) {
			return nil, err
		}
		data = appendDecoded(data, l.name, part, from*onion.Size)
		if len(data) < (to-skip)*onion.Size {
			return nil, errTooShort
		}
	}
	return data, nil
}

// Prefix returns the first want.Len onions, if that many are in memory and they have the wanted digest.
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

// ConfirmedSource names those onions.
func (l *Log) ConfirmedSource() mix.Source {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.source()
}

// All returns every onion that is in memory, confirmed or not. Its capacity is the space that
// the log has for them, and must not be written.
func (l *Log) All() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.data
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
	l.freeze()
	return Frozen{l.source(), l.state}
}

// IsFrozen reports whether the log will confirm nothing more.
func (l *Log) IsFrozen() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.frozen
}

func (l *Log) freeze() {
	l.frozen = true
	l.seen.Free()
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
