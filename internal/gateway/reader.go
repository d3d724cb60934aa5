package gateway

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/board"
	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/frame"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/onion"
	"github.com/harborline/deaddrop/internal/relay"
)

// What readers may cost, besides board.Pace. Each holds one leaf in memory and a
// small socket buffer, however large the board and however slowly it reads.
const (
	// One more reader ends the oldest, so that idle ones keep nobody out. A reader
	// goes on elsewhere from the leaf that it had reached.
	maxReaders   = 256
	readerBuffer = 256 << 10
	maxFetches   = 8 // calls to workers at once
)

// A reader is a connection that began with a Fetch. Its one goroutine reads and
// writes in turn, and at any trouble hangs up.
type reader struct {
	*conn
	ctx  context.Context
	stop context.CancelFunc
}

func (c *conn) serveReader(f frame.Fetch) {
	g, r := c.gateway, &reader{conn: c}
	r.ctx, r.stop = context.WithCancel(g.ctx)
	defer r.stop()
	defer g.admitReader(r)()
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		tcp.SetWriteBuffer(readerBuffer)
		tcp.SetLinger(0) // what it has not read goes with the connection
	}
	c.drain()
	for ok := true; ok && r.answer(f) == nil; {
		c.raw.SetReadDeadline(time.Now().Add(idlePeriods * g.Net.Period))
		next, _ := frame.Read(c.raw)
		f, ok = next.(frame.Fetch)
	}
}

func (g *Gateway) admitReader(r *reader) (leave func()) {
	var out *reader
	g.mu.Lock()
	if g.readers = append(g.readers, r); len(g.readers) > maxReaders {
		out = g.readers[0]
		g.readers = slices.Delete(g.readers, 0, 1)
	}
	g.mu.Unlock()
	if out != nil {
		out.stop()
		out.close()
	}
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.readers = slices.DeleteFunc(g.readers, func(other *reader) bool { return other == r })
	}
}

// answer gives out no box before it has seen the round's committed outcome.
func (r *reader) answer(f frame.Fetch) error {
	g := r.gateway
	if int(f.Page) >= board.Pages(g.Net.At(f.Round)) || int64(f.Leaf)*board.LeafSize > int64(board.PageLimit(g.Net.At(f.Round), int(f.Page))) {
		return frame.ErrMalformed
	}
	if err := g.pace.Wait(r.ctx, 0); err != nil {
		return err
	}
	// A desk takes "expired" as final, so it must not come from this machine's own clock.
	agreeing, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	defer cancel()
	if err := g.Relay.Agreed(agreeing); err != nil {
		return err
	}
	if open := g.Net.RoundAt(g.Relay.Now()); f.Round > open {
		return r.write(frame.Refused{Round: f.Round, Reason: frame.Early, Open: open}, nil)
	}
	end, err := r.end(f.Round)
	if err == nil {
		err = r.describe()
	}
	if err != nil {
		return err
	}
	if end.Status == frame.Replied && end.Shards() != board.Pages(g.Net.At(f.Round)) {
		return errors.New("the round's edition is not known here yet") // part of its board would pass for the whole
	}
	for page, leaf := int(f.Page), int(f.Leaf); end.Status == frame.Replied; {
		boxes, err := fetch(r, func(ctx context.Context) ([]byte, error) { return g.Relay.Leaf(ctx, end, page, leaf) })
		if errors.Is(err, link.ErrGone) {
			end.Status = frame.Expired
			break
		}
		if err = errors.Join(err, g.pace.Wait(r.ctx, len(boxes))); err == nil {
			err = r.write(frame.Leaf{Round: f.Round, Status: frame.Replied, Boxes: uint16(len(boxes) / onion.BoxSize)}, boxes)
		}
		if leaf++; len(boxes) < board.LeafSize {
			page, leaf = page+1, 0
		}
		if err != nil || page == end.Shards() {
			return err
		}
	}
	return r.write(frame.Leaf{Round: f.Round, Status: end.Status}, nil)
}

// end waits for a round's outcome. Readers share the payer's one call to the
// ledger, and let the replies go out first.
func (r *reader) end(round uint64) (relay.Ending, error) {
	g, now := r.gateway, r.gateway.Relay.Now()
	if round < g.Net.OldestBoard(now) {
		return relay.Ending{Round: round, Status: frame.Expired}, nil
	}
	if round >= g.Net.Oldest(now) {
		p := g.payerFor(round)
		for known := false; !known; {
			select {
			case <-p.known:
				known = true
			case <-time.After(g.Net.Period / 10):
				if err := r.write(frame.Waiting{Round: round, State: frame.State(g.state.Load())}, nil); err != nil {
					return relay.Ending{}, err
				}
			case <-r.ctx.Done():
				return relay.Ending{}, r.ctx.Err()
			}
		}
		if status := p.end.Status; status == frame.Replied || status == frame.Aborted {
			if now.Before(g.Net.Cutoff(round)) {
				clerk.Sleep(r.ctx, time.Until(p.ended.Add(g.Net.Period/30)))
			}
			return p.end, nil
		}
	}
	return fetch(r, func(ctx context.Context) (relay.Ending, error) { return g.Relay.PastEnd(ctx, round) })
}

// fetch makes a call to the workers when its turn comes.
func fetch[T any](r *reader, call func(context.Context) (T, error)) (v T, err error) {
	select {
	case r.gateway.fetches <- struct{}{}:
		defer func() { <-r.gateway.fetches }()
	case <-r.ctx.Done():
		return v, r.ctx.Err()
	}
	ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	defer cancel()
	return call(ctx)
}

func (r *reader) write(f frame.Frame, boxes []byte) error {
	err := r.writeBytes(frame.Append(nil, f))
	if err == nil && len(boxes) > 0 {
		_, err = r.raw.Write(boxes)
	}
	return err
}

func (r *reader) writeBytes(b []byte) error {
	r.raw.SetWriteDeadline(time.Now().Add(writeTimeout))
	_, err := r.raw.Write(b)
	return err
}
