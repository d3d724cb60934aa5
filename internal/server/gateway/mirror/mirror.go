// Package mirror copies every board that is kept from the workers to this gateway's disk. Only
// the clock and the ledger drive it: readers look at what it has, and cannot make it call anyone.
//
// It is one loop. Each step chooses a board, newest first, and adds one file of pages to it. So a
// new board waits for at most one step of a day's backlog, and a failure or a restart loses at
// most one step's work. A board's first step fetches its signed summary (summaries.go), which
// an aborted round also has. A page is stored only if it has the digest that the summary gives.
// In a flood of knocks a board can take longer than a period, and newest first would finish none.
// So a gateway first finishes the boards that are owed: the new ones whose home it is.
//
// A board stays on its keepers (board.Keepers) until it is a week old, and has lapsed on the workers (record.Commits.Lapsed).
// A keeper fetches an older one from the other keepers (peers.go).
// A keeper that is short of room removes the oldest sooner, but none within a day. The other gateways' copies only spread
// the readers' load. A day's flood of knocks would not fit on one disk, so those extra copies have a limited room.
//
// A round that is not in the store is unknown, never absent. It counts as expired here only if it has
// lapsed, or this gateway can no longer find it. Readers ask both homes, and other gateways too.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/gateway/files"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// What the mirror may cost the workers. A call brings at most one leaf, so the board
// of 2,000,000 knocks takes 4 s, and a calm day of 60 pages a board takes 6 minutes.
const (
	callsPerSecond = 512
	callBurst      = 64
	callTimeout    = 5 * time.Second

	stepSize = 1 << 20 // a step ends with the page that brings it to this many bytes

	// An owed board loses its precedence after this many failures, or after netconf.RecentRounds rounds.
	owedFailures = 3

	// goneRetryRounds is how often the workers are asked again for a board that they said they no longer have.
	goneRetryRounds = netconf.RecentRounds
)

var errStorage = errors.New("could not store a board")

// Config is everything that a Mirror touches.
type Config struct {
	Net   *netconf.Network
	Relay *relay.Relay
	// Self is the gateway's name, which decides the boards whose home it is.
	Self netconf.ID
	Disk durable.Folder
	// ExtraRoom, if not zero, is the most bytes of boards whose home is another gateway.
	ExtraRoom int64
	// DiskIsFull, if set, reports whether Disk lacks room for the boards of more uploads. It must not block.
	DiskIsFull func() bool
	// DiskShortage, if set, says how many bytes should be freed, so that old boards never make Disk full.
	DiskShortage func() int64
	// Dial, if set, reaches the other gateways' public ports; see peers.go.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Commits returns the gateway's copy of the ledger's list, which is never nil.
	Commits func() *record.Commits
	Rounds  Rounds
	Log     *slog.Logger
}

// Rounds is what the gateway knows of recent rounds. No method may block.
type Rounds interface {
	// Follow makes the gateway ask the ledger for a round's outcome, unless it has.
	Follow(round uint64)
	// Followed returns the outcome that the gateway has seen, if any. waiting is true while it is still asking.
	Followed(round uint64) (end relay.Ending, waiting bool)
	// HasWaiters reports whether any client has yet to be sent a round's outcome.
	HasWaiters(round uint64) bool
}

// A Mirror is a gateway's copy of the boards. It is safe for concurrent use.
type Mirror struct {
	cfg       Config
	store     *boardstore.Store
	summaries *summaryStore
	calls     *rate.Limiter
	delivered uint64      // the latest round whose replies awaitQuiet has waited for
	newest    uint64      // the latest committed round that a step has worked on
	failing   atomic.Bool // copying that round's board, or the one before, keeps failing
	// cannotStore is set from a write that fails until a board has been stored whole.
	cannotStore atomic.Bool
	storing     durable.Stall
	recovery    recovery
	recovered   atomic.Bool // see Recovering

	mu sync.Mutex
	// missing holds every closed round that has not lapsed, and whose board is not whole here. Only the
	// loop writes to it, so the loop reads it without the lock.
	missing map[uint64]missingBoard
	// final holds those of which nothing more can be fetched, in place of missing. Most of a new gateway's week is here.
	final   map[uint64]missingBoard
	changed chan struct{} // closed and replaced when a reader may have its answer
}

// A missingBoard is the state of one round's copying.
type missingBoard struct {
	// The Status of end is zero until a step has found the outcome. It is Expired if the outcome was
	// lost with an earlier ledger, and other gateways may then still have the board.
	end      relay.Ending
	gone     bool // the workers have said that they no longer have the board
	owed     bool // this gateway is its home, and was running in the period after its deadline
	unread   int  // for how many rounds in a row a file that may hold the board could not be read
	failures int
	retryAt  time.Time
}

// isLost reports whether a board can no longer be fetched, and is not on this disk either. A read error may
// pass, so it leaves that in doubt, but only for a while, because a desk waits for the answer.
func (b missingBoard) isLost() bool {
	inDoubt := b.unread > 0 && b.unread <= netconf.RecentRounds
	return (b.gone || b.end.Status == wire.Expired) && !inDoubt
}

// New returns a Mirror that touches nothing until Run.
func New(cfg Config) *Mirror {
	return &Mirror{
		cfg:       cfg,
		store:     boardstore.New(durable.WithSpares(cfg.Disk)),
		summaries: &summaryStore{net: cfg.Net, disk: cfg.Disk, unreadable: map[string]bool{}, valid: map[uint64]board.Summary{}},
		calls:     rate.NewLimiter(callsPerSecond, callBurst),
		missing:   map[uint64]missingBoard{},
		changed:   make(chan struct{}),
	}
}

func (m *Mirror) openRound() uint64 { return m.cfg.Net.RoundAt(m.cfg.Relay.Now()) }

// firstRecent is the oldest of the rounds that every gateway keeps, and copies before any other.
func (m *Mirror) firstRecent() uint64 { return max(m.openRound(), board.Recent+1) - board.Recent }

// isHome reports whether this gateway is a board's home, or their deputy, in its round's edition or in a later one. A former
// home keeps its copy, because the new ones may be unable to get theirs.
func (m *Mirror) isHome(round uint64) bool {
	return slices.ContainsFunc(m.cfg.Net.Since(round), func(e *netconf.Edition) bool {
		return slices.Contains(board.Keepers(e, round), m.cfg.Self)
	})
}

// isExtra reports whether this gateway may do without its copy of a board.
func (m *Mirror) isExtra(round uint64) bool { return round < m.firstRecent() && !m.isHome(round) }

func (m *Mirror) crowdedOut(round uint64) bool { return m.store.CrowdedOut(round) && m.isExtra(round) }

// lapsed reports whether a round's files must go.
func (m *Mirror) lapsed(round uint64) bool {
	return round < m.cfg.Net.OldestArchived(m.cfg.Relay.Now()) && m.isFinal(round)
}

// mayGo reports whether a round's board may be removed to make room.
func (m *Mirror) mayGo(round uint64) bool {
	return round < m.cfg.Net.OldestBoard(m.cfg.Relay.Now()) && m.isFinal(round)
}

// isFinal reports whether nothing more can be fetched of a round. The summary of an abort is fetched for a day whatever the
// retention, because it shows a desk that it has missed nothing.
func (m *Mirror) isFinal(round uint64) bool {
	list := m.cfg.Commits()
	now := m.cfg.Relay.Now()
	if list.Aborted(round) && round >= m.cfg.Net.OldestBoard(now) {
		return false
	}
	return list.Lapsed(m.cfg.Net, round, now)
}

// storedSummary returns a round's summary, if it is here. One of an abort counts only once the ledger has
// ended the round without a commit. Replicas whose clocks were ahead have signed aborts of rounds that were
// still to come, and a later ledger runs those rounds.
func (m *Mirror) storedSummary(round uint64) (board.Summary, bool) {
	summary, ok := m.summaries.get(round)
	if !ok || summary.Pages() > 0 {
		return summary, ok
	}
	if end, _ := m.cfg.Rounds.Followed(round); end.Status != 0 {
		return summary, end.Status != wire.Replied
	}
	list := m.cfg.Commits()
	return summary, list.Covers(round) && !list.Has(round)
}

// whole reports whether a round's summary and all the pages that it lists are here.
func (m *Mirror) whole(round uint64) (board.Summary, bool) {
	summary, ok := m.storedSummary(round)
	return summary, ok && len(m.store.Missing(round, summary.Pages())) == 0
}

// Run keeps the store complete until ctx ends.
func (m *Mirror) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.cfg.Relay.EachRound(ctx, m.cfg.Net.CheckLinks, m.renewExpiry) })

	for listed := uint64(0); m.cfg.Relay.Agreed(ctx) == nil && ctx.Err() == nil; {
		if open := m.openRound(); open != listed {
			m.listMissing(ctx, open)
			if listed == 0 {
				sleep.For(ctx, m.cfg.Net.Period/100) // or the first board would be the one whose outcome arrives first
			}
			listed = open
		}

		m.awaitQuiet(ctx)
		if round, ok := m.next(); ok {
			m.step(ctx, round)
		} else {
			m.recoverIfIdle(ctx)
			sleep.For(ctx, min(m.cfg.Net.Period/30, m.cfg.Net.Deadline(listed).Sub(m.cfg.Relay.Now())))
		}
	}
}

// renewExpiry has the relay fetch a later signed Expiry, with which a reader needs only one gateway's
// answer for a board that has lapsed.
func (m *Mirror) renewExpiry(ctx context.Context, _ uint64) {
	if next := max(m.cfg.Relay.KnownDenial(0, wire.Expired).Before, 1); m.cfg.Commits().Lapsed(m.cfg.Net, next, m.cfg.Relay.Now()) {
		m.cfg.Relay.Denial(ctx, next, wire.Expired)
	}
}

// listMissing removes the boards that have lapsed, and brings m.missing up to date.
func (m *Mirror) listMissing(ctx context.Context, open uint64) {
	unswept := m.storing.Watch(func() error { return errors.Join(m.store.Sweep(m.lapsed), m.summaries.sweep(m.lapsed)) })
	if unswept != nil {
		m.cfg.Log.Warn("could not remove old boards", "err", unswept)
	}

	// After a start every file is due, and reading them must not hold up the new boards.
	scrubbing, cancel := context.WithTimeout(ctx, m.cfg.Net.Period/6)
	defer cancel()
	scrub := func() error { return errors.Join(m.store.Scrub(scrubbing, open), m.summaries.scrub(open)) }
	if err := m.storing.Watch(scrub); err != nil {
		m.cfg.Log.Warn("a stored board is damaged or cannot be read; check this gateway's disk", "err", err)
	}

	m.trim()

	// After a stall, commits outlast the week.
	oldest := max(m.cfg.Net.OldestArchived(m.cfg.Relay.Now()), 1)
	rounds := slices.Clone(m.cfg.Commits().Before(oldest).Rounds)
	for round := oldest; round < open; round++ {
		rounds = append(rounds, round)
	}

	missing, final := map[uint64]missingBoard{}, map[uint64]missingBoard{}
	for _, round := range rounds {
		if _, whole := m.whole(round); !whole && !m.lapsed(round) {
			b := m.missing[round]
			b.owed = b.owed || (round+1 == open && m.isHome(round))
			b.unread = max(b.unread, m.final[round].unread) + 1
			if unswept == nil && !m.store.Unread(round) {
				b.unread = 0
			}
			if m.isFinal(round) {
				final[round] = missingBoard{gone: true, unread: b.unread}
			} else {
				missing[round] = b
			}
		}
	}
	for round := m.cfg.Net.Oldest(m.cfg.Relay.Now()); round < open; round++ {
		m.cfg.Rounds.Follow(round) // a start or a pause may have left it without anyone to ask for its outcome
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.missing = missing
	m.final = final
	m.wakeReaders()
}

// wakeReaders makes the readers that are waiting look again. The caller holds m.mu.
func (m *Mirror) wakeReaders() {
	close(m.changed)
	m.changed = make(chan struct{})
}

// awaitQuiet waits while the last round is being mixed, or its replies are being delivered. A
// round that has no outcome after a third of a period is stalled, and no longer holds the
// boards back.
func (m *Mirror) awaitQuiet(ctx context.Context) {
	for last := m.openRound() - 1; m.delivered < last; last = m.openRound() - 1 {
		end, waiting := m.cfg.Rounds.Followed(last)
		if waiting {
			stalled := m.cfg.Relay.Now().After(m.cfg.Net.Deadline(last).Add(m.cfg.Net.Period / 3))
			if stalled || !sleep.For(ctx, m.cfg.Net.Period/300) {
				return
			}
			continue
		}

		// The first pause gives the other gateways time to look up their clients' replies.
		for pauses := 0; end.Status == wire.Replied && pauses < 3; pauses++ {
			if !sleep.For(ctx, m.cfg.Net.Period/30) || !m.cfg.Rounds.HasWaiters(last) {
				break
			}
		}
		m.delivered = last
	}
}

// awaitTurn waits until a call may be made.
func (m *Mirror) awaitTurn(ctx context.Context) error {
	err := m.calls.Wait(ctx)
	m.awaitQuiet(ctx)
	return err
}

// next chooses the board for the next step: the oldest that is owed, or else the newest of those
// that have failed least often, so that boards which cannot be had do not hold up the rest.
// Failures do not count against a recent board.
func (m *Mirror) next() (best uint64, ok bool) {
	now := time.Now()
	open := m.openRound()
	recent := m.firstRecent()
	var lowest [2]int64
	for round, b := range m.missing {
		rank := [2]int64{int64(b.failures), -int64(round)}
		switch {
		case b.owed && b.failures < owedFailures && round+netconf.RecentRounds >= open:
			rank = [2]int64{-1, int64(round)}
		case round >= recent:
			rank[0] = 0
		}

		better := !ok || slices.Compare(rank[:], lowest[:]) < 0
		if better && !now.Before(b.retryAt) && m.canProceed(round, b) {
			best = round
			lowest = rank
			ok = true
		}
	}
	return best, ok
}

// canProceed reports whether a step could achieve anything for a board without waiting for its
// round to end.
func (m *Mirror) canProceed(round uint64, b missingBoard) bool {
	switch b.end.Status {
	case wire.Aborted:
		return !b.gone
	case wire.Replied:
		return !m.crowdedOut(round)
	case wire.Expired:
		return false
	default:
		end, _ := m.cfg.Rounds.Followed(round)
		return end.Status != 0 || (m.cfg.Commits().Covers(round) && !m.isFinal(round))
	}
}

// step works on one board, and records how that went.
func (m *Mirror) step(ctx context.Context, round uint64) {
	b := m.missing[round]
	err := m.copy(ctx, round, &b)
	switch {
	case err == nil:
		b.gone = false
	case b.gone || errors.Is(err, rpc.ErrGone):
		// The pages that are here stay, since a worker's disk may come back with the others.
		b.gone = true
		b.failures++
		b.retryAt = time.Now().Add(goneRetryRounds * m.cfg.Net.Period)
	default:
		b.failures++
		b.retryAt = time.Now().Add(m.cfg.Net.Period / 30 * time.Duration(min(b.failures, 10)))
	}

	if b.end.Status == wire.Replied && round >= m.newest {
		m.newest = round
		if err == nil || b.failures >= owedFailures {
			m.failing.Store(err != nil && !b.gone)
		}
	}

	_, whole := m.whole(round)
	m.mu.Lock()
	m.missing[round] = b
	if whole {
		delete(m.missing, round)
		m.cannotStore.Store(false)
	}
	// Readers of older boards look again by themselves. A mirror that is catching up
	// would otherwise wake every waiting reader hundreds of times a second.
	if round+netconf.RecentRounds >= m.openRound() {
		m.wakeReaders()
	}
	m.mu.Unlock()

	if errors.Is(err, errStorage) && ctx.Err() == nil {
		m.cannotStore.Store(true)
		m.cfg.Log.Warn("readers must go to other gateways; check this one's disk", "err", err)
		sleep.For(ctx, m.cfg.Net.Period/10) // the next board would fail too
	}
}

// copy finds a round's outcome if it is still unknown, and stores one file. It returns
// rpc.ErrGone if the workers say that they no longer have the board.
func (m *Mirror) copy(ctx context.Context, round uint64, b *missingBoard) (err error) {
	if b.end.Status == 0 {
		if b.end, err = m.outcome(ctx, round); err != nil {
			return err
		}
	}

	if b.end.Status == wire.Expired || (b.end.Status == wire.Replied && m.crowdedOut(round)) {
		return nil
	}

	summary, err := m.summary(ctx, round)
	if err != nil {
		return err
	}
	if summary.Pages() != b.end.Shards() {
		return errors.New("the replicas gave two different outcomes")
	}

	pages, err := m.download(ctx, b.end, summary)
	if len(pages) > 0 && !errors.Is(err, rpc.ErrGone) {
		err = errors.Join(err, m.put(round, b.end.Shards(), pages))
	}
	return err
}

func (m *Mirror) outcome(ctx context.Context, round uint64) (relay.Ending, error) {
	if end, _ := m.cfg.Rounds.Followed(round); end.Status != 0 {
		return end, nil
	}
	if m.cfg.Commits().Aborted(round) {
		return relay.Ending{Round: round, Status: wire.Aborted}, nil
	}
	if err := m.awaitTurn(ctx); err != nil {
		return relay.Ending{}, err
	}

	calling, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.cfg.Relay.End(calling, round)
}

// summary returns a round's summary, which it first fetches and stores if necessary.
func (m *Mirror) summary(ctx context.Context, round uint64) (board.Summary, error) {
	if summary, ok := m.storedSummary(round); ok {
		return summary, nil
	}
	if err := m.awaitTurn(ctx); err != nil {
		return board.Summary{}, err
	}

	calling, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	summary, err := m.cfg.Relay.Summary(calling, round)
	if err != nil {
		return summary, err
	}
	if err := m.storing.Watch(func() error { return m.summaries.put(summary) }); err != nil {
		return summary, fmt.Errorf("%w: %w", errStorage, err)
	}
	return summary, nil
}

// download fetches a step's worth of a board's missing pages. With an error, it returns
// the pages that came before it.
func (m *Mirror) download(ctx context.Context, end relay.Ending, summary board.Summary) (map[int][]byte, error) {
	// Gateways take the pages in different orders, or all would ask the same two workers at once.
	missing := m.store.Missing(end.Round, end.Shards())
	rand.Shuffle(len(missing), func(i, j int) { missing[i], missing[j] = missing[j], missing[i] })

	pages := map[int][]byte{}
	size := 0
	for _, page := range missing {
		boxes, err := m.cfg.Relay.Page(ctx, end, summary, page, m.awaitTurn)
		if err != nil {
			return pages, err
		}
		pages[page] = boxes
		size += len(boxes)
		if size >= stepSize {
			break
		}
	}
	return pages, nil
}

// DiskFails reports whether writes fail or hang.
func (m *Mirror) DiskFails() bool {
	return m.cannotStore.Load() || m.storing.Exceeds(m.cfg.Net.Period)
}

// Failing reports whether copying the newest board, or the one before, keeps failing.
func (m *Mirror) Failing() bool { return m.failing.Load() }

// put stores pages.
func (m *Mirror) put(round uint64, total int, pages map[int][]byte) error {
	if err := m.storing.Watch(func() error { return m.store.Put(round, total, pages) }); err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}

	m.trim()
	return nil
}

// trim removes the oldest boards if the disk is short of room, and the oldest extra copies if those no longer
// fit. A full disk has room for none.
func (m *Mirror) trim() {
	if err := m.storing.Watch(m.makeRoom); err != nil {
		m.cfg.Log.Warn("could not remove old boards", "err", err)
	}
}

func (m *Mirror) makeRoom() (err error) {
	if m.cfg.DiskShortage != nil {
		shortage := m.cfg.DiskShortage()
		if shortage > 0 {
			m.recovery.shortAt = time.Now()
		}
		err = m.store.Free(shortage, m.mayGo)
	}
	room := m.cfg.ExtraRoom
	if m.cfg.DiskIsFull != nil && m.cfg.DiskIsFull() {
		room = 0
	} else if room == 0 {
		return err
	}
	return errors.Join(err, m.store.Trim(room, m.isExtra))
}

// Look says what there is of a round, as files.Boards requires. It starts no work.
func (m *Mirror) Look(ctx context.Context, round uint64) files.Sight {
	// Desks count on "expired", so it must not come from this machine's own clock.
	agreeing, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	switch {
	case m.cfg.Relay.Agreed(agreeing) != nil:
		return files.Sight{State: files.Unavailable}
	case round <= m.openRound():
	case m.DiskFails(): // that board will not come here; the operator's status command relies on this answer
		return files.Sight{State: files.Unavailable}
	default:
		return files.Sight{State: files.Early}
	}

	m.mu.Lock()
	b, isFinal := m.final[round]
	if !isFinal {
		b = m.missing[round]
	}
	changed := m.changed
	m.mu.Unlock()

	summary, whole := m.whole(round)
	_, waiting := m.cfg.Rounds.Followed(round)
	switch {
	case m.lapsed(round):
		return files.Sight{State: files.Expired}
	case whole:
		return files.Sight{State: files.Stored, Summary: summary}
	case b.isLost():
		return files.Sight{State: files.Expired}
	case m.crowdedOut(round):
		return files.Sight{State: files.Elsewhere}
	case waiting || (round >= m.firstRecent() && b.failures == 0):
		return files.Sight{State: files.Coming, Changed: changed}
	default:
		return files.Sight{State: files.Delayed, Changed: changed}
	}
}

// Page returns a page of a board that is stored.
func (m *Mirror) Page(round uint64, page int) (*io.SectionReader, error) {
	return m.store.Page(round, page)
}
