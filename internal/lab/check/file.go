package check

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
)

// A record on disk is a folder with one file for each round and writer, so the
// records of many hosts are joined by copying them into one folder. encoding.go has a file's format.

func prefix(round uint64) string { return fmt.Sprintf("round%d.", round) }

// maxOpen is the most files that a Writer holds open. It is more than the rounds
// that a client can still hear of, so a file is seldom opened twice.
const maxOpen = 32

// A Writer adds to a record on disk. It is safe for concurrent use.
type Writer struct {
	dir, name string

	mu     sync.Mutex
	rounds map[uint64]*roundFile
	open   []openFile // oldest first
	err    error
}

type roundFile struct {
	out  *bufio.Writer // nil if the file was closed again
	last image
}

type openFile struct {
	*os.File
	round uint64
}

// NewWriter needs a name that no other writer of the run has.
func NewWriter(dir, name string) *Writer {
	return &Writer{dir: dir, name: name, rounds: map[uint64]*roundFile{}}
}

// Add writes an event. Close reports whether it could.
func (w *Writer) Add(round uint64, e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil && (w.rounds[round] == nil || w.rounds[round].out == nil) {
		w.err = w.openRound(round)
	}
	if w.err != nil {
		return
	}
	file := w.rounds[round]
	_, w.err = file.out.Write(file.last.encode(file.out.AvailableBuffer(), &e))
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
		w.rounds[round] = new(roundFile)
	}
	f, err := os.OpenFile(filepath.Join(w.dir, prefix(round)+w.name), flags, 0o600)
	if err != nil {
		return err
	}
	w.rounds[round].out = bufio.NewWriterSize(f, 64<<10)
	w.open = append(w.open, openFile{f, round})
	return nil
}

func (w *Writer) closeOldest() error {
	f := w.open[0]
	err := errors.Join(w.rounds[f.round].out.Flush(), f.Close())
	w.rounds[f.round].out = nil
	w.open = w.open[1:]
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
	var last image
	for {
		next, err := in.Peek(maxEncoded)
		if err != nil && err != io.EOF {
			return err
		}
		if len(next) == 0 {
			return nil
		}
		length, err := last.decode(next, &e)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		in.Discard(length)
		if !yield(e, nil) {
			return errEnough
		}
	}
}
