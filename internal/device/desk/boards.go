package desk

// A desk runs a pipeline of three goroutines:
//
//	the reader   fetches every board, oldest first unless some fail (backlog.go)
//	the opener   tries to decrypt every box, and writes the result to the spool
//	the filer    moves knocks and the pieces of tips from the spool to the store (filer.go)
//
// A gateway can time the reader. So the reader waits for the opener only in coarse steps, and for the
// filer, whose work depends on secrets, only once the spool is full. What the opener and the filer write
// depends only on the sizes of the boards, because their writes can delay those of the lines.
//
// A very large board goes through in sections, as if each were a board.

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/device/spool"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// The reader pauses while this much is unopened.
	aheadBoards = 256
	aheadBoxes  = 250_000

	// maxSpool is the size at which the reader stops. It is about two weeks of boards without a flood.
	maxSpool = 8 << 30

	// freshFor is how many rounds after it was made a desk may first start, without looking at any earlier board.
	freshFor = 20
)

// A span is the rounds from First to Last. The zero value is empty.
type span struct{ First, Last uint64 }

// join returns the smallest span that covers both.
func (s span) join(other span) span {
	if s == (span{}) {
		return other
	}
	if other == (span{}) {
		return s
	}
	return span{min(s.First, other.First), max(s.Last, other.Last)}
}

func (s span) has(round uint64) bool { return s != (span{}) && s.First <= round && round <= s.Last }

// within returns the part of a span that is inside another.
func (s span) within(other span) span {
	s = span{max(s.First, other.First), min(s.Last, other.Last)}
	if s.First > s.Last {
		return span{}
	}
	return s
}

// A Reach says how far the reader has come.
type Reach struct {
	Through uint64 // every board up to this round has been read, or is gone
	tried   uint64 // every board up to this round has been asked for
	unsure  bool   // the clock may have been ahead, so Through may include boards that are unread
	missed  span   // boards that were gone before they were read
}

// Fetched is what the reader hands to the opener: a section of a board, its reach, or both.
type Fetched struct {
	client.Board
	Round   uint64
	hasRead bool   // Board is set
	Reach   *Reach // nil if more sections follow
}

// An OpenedBoard is what the spool holds for a board, or for one section.
type OpenedBoard struct {
	Knocks   []client.OpenedKnock
	Contents []client.BoxContent // of every box, sorted
}

const spooledKnockSize = 1 + client.NoteSize

// Encode leaves room for a knock in every box, so the length shows only the number of boxes.
func (b OpenedBoard) Encode() []byte {
	if len(b.Contents) == 0 {
		return nil
	}

	data := make([]byte, 0, 4+len(b.Contents)*(len(client.BoxContent{})+spooledKnockSize))
	data = binary.BigEndian.AppendUint32(data, uint32(len(b.Knocks)))
	for i := range b.Contents {
		data = append(data, b.Contents[i][:]...)
	}
	for _, k := range b.Knocks {
		data, _ = binary.Append(data, binary.BigEndian, k.Paid) // it has a fixed size
		data = append(data, k.Note[:]...)
	}
	return data[:cap(data)]
}

// decodeBoard takes only what Encode has made, which the spool has authenticated.
func decodeBoard(data []byte) (b OpenedBoard) {
	if len(data) == 0 {
		return b
	}

	b.Knocks = make([]client.OpenedKnock, binary.BigEndian.Uint32(data))
	data = data[4:]
	b.Contents = make([]client.BoxContent, len(data)/(len(client.BoxContent{})+spooledKnockSize))
	for i := range b.Contents {
		data = data[copy(b.Contents[i][:], data):]
	}
	for i := range b.Knocks {
		b.Knocks[i] = client.OpenedKnock{Paid: data[0] != 0, Note: convo.Note(data[1:])}
		data = data[spooledKnockSize:]
	}
	return b
}

// Run reads the boards through dial, and saves the sources in turn, until ctx ends. Its work on secrets starts only when the slots allow.
// It starts the pipeline again whenever the filer has found a damaged file, so that the reader
// fetches that board again.
func (d *Desk) Run(ctx context.Context, slots quiet.Slots, dial quiet.DialFunc) {
	var tending sync.WaitGroup
	defer tending.Wait()
	tending.Go(func() { d.keepTending(ctx, slots) })
	tending.Go(func() { d.keepFinishingSpoolKey(ctx, func() { slots.Await(ctx) }) })

	for ctx.Err() == nil {
		waiting, err := d.OpenSpool()
		d.spoolFails.Store(err != nil)
		if err == nil {
			d.runPipeline(ctx, slots, dial, waiting)
			waiting.Close()
		}
		sleep.For(ctx, d.Network.Period())
	}
}

// OpenSpool opens the folder in which boards wait for the filer.
func (d *Desk) OpenSpool() (*spool.Spool, error) {
	return spool.Open(d.Folder, d.spoolKeys, d.progress.Load().Filed.firstUnused())
}

func (d *Desk) runPipeline(running context.Context, slots quiet.Slots, dial quiet.DialFunc, waiting *spool.Spool) {
	ctx, stop := context.WithCancel(running)
	defer stop()
	var (
		err      error // the filer's
		tasks    sync.WaitGroup
		unopened atomic.Int64 // boxes
		queue    = make(chan Fetched, aheadBoards)
		filer    = d.NewFiler(waiting, func() { slots.Await(running) })
	)

	tasks.Go(func() {
		defer stop()
		err = filer.run(ctx, slots)
	})
	tasks.Go(func() {
		for f := range queue {
			if d.open(ctx, f, waiting) && f.Reach != nil {
				filer.Report(*f.Reach)
			}
			unopened.Add(-int64(f.Len()))
		}
	})
	tasks.Go(func() { d.readAgain(ctx, client.NewBoards(d.Network, dial), filer.again) })
	d.Read(ctx, client.NewBoards(d.Network, dial), waiting, func(f Fetched) {
		unopened.Add(int64(f.Len()))
		queue <- f
		for (len(queue) == aheadBoards || unopened.Load() > aheadBoxes) && sleep.For(ctx, d.Network.Period()/100) {
		}
	})

	close(queue)
	tasks.Wait()
	if errors.Is(err, spool.ErrDamaged) {
		filer.discardDamaged(running)
	}
}

// open opens a section and spools it. It keeps trying, and reports false only if ctx has ended.
func (d *Desk) open(ctx context.Context, f Fetched, waiting *spool.Spool) bool {
	if !f.hasRead || ctx.Err() != nil {
		return ctx.Err() == nil
	}

	b := OpenedBoard{Contents: f.Contents()}
	convo.SortBoxes(b.Contents) // here, because the filer may not work for so long at a time
	if key, kept := d.keys.Load().Key(f.Round); kept {
		b.Knocks = f.OpenPriced(key)
		clear(key[:])
	} else if f.Reach != nil && f.Round >= d.progress.Load().Next { // it has waited a day for the disk
		f.Reach.missed = f.Reach.missed.join(span{f.Round, f.Round})
	}
	data := b.Encode()
	defer clear(data)
	clear(b.Knocks)

	for {
		err := waiting.Add(f.Round, f.Reach != nil, data)
		d.spoolFails.Store(err != nil)
		if err == nil || !sleep.For(ctx, d.Network.Period()/4) {
			return err == nil
		}
	}
}

// firstToRead returns the round at which the reader starts. Until a desk has read a board, only the clock that made
// it says when that was. If that clock may have been set since, the desk reads at least the last day's boards.
func (d *Desk) firstToRead() uint64 {
	p, open := d.progress.Load(), d.Clock.Round()
	fresh := d.Clock.TimerStart().Ran < d.Network.Period() && open <= p.Created+freshFor
	unproved := p.Next > open+1 && p.Next > d.Clock.LastEnded()+1
	if unproved || (p.Next == p.Created && !fresh) {
		return min(p.Next, d.Network.RoundAt(d.Clock.Now().Add(-client.BoardsKept)))
	}
	return p.Next
}

// Read fetches boards until ctx ends, and emits them. A board can take minutes to fail, so after a
// failure it spends as long again searching for boards that do come.
func (d *Desk) Read(ctx context.Context, boards *client.Boards, waiting *spool.Spool, emit func(Fetched)) {
	n := d.Network
	b := newBacklog(d.firstToRead(), waiting.Entries())
	report := func(f Fetched, unsure bool) {
		missed := b.missed.within(span{d.progress.Load().Next, b.missed.Last})
		if unsure { // the rest may only look old, so it waits until the clock is confirmed
			missed = missed.within(span{0, d.lastGone()})
		} else {
			b.missed = span{}
		}
		f.Reach = &Reach{Through: max(b.firstUnread(), 1) - 1, tried: max(b.firstUntried(), 1) - 1, unsure: unsure, missed: missed}
		emit(f)
	}

	var searchUntil time.Time
	latest := b.next // the latest round that the clock has shown
	for ctx.Err() == nil {
		unsure := !d.Clock.Agrees()
		open := d.Clock.Round()
		if latest > open+1 { // the clock has been set back, so boards that were skipped may still be kept
			b = newBacklog(d.firstToRead(), waiting.Entries())
			latest = open
		}
		latest = max(latest, open)
		b.expire(d.oldestWanted())
		d.counted.Store(b.next - b.size())
		full := waiting.Size() >= d.Limits.Spool
		d.spoolFull.Store(full)           // here too, because the filer may be busy for long
		if full || b.missed != (span{}) { // the filer must empty the spool and erase keys, even if no board comes
			report(Fetched{}, unsure || !d.Clock.Agrees())
		}

		began := time.Now()
		searching := began.Before(searchUntil)
		round, due := b.choose(open, searching)
		if full { // but the spool cannot empty while the board before all of its own is unread
			round = b.firstUnread()
			due = round < open && round <= d.progress.Load().Next
		}
		if !due {
			sleep.Until(ctx, d.Clock.Now, n.Deadline(open), n.Period())
			continue
		}

		f, err := b.fetch(ctx, boards, round, emit)
		unsure = !d.Clock.Agrees() // first, in case the clock is set between the two checks
		if latest > d.Clock.Round()+1 {
			continue
		}
		b.note(round, err)
		if err == nil {
			report(f, unsure)
		} else if !errors.Is(err, client.ErrExpired) {
			sleep.For(ctx, n.Period()/4)
			if !searching {
				searchUntil = time.Now().Add(time.Since(began))
			}
		}
	}
}

// fetch reads a board, emits all its sections but the last, and returns that one. It leaves out the
// sections that an earlier attempt has emitted, or a gateway could time their opening again and again.
func (b *backlog) fetch(ctx context.Context, boards *client.Boards, round uint64, emit func(Fetched)) (Fetched, error) {
	sections := 0
	last, err := boards.ReadInSections(ctx, round, func(section client.Board) {
		sections++
		if sections > b.sections[round] {
			b.sections[round] = sections
			emit(Fetched{Board: section, Round: round, hasRead: true})
		}
	})
	return Fetched{Board: last, Round: round, hasRead: true}, err
}
