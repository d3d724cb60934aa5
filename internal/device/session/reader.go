package session

import (
	"bytes"
	"context"
	"crypto/sha256"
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
// several gateways' word, and a gateway that stalls keeps the reader for at most two turns, and is then
// avoided (debts.go). What the reader sends depends only on the clock and on what the gateways send,
// for it opens no box.
type Reader struct {
	net  *netconf.Network
	dial func(ctx context.Context, gateway int) (net.Conn, error)

	mu     sync.Mutex
	idle   *link
	expiry *time.Timer // closes idle

	debts debts
}

// A link is a reader's connection.
type link struct {
	net.Conn
	gateway netconf.ID
	dialed  time.Time
}

// NewReader connects to nothing until Read. dial is as in Config.
func NewReader(n *netconf.Network, dial func(ctx context.Context, gateway int) (net.Conn, error)) *Reader {
	r := &Reader{net: n, dial: dial}
	r.debts = debts{tolerated: n.Period, limit: n.Period + r.turn(), forgiven: map[netconf.ID]time.Time{}}
	return r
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
	entries []byte         // of the first summary that was verified
	boxes   []byte         // only those of the pages before next.Page have been checked
	spoiled bool           // some page has been wrong

	runs     []run // who sent the boxes of the page next.Page
	suspects []run // the same, for the last copy of that page that was wrong

	// owed is what this download adds to each gateway's debt. A right board takes credit off that,
	// in proportion to the boxes that each gateway sent, and a wrong page adds penalty.
	owed    map[netconf.ID]time.Duration
	credit  time.Duration
	penalty time.Duration
}

// A run is consecutive boxes of a page that came from one gateway.
type run struct {
	gateway  netconf.ID
	from, to int               // in bytes
	digest   [sha256.Size]byte // set only for a suspect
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

	in := download{next: wire.Fetch{Round: round}, owed: map[netconf.ID]time.Duration{}, credit: r.net.Period, penalty: r.turn()}
	err := r.fetch(ctx, &in)
	// If no gateway could answer, or the desk is still up to date, nobody has held it back.
	if (err == nil || err == ErrExpired) && r.isLate(&in) {
		r.debts.add(in.owed)
	}
	if err != nil {
		return nil, err
	}
	return in.boxes, nil
}

// fetch goes from gateway to gateway until a download is done, or has failed too often.
func (r *Reader) fetch(ctx context.Context, in *download) error {
	round := in.next.Round
	choices := r.serving()
	var s search
	for most := 0; ; most = max(most, len(in.boxes)) {
		began := time.Now()
		gateway, err := r.visit(ctx, r.debts.least(choices, in.owed), in)
		took := time.Since(began)
		in.owed[gateway] += took

		switch {
		case err == nil && in.summary.Size() == 0:
			in.owed[gateway] -= in.credit
			return nil
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case err == ErrExpired && round < r.net.OldestBoard(time.Now()):
			return err
		case err == errMixedPage: // this gateway may be the honest one, so it sends the page again
			choices = []netconf.ID{gateway}
			continue
		case err == ErrExpired:
			s.failures++
			s.expired = append(without(s.expired, gateway), gateway)
			err = errUnconfirmed
		case float64(len(in.boxes)-most) > minRate*took.Seconds():
			s = search{}
		case hungUp(err) && time.Now().Before(r.net.Cutoff(round)):
			s = search{failures: 1} // a crowded gateway ends the connections that are waiting for the round's end
		default:
			s.failures++
		}

		if s.failures > 0 {
			s.asked = append(s.asked, gateway)
		}
		if r.hasExpired(round, s) {
			return ErrExpired
		}
		if s.failures == maxFailures {
			return err
		}

		if err != errUnconfirmed {
			pause := core.Backoff(r.net.Period/60, r.net.Period/5, s.failures, rand.Uint64())
			in.owed[gateway] += pause
			sleep.For(ctx, pause)
		}
		choices = r.nextChoices(in, s, gateway)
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

// nextChoices lists the gateways of which one is tried after a connection to the gateway last has ended.
func (r *Reader) nextChoices(in *download, s search, last netconf.ID) []netconf.ID {
	serving := r.serving()
	if s.failures == 0 { // last made progress, so it is better than a gateway with more debt
		serving = r.debts.least(serving, in.owed)
	}

	round := in.next.Round
	// After a flood of knocks, an old board's home gateways may be the only ones that still have it.
	var homes []netconf.ID
	if len(s.expired) > 0 || (s.failures > 0 && round+board.Recent < r.net.RoundAt(time.Now())) {
		homes = board.Homes(r.net.Current(), round)
	}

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

// try continues a download at one of the given gateways, for as long as one connection lasts.
func (r *Reader) try(ctx context.Context, choices []netconf.ID, in *download) (gateway netconf.ID, err error) {
	l := r.swapIdle(nil)
	if l != nil && r.isLate(in) && time.Since(l.dialed) > r.turn() && len(choices) > 1 {
		choices = without(choices, l.gateway)
	}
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

	// Position 1 may sign a summary again with a new key, but its pages are final.
	if in.entries != nil && !bytes.Equal(in.entries, summary.Entries) {
		return errors.New("position 1 signed two different boards for one round")
	}

	in.summary = &summary
	in.entries = summary.Entries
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

	had := len(in.boxes)
	arrived, err := io.ReadFull(conn, in.boxes[had:had+int(f.Boxes)*onion.BoxSize])
	whole := arrived / onion.BoxSize
	in.boxes = in.boxes[:had+whole*onion.BoxSize]
	in.noteRun(conn.gateway, int(at.Box)*onion.BoxSize, whole*onion.BoxSize)
	at.Box += uint32(whole)

	if err != nil || f.Boxes == board.LeafBoxes {
		return err
	}
	return in.endPage(conn.gateway)
}

func (in *download) noteRun(gateway netconf.ID, from, size int) {
	if last := len(in.runs) - 1; last >= 0 && in.runs[last].gateway == gateway {
		in.runs[last].to += size
	} else if size > 0 {
		in.runs = append(in.runs, run{gateway: gateway, from: from, to: from + size})
	}
}

// endPage checks the page that a gateway has just ended, and discards it if it is wrong.
func (in *download) endPage(gateway netconf.ID) error {
	at := &in.next
	start := len(in.boxes) - int(at.Box)*onion.BoxSize
	page := in.boxes[start:]
	at.Box = 0
	if in.summary.Matches(int(at.Page), page) {
		in.judge(page)
		at.Page++
		return nil
	}

	in.boxes = in.boxes[:start]
	return in.reject(page, gateway)
}

// judge credits the gateways that sent a right page. The page also shows who spoiled an earlier copy.
func (in *download) judge(page []byte) {
	for _, r := range in.runs {
		share := float64(r.to-r.from) / float64(in.summary.Size())
		in.owed[r.gateway] -= time.Duration(share * float64(in.credit))
	}
	for _, r := range in.suspects {
		if sha256.Sum256(page[r.from:r.to]) != r.digest {
			in.owed[r.gateway] += in.penalty
		}
	}
	in.runs = nil
	in.suspects = nil
}

// reject returns the error for a wrong page. If the gateway that ended it sent only part of it, nobody
// can be blamed until the right page has come.
func (in *download) reject(page []byte, gateway netconf.ID) error {
	runs := in.runs
	in.runs = nil
	in.spoiled = true
	if !slices.ContainsFunc(runs, func(r run) bool { return r.gateway != gateway }) {
		in.owed[gateway] += in.penalty
		return errWrongPage
	}

	for i, r := range runs {
		runs[i].digest = sha256.Sum256(page[r.from:r.to])
	}
	in.suspects = runs
	return errMixedPage
}
