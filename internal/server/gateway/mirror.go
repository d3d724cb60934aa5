package gateway

// The mirror copies every board of the last day from the workers to this gateway's
// disk. Only the clock and the ledger drive it: readers look at what it has, and
// cannot make it call anyone.
//
//	watch, one for each round that the ledger may know ─ outcome ─┐
//	copyRecent, for the latest rounds ────────────────────────────┼─ download ─ archive
//	copyOlder, newest first, after a restart or a failure ────────┘
//
// A round that is not in the archive is unknown, never absent. It counts as expired
// only on the workers' word, or once this gateway, as its home, has had to evict it.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// What the mirror may cost the workers. A call brings at most one leaf, so the board
// of 2,000,000 knocks takes 4 s, and a calm day of 60 pages a board takes 6 minutes.
const (
	callsPerSecond = 512 // in each lane
	callBurst      = 64
	maxOlderRounds = 4 // whose outcomes are asked for at one time
	callTimeout    = 5 * time.Second
)

var errStorage = errors.New("could not store a board")

type mirror struct {
	gateway *Gateway
	archive *boardstore.Archive
	recent  lane
	older   lane
	wake    chan struct{} // tells copyRecent of an outcome

	delivering atomic.Int32  // rounds whose replies are on their way to clients
	ended      atomic.Uint64 // the latest round whose outcome has been seen

	mu      sync.Mutex
	missing map[uint64]*missingBoard // every closed round of the last day that is not in the archive
	changed chan struct{}            // closed and replaced when a reader may have its answer
}

// A lane paces calls, and downloads one board at a time. Recent boards have their
// own, so that a day's backlog does not delay them.
type lane struct {
	calls    *rate.Limiter
	download chan struct{} // a semaphore
}

func newLane() lane {
	return lane{calls: rate.NewLimiter(callsPerSecond, callBurst), download: make(chan struct{}, 1)}
}

// A missingBoard is the state of one round's copying. The mirror's lock guards it.
type missingBoard struct {
	end       relay.Ending // its Status is zero while the outcome is unknown
	watched   bool         // watch is waiting for the ledger
	unknown   bool         // the outcome was lost with an earlier ledger, but other gateways may have the board
	busy      bool         // an attempt is under way
	failures  int
	retryAt   time.Time
	firstPage int // where the next attempt begins, modulo the number of pages
}

func newMirror(g *Gateway) *mirror {
	return &mirror{
		gateway: g,
		archive: boardstore.NewArchive(g.Disk, cmp.Or(g.BoardRoom, boardstore.DefaultRoom)),
		recent:  newLane(),
		older:   newLane(),
		wake:    make(chan struct{}, 1),
		missing: map[uint64]*missingBoard{},
		changed: make(chan struct{}),
	}
}

func (m *mirror) openRound() uint64 { return m.gateway.Net.RoundAt(m.gateway.Relay.Now()) }

// firstRecent is the oldest of the rounds that copyRecent is responsible for.
func (m *mirror) firstRecent() uint64 { return max(m.openRound(), board.Recent+1) - board.Recent }

func (m *mirror) isHome(round uint64) bool {
	return slices.Contains(board.Homes(m.gateway.Net.Current(), round), m.gateway.Self)
}

// run keeps the archive complete until ctx ends.
func (m *mirror) run(ctx context.Context) {
	g := m.gateway
	if err := m.archive.Load(); err != nil {
		g.Log.Warn("could not tidy the stored boards", "err", err)
	}
	m.wakeReaders()

	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { m.copyRecent(ctx) })
	tasks.Go(func() { m.copyOlder(ctx) })

	for g.Relay.Agreed(ctx) == nil && ctx.Err() == nil {
		now := g.Relay.Now()
		for _, round := range m.listMissing(now) {
			tasks.Go(func() { m.watch(ctx, round) })
		}

		if err := m.archive.Sweep(g.Net.OldestBoard(now)); err != nil {
			g.Log.Warn("could not remove old boards", "err", err)
		}
		g.Relay.SleepUntil(ctx, g.Net.Deadline(g.Net.RoundAt(now)))
	}
}

// wakeReaders makes the readers that are waiting look again.
func (m *mirror) wakeReaders() {
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.changed)
	m.changed = make(chan struct{})
}

// listMissing brings m.missing up to date, and returns the new rounds that the ledger
// can be asked about.
func (m *mirror) listMissing(now time.Time) (watch []uint64) {
	schedule := m.gateway.Net.Schedule
	oldest := schedule.OldestBoard(now)

	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.missing, func(round uint64, _ *missingBoard) bool { return round < oldest })
	for round := oldest; round < schedule.RoundAt(now); round++ {
		if m.missing[round] != nil || m.archive.Get(round) != nil {
			continue
		}

		// Gateways begin at different pages, or all would ask the same two workers at once.
		b := &missingBoard{watched: round >= schedule.Oldest(now), firstPage: rand.IntN(onion.MaxShards)}
		m.missing[round] = b
		if b.watched {
			watch = append(watch, round)
		}
	}
	return watch
}

// watch waits for the ledger to log a round's outcome. After a long stall,
// copyOlder asks again.
func (m *mirror) watch(ctx context.Context, round uint64) {
	g := m.gateway
	ctx, cancel := g.Relay.Until(ctx, g.Net.Expiry(round))
	defer cancel()
	end, err := g.Relay.End(ctx, round)
	for err != nil && sleep.For(ctx, time.Second) {
		end, err = g.Relay.End(ctx, round)
	}

	if end.Status == wire.Replied && round+1 >= m.openRound() {
		m.awaitReplies(ctx, round)
	}

	m.mu.Lock()
	m.ended.Store(max(m.ended.Load(), round))
	if b := m.missing[round]; b != nil {
		b.watched = false
		if end.Status == wire.Replied || end.Status == wire.Aborted {
			b.end = end
		}
	}
	m.mu.Unlock()

	select {
	case m.wake <- struct{}{}:
	default:
	}
}

// awaitReplies holds all downloads back until this gateway's clients have a round's
// replies, and the other gateways have had time to look up theirs.
// It waits a tenth of a period at most.
func (m *mirror) awaitReplies(ctx context.Context, round uint64) {
	g := m.gateway
	m.delivering.Add(1)
	defer m.delivering.Add(-1)

	ctx, cancel := context.WithTimeout(ctx, g.Net.Period/10)
	defer cancel()
	for sleep.For(ctx, g.Net.Period/30) && g.hasWaiters(round) {
	}
}

// awaitTurn waits until a call may be made. None is made while a round is
// being mixed or its replies are being delivered. A round that has no outcome after
// a third of a period is stalled, and no longer holds the boards back.
func (m *mirror) awaitTurn(ctx context.Context, l lane) error {
	g := m.gateway
	if err := l.calls.Wait(ctx); err != nil {
		return err
	}

	for {
		now := g.Relay.Now()
		last := g.Net.RoundAt(now) - 1
		mixing := m.ended.Load() < last && now.Before(g.Net.Deadline(last).Add(g.Net.Period/3))
		if !mixing && m.delivering.Load() == 0 {
			return nil
		}
		if !sleep.For(ctx, g.Net.Period/100) {
			return ctx.Err()
		}
	}
}

func (m *mirror) copyRecent(ctx context.Context) {
	for ctx.Err() == nil {
		for _, round := range m.due(m.firstRecent(), m.openRound()) {
			m.attempt(ctx, m.recent, round)
		}

		select {
		case <-m.wake:
		case <-time.After(m.gateway.Net.Period / 30):
		case <-ctx.Done():
		}
	}
}

func (m *mirror) copyOlder(ctx context.Context) {
	for sleep.For(ctx, m.gateway.Net.Period/30) {
		var attempts errgroup.Group
		attempts.SetLimit(maxOlderRounds)
		for _, round := range m.due(0, m.firstRecent()) {
			if ctx.Err() != nil {
				break
			}
			attempts.Go(func() error {
				m.attempt(ctx, m.older, round)
				return nil
			})
		}
		attempts.Wait()
	}
}

// due lists the rounds in [from, to) that are worth an attempt now, newest first.
func (m *mirror) due(from, to uint64) (rounds []uint64) {
	now := time.Now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for round, b := range m.missing {
		switch {
		case round < from || round >= to:
		case b.watched || b.end.Status == wire.Expired || now.Before(b.retryAt):
		case b.end.Status == wire.Replied && m.crowdedOut(round):
		default:
			rounds = append(rounds, round)
		}
	}

	slices.Sort(rounds)
	slices.Reverse(rounds)
	return rounds
}

func (m *mirror) crowdedOut(round uint64) bool { return m.archive.CrowdedOut(round, m.isHome(round)) }

// attempt tries once to bring a round into the archive.
func (m *mirror) attempt(ctx context.Context, l lane, round uint64) {
	m.mu.Lock()
	b := m.missing[round]
	if b == nil || b.busy {
		m.mu.Unlock()
		return
	}
	b.busy = true
	state := *b
	m.mu.Unlock()

	err := m.copy(ctx, l, round, &state)
	switch {
	case errors.Is(err, rpc.ErrGone):
		state.end.Status = wire.Expired
	case err != nil:
		state.failures++
		state.retryAt = time.Now().Add(m.gateway.Net.Period / 30 * time.Duration(min(state.failures, 10)))
	}

	state.busy = false
	m.mu.Lock()
	*b = state
	if m.archive.Get(round) != nil {
		delete(m.missing, round)
	}
	m.mu.Unlock()

	// Readers of older boards look again by themselves. A mirror that is catching up
	// would otherwise wake every waiting reader hundreds of times a second.
	if round+netconf.Retention >= m.openRound() {
		m.wakeReaders()
	}

	if errors.Is(err, errStorage) && ctx.Err() == nil {
		m.gateway.Log.Warn("readers must go to other gateways; check this one's disk", "err", err)
		sleep.For(ctx, m.gateway.Net.Period/10) // the next board would fail too
	}
}

// copy finds a round's outcome if it is still unknown, and stores the board. It
// returns rpc.ErrGone if the workers say that they no longer have it.
func (m *mirror) copy(ctx context.Context, l lane, round uint64, b *missingBoard) (err error) {
	if b.end.Status == 0 {
		if b.end, err = m.pastOutcome(ctx, l, round); err != nil {
			return err
		}
	}

	switch b.end.Status {
	case wire.Aborted:
		return storageError(m.archive.PutAborted(round))
	case wire.Replied:
		return m.download(ctx, l, b)
	default:
		b.unknown = true
		return rpc.ErrGone
	}
}

func storageError(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", errStorage, err)
	}
	return nil
}

func (m *mirror) pastOutcome(ctx context.Context, l lane, round uint64) (relay.Ending, error) {
	switch list := m.gateway.committed.Load(); {
	case !list.Covers(round):
		return relay.Ending{}, errors.New("the round is stalled")
	case list.Aborted(round):
		return relay.Ending{Round: round, Status: wire.Aborted}, nil
	}
	if err := m.awaitTurn(ctx, l); err != nil {
		return relay.Ending{}, err
	}

	calling, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.gateway.Relay.End(calling, round)
}

func (m *mirror) download(ctx context.Context, l lane, b *missingBoard) error {
	g := m.gateway
	round := b.end.Round
	pages := board.Pages(g.Net.At(round))
	if b.end.Shards() != pages {
		return errors.New("the round's edition is not known here yet") // part of its board would pass for the whole
	}

	l.download <- struct{}{}
	defer func() { <-l.download }()
	if m.crowdedOut(round) {
		return nil
	}

	first := b.firstPage % pages
	d := m.archive.Download(round, pages, first)
	for i := range pages {
		// If this page fails, the next attempt begins with it, and wastes no transfer.
		b.firstPage = (first + i) % pages
		if err := m.downloadPage(ctx, l, d, b.end, b.firstPage); err != nil {
			d.Abandon()
			return err
		}
	}
	if err := d.Finish(); err != nil {
		d.Abandon()
		return storageError(err)
	}

	lost, err := m.archive.Trim(m.firstRecent(), m.isHome)
	if lost > 0 {
		g.Log.Warn("removed the oldest boards before their day was over; board_mib gives them more room")
	}
	if err != nil {
		g.Log.Warn("could not remove old boards", "err", err)
	}
	return nil
}

func (m *mirror) downloadPage(ctx context.Context, l lane, d *boardstore.Download, end relay.Ending, page int) error {
	limit := board.PageLimit(m.gateway.Net.At(end.Round), page)
	for leaf := 0; ; leaf++ {
		if err := m.awaitTurn(ctx, l); err != nil {
			return err
		}

		calling, cancel := context.WithTimeout(ctx, callTimeout)
		boxes, err := m.gateway.Relay.Leaf(calling, end, page, leaf)
		cancel()
		if err != nil {
			return err
		}
		if len(boxes)%onion.BoxSize != 0 || leaf*board.LeafSize+len(boxes) > limit {
			return errors.New("a worker sent a malformed page")
		}

		if err := d.Add(page, boxes); err != nil {
			return storageError(err)
		}
		if len(boxes) < board.LeafSize {
			return nil
		}
	}
}

// An availability is what a reader can expect for a round.
type availability int

const (
	stored    availability = iota // the archive has the board, or the record of an abort
	expired                       // nobody keeps it any more
	coming                        // the round has not ended, or its board is on its way here
	delayed                       // other gateways probably have it sooner
	elsewhere                     // it was evicted here, and its home gateways may have it
)

// look says what there is of a round, and returns a channel that is closed when that
// may have changed. It starts no work. The gateway's clock must be the position's.
func (m *mirror) look(round uint64) (availability, *boardstore.Copy, <-chan struct{}) {
	g := m.gateway
	m.mu.Lock()
	defer m.mu.Unlock()
	if round < g.Net.OldestBoard(g.Relay.Now()) {
		return expired, nil, nil
	}
	if c := m.archive.Get(round); c != nil {
		return stored, c, nil
	}

	var b missingBoard
	if listed := m.missing[round]; listed != nil {
		b = *listed
	}
	switch {
	case b.unknown && !m.isHome(round):
		return elsewhere, nil, nil
	case b.end.Status == wire.Expired:
		return expired, nil, nil
	case m.crowdedOut(round) && m.isHome(round):
		return expired, nil, nil
	case m.crowdedOut(round):
		return elsewhere, nil, nil
	case b.watched || (round >= m.firstRecent() && b.failures == 0):
		return coming, nil, m.changed
	default:
		return delayed, nil, m.changed
	}
}
