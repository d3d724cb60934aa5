// Package fetchtest gives tests a store of boards in memory, for the gateway's real file server.
package fetchtest

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/server/gateway/files"
)

// Boards is a files.Boards. In the zero value every board is Coming. It is safe for concurrent use.
type Boards struct {
	mu      sync.Mutex
	sights  map[uint64]files.Sight
	pages   map[uint64][][]byte
	changed chan struct{}
}

// Put stores a board. Its pages need not be those that the summary lists, but must have their lengths.
func (b *Boards) Put(summary board.Summary, pages ...[]byte) {
	b.set(summary.Round, files.Sight{State: files.Stored, Summary: summary}, pages)
}

// Set gives a round a state other than Stored.
func (b *Boards) Set(round uint64, state files.State) { b.set(round, files.Sight{State: state}, nil) }

func (b *Boards) set(round uint64, sight files.Sight, pages [][]byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.sights == nil {
		b.sights = map[uint64]files.Sight{}
		b.pages = map[uint64][][]byte{}
	}
	b.sights[round] = sight
	b.pages[round] = pages

	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}

// Look implements files.Boards.
func (b *Boards) Look(_ context.Context, round uint64) files.Sight {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.changed == nil {
		b.changed = make(chan struct{})
	}
	sight, ok := b.sights[round]
	if !ok {
		sight.State = files.Coming
	}
	sight.Changed = b.changed
	return sight
}

// Page implements files.Boards.
func (b *Boards) Page(round uint64, page int) (*io.SectionReader, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if page >= len(b.pages[round]) {
		return nil, fs.ErrNotExist
	}
	boxes := b.pages[round][page]
	return io.NewSectionReader(bytes.NewReader(boxes), 0, int64(len(boxes))), nil
}
