package fetch

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// ErrExpired is a board that the network no longer keeps.
var ErrExpired = errors.New("the board of that round is no longer kept")

const (
	maxFailures = 4 // in a row, with nothing gained
	secureEvery = 3 // see download.fruitless
	turnPeriods = 5 // see turn

	// A connection that brings fewer bytes a second than this counts as having gained nothing. It
	// is a fifth of what it takes to keep up with normal boards.
	minRate = 1000
)

var (
	errUnconfirmed = errors.New("a gateway says that the board has expired, but the others have not confirmed that")
	errConfirmed   = errors.New("confirmed without proof")
	errWrongPage   = errors.New("a gateway sent a page that position 1 did not sign")
	errMixedPage   = errors.New("one of the gateways that sent parts of a page sent a wrong part")
	errSurveyEnd   = errors.New("the reader has surveyed a page, and must fetch it again")
	errSectionEnd  = errors.New("the reader has a whole section")
	errSlow        = errors.New("a gateway took too long to send the board")
)

// A Reader fetches boards, on a connection that it reuses. If that breaks, it resumes
// at another gateway from the knock that it had reached. It is safe for concurrent use.
//
// It believes no single gateway. A board, or the news that a round aborted, must match a summary
// that position 1 has signed, which also limits what the reader holds in memory. An expiry needs
// position 1's signature too, or several gateways' word inside TLS. A gateway that stalls, or whoever forges
// its responses, keeps the reader for at most two turns, and is then avoided (debts.go); stay has the one
// exception. What the reader sends depends only on the clock and on what it receives, for it opens no box.
type Reader struct {
	// Follow, if set, learns which gateways are revoked, as a line does, until stop is called. It returns
	// once it has, or has given up. The reader calls it before it takes gateways' word while no line runs.
	Follow func(ctx context.Context) (stop func())

	net           *netconf.Network
	plain, secure Dial

	mu     sync.Mutex
	idle   *link
	expiry *time.Timer // closes idle

	debts debts
	dials dialTimes
}

// NewReader connects to nothing until Read. secure must authenticate the gateway; see TLS.
func NewReader(n *netconf.Network, plain, secure Dial) *Reader {
	r := &Reader{net: n, plain: plain, secure: secure}
	r.debts = debts{tolerated: n.Period, limit: n.Period + r.turn(), forgiven: map[netconf.ID]time.Time{}}
	return r
}

// turn is how long one connection may work on one board, and for how long it is given late boards.
// Without the second limit, a gateway that sent each board just in time would keep a desk from
// ever catching up.
func (r *Reader) turn() time.Duration { return r.dials.limit() + turnPeriods*r.net.Period }

// stay is how long a visit to one gateway may last. That is one turn, unless a page was wrong that came
// from several gateways and took longer than that. Then it is twice the time that the wrong copy took,
// so that an honest gateway on a slow link can send the whole page alone.
func (r *Reader) stay(in *download) time.Duration { return max(r.turn(), in.longStay) }

// isLate reports whether the reader has fallen behind: the round after this board's has closed too.
// Until then no gateway has cost it anything, so it keeps its connection.
func (r *Reader) isLate(in *download) bool {
	return time.Now().After(r.net.Deadline(in.next.Round + 1))
}

// A search is the failed attempts at a board since the last one that gained something.
type search struct {
	failures uint8
	asked    []netconf.ID
	expired  []netconf.ID // those that said "expired"
}

// Read waits for a round to end, and returns all its boxes or an error. An aborted
// round has none. It holds the whole board, however large that is; see ReadInSections.
func (r *Reader) Read(ctx context.Context, round uint64) ([]byte, error) {
	whole, err := r.read(ctx, round, math.MaxUint32, nil)
	return whole.Boxes, err
}

// read gives earlier each section but the last, which it returns. A section has at most limit boxes.
// Once earlier has returned, its section is overwritten.
func (r *Reader) read(ctx context.Context, round uint64, limit int64, earlier func(Section)) (Section, error) {
	if !sleep.Until(ctx, time.Now, r.net.Deadline(round), math.MaxInt64) { // a caller may ask for any future round
		return Section{}, ctx.Err()
	}

	in := download{
		next: place{Round: round}, limit: limit, since: time.Now(),
		owed: map[netconf.ID]time.Duration{}, credit: r.net.Period, turn: r.turn(),
	}
	err := r.fetch(ctx, &in, earlier)
	if err == errConfirmed && r.Follow != nil && !r.net.Told.Followed() {
		stop := r.Follow(ctx)
		err = r.fetch(ctx, &in, earlier)
		stop()
	}
	if err == errConfirmed {
		err = ErrExpired
	}

	// If no gateway could answer, or the desk is still up to date, nobody has held it back.
	if (err == nil || err == ErrExpired) && r.isLate(&in) {
		r.debts.add(in.owed)
	}
	if err != nil {
		return Section{}, err
	}
	return in.takeSection(), nil
}

// fetch goes from gateway to gateway until a download is done, or has failed too often.
func (r *Reader) fetch(ctx context.Context, in *download, earlier func(Section)) error {
	round := in.next.Round
	choices := r.serving()
	var s search
	for most := int64(0); ; most = max(most, in.progress) {
		began := time.Now()
		gateway, err := r.visit(ctx, r.debts.least(choices, in.owed), in)
		took := time.Since(began)
		in.owed[gateway] += took
		in.fruitless++
		if in.progress > most {
			in.fruitless = 0
		}

		switch {
		case err == nil && in.summary.Size() == 0:
			in.owed[gateway] -= in.credit
			return nil
		case err == nil:
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case err == errSurveyEnd:
			s = search{}
		case err == errSectionEnd:
			earlier(in.takeSection())
			s = search{}
		case err == ErrExpired:
			return ErrExpired
		case err == errMixedPage: // this gateway may be the honest one, so it sends the page again
			choices = []netconf.ID{gateway}
			continue
		case err == errUnconfirmed:
			s.failures++
			s.expired = append(without(s.expired, gateway), gateway)
		case float64(in.progress-most) > minRate*took.Seconds():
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
			return errConfirmed
		}
		homesLeft := err == errUnconfirmed && len(without(r.homes(round), s.asked...)) > 0
		if s.failures >= maxFailures && !homesLeft {
			return err
		}

		// A crowded gateway makes a reader that it has displaced wait anyway.
		if displaced := s.failures == 0 && hungUp(err); err != errUnconfirmed && !displaced {
			pause := min(r.net.Period/60<<s.failures, r.net.Period/5)
			pause -= rand.N(pause/4 + 1)
			in.owed[gateway] += pause
			sleep.For(ctx, pause)
		}
		choices = r.nextChoices(in, s, gateway)
	}
}

// homes lists a board's present homes, and those of its own round that still serve. A gateway that an edition
// has added cannot copy a board that the workers no longer have.
func (r *Reader) homes(round uint64) []netconf.ID {
	homes := slices.Concat(board.Homes(r.net.Current(), round), board.Homes(r.net.At(round), round))
	return without(r.serving(), without(r.serving(), homes...)...)
}

// hasExpired reports whether enough gateways have said that a board is gone. Each of its
// homes keeps a copy, so all must say that they have lost it. They may have become
// its homes only lately, so other gateways must say so as well. One that hangs up, is silent or cannot be
// reached may have it. After a week any two are enough, but not one, since the clock may be fast.
func (r *Reader) hasExpired(round uint64, s search) bool {
	if round < r.net.OldestArchived(time.Now()) {
		return len(s.expired) >= min(len(r.serving()), 2)
	}
	return len(without(r.homes(round), s.expired...)) == 0 && len(s.expired) >= min(len(r.serving()), maxFailures)
}

// nextChoices lists the gateways of which one is tried after a connection to the gateway last has ended.
func (r *Reader) nextChoices(in *download, s search, last netconf.ID) []netconf.ID {
	serving := r.serving()
	if s.failures == 0 { // last made progress, so it is better than a gateway with more debt
		serving = r.debts.least(serving, in.owed)
	}

	round := in.next.Round
	// After a flood of knocks, an old board's home gateways and their deputy may be the only ones that still have it.
	var homes []netconf.ID
	if len(s.expired) > 0 || (s.failures > 0 && round+board.Recent < r.net.RoundAt(time.Now())) {
		homes = board.Keepers(r.net.Current(), round)
		homes = slices.Concat(homes, without(r.homes(round), homes...))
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
// once a page has been wrong, the reader returns to a gateway that hangs up, until its turn ends or it has
// sent no box for a period. If each page came from many crowded gateways, a stolen one could spoil them all.
// A leaf that is too slow to finish counts as a hang-up here.
func (r *Reader) visit(ctx context.Context, choices []netconf.ID, in *download) (gateway netconf.ID, err error) {
	turn, cancel := context.WithTimeout(ctx, r.stay(in))
	defer cancel()
	gained := time.Now()
	had := in.progress
	gateway, err = r.try(ctx, choices, in)

	for in.spoiled && (hungUp(err) || errors.Is(err, os.ErrDeadlineExceeded)) {
		if in.progress > had {
			gained = time.Now()
			had = in.progress
		}
		if time.Since(gained) > r.net.Period || !sleep.For(turn, r.net.Period/60) {
			break
		}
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
		l.close()
		l = nil
	}
	if l == nil {
		gateway = choices[rand.N(len(choices))]
		if l, err = r.connect(ctx, in, gateway, in.fruitless%secureEvery == secureEvery-1); err != nil {
			return gateway, err
		}
	}

	gateway = l.gateway
	turn, cancel := context.WithTimeout(ctx, r.stay(in))
	defer cancel()
	if err := r.use(turn, l, in); err != errUnproved {
		return gateway, err
	}
	if l, err = r.connect(turn, in, gateway, true); err != nil {
		return gateway, err
	}
	return gateway, r.use(turn, l, in)
}

func (r *Reader) connect(ctx context.Context, in *download, gateway netconf.ID, secure bool) (*link, error) {
	dial := r.plain
	if secure {
		dial = r.secure
	}
	dialed := time.Now()
	limit := r.dials.limit()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()

	conn, err := dial(ctx, gateway.Index)
	if err != nil {
		r.dials.failed(gateway, time.Since(dialed) >= limit)
		return nil, err
	}
	r.dials.succeeded(gateway, time.Since(dialed))

	// Were a slow proxy held against the gateway, the reader would dial another for each board, and never catch up.
	in.owed[gateway] -= r.dials.common()
	return &link{Conn: plainhttp.New(conn), gateway: gateway, dialed: dialed, secure: secure}, nil
}

// use continues a download on a connection until the turn ends, and then keeps the connection or closes it.
func (r *Reader) use(turn context.Context, l *link, in *download) error {
	stop := context.AfterFunc(turn, l.close)
	err := in.readFrom(l, r.net)
	if err != nil && err != errSectionEnd && turn.Err() != nil {
		err = errSlow
	}

	unwanted := l
	if stop() && (err == nil || err == ErrExpired || err == errUnconfirmed) {
		unwanted = r.swapIdle(l)
	}
	if unwanted != nil {
		unwanted.close()
	}
	return err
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
		r.expiry = time.AfterFunc(2*r.net.Period, l.close)
	}
	return kept
}
