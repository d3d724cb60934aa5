package session

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/app/session/core"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

// ErrExpired is a board that the network no longer keeps.
var ErrExpired = errors.New("the board of that round is no longer kept")

const (
	readTimeout = 20 * time.Second // for a connection, or for one leaf
	maxFailures = 4                // in a row, with nothing gained
)

// A Reader fetches boards over TLS, on a connection that it reuses. If that breaks, it resumes
// at another gateway from the knock that it had reached. A gateway can make it hold no more
// than the largest board that the network allows. It is safe for concurrent use.
type Reader struct {
	net  *netconf.Network
	dial func(ctx context.Context, gateway int) (net.Conn, error)

	mu      sync.Mutex
	gateway int
	idle    net.Conn
	expiry  *time.Timer // closes idle
}

// NewReader connects to nothing until Read. dial is as in Config.
func NewReader(n *netconf.Network, dial func(ctx context.Context, gateway int) (net.Conn, error)) *Reader {
	return &Reader{net: n, dial: dial, gateway: anyOf(n.Current().Serving(1, netconf.Gateway))}
}

// A download is a board that has been partly read.
type download struct {
	next  wire.Fetch
	boxes []byte
}

// Read waits for a round to end, and returns all its boxes or an error. An aborted
// round has none.
func (r *Reader) Read(ctx context.Context, round uint64) ([]byte, error) {
	// Timers stand still while a laptop sleeps.
	for deadline := r.net.Deadline(round); time.Now().Before(deadline); {
		if !sleep.For(ctx, min(time.Until(deadline), maxSleep)) {
			return nil, ctx.Err()
		}
	}
	in := download{next: wire.Fetch{Round: round}}
	unasked := board.Homes(r.net.Current(), round)
	for failures := 0; ; {
		reached := in.next
		err := r.try(ctx, &in)
		switch {
		case err == nil:
			return in.boxes, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, ErrExpired):
			// Each of a board's two home gateways evicts it on its own, so both must agree.
			if round < r.net.OldestBoard(time.Now()) {
				return nil, err
			}
			unasked = r.turnToOtherHome(unasked)
			if len(unasked) == 0 {
				return nil, err
			}
			continue
		}

		switch {
		case in.next != reached:
			failures = 0
		case hungUp(err) && time.Now().Before(r.net.Cutoff(round)):
			// A crowded gateway ends the connections that are waiting for the round's end.
			failures = 1
		default:
			failures++
			r.preferHome(round, failures)
		}
		if failures == maxFailures {
			return nil, err
		}

		sleep.For(ctx, core.Backoff(r.net.Period/60, r.net.Period/5, uint8(failures), rand.Uint64()))
	}
}

// turnToOtherHome follows an answer from one of the given home gateways. It directs the
// next try to another, and returns those that are left. It returns none if the answer
// came from another gateway, which says "expired" only if the workers do.
func (r *Reader) turnToOtherHome(homes []netconf.ID) []netconf.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	left := slices.DeleteFunc(slices.Clone(homes), func(id netconf.ID) bool { return id.Index == r.gateway })
	if len(left) == 0 || len(left) == len(homes) {
		return nil
	}

	r.gateway = left[0].Index
	if r.idle != nil {
		r.expiry.Reset(0)
		r.idle = nil
	}
	return left
}

// hungUp reports whether an error is the end of a connection that had been made.
func hungUp(err error) bool {
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		return failed.Op == "read" || failed.Op == "write"
	}
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// preferHome directs the next tries for an old board to its home gateways, which
// after a flood of knocks may be the only ones that still have it.
func (r *Reader) preferHome(round uint64, failures int) {
	homes := board.Homes(r.net.Current(), round)
	recent := round+board.Recent >= r.net.RoundAt(time.Now())
	if recent || failures > len(homes) {
		return
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	r.gateway = homes[failures-1].Index
}

// try continues a download for as long as one connection lasts.
func (r *Reader) try(ctx context.Context, in *download) (err error) {
	conn, gateway := r.take()
	if conn == nil {
		dialing, cancel := context.WithTimeout(ctx, readTimeout)
		conn, err = r.dial(dialing, gateway)
		cancel()
	}
	if err == nil {
		stop := context.AfterFunc(ctx, func() { closeSocketOf(conn) })
		err = in.readFrom(conn, r.net)
		if stop() && (err == nil || err == ErrExpired) {
			r.keep(conn)
			return err
		}
		closeSocketOf(conn)
	}
	if err != nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.gateway = r.another(gateway)
	}
	return err
}

func anyOf(gateways []netconf.ID) int { return gateways[rand.N(len(gateways))].Index }

func (r *Reader) another(gateway int) int {
	others := slices.DeleteFunc(r.net.Current().Serving(1, netconf.Gateway), func(id netconf.ID) bool { return id.Index == gateway })
	if len(others) == 0 {
		return gateway
	}
	return anyOf(others)
}

func (r *Reader) take() (conn net.Conn, gateway int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle != nil && r.expiry.Stop() {
		conn = r.idle
	}
	r.idle = nil
	if !slices.ContainsFunc(r.net.Current().Serving(1, netconf.Gateway), func(id netconf.ID) bool { return id.Index == r.gateway }) {
		if conn != nil {
			closeSocketOf(conn)
		}
		conn, r.gateway = nil, r.another(r.gateway)
	}
	return conn, r.gateway
}

func (r *Reader) keep(conn net.Conn) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle != nil {
		r.expiry.Reset(0)
	}
	r.idle, r.expiry = conn, time.AfterFunc(2*r.net.Period, func() { closeSocketOf(conn) })
}

func (in *download) readFrom(conn net.Conn, n *netconf.Network) error {
	conn.SetWriteDeadline(time.Now().Add(readTimeout))
	if _, err := conn.Write(wire.Append(nil, in.next)); err != nil {
		return err
	}
	var editions editionReceiver
	slicesLeft := 2 * wire.MaxSlices // one edition on connecting, and one before the board
	// An honest gateway sends Waiting ten times a period, until the cutoff.
	for idle := 0; int(in.next.Page) < board.Pages(n.At(in.next.Round)); {
		conn.SetReadDeadline(time.Now().Add(readTimeout + n.Period/10))
		f, err := wire.Read(conn)
		if err != nil {
			return err
		}
		switch f := f.(type) {
		case wire.Ticket, wire.Announce, wire.Waiting:
			if w, _ := f.(wire.Waiting); w.State == wire.CutOff {
				return core.ErrCutOff
			}
			if idle++; idle > 32 {
				return errors.New("the round has no outcome yet; the network may be stalled")
			}
		case wire.Edition:
			if slicesLeft--; slicesLeft < 0 {
				return core.ErrProtocol
			}
			editions.take(n, f)
		case wire.Refused:
			return fmt.Errorf("%w; is this machine's clock right?", &RefusedError{Refused: f})
		case wire.Leaf:
			if err := in.take(conn, n, f); err != nil {
				return err
			}
		default:
			return core.ErrProtocol
		}
	}
	return nil
}

// take adds a leaf to the download. If the connection breaks, it keeps the boxes that arrived
// whole, because a crowded gateway may end every connection in the middle of a leaf.
func (in *download) take(conn io.Reader, n *netconf.Network, f wire.Leaf) error {
	at := &in.next
	size := int(f.Boxes) * onion.BoxSize
	switch {
	case f.Round != at.Round, size > board.LeafSize, f.Status != wire.Replied && size > 0:
		return core.ErrProtocol
	case f.Status == wire.Expired:
		return ErrExpired
	case f.Status == wire.Aborted && at.Page == 0 && at.Box == 0:
		at.Page = uint16(board.Pages(n.At(at.Round)))
		return nil
	case f.Status != wire.Replied, int(at.Box)*onion.BoxSize+size > board.PageLimit(n.At(at.Round), int(at.Page)):
		return core.ErrProtocol
	}

	had := len(in.boxes)
	grown := slices.Grow(in.boxes, size)[:had+size]
	arrived, err := io.ReadFull(conn, grown[had:])
	whole := arrived / onion.BoxSize
	in.boxes = grown[:had+whole*onion.BoxSize]
	at.Box += uint32(whole)

	if err == nil && size < board.LeafSize {
		at.Page++
		at.Box = 0
	}
	return err
}
