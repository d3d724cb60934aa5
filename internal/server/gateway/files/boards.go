package files

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Boards is a local copy of the boards. It must be safe for concurrent use.
type Boards interface {
	// Look says what there is of a round. It does not wait for the board, and starts no work.
	Look(ctx context.Context, round uint64) Sight
	// Page returns a page of a board that was Stored.
	Page(round uint64, page int) (*io.SectionReader, error)
}

// A Sight is what Boards has of a round.
type Sight struct {
	State   State
	Summary board.Summary   // with Stored
	Changed <-chan struct{} // with Coming or Delayed; it is closed when that may have changed
}

// A State is what a reader can expect for a round.
type State int

// The states of a board.
const (
	Unavailable State = iota // the gateway does not know the time, or cannot store boards
	Stored                   // the summary is here, with every page that it lists
	Expired                  // it will never be here, although other gateways may have it
	Coming                   // the round has not ended, or its board is on its way here
	Delayed                  // other gateways probably have it sooner
	Elsewhere                // there is no room for an extra copy, and its homes have it
	Early                    // the round has not opened
)

func (s *Server) serveBoard(w http.ResponseWriter, r *http.Request, round uint64) {
	sight := s.awaitBoard(r.Context(), round)
	// The board may be signed under an edition that came during the wait.
	w.Header().Set(wire.EditionHeader, strconv.Itoa(s.cfg.Net.Newest().Edition))
	if (sight.State == Early || sight.State == Unavailable) && s.cfg.DiskIsFull != nil && s.cfg.DiskIsFull() {
		w.Header().Set(wire.DiskFullHeader, "1")
	}

	switch sight.State {
	case Stored:
		serveFile(w, r, newBoardFile(s.cfg.Boards, sight.Summary))
	case Expired:
		w.WriteHeader(http.StatusGone)
		if s.cfg.Expiry == nil {
			return
		}
		if proof := s.cfg.Expiry(); round < proof.Before {
			w.Write(proof.File())
		}
	case Coming:
		w.WriteHeader(http.StatusAccepted)
	case Delayed, Elsewhere:
		w.WriteHeader(http.StatusNotFound)
	case Early:
		if s.cfg.HasBadFiles != nil && s.cfg.HasBadFiles() {
			w.Header().Set(wire.BadFilesHeader, "1")
		}
		w.WriteHeader(http.StatusTooEarly)
	default:
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// awaitBoard waits a tenth of a period for a board that is Coming, so that its reader hears often
// that the gateway is alive. It waits twice as long for one that is Delayed, whose reader will go elsewhere.
func (s *Server) awaitBoard(ctx context.Context, round uint64) Sight {
	if s.cfg.Boards == nil {
		return Sight{State: Unavailable}
	}
	tenths := time.NewTicker(s.cfg.Net.Period / 10)
	defer tenths.Stop()

	for waited := 0; ; {
		sight := s.cfg.Boards.Look(ctx, round)
		if waits := (sight.State == Coming && waited < 1) || (sight.State == Delayed && waited < 2); !waits {
			return sight
		}
		select {
		case <-sight.Changed:
		case <-tenths.C:
			waited++
		case <-ctx.Done():
			return sight
		}
	}
}

// A boardFile is a board's head and pages, end to end. It holds no box in memory.
type boardFile struct {
	boards  Boards
	summary board.Summary
	starts  []int64 // each page's offset, and then the file's length
}

func newBoardFile(boards Boards, summary board.Summary) *io.SectionReader {
	f := &boardFile{boards: boards, summary: summary, starts: make([]int64, 0, summary.Pages()+1)}
	size := int64(wire.BoardHeadSize(summary))
	for page := range summary.Pages() {
		f.starts = append(f.starts, size)
		size += summary.Boxes(page) * onion.BoxSize
	}
	f.starts = append(f.starts, size)
	return io.NewSectionReader(f, 0, size)
}

// ReadAt is called only within the file's length.
func (f *boardFile) ReadAt(b []byte, offset int64) (n int, err error) {
	if offset < f.starts[0] {
		n = copy(b, wire.BoardHead(f.summary)[offset:])
	}
	for n < len(b) {
		at := offset + int64(n)
		next, _ := slices.BinarySearch(f.starts, at+1)
		page, err := f.boards.Page(f.summary.Round, next-1)
		if err != nil {
			return n, err
		}

		part := b[n:][:min(int64(len(b)-n), f.starts[next]-at)]
		if read, err := page.ReadAt(part, at-f.starts[next-1]); read < len(part) {
			return n, err
		}
		n += len(part)
	}
	return n, nil
}
