package messenger

// A desk runs a pipeline of three goroutines. The reader fetches every board, the opener tries
// to decrypt every knock, and saveLoop stores the ones that were for this desk. A gateway can
// time the reader, so the reader never waits for saveLoop, and waits for the opener only in
// coarse steps. What saveLoop writes depends only on the sizes of the boards, because its
// writes can delay those of the lines.

import (
	"context"
	"errors"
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

	// maxNotes is how many different notes may wait for saveLoop. It is enough to fill the
	// inbox and the overflow even if every note that the desk already knows is among them.
	maxNotes = MaxRequests + MaxOverflow + MaxContacts + maxRemoved
)

// fetched is a board on its way to the opener.
type fetched struct {
	client.Board
	round   uint64
	through uint64    // every board up to this round has been read
	key     *[32]byte // nil if it has been erased
	missed  bool      // this board, or one just before, was no longer kept
}

// A batch is what some boards held for the desk, each note once.
type batch struct {
	boards       int
	boxes        int
	through      uint64 // from the last board
	knocks       []knock
	seen         map[convo.Note]bool
	missed, full bool
}

// A batchBuffer collects a batch until saveLoop takes it. Neither side waits for the other.
type batchBuffer struct {
	mu sync.Mutex
	batch
}

func (t *batchBuffer) add(f fetched, notes []convo.Note) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.boards = t.boards + 1
	t.boxes += f.Len()
	t.through = f.through
	t.missed = t.missed || f.missed
	if t.seen == nil {
		t.seen = map[convo.Note]bool{}
	}
	for _, note := range notes {
		switch {
		case t.seen[note]:
		case len(t.knocks) < maxNotes:
			t.seen[note] = true
			t.knocks = append(t.knocks, knock{note, f.round})
		default:
			t.full = true
		}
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
		found    batchBuffer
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
			unopened.Add(-int64(f.Len()))
		}
	})
	tasks.Go(func() { d.saveLoop(r, &found) })
	d.read(ctx, client.NewBoards(d.m.net, r.dial), func(f fetched) {
		unopened.Add(int64(f.Len()))
		queue <- f
		for (len(queue) == aheadBoards || unopened.Load() > aheadBoxes) && sleep(ctx, d.m.net.Period()/100) {
		}
	})
}

// read fetches the oldest boards first, because they expire first. A board that cannot be read
// goes to the back of the queue, so that it delays no other.
func (d *desk) read(ctx context.Context, boards *client.Boards, emit func(fetched)) {
	n := d.m.net
	next := d.progress.Load().Next
	var due []uint64 // rounds that have ended and are unread; a day's worth at most
	for missed := false; ctx.Err() == nil; {
		open := d.m.round()
		oldest := n.RoundAt(time.Now().Add(-client.BoardsKept))
		if next > open+1 { // the clock was ahead, or is behind
			next = oldest
			due = nil
		}
		had := len(due)
		due = slices.DeleteFunc(due, func(round uint64) bool { return round < oldest })
		missed = missed || next < oldest || len(due) < had
		for next = max(next, oldest); next < open; next++ {
			due = append(due, next)
		}
		if len(due) == 0 {
			sleep(ctx, min(time.Until(n.Deadline(next)), n.Period()))
			continue
		}
		round := due[0]
		board, err := boards.Read(ctx, round)
		due = due[1:]
		if err != nil && !errors.Is(err, client.ErrExpired) {
			due = append(due, round)
			sleep(ctx, n.Period()/4)
			continue
		}
		f := fetched{round: round, missed: missed || err != nil, through: slices.Min(append(due, next)) - 1}
		if key, kept := d.keys.Load().Key(round); kept {
			f.Board = board
			f.key = &key
		}
		emit(f)
		missed = false
		d.counted.Store(next - uint64(len(due)))
	}
}

// saveLoop saves a batch in each slot, and keeps retrying a batch until it is saved.
func (d *desk) saveLoop(r *run, found *batchBuffer) {
	var b batch
	p := *d.progress.Load()
	kept := uint64(client.BoardsKept/d.m.net.Period()) + 1
	pace := func() { r.slots.Await(r.ctx) }
	for r.slots.Next(r.ctx) {
		if b.boards == 0 {
			b = found.take()
		}
		if b.boards > 0 && d.saveBatch(b, &p, pace) == nil {
			b = batch{}
		}
		d.showRequests(pace)
		// Boards that are gone need no key, even if they were never read.
		if confirmed := d.m.confirmed.Load(); confirmed > kept {
			d.eraseKeys(confirmed - kept) // if this fails, the next iteration tries again
		}
	}
}

// saveBatch saves new knocks, and only then records that their boards were read. After a
// crash in between, the boards are read again and their knocks are recognised.
func (d *desk) saveBatch(b batch, p *progress, pace func()) error {
	defer d.m.notify()
	defer pace()
	fresh := slices.DeleteFunc(slices.Clone(b.knocks), func(k knock) bool {
		pace()
		_, fresh := d.name(k)
		return !fresh
	})
	fitted, err := d.knocks.append(fresh, b.boxes)
	if err != nil {
		return err
	}

	if b.missed {
		p.MissedAt = time.Now()
	}
	if b.full || !fitted {
		p.FullAt = time.Now()
	}
	return d.advance(b.through, p)
}

// name returns a knock's contact ID, and whether the knock is both usable and new.
func (d *desk) name(k knock) (ID, bool) {
	name, ok := d.keys.Load().Request(k.Note)
	id := d.m.localID(name)
	return id, ok && !d.m.known(id)
}

// advance saves the progress, and erases the keys that are no longer needed. It never goes
// past the last confirmed round, so neither a wrong clock nor a gateway that calls every board
// expired can destroy a later key.
func (d *desk) advance(round uint64, p *progress) error {
	round = min(round, d.m.confirmed.Load())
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
