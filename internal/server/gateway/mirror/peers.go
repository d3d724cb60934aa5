package mirror

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/plainhttp"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Gateways keep a board for longer than the workers do. So a keeper that lacks one which the workers cannot supply
// reads it from the board's other keepers, as any reader would. It stores only what matches position 1's signed summary.
// It does so only between a round's replies and the next one's uploads, when the links are idle. If late rounds leave
// no such time, a gateway that is not ready yet takes as long after every second round's replies.

const (
	// deniedRetryRounds is how often a board is asked for again if no keeper had it. They may have been recovering it too.
	deniedRetryRounds = 120
	// fruitlessPasses is for how long keepers that fail, or boards that nobody has, keep this gateway from being ready.
	fruitlessPasses = 3
)

var errDenied = errors.New("the gateway does not have the board")

// recovery is the state of that work. Only the mirror's loop uses it.
type recovery struct {
	due       map[uint64]uint64 // by round that has been asked for: the open round in which to ask again
	passed    uint64            // the round that was open in the last pass, or the one before the first chance of a pass
	fruitless int               // how many passes in a row have stored nothing, counting one that is running
	shortAt   time.Time         // when the disk was last short of room
}

// Recovering reports whether the other keepers may still have boards that this gateway has lacked since its start.
func (m *Mirror) Recovering() bool { return m.cfg.Dial != nil && !m.recovered.Load() }

// recoverIfIdle makes at most one pass in a period. The loop calls it when the workers have nothing to give.
func (m *Mirror) recoverIfIdle(ctx context.Context) {
	open := m.openRound()
	list := m.cfg.Commits()
	if m.cfg.Dial == nil || m.recovery.passed == open || !list.Covers(m.firstRecent()-1) {
		return
	}
	if m.Recovering() && len(m.wanted(open)) == 0 {
		m.recovered.Store(true)
	}

	now := m.cfg.Relay.Now()
	begins, ends := record.Lull(m.cfg.Net, open)
	m.recovery.passed = cmp.Or(m.recovery.passed, open-1)
	if m.Recovering() && open > m.recovery.passed+1 && !now.Before(ends) {
		ends = now.Add(min(ends.Sub(begins), m.cfg.Net.Deadline(open).Sub(now)))
	}
	_, mixing := m.cfg.Rounds.Followed(open - 1)
	if now.Before(begins) || !now.Before(ends) || (mixing && !list.HasStalled(open)) {
		return
	}

	lull, cancel := context.WithTimeout(ctx, ends.Sub(now))
	defer cancel()
	m.recovery.passed = open
	m.recovery.fruitless++
	allAnswered := m.recoverSome(lull, open, m.wanted(open))
	if m.recovery.fruitless >= fruitlessPasses || (m.recovery.fruitless > 0 && allAnswered) {
		m.recovered.Store(true)
	}
}

// wanted lists the boards to ask for, first those that have waited longest, and of those the newest.
func (m *Mirror) wanted(open uint64) (rounds []uint64) {
	// A board that was removed to make room must not come back.
	isShort := time.Since(m.recovery.shortAt) < netconf.BoardsKept
	due := map[uint64]uint64{}
	for _, boards := range []map[uint64]missingBoard{m.missing, m.final} {
		for round, b := range boards {
			if m.lapsed(round) || (isShort && m.mayGo(round)) || !m.isHome(round) {
				continue
			}
			if _, whole := m.whole(round); !whole && (b.isLost() || m.isFinal(round)) {
				due[round] = m.recovery.due[round]
			}
		}
	}
	m.recovery.due = due

	for round := range due {
		if due[round] <= open {
			rounds = append(rounds, round)
		}
	}
	slices.SortFunc(rounds, func(a, b uint64) int { return cmp.Or(cmp.Compare(due[a], due[b]), cmp.Compare(b, a)) })
	return rounds
}

// recoverSome asks for boards until ctx ends, which also closes its connections. A gateway that fails is not asked again in this pass.
func (m *Mirror) recoverSome(ctx context.Context, open uint64, rounds []uint64) (allAnswered bool) {
	conns := map[netconf.ID]*plainhttp.Conn{}
	failed := map[netconf.ID]bool{}

	for _, round := range rounds {
		retry := uint64(deniedRetryRounds)
		for _, id := range m.otherKeepers(round) {
			var err error
			if conns[id] == nil && !failed[id] {
				conns[id], err = m.dial(ctx, id)
			}
			if err == nil && !failed[id] {
				if err = m.readBoard(conns[id], round); err == nil {
					break
				}
			}
			if ctx.Err() != nil {
				return false
			}
			if !errors.Is(err, errDenied) {
				failed[id] = true
				retry = 1
			}
		}
		m.recovery.due[round] = open + retry
	}
	return len(failed) == 0
}

// otherKeepers lists the gateways that keep a board by its round's edition or a later one, and that are still listed.
func (m *Mirror) otherKeepers(round uint64) (ids []netconf.ID) {
	for _, e := range m.cfg.Net.Since(round) {
		for _, id := range board.Keepers(e, round) {
			if _, listed := m.cfg.Net.Node(id); listed && id != m.cfg.Self && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// peerTimeout limits a dial, and the wait for a response or for a leaf, so that a silent gateway leaves time for the others.
func (m *Mirror) peerTimeout() time.Duration { return m.cfg.Net.Period / 30 }

// dial returns a connection that is closed when ctx ends.
func (m *Mirror) dial(ctx context.Context, id netconf.ID) (*plainhttp.Conn, error) {
	dialing, cancel := context.WithTimeout(ctx, m.peerTimeout())
	defer cancel()
	node, _ := m.cfg.Net.Node(id)
	conn, err := m.cfg.Dial(dialing, "tcp", node.Address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return plainhttp.New(conn), nil
}

// readBoard reads a board's file from the first part that is missing here, and stores the missing parts.
func (m *Mirror) readBoard(conn *plainhttp.Conn, round uint64) error {
	var first int
	var offset int64
	summary, hasSummary := m.storedSummary(round)
	if hasSummary {
		offset = int64(wire.BoardHeadSize(summary))
		for missing := m.store.Missing(round, summary.Pages()); len(missing) > 0 && first < missing[0]; first++ {
			offset += summary.Boxes(first) * onion.BoxSize
		}
		offset-- // an empty range would be refused, and the missing pages may be empty
	}

	conn.SetDeadline(time.Now().Add(m.peerTimeout()))
	if _, err := conn.Write(plainhttp.Request(wire.BoardPath(round), offset)); err != nil {
		return err
	}
	r, err := conn.Response()
	if err != nil {
		return err
	}
	if r.StatusCode != http.StatusOK && r.StatusCode != http.StatusPartialContent {
		_, err := plainhttp.Body(r, wire.ExpirySize)
		if err == nil && r.StatusCode == http.StatusGone {
			return errDenied
		}
		return fmt.Errorf("the response has HTTP status %d", r.StatusCode)
	}

	read := func(size int64) (b []byte, err error) {
		b = make([]byte, size)
		for leaf := range slices.Chunk(b, board.LeafSize) {
			conn.SetDeadline(time.Now().Add(m.peerTimeout()))
			if _, err = io.ReadFull(r.Body, leaf); err != nil {
				break
			}
		}
		return b, err
	}
	if hasSummary {
		_, err = read(1)
	} else {
		summary, err = m.readSummary(read, round)
	}
	if err != nil {
		return err
	}
	return m.readPages(read, summary, first)
}

func (m *Mirror) readSummary(read func(int64) ([]byte, error), round uint64) (summary board.Summary, err error) {
	b, err := read(2)
	if err == nil {
		b, err = read(int64(min(len(summary.Signature)+int(binary.BigEndian.Uint16(b))*board.EntrySize, board.MaxSummary)))
	}
	if err == nil {
		summary, err = board.ParseSummary(m.cfg.Net, round, b)
	}
	if err == nil {
		m.recovery.fruitless = 0
		err = m.storing.Watch(func() error { return m.summaries.put(summary) })
	}
	return summary, err
}

// readPages reads a board's pages from the given one to the last. It stores what came before an error too.
func (m *Mirror) readPages(read func(int64) ([]byte, error), summary board.Summary, first int) (err error) {
	missing := m.store.Missing(summary.Round, summary.Pages())
	pages := map[int][]byte{}
	size := 0
	for page := first; page < summary.Pages() && err == nil; page++ {
		var boxes []byte
		boxes, err = read(summary.Boxes(page) * onion.BoxSize)
		if err == nil && !summary.Matches(page, boxes) {
			err = errors.New("a page does not match its summary")
		}
		if err == nil && slices.Contains(missing, page) {
			pages[page] = boxes
			size += len(boxes)
		}

		isLast := err != nil || page+1 == summary.Pages()
		if len(pages) > 0 && (isLast || size >= stepSize) {
			m.recovery.fruitless = 0
			err = errors.Join(err, m.put(summary.Round, summary.Pages(), pages))
			pages = map[int][]byte{}
			size = 0
		}
	}
	return err
}
