package messenger

// A desk runs a pipeline of four goroutines. The reader fetches every board, the opener tries
// to decrypt every knock, searchLoop finds the pieces of tips, and saveLoop stores both. A gateway can
// time the reader, so the reader never waits for the last two, and waits for the opener only in
// coarse steps. What saveLoop writes depends only on the sizes of the boards, because its
// writes can delay those of the lines.
//
// A very large board goes to the opener in sections, as if each were a board. Only the last section
// counts as having read it.

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// The reader pauses while this much is unopened.
	aheadBoards = 256
	aheadBoxes  = 250_000

	// maxNotes is how many different notes may wait for searchLoop, or for saveLoop. It is enough to fill the
	// inbox and the overflow even if every note that the desk already knows is among them.
	maxNotes = MaxRequests + MaxOverflow + MaxContacts + maxRemoved

	// maxBoxes is how many boxes may wait to be searched for pieces of tips. It is about
	// a day of boards without a flood, and takes 256 MB.
	maxBoxes = 4_000_000
)

// fetched is a board, or a section of one, on its way to the opener.
type fetched struct {
	client.Board
	round    uint64
	contents []client.BoxContent // of the whole board, if this ends it and it has at most maxBoxes
	key      *[32]byte           // nil if it has been erased, or the board has been opened before

	early   bool   // more sections follow, and the fields below are not set
	through uint64 // every board up to this round has been read
	unheld  bool   // searchLoop must not hold it; see rereads
	missed  bool   // this board, or one just before, was no longer kept
	unsure  bool   // the clock may have been ahead, so through may include boards that are unread
}

// size is how many boxes there are to open or to search, counting repeats.
func (f fetched) size() int {
	if len(f.contents) > 0 {
		return f.Total()
	}
	return f.Len()
}

// A foundNote is a note for this desk, and the round of its board.
type foundNote struct {
	note  convo.Note
	round uint64
}

// A summary describes some boards, and has the notes that they held for the desk, each once.
type summary struct {
	count   int // of boards and sections
	boxes   int
	through uint64 // from the last board
	unsure  bool   // likewise
	notes   []foundNote
	seen    map[convo.Note]bool

	missed     bool // a board was no longer kept
	full       bool // a note found no room
	unsearched bool // a board or a piece found no room
}

// addNote adds a note, and reports whether it was new and there was room.
func (s *summary) addNote(found foundNote) bool {
	if s.seen[found.note] {
		return false
	}
	if len(s.notes) == maxNotes {
		s.full = true
		return false
	}

	if s.seen == nil {
		s.seen = map[convo.Note]bool{}
	}
	s.seen[found.note] = true
	s.notes = append(s.notes, found)
	return true
}

// A batch is some boards that have been opened, and have yet to be searched.
type batch struct {
	summary
	searchable int // how many boxes the field boards holds
	boards     []convo.TipBoard
	unheld     map[uint64]bool // the rounds of those that must not be held
	earliest   uint64          // the first round that may have brought new knocks, or zero
}

// A batchBuffer collects a batch until searchLoop takes it. Neither side waits for the other.
type batchBuffer struct {
	limit int // of searchable

	mu sync.Mutex
	batch
}

func (t *batchBuffer) add(f fetched, notes []convo.Note) {
	board := convo.NewTipBoard(f.round, f.contents)

	t.mu.Lock()
	defer t.mu.Unlock()
	t.count++
	t.boxes += f.size()
	if f.Total() > maxBoxes || t.searchable+len(f.contents) > t.limit {
		t.unsearched = true
	} else if len(f.contents) > 0 {
		t.searchable += len(f.contents)
		t.boards = append(t.boards, board)
	}
	if f.key != nil && f.size() > 0 && (t.earliest == 0 || f.round < t.earliest) {
		t.earliest = f.round
	}
	if !f.early {
		t.through = f.through
		t.unsure = f.unsure
		t.missed = t.missed || f.missed
	}
	if t.unheld == nil {
		t.unheld = map[uint64]bool{}
	}
	if f.unheld {
		t.unheld[f.round] = true
	}
	for _, note := range notes {
		t.addNote(foundNote{note, f.round})
	}
}

func (t *batchBuffer) take() (b batch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	b = t.batch
	t.batch = batch{}
	return b
}

func (d *desk) run(r *run) {
	ctx := r.ctx
	var (
		tasks    sync.WaitGroup
		found    = batchBuffer{limit: d.maxWaiting}
		unopened atomic.Int64 // boxes
		queue    = make(chan fetched, aheadBoards)
	)
	defer tasks.Wait()
	defer close(queue)
	tasks.Go(func() {
		for f := range queue {
			var notes []convo.Note
			if ctx.Err() != nil {
				return
			} else if f.key != nil {
				notes = f.Open(*f.key)
				clear(f.key[:])
			}
			found.add(f, notes)
			unopened.Add(-int64(f.size()))
		}
	})
	d.startSearchAndSave(r, &found, &tasks)

	limit := throttle{period: d.m.net.Period()}
	d.read(ctx, client.NewBoards(d.m.net, r.dial), func(f fetched) {
		limit.admit(ctx, f)
		unopened.Add(int64(f.size()))
		queue <- f
		for (len(queue) == aheadBoards || unopened.Load() > aheadBoxes) && sleep(ctx, d.m.net.Period()/100) {
		}
	})
}

// startSearchAndSave starts the last two stages, which end with the run.
func (d *desk) startSearchAndSave(r *run, opened *batchBuffer, tasks *sync.WaitGroup) {
	d.arriving.Store(nil) // an earlier run may have left a list
	s := searcher{desk: d, pace: func() { r.slots.Await(r.ctx) }, watched: d.knocks.arrivingKeys()}
	toSave := make(chan findings)
	tasks.Go(func() { s.searchLoop(r, opened, toSave) })
	tasks.Go(func() { d.saveLoop(r, toSave) })
}

// read fetches the oldest boards first, because they expire first, unless they seem to be gone. A board that cannot be read
// is tried again only while no untried board waits, because each failure can take minutes.
func (d *desk) read(ctx context.Context, boards *client.Boards, emit func(fetched)) {
	n := d.m.net
	next := d.progress.Load().Next
	var due []uint64           // rounds that have ended and are unread; a day's worth at most
	failed := map[uint64]int{} // those of them that have been tried, and how many sections of each were opened
	var edge evictionEdge
	again := newRereads(d.maxHeld)
	for missed := false; ctx.Err() == nil; {
		open := d.m.round()
		oldest := n.RoundAt(d.m.now().Add(-client.BoardsKept))
		if next > open+1 { // the clock was ahead, or is behind
			next = oldest
			due = nil
			clear(failed)
			edge = evictionEdge{}
			again = newRereads(d.maxHeld)
		}
		maps.DeleteFunc(failed, func(round uint64, _ int) bool { return round < oldest })
		had := len(due)
		due = slices.DeleteFunc(due, func(round uint64) bool { return round < oldest })
		missed = again.expire(oldest) || missed || next < oldest || len(due) < had
		for next = max(next, oldest); next < open; next++ {
			due = append(due, next)
		}
		if again.isNext(len(due)) {
			missed = d.reread(ctx, boards, again, slices.Min(append(due, next)), next, missed, emit)
			continue
		}
		if len(due) == 0 {
			sleep(ctx, min(time.Until(n.Deadline(next)), n.Period()))
			continue
		}

		first := edge.choose(due, failed)
		round := due[first]
		f, opened, err := d.fetch(ctx, boards, round, failed[round], emit)
		unsure := !d.m.clockAgrees() // first, in case the clock is set between the two checks
		if next > d.m.round()+1 {
			continue // the clock has been set back, so boards that were skipped may still be kept
		}
		if opened > failed[round] || f.size() > 0 {
			again.opened(round)
		}
		edge.note(round, err, failed)
		due = slices.Delete(due, first, first+1)
		delete(failed, round)
		if err != nil && !errors.Is(err, client.ErrExpired) {
			failed[round] = opened
			due = append(due, round)
			again.turns = rereadsInARow
			if missed { // saveLoop must give up old tips and erase their keys, even if no board ever comes
				emit(fetched{missed: true, unsure: unsure, through: again.through(slices.Min(due))})
				missed = false
			}
			sleep(ctx, n.Period()/4)
			continue
		}
		f.missed = missed || err != nil
		f.unsure = unsure
		f.through = again.through(slices.Min(append(due, next)))
		if round > f.through && len(f.contents) > 0 {
			f.unheld = !again.hold(round, len(f.contents))
		}
		emit(f)
		missed = false
		d.counted.Store(next - uint64(len(due)))
	}
}

// reread fetches the first board of the queue, to be searched for pieces and not opened. unread is the first
// board that has not been read at all, and next is the first that is not due. It takes and returns
// whether a missed board has yet to be reported.
func (d *desk) reread(ctx context.Context, boards *client.Boards, again *rereads, unread, next uint64, missed bool, emit func(fetched)) bool {
	round := again.queue[0]
	f, _, err := d.fetch(ctx, boards, round, math.MaxInt, emit)
	if f.key != nil {
		clear(f.key[:])
		f.key = nil
	}
	f.unsure = !d.m.clockAgrees() // first, in case the clock is set between the two checks
	if next > d.m.round()+1 {
		return missed // the clock has been set back
	}

	expired := errors.Is(err, client.ErrExpired)
	failed := err != nil && !expired
	if failed {
		again.failed()
	} else {
		again.done()
	}
	if !failed || missed {
		f.unheld = true
		f.missed = missed || expired
		f.through = again.through(unread)
		emit(f)
	}
	if failed {
		sleep(ctx, d.m.net.Period()/4)
	}
	return false
}

// An evictionEdge is a binary search for the oldest board that a flood of knocks has left. While one
// gateway does not answer, each evicted board can take over a period to fail. A desk that tried them all in
// order would never reach the rest.
type evictionEdge struct {
	gone uint64 // the latest board that has probably been evicted
	kept uint64 // the search goes on among the boards between gone and this one

	retriedLast bool // see choose
	// again has the failed boards that go back into the search, because a gateway has answered about
	// another failed one. They may all have failed for one reason that has gone, such as a dead link.
	again map[uint64]bool
}

// choose returns the index in due of the board to read next. The boards after one that was kept go before
// the search, because the edge moves on while each of its steps fails. Failed boards that are back in
// the search come next, in the same order. When those are done, the boards before the edge, untried
// ones first, take turns with the failed ones after it.
func (e *evictionEdge) choose(due []uint64, failed map[uint64]int) int {
	var before, within, after, retries []int
	var withinAgain, afterAgain []uint64
	for i, round := range due {
		switch _, tried := failed[round]; {
		case e.again[round] && round > e.gone && round < e.kept:
			withinAgain = append(withinAgain, round)
		case e.again[round] && round > e.gone:
			afterAgain = append(afterAgain, round)
		case tried && round > e.gone:
			retries = append(retries, i)
		case tried:
		case round <= e.gone:
			before = append(before, i)
		case round < e.kept:
			within = append(within, i)
		default:
			after = append(after, i)
		}
	}

	switch {
	case len(after) > 0:
		return after[0]
	case len(within) > 0:
		return within[len(within)/2]
	case len(afterAgain) > 0:
		return slices.Index(due, slices.Min(afterAgain))
	case len(withinAgain) > 0:
		slices.Sort(withinAgain)
		return slices.Index(due, withinAgain[len(withinAgain)/2])
	case len(retries) > 0 && !e.retriedLast:
		e.retriedLast = true
		return retries[0]
	}

	e.retriedLast = false
	if len(before) > 0 {
		return before[0]
	}
	return 0
}

// note takes the result of reading a board, and the boards that had failed before that.
func (e *evictionEdge) note(round uint64, err error, failed map[uint64]int) {
	searching := e.gone < round && round < e.kept
	probablyGone := errors.Is(err, client.ErrProbablyExpired)
	answered := err == nil || probablyGone || errors.Is(err, client.ErrExpired)
	if _, retried := failed[round]; retried && answered && round > e.gone && !e.again[round] {
		e.again = map[uint64]bool{}
		for other := range failed {
			e.again[other] = true
		}
	}
	delete(e.again, round)

	switch {
	case searching && err == nil:
		e.kept = round
	case searching && (probablyGone || errors.Is(err, client.ErrExpired)):
		e.gone = round
	case probablyGone && round > e.gone:
		*e = evictionEdge{gone: round, kept: math.MaxUint64, again: e.again}
	}
}

// fetch reads a board, emits all its sections but the last, and returns that one. It leaves out the
// sections that an earlier attempt has emitted, or a gateway could time their opening again and again.
// It also returns how many have been emitted by now.
func (d *desk) fetch(ctx context.Context, boards *client.Boards, round uint64, emitted int, emit func(fetched)) (fetched, int, error) {
	var contents []client.BoxContent
	collect := func(section client.Board) {
		if section.Total() <= maxBoxes { // a larger board is not searched, and copying it would take gigabytes
			contents = append(slices.Grow(contents, section.Total()-len(contents)), section.Contents()...)
		}
	}

	sections := 0
	last, err := boards.ReadInSections(ctx, round, func(section client.Board) {
		collect(section)
		sections++
		if sections <= emitted {
			return
		}
		if key, kept := d.keys.Load().Key(round); kept {
			emit(fetched{Board: section, round: round, key: &key, early: true})
		}
	})

	f := fetched{round: round}
	if err == nil {
		if key, kept := d.keys.Load().Key(round); kept {
			collect(last)
			f = fetched{Board: last, round: round, contents: contents, key: &key}
		}
	}
	return f, max(emitted, sections), err
}

// A saver is the state of saveLoop.
type saver struct {
	*desk
	pace    func() // waits until work on secrets may start
	reached progress
}

// saveLoop takes the findings in each slot, and keeps retrying them until they are saved.
func (d *desk) saveLoop(r *run, toSave <-chan findings) {
	s := saver{desk: d, pace: func() { r.slots.Await(r.ctx) }, reached: *d.progress.Load()}
	var b findings
	tipsShown := true
	for {
		if b.count == 0 {
			b = <-toSave
		} else {
			r.slots.Next(r.ctx)
		}
		if r.ctx.Err() != nil {
			return
		}

		if b.count > 0 && s.save(b) == nil {
			b = findings{}
			tipsShown = false
		}
		if b.count == 0 {
			tipsShown = tipsShown || d.showTips(s.pace)
		}
		d.showRequests(s.pace) // even if the store is full, because declining requests frees it

		// Boards that are gone need no key, even if they were never read.
		if gone := d.lastGone(); gone > 0 {
			d.eraseKeys(gone) // if this fails, the next iteration tries again
		}
	}
}

// save saves new knocks and pieces, and only then records that their boards were read. After a
// crash in between, the boards are read again and their contents are recognised.
func (s *saver) save(b findings) error {
	fitted := s.addKnocks(b.notes)
	s.pace()
	tips := s.knocks.arriving()
	s.addPieces(tips, b.pieces)

	// These writes would hold an entry for every box. The first may have room for only one.
	if err := s.knocks.save(1 + (min(b.boxes, maxEntries)+entriesPerPart-1)/entriesPerPart); err != nil {
		return err
	}

	// A tip's key is replaced only once its pieces are on the disk. These writes erase keys,
	// and catch up within a few boards if there are too many.
	read := s.lastRead(b.summary)
	s.endTips(tips, max(read, s.lastGone()))
	s.pace()
	s.prune()
	if err := s.knocks.save(1 + min(b.boxes, maxBoxes)/(8*entriesPerPart)); err != nil {
		return err
	}

	if b.missed {
		s.reached.MissedAt = time.Now()
	}
	if b.full || !fitted {
		s.reached.FullAt = time.Now()
	}
	if b.unsearched {
		s.reached.UnsearchedAt = time.Now()
	}
	if err := s.advance(read, &s.reached); err != nil {
		return err
	}

	clear(b.pieces)
	s.pace()
	s.arriving.Store(new(s.knocks.arrivingKeys()))
	s.pace()
	return nil
}

// addKnocks adds the notes that are usable and new to the log, and reports whether all fitted.
func (s *saver) addKnocks(notes []foundNote) (fitted bool) {
	keys := s.keys.Load()
	fitted = true
	for _, found := range notes {
		s.pace()
		note, key, isTip := keys.SplitNote(found.note)
		name, usable := keys.Request(note)
		k := knock{id: s.m.localID(name), kind: plainKnock, round: found.round, note: note, key: key}
		if isTip {
			k.kind = arrivingTip
		}
		if usable && !s.m.known(k.id) {
			fitted = s.knocks.add(k) && fitted
		}
	}
	return fitted
}

func (s *saver) addPieces(tips []knock, pieces map[convo.TipKey][]convo.TipPiece) {
	for some := range slices.Chunk(tips, 100) {
		s.pace()
		for i := range some {
			for _, piece := range pieces[some[i].key] {
				s.knocks.addPiece(some[i].id, piece)
			}
		}
	}
}

// endTips opens the tips that have all their pieces, and gives up those that can get no more.
// Every board up to the given round has been read.
func (s *saver) endTips(tips []knock, through uint64) {
	keys := s.keys.Load()
	defer clear(tips)
	for _, tip := range tips {
		s.pace()
		if !s.knocks.hasAllPieces(tip.id) {
			if through >= tip.round+keys.TipRounds() {
				s.knocks.endTip(tip.id, incompleteTip, convo.TextKey{})
			}
			continue
		}

		k, _ := s.knocks.get(tip.id)
		textKey, err := keys.OpenTip((*convo.TipKey)(&k.key), k.round, k.pieces)
		if err != nil {
			s.knocks.endTip(tip.id, damagedTip, convo.TextKey{})
		} else {
			s.knocks.endTip(tip.id, wholeTip, textKey)
		}
	}
}

// lastGone is the latest round whose board is certainly no longer kept.
func (d *desk) lastGone() uint64 {
	kept := uint64(client.BoardsKept/d.m.net.Period()) + 1
	return max(d.m.over(), kept) - kept
}

// lastRead says how much of the reader's progress is certain. It never goes past a round that is
// over, so neither a wrong clock nor a gateway that calls every board expired can destroy a later
// key. The reader skips the boards that are old by the clock, so that must have been right too.
func (d *desk) lastRead(b summary) uint64 {
	if b.unsure {
		return 0
	}
	return min(b.through, d.m.over())
}

// advance saves the progress, and erases the keys that are no longer needed.
func (d *desk) advance(round uint64, p *progress) error {
	if round > 0 {
		p.Next = round + 1
	}
	if err := d.m.put(boardsRecord, encode(p)); err != nil {
		return err
	}
	d.progress.Store(new(*p))
	return d.eraseKeys(round)
}

func (d *desk) eraseKeys(round uint64) error {
	keys := *d.keys.Load()
	keys.Advance(round)
	if keys == *d.keys.Load() {
		return nil
	}
	if err := d.m.put(deskRecord, encode(keys)); err != nil {
		return err
	}
	d.keys.Store(&keys)
	return nil
}
