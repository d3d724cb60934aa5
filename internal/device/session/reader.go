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

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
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

	mu     sync.Mutex
	idle   *link
	expiry *time.Timer // closes idle
}

// A link is a reader's connection.
type link struct {
	net.Conn
	gateway netconf.ID
}

// NewReader connects to nothing until Read. dial is as in Config.
func NewReader(n *netconf.Network, dial func(ctx context.Context, gateway int) (net.Conn, error)) *Reader {
	return &Reader{net: n, dial: dial}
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
	homes := board.Homes(r.net.Current(), round)
	unasked := slices.Clone(homes)
	choices := r.serving()
	for failures := uint8(0); ; {
		reached := in.next
		gateway, err := r.try(ctx, choices, &in)
		switch {
		case err == nil:
			return in.boxes, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, ErrExpired):
			// Each of a board's two home gateways evicts it on its own, so both must agree.
			// Any other gateway says "expired" only if the workers do.
			if round < r.net.OldestBoard(time.Now()) || len(unasked) == 1 || !slices.Contains(unasked, gateway) {
				return nil, err
			}
			unasked = without(unasked, gateway)
			choices = unasked
			continue
		}

		choices = without(r.serving(), gateway)
		switch {
		case in.next != reached:
			failures = 0
		case hungUp(err) && time.Now().Before(r.net.Cutoff(round)):
			failures = 1 // a crowded gateway ends the connections that are waiting for the round's end
		default:
			failures++
			// After a flood of knocks, an old board's home gateways may be the only ones that still have it.
			if round+board.Recent < r.net.RoundAt(time.Now()) && int(failures) <= len(homes) {
				choices = homes[failures-1:][:1]
			}
		}
		if failures == maxFailures {
			return nil, err
		}
		sleep.For(ctx, core.Backoff(r.net.Period/60, r.net.Period/5, failures, rand.Uint64()))
	}
}

func (r *Reader) serving() []netconf.ID { return r.net.Current().Serving(1, netconf.Gateway) }

// without leaves a gateway out of a list, unless it is the only one.
func without(gateways []netconf.ID, gateway netconf.ID) []netconf.ID {
	if len(gateways) == 1 {
		return gateways
	}
	return slices.DeleteFunc(slices.Clone(gateways), func(id netconf.ID) bool { return id == gateway })
}

// hungUp reports whether an error is the end of a connection that had been made.
func hungUp(err error) bool {
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		return failed.Op == "read" || failed.Op == "write"
	}
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// try continues a download at one of the given gateways, for as long as one connection lasts.
func (r *Reader) try(ctx context.Context, choices []netconf.ID, in *download) (gateway netconf.ID, err error) {
	l := r.swapIdle(nil)
	if l != nil && !slices.Contains(choices, l.gateway) {
		closeSocketOf(l.Conn)
		l = nil
	}
	if l == nil {
		l = &link{gateway: choices[rand.N(len(choices))]}
		dialing, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if l.Conn, err = r.dial(dialing, l.gateway.Index); err != nil {
			return l.gateway, err
		}
	}

	stop := context.AfterFunc(ctx, func() { closeSocketOf(l.Conn) })
	err = in.readFrom(l, r.net)
	unwanted := l
	if stop() && (err == nil || err == ErrExpired) {
		unwanted = r.swapIdle(l)
	}
	if unwanted != nil {
		closeSocketOf(unwanted.Conn)
	}
	return l.gateway, err
}

// swapIdle keeps a connection, or none, for two periods. It returns the one that was being kept.
func (r *Reader) swapIdle(l *link) (kept *link) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.idle != nil && r.expiry.Stop() {
		kept = r.idle
	}
	r.idle = l
	if l != nil {
		r.expiry = time.AfterFunc(2*r.net.Period, func() { closeSocketOf(l.Conn) })
	}
	return kept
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
