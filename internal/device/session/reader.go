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
	turnPeriods = 5                // see turn
	shunPeriods = 120              // see slowest

	// A connection that brings fewer bytes a second than this counts as having gained nothing. It
	// is a fifth of what it takes to keep up with normal boards.
	minRate = 1000
)

var (
	errUnconfirmed = errors.New("a gateway says that the board has expired, but the others have not confirmed that")
	errWrongPage   = errors.New("a gateway sent a page that position 1 did not sign")
	errMixedPage   = errors.New("one of the gateways that sent parts of a page sent a wrong part")
	errSlow        = errors.New("a gateway took too long to send the board")
)

// A Reader fetches boards over TLS, on a connection that it reuses. If that breaks, it resumes
// at another gateway from the knock that it had reached. It is safe for concurrent use.
//
// It believes no single gateway. A board, or the news that a round aborted, must match a summary
// that position 1 has signed, which also limits what the reader holds in memory. An expiry needs
// several gateways' word, and a gateway that stalls keeps the reader for at most two turns. What the
// reader sends depends only on the clock and on what the gateways send, for it opens no box.
type Reader struct {
	net  *netconf.Network
	dial func(ctx context.Context, gateway int) (net.Conn, error)

	mu     sync.Mutex
	idle   *link
	expiry *time.Timer // closes idle
	// slowest is the longest attempt of the last shunPeriods. Its gateway is used only if there is no
	// other choice. In a flood of knocks, a stolen one could otherwise stall at each board whose home it is.
	slowest attempt
}

// An attempt is one gateway's work on one board.
type attempt struct {
	gateway netconf.ID
	took    time.Duration
	ended   time.Time
}

// A link is a reader's connection.
type link struct {
	net.Conn
	gateway netconf.ID
	dialed  time.Time
}

// NewReader connects to nothing until Read. dial is as in Config.
func NewReader(n *netconf.Network, dial func(ctx context.Context, gateway int) (net.Conn, error)) *Reader {
	return &Reader{net: n, dial: dial}
}

// turn is how long one connection may work on one board, and for how long it is given late boards.
// Without the second limit, a gateway that sent each board just in time would keep a desk from
// ever catching up.
func (r *Reader) turn() time.Duration { return readTimeout + turnPeriods*r.net.Period }

// isLate reports whether the reader has fallen behind: the round after this board's has closed too.
// Until then no gateway has cost it anything, so it keeps its connection.
func (r *Reader) isLate(in *download) bool {
	return time.Now().After(r.net.Deadline(in.next.Round + 1))
}

// A download is a board that has been partly read.
type download struct {
	next    wire.Fetch
	summary *board.Summary // nil until it has been verified
	boxes   []byte         // only those of the pages before next.Page have been checked
	source  netconf.ID     // the gateway that sent the latest leaf
	mixed   bool           // another gateway brought part of the page next.Page
	spoiled bool           // some page has been wrong
}

func (in *download) done() bool { return in.summary != nil && int(in.next.Page) == in.summary.Pages() }

// A search is the failed attempts at a board since the last one that gained something.
type search struct {
	failures uint8
	asked    []netconf.ID
	expired  []netconf.ID // those that said "expired"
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
	choices := r.serving()
	var s search
	for most := 0; ; most = max(most, len(in.boxes)) {
		began := time.Now()
		gateway, err := r.visit(ctx, choices, &in)
		switch {
		case err == nil:
			return in.boxes, nil
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err == ErrExpired && round < r.net.OldestBoard(time.Now()):
			return nil, err
		case err == errMixedPage: // this gateway may be the honest one, so it sends the page again
			choices = []netconf.ID{gateway}
			continue
		case err == ErrExpired:
			s.failures++
			s.expired = append(without(s.expired, gateway), gateway)
			err = errUnconfirmed
		case float64(len(in.boxes)-most) > minRate*time.Since(began).Seconds():
			s = search{}
		case hungUp(err) && time.Now().Before(r.net.Cutoff(round)):
			s = search{failures: 1} // a crowded gateway ends the connections that are waiting for the round's end
		default:
			s.failures++
		}

		if !slices.Contains(s.asked, gateway) {
			s.asked = append(s.asked, gateway)
		}
		if r.hasExpired(round, s) {
			return nil, ErrExpired
		}
		if s.failures == maxFailures {
			return nil, err
		}

		choices = r.nextChoices(round, s, gateway)
		if err != errUnconfirmed {
			sleep.For(ctx, core.Backoff(r.net.Period/60, r.net.Period/5, s.failures, rand.Uint64()))
		}
	}
}

// hasExpired reports whether a board that is less than a day old is certainly gone. Each of its two
// home gateways evicts it on its own, so both must say so. They may also have lost it, or have become
// its homes only lately, so other gateways must say so as well. One that hangs up, is silent or cannot be
// reached may have it.
func (r *Reader) hasExpired(round uint64, s search) bool {
	homes := board.Homes(r.net.Current(), round)
	return len(without(homes, s.expired...)) == 0 && len(s.expired) >= min(len(r.serving()), maxFailures)
}

// nextChoices lists the gateways of which one is tried after the gateway last has failed.
func (r *Reader) nextChoices(round uint64, s search, last netconf.ID) []netconf.ID {
	// After a flood of knocks, an old board's home gateways may be the only ones that still have it.
	var homes []netconf.ID
	if len(s.expired) > 0 || (s.failures > 0 && round+board.Recent < r.net.RoundAt(time.Now())) {
		homes = board.Homes(r.net.Current(), round)
	}

	serving := r.serving()
	for _, choices := range [][]netconf.ID{without(homes, s.asked...), without(serving, s.asked...), without(serving, last)} {
		if len(choices) > 0 {
			return choices
		}
	}
	return serving
}

func (r *Reader) serving() []netconf.ID { return r.net.Current().Serving(1, netconf.Gateway) }

func without(gateways []netconf.ID, unwanted ...netconf.ID) []netconf.ID {
	return slices.DeleteFunc(slices.Clone(gateways), func(id netconf.ID) bool { return slices.Contains(unwanted, id) })
}

// hungUp reports whether an error is the end of a connection that had been made.
func hungUp(err error) bool {
	if failed, ok := errors.AsType[*net.OpError](err); ok {
		return (failed.Op == "read" || failed.Op == "write") && !failed.Timeout()
	}
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// visit continues a download at one of the given gateways. That normally ends with its connection. But
// once a page has been wrong, the reader returns to a gateway that hangs up, for as long as it sends
// boxes and its turn lasts. If each page came from many crowded gateways, a stolen one could spoil them all.
func (r *Reader) visit(ctx context.Context, choices []netconf.ID, in *download) (gateway netconf.ID, err error) {
	began := time.Now()
	defer func() {
		if r.isLate(in) {
			r.noteAttempt(attempt{gateway, time.Since(began), time.Now()})
		}
	}()

	had := len(in.boxes)
	gateway, err = r.try(ctx, choices, in)
	turn, cancel := context.WithDeadline(ctx, began.Add(r.turn()))
	defer cancel()
	for in.spoiled && hungUp(err) && len(in.boxes) > had && sleep.For(turn, r.net.Period/60) {
		had = len(in.boxes)
		_, err = r.try(turn, []netconf.ID{gateway}, in)
	}
	return gateway, err
}

// noteAttempt updates r.slowest. It ignores attempts that leave a desk ample time.
func (r *Reader) noteAttempt(a attempt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.took > r.net.Period/3 && (a.took >= r.slowest.took || !r.shuns()) {
		r.slowest = a
	}
}

// shuns reports whether r.slowest still counts. The caller holds r.mu.
func (r *Reader) shuns() bool { return time.Since(r.slowest.ended) < shunPeriods*r.net.Period }

func (r *Reader) withoutSlowest(choices []netconf.ID) []netconf.ID {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(choices) > 1 && r.shuns() {
		return without(choices, r.slowest.gateway)
	}
	return choices
}

// try continues a download at one of the given gateways, for as long as one connection lasts.
func (r *Reader) try(ctx context.Context, choices []netconf.ID, in *download) (gateway netconf.ID, err error) {
	l := r.swapIdle(nil)
	if l != nil && r.isLate(in) && time.Since(l.dialed) > r.turn() && len(choices) > 1 {
		choices = without(choices, l.gateway)
	}
	choices = r.withoutSlowest(choices)
	if l != nil && !slices.Contains(choices, l.gateway) {
		closeSocketOf(l.Conn)
		l = nil
	}
	if l == nil {
		l = &link{gateway: choices[rand.N(len(choices))], dialed: time.Now()}
		dialing, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		if l.Conn, err = r.dial(dialing, l.gateway.Index); err != nil {
			return l.gateway, err
		}
	}

	turn, cancel := context.WithTimeout(ctx, r.turn())
	defer cancel()
	stop := context.AfterFunc(turn, func() { closeSocketOf(l.Conn) })
	err = in.readFrom(l, r.net)
	if err != nil && turn.Err() != nil {
		err = errSlow
	}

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

func (in *download) readFrom(conn *link, n *netconf.Network) error {
	conn.SetWriteDeadline(time.Now().Add(readTimeout))
	if _, err := conn.Write(wire.Append(nil, in.next)); err != nil {
		return err
	}
	if in.next.IsFirst() {
		in.summary = nil
	}

	var editions editionReceiver
	slicesLeft := 2 * wire.MaxSlices // one edition on connecting, and one before the board
	// An honest gateway sends Waiting ten times a period, until the cutoff.
	for idle := 0; !in.done(); {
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
		case wire.Summary:
			if err := in.takeSummary(conn, n, f); err != nil {
				return err
			}
		case wire.Leaf:
			if err := in.takeLeaf(conn, f); err != nil {
				return err
			}
		default:
			return core.ErrProtocol
		}
	}
	return nil
}

// takeSummary reads and verifies a summary, and makes room for its board.
func (in *download) takeSummary(conn io.Reader, n *netconf.Network, f wire.Summary) error {
	if in.summary != nil || f.Round != in.next.Round || f.Pages > onion.MaxShards {
		return core.ErrProtocol
	}
	summary := board.Summary{Round: f.Round, Signature: f.Signature, Entries: make([]byte, int(f.Pages)*board.EntrySize)}
	if _, err := io.ReadFull(conn, summary.Entries); err != nil {
		return err
	}
	if err := summary.Verify(n); err != nil {
		return err
	}

	in.summary = &summary
	in.boxes = slices.Grow(in.boxes, int(summary.Size()))
	return nil
}

// takeLeaf adds a leaf to the download. If the connection breaks, it keeps the boxes that arrived
// whole, because a crowded gateway may end every connection in the middle of a leaf.
func (in *download) takeLeaf(conn *link, f wire.Leaf) error {
	at := &in.next
	switch {
	case f == wire.Leaf{Round: at.Round, Status: wire.Expired}:
		return ErrExpired
	case f.Round != at.Round, f.Status != wire.Replied, in.summary == nil:
		return core.ErrProtocol
	case int64(f.Boxes) != min(in.summary.Boxes(int(at.Page))-int64(at.Box), board.LeafBoxes):
		return core.ErrProtocol
	}

	in.mixed = at.Box > 0 && (in.mixed || in.source != conn.gateway)
	in.source = conn.gateway

	had := len(in.boxes)
	arrived, err := io.ReadFull(conn, in.boxes[had:had+int(f.Boxes)*onion.BoxSize])
	whole := arrived / onion.BoxSize
	in.boxes = in.boxes[:had+whole*onion.BoxSize]
	at.Box += uint32(whole)

	if err != nil || f.Boxes == board.LeafBoxes {
		return err
	}
	return in.endPage()
}

// endPage checks the page that has just arrived, and discards it if it is wrong.
func (in *download) endPage() error {
	at := &in.next
	start := len(in.boxes) - int(at.Box)*onion.BoxSize
	at.Box = 0
	if in.summary.Matches(int(at.Page), in.boxes[start:]) {
		at.Page++
		return nil
	}

	in.boxes = in.boxes[:start]
	in.spoiled = true
	if in.mixed {
		return errMixedPage
	}
	return errWrongPage
}
