package check

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A record on disk is a folder with one file for each round and writer, so the
// records of many hosts are joined by copying them into one folder. An event is
// a header, then the mailbox or the sealed reply, and then the body, if its kind has them.
const headerSize = 18

func prefix(round uint64) string { return fmt.Sprintf("round%d.", round) }

// tail lists the fields that follow the header.
func (e *Event) tail() (first, body []byte) {
	switch e.Kind {
	case Built:
		return e.Mailbox[:], e.Body[:]
	case Outcome, Delivered:
		return e.Sealed[:], e.Body[:]
	case BoardRead, Posted:
		return nil, e.Body[:]
	}
	return nil, nil
}

// maxOpen is the most files that a Writer holds open. It is more than the rounds
// that a client can still hear of, so a file is seldom opened twice.
const maxOpen = 32

// A Writer adds to a record on disk. It is safe for concurrent use.
type Writer struct {
	dir, name string

	mu     sync.Mutex
	rounds map[uint64]*bufio.Writer // nil for a file that was closed again
	open   []openFile               // oldest first
	err    error
}

type openFile struct {
	*os.File
	round uint64
}

// NewWriter needs a name that no other writer of the run has.
func NewWriter(dir, name string) *Writer {
	return &Writer{dir: dir, name: name, rounds: map[uint64]*bufio.Writer{}}
}

// Add writes an event. Close reports whether it could.
func (w *Writer) Add(round uint64, e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil && w.rounds[round] == nil {
		w.err = w.openRound(round)
	}
	if w.err != nil {
		return
	}
	out := w.rounds[round]
	b := append(out.AvailableBuffer(), byte(e.Kind), byte(e.Status))
	b = binary.BigEndian.AppendUint16(b, e.Gateway)
	b = binary.BigEndian.AppendUint32(b, e.Client)
	b = binary.BigEndian.AppendUint64(b, uint64(e.At))
	b = append(b, byte(e.Reason), byte(e.Marks))
	first, body := e.tail()
	_, w.err = out.Write(append(append(b, first...), body...))
}

func (w *Writer) openRound(round uint64) error {
	if len(w.open) == maxOpen {
		if err := w.closeOldest(); err != nil {
			return err
		}
	}
	flags := os.O_WRONLY | os.O_APPEND
	if _, made := w.rounds[round]; !made {
		flags |= os.O_CREATE | os.O_EXCL
	}
	f, err := os.OpenFile(filepath.Join(w.dir, prefix(round)+w.name), flags, 0o600)
	if err != nil {
		return err
	}
	w.rounds[round], w.open = bufio.NewWriterSize(f, 64<<10), append(w.open, openFile{f, round})
	return nil
}

func (w *Writer) closeOldest() error {
	f := w.open[0]
	err := errors.Join(w.rounds[f.round].Flush(), f.Close())
	w.rounds[f.round], w.open = nil, w.open[1:]
	return err
}

// Close returns nil only if every event reached its file.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	err := w.err
	for len(w.open) > 0 {
		err = errors.Join(err, w.closeOldest())
	}
	w.err = os.ErrClosed
	if err != nil {
		return fmt.Errorf("write the record: %w", err)
	}
	return nil
}

// Dir is the record that writers left in a folder.
func Dir(dir string) Record {
	return func(round uint64) iter.Seq2[Event, error] {
		return func(yield func(Event, error) bool) {
			entries, err := os.ReadDir(dir)
			for i := 0; err == nil && i < len(entries); i++ {
				if name := entries[i].Name(); strings.HasPrefix(name, prefix(round)) {
					err = readFile(filepath.Join(dir, name), yield)
				}
			}
			if err != nil && err != errEnough {
				yield(Event{}, err)
			}
		}
	}
}

var errEnough = errors.New("the reader has had enough")

func readFile(path string, yield func(Event, error) bool) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	in := bufio.NewReaderSize(f, 64<<10)
	var e Event
	var h [headerSize]byte
	for {
		_, err := io.ReadFull(in, h[:])
		if err == io.EOF {
			return nil
		}
		be := binary.BigEndian
		e = Event{Kind: Kind(h[0]), Status: wire.Status(h[1]), Gateway: be.Uint16(h[2:]), Client: be.Uint32(h[4:]), At: int64(be.Uint64(h[8:]))}
		e.Reason, e.Marks = wire.Reason(h[16]), Marks(h[17])
		first, body := e.tail()
		for _, field := range [][]byte{first, body} {
			if err == nil {
				_, err = io.ReadFull(in, field)
			}
		}
		if err != nil {
			return fmt.Errorf("%s is cut short: %w", path, err)
		}
		if !yield(e, nil) {
			return errEnough
		}
	}
}
