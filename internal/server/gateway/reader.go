package gateway

import (
	"bufio"
	"container/list"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// What readers may cost. Each holds one chunk in memory, however large the board and
// however slowly it reads.
const (
	maxReaders   = 1024
	writeTimeout = 10 * time.Second
	chunkSize    = 8 << 10

	defaultBoardRate = 32_000_000 // bytes a second

	// Requests are rationed apart from bytes, so that asking for nothing uses up no
	// bandwidth. A connection's first request is free: its handshake cost far more.
	fetchesPerSecond = 1024
)

// readers shares the gateway among those who read boards. Bandwidth goes round-robin,
// a chunk at a time, to the readers whose sockets have room; so one that reads
// slowly or not at all takes nothing from the others.
type readers struct {
	bytes   *fairLimiter
	fetches *fairLimiter
	buffers sync.Pool // of *bufio.Writer

	mu sync.Mutex
	// byProgress holds each *reader. At the front is the one that has gone the longest
	// since it arrived or took a whole chunk.
	byProgress list.List
}

func newReaders(bytesPerSecond int) *readers {
	if bytesPerSecond == 0 {
		bytesPerSecond = defaultBoardRate
	}
	return &readers{
		bytes:   newFairLimiter(bytesPerSecond, max(chunkSize, bytesPerSecond/100)),
		fetches: newFairLimiter(fetchesPerSecond, fetchesPerSecond/100),
		buffers: sync.Pool{New: func() any { return bufio.NewWriterSize(nil, chunkSize) }},
	}
}

// A fairLimiter is a token bucket whose callers wait in order of arrival. Only the
// first in the queue reserves tokens. With a bare rate.Limiter everyone would, and
// those who hang up would leave their reservations in front of everyone else.
type fairLimiter struct {
	queue  chan struct{} // a semaphore
	tokens *rate.Limiter
}

func newFairLimiter(perSecond, burst int) *fairLimiter {
	return &fairLimiter{queue: make(chan struct{}, 1), tokens: rate.NewLimiter(rate.Limit(perSecond), burst)}
}

func (l *fairLimiter) wait(ctx context.Context, tokens int) error {
	select {
	case l.queue <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-l.queue }()

	return l.tokens.WaitN(ctx, tokens)
}

// admit always makes room for a new reader, or idle connections could keep desks out.
// It ends the reader that has gone the longest without progress, so a place can be
// held only by really taking bytes. A desk resumes elsewhere, at the box it lacks.
func (all *readers) admit(r *reader) {
	var evicted *reader
	all.mu.Lock()
	r.place = all.byProgress.PushBack(r)
	if all.byProgress.Len() > maxReaders {
		evicted = all.byProgress.Remove(all.byProgress.Front()).(*reader)
	}
	all.mu.Unlock()

	if evicted != nil {
		evicted.stop()
		evicted.close()
	}
}

func (all *readers) progressed(r *reader) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byProgress.MoveToBack(r.place) // this does nothing if r has been evicted
}

func (all *readers) leave(r *reader) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.byProgress.Remove(r.place)
}

// A reader is a connection that began with a Fetch. Its one goroutine reads and
// writes in turn, and at any trouble hangs up.
type reader struct {
	*stream
	ctx   context.Context
	stop  context.CancelFunc
	place *list.Element
}

var errNotHere = errors.New("this gateway does not have the board yet")

// serveReader answers Fetches, of which the first is given, until the connection ends.
func (s *stream) serveReader(f wire.Fetch) {
	g := s.gateway
	if g.mirror == nil {
		return
	}
	s.writing.Wait() // for the greeting

	r := &reader{stream: s}
	r.ctx, r.stop = context.WithCancel(g.ctx)
	defer r.stop()
	g.readers.admit(r)
	defer g.readers.leave(r)

	for {
		if err := r.answer(f); err != nil {
			if err == errNotHere {
				r.sayGoodbye()
			}
			return
		}

		r.conn.SetReadDeadline(time.Now().Add(idlePeriods * g.Net.Period))
		next, _ := wire.Read(r.stream)
		fetch, ok := next.(wire.Fetch)
		if !ok || g.readers.fetches.wait(r.ctx, 1) != nil {
			return
		}
		f = fetch
	}
}

// sayGoodbye ends the connection inside TLS, and gives the reader a moment to hear that. Closing the socket sends
// only a reset. TCP does not repeat one that is lost, and the reader would then wait for its whole timeout.
func (r *reader) sayGoodbye() {
	if secure, ok := r.conn.(*connlimit.Conn); ok && secure.CloseWrite() == nil {
		r.awaitHangUp()
	}
}

// answer serves one Fetch from the mirror, which holds only rounds that have ended.
func (r *reader) answer(f wire.Fetch) error {
	g := r.gateway
	// A desk takes "expired" as final, so it must not come from this machine's own clock.
	agreeing, cancel := context.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	if err := g.Relay.Agreed(agreeing); err != nil {
		return err
	}
	if open := g.Net.RoundAt(g.Relay.Now()); f.Round > open {
		if g.mirror.diskFails(g.Net.Period) { // that board will not come here; the operator's status command relies on this answer
			return r.writeFrame(wire.Waiting{Round: f.Round, State: wire.CutOff})
		}
		return r.writeFrame(wire.Refused{Round: f.Round, Reason: wire.Early, Open: open})
	}

	state, summary, err := r.awaitBoard(f.Round)
	if err != nil {
		return err
	}
	if err := r.describe(); err != nil {
		return err
	}

	switch {
	case state == expired:
		return r.writeFrame(wire.Leaf{Round: f.Round, Status: wire.Expired})
	case !f.IsFirst() && !inRange(f, summary, g.Net.At(f.Round)):
		return wire.ErrMalformed
	default:
		return r.sendBoard(f, summary)
	}
}

// inRange reports whether a board has the page that a Fetch names, and that page could have the box.
func inRange(f wire.Fetch, summary board.Summary, e *netconf.Edition) bool {
	page := int(f.Page)
	return page < summary.Pages() && int64(f.Box) <= max(summary.Boxes(page), int64(board.PageLimit(e, page)/onion.BoxSize))
}

// awaitBoard waits until the mirror says that a round's board is stored or has expired.
func (r *reader) awaitBoard(round uint64) (availability, board.Summary, error) {
	g := r.gateway
	reminders := time.NewTicker(g.Net.Period / 10)
	defer reminders.Stop()

	for reminded := 0; ; {
		state, summary, changed := g.mirror.look(round)
		switch {
		case state == stored || state == expired:
			return state, summary, nil
		case state == elsewhere, state == delayed && reminded >= 2:
			return state, summary, errNotHere
		}

		select {
		case <-changed:
		case <-reminders.C:
			reminded++
			if err := r.writeFrame(g.waiting(round)); err != nil {
				return state, summary, err
			}
		case <-r.ctx.Done():
			return state, summary, r.ctx.Err()
		}
	}
}

// sendBoard sends everything from the box that f names, packed into chunks. A reader that
// asks for a later box than the first already has the summary.
func (r *reader) sendBoard(f wire.Fetch, summary board.Summary) error {
	buffers := &r.gateway.readers.buffers
	out := buffers.Get().(*bufio.Writer)
	out.Reset(chunkWriter{r})
	defer buffers.Put(out)
	defer out.Reset(nil)

	if f.IsFirst() {
		header := wire.Summary{Round: f.Round, Pages: uint16(summary.Pages()), Signature: summary.Signature}
		// In pieces, because a bufio.Writer passes a long write on whole.
		for piece := range slices.Chunk(append(wire.Append(nil, header), summary.Entries...), chunkSize) {
			if _, err := out.Write(piece); err != nil {
				return err
			}
		}
	}

	box := int64(f.Box)
	for page := int(f.Page); page < summary.Pages(); {
		boxes, err := r.gateway.mirror.store.Leaf(f.Round, page, box)
		if err != nil {
			return err
		}
		header := wire.Leaf{Round: f.Round, Status: wire.Replied, Boxes: uint16(boxes.Size() / onion.BoxSize)}
		if _, err := out.Write(wire.Append(nil, header)); err != nil {
			return err
		}
		if _, err := io.Copy(out, boxes); err != nil {
			return err
		}

		box += board.LeafBoxes
		if boxes.Size() < board.LeafSize {
			page++
			box = 0
		}
	}
	return out.Flush()
}

// A chunkWriter writes up to chunkSize bytes to a reader, when its turn comes.
type chunkWriter struct{ reader *reader }

func (w chunkWriter) Write(chunk []byte) (int, error) {
	r := w.reader
	if err := r.gateway.readers.bytes.wait(r.ctx, len(chunk)); err != nil {
		return 0, err
	}
	if err := r.write(chunk); err != nil {
		return 0, err
	}

	if len(chunk) == chunkSize {
		r.gateway.readers.progressed(r)
	}
	return len(chunk), nil
}

func (r *reader) writeFrame(f wire.Frame) error { return r.write(wire.Append(nil, f)) }
