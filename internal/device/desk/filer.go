package desk

// The filer has one rule: a board leaves the spool only when its knocks, and those of every earlier
// board, are in the store, and it has been searched for the pieces of all their tips. So a slow search,
// a failing disk, a withheld board and a full log all have the same effect, which is that boards wait.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/device/spool"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// The log takes an unpaid knock while it has fewer than unpaidRoom sources, and drops it otherwise.
	// It takes a paid one while it has fewer than paidRoom, and otherwise that waits in the spool.
	unpaidRoom = MaxRequests + MaxOverflow
	paidRoom   = unpaidRoom + 9*MaxRequests

	// maxEntries is the most that the log can hold: a knock and its pieces for each source.
	maxEntries = paidRoom * (1 + knocklog.MaxPieces)

	// maxUnpaidNotes is how many different unpaid notes are examined between two saves. It is enough to fill
	// the log even if every note that the desk already knows is among them.
	maxUnpaidNotes = unpaidRoom + maxKnown
)

// A cursor is a place among the knocks of the spool, in the order in which they were spooled.
type cursor struct {
	Entry uint64 // a spool.Entry's number
	Knock int
}

// firstUnused is the lowest number for a new entry, all of which must come after the cursor.
func (c cursor) firstUnused() uint64 { return c.Entry + uint64(min(c.Knock, 1)) }

// A Filer is the last stage of the pipeline.
type Filer struct {
	*Desk
	spool *spool.Spool
	pace  func() // waits until work on secrets may start

	newsMu sync.Mutex
	news   *Reach // from the opener; nil once it has been taken

	again  chan rereading // from readAgain
	reread *rereading     // taken from there, and not searched yet

	reach    Reach
	reached  Progress // ahead of desk.progress until it is saved
	shownAll bool     // the inbox has every tip and post that has been filed
	searched map[spool.Entry]bool
	resumeAt int // a full log takes knocks again once it has no more sources than this

	// These describe the work since the last save.
	unsaved bool
	boxes   int
	unpaid  map[convo.Note]bool
}

// NewFiler returns a filer that calls pace before each piece of work on secrets.
func (d *Desk) NewFiler(waiting *spool.Spool, pace func()) *Filer {
	d.logFull.Store(false)
	d.spoolUnreadable.Store(false)
	return &Filer{
		Desk: d, spool: waiting, pace: pace, again: make(chan rereading, 1), reached: *d.progress.Load(),
		searched: map[spool.Entry]bool{}, unpaid: map[convo.Note]bool{}, unsaved: len(waiting.Entries()) > 0,
	}
}

// Report tells the filer that the spool has all that the reader had fetched. It does not wait.
func (f *Filer) Report(r Reach) {
	f.newsMu.Lock()
	defer f.newsMu.Unlock()
	if f.news != nil {
		r.missed = r.missed.join(f.news.missed)
	}
	f.news = &r
}

// TakeNews makes the latest Report count.
func (f *Filer) TakeNews() {
	f.newsMu.Lock()
	defer f.newsMu.Unlock()
	if f.news == nil {
		return
	}

	f.reach = *f.news
	f.news = nil
	f.unsaved = true
	f.reached.noteMissed(f.reach.missed.within(span{f.reached.Created, math.MaxUint64}), f.Clock.Now())
}

// run works in each slot until ctx ends, or it finds a damaged file.
func (f *Filer) run(ctx context.Context, slots quiet.Slots) error {
	for slots.Next(ctx) {
		f.spoolFull.Store(f.spool.Size() >= f.Limits.Spool)
		f.TakeNews()
		f.takeRereading()
		if f.logFull.Load() && f.Knocks.Count() <= f.resumeAt {
			f.logFull.Store(false)
			f.unsaved = true
		}

		if f.unsaved {
			if err := f.File(ctx); errors.Is(err, spool.ErrDamaged) { // anything else is tried again
				return err
			}
		}
		f.Show()
		f.noteAbsence() // if these fail, the next iteration tries again
		f.eraseKeys(0)
	}
	return ctx.Err()
}

// Show gives the inbox what has been filed.
func (f *Filer) Show() {
	showsNews := !f.unsaved && !f.shownAll
	if showsNews {
		f.shownAll = f.showTips(f.pace)
		f.showPayments(f.pace)
	}
	f.ShowRequests(f.pace) // even if the store is full, because declining requests frees it
	if showsNews && f.shownAll {
		f.showPosts(f.pace)
		f.Changed()
	}
}

// File works through the spool, and saves what it has found.
func (f *Filer) File(ctx context.Context) error {
	f.shownAll = false
	tips := f.Knocks.Arriving()
	defer func() { clear(tips) }()
	f.searchRereading(tips)

	// A late board calls for another search of the later ones, so there are two passes. The second goes by
	// round and skips no board after its first, because a renewal that it finds gives the keys for those.
	entries := f.spool.Entries()
	if err := f.search(ctx, entries, &tips); err != nil {
		return err
	}
	slices.SortStableFunc(entries, func(a, b spool.Entry) int { return cmp.Compare(a.Round, b.Round) })
	if i := slices.IndexFunc(entries, f.awaitsSearch); i >= 0 {
		f.searchAgainAfter(entries[i].Round)
	}
	if err := f.search(ctx, entries, &tips); err != nil {
		return err
	}
	return f.save(tips)
}

func (f *Filer) awaitsSearch(e spool.Entry) bool { return !f.searched[e] }

// search files and searches the entries that need it, and adds their new tips to the list.
func (f *Filer) search(ctx context.Context, entries []spool.Entry, tips *[]knocklog.Knock) error {
	for _, e := range entries {
		hasKnocks := e.Number >= f.reached.Filed.Entry && !f.logFull.Load()
		if !hasKnocks && f.searched[e] {
			continue
		}
		b, err := f.load(e)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}

		if hasKnocks {
			*tips = append(*tips, f.fileKnocks(e, b.Knocks)...)
		}
		if hasKnocks && len(b.Contents) > 0 {
			f.searchAgainAfter(e.Round)
		}
		clear(b.Knocks)
		f.boxes += len(b.Contents)
		f.pace()
		board := convo.NewTipBoard(e.Round, b.Contents)
		f.addPieces(*tips, board)
		f.searchPosts(board)
		f.searched[e] = true
	}
	return nil
}

// discardDamaged takes every board with a damaged file out of the spool, so that the reader fetches it
// again or reports it as missed. The opener must have stopped.
func (f *Filer) discardDamaged(ctx context.Context) {
	for _, e := range f.spool.Entries() {
		if ctx.Err() != nil {
			return
		}
		if _, err := f.load(e); errors.Is(err, spool.ErrDamaged) {
			f.discard(span{e.Round, e.Round}) // if this fails, the next filer finds the damage again
		}
	}
}

// load reads an entry. It gives up a file that the disk fails to read only if the network has a copy.
func (f *Filer) load(e spool.Entry) (OpenedBoard, error) {
	data, err := f.spool.Read(e, f.pace)
	defer clear(data)
	f.spoolUnreadable.Store(err != nil)
	recent := f.Clock.Now().Sub(f.Network.Deadline(e.Round)) < client.BoardsKept/2
	if err != nil && recent {
		err = spool.ErrDamaged
	}

	f.pace()
	return decodeBoard(data), err
}

// searchAgainAfter is for a board that may have brought tips or renewals. It changes nothing if boards come in order.
func (f *Filer) searchAgainAfter(round uint64) {
	maps.DeleteFunc(f.searched, func(e spool.Entry, _ bool) bool { return round < e.Round })
}

// fileKnocks moves the cursor through an entry's knocks, unless the log fills up. It returns the new tips.
func (f *Filer) fileKnocks(e spool.Entry, knocks []client.OpenedKnock) (tips []knocklog.Knock) {
	at := &f.reached.Filed
	if at.Entry != e.Number {
		*at = cursor{Entry: e.Number}
	}

	for ; at.Knock < len(knocks); at.Knock++ {
		f.pace()
		found := knocks[at.Knock]
		found.Paid = found.Paid || e.Round < f.reached.PricedFrom
		if found.Paid && f.Knocks.Count() >= f.Limits.Paid {
			f.resumeAt = f.Limits.Paid - max(1, f.Limits.Paid/200) // each resumption searches the spool again
			f.logFull.Store(true)
			return tips
		}
		if !found.Paid && !f.admitUnpaid(found.Note) {
			continue
		}
		if k, added := f.AddKnock(found, e.Round); added && k.Kind == knocklog.ArrivingTip {
			tips = append(tips, k)
		}
	}
	*at = cursor{Entry: e.Number + 1}
	return tips
}

// admitUnpaid decides cheaply whether to examine an unpaid note, of which a board can have millions.
func (f *Filer) admitUnpaid(note convo.Note) bool {
	if f.unpaid[note] {
		return false
	}
	if f.Knocks.Count() >= f.Limits.Unpaid || len(f.unpaid) == maxUnpaidNotes {
		f.reached.FullAt = f.Clock.Now()
		return false
	}
	f.unpaid[note] = true
	return true
}

// AddKnock adds a knock to the log, if it is usable and new.
func (d *Desk) AddKnock(found client.OpenedKnock, round uint64) (k knocklog.Knock, added bool) {
	keys := d.keys.Load()
	note, key, isTip := keys.SplitNote(found.Note)
	name, usable := keys.Request(note)
	if _, isAddition := convo.AdditionTo(note); isAddition {
		usable = isTip
	}
	id, isNew := d.requestID(name, round)
	if c := d.Inbox.Contact(id); c != nil && c.Now().IsSource() && d.Network.Deadline(round).After(c.Now().Added) {
		d.Knocks.AddRepeatedKnock(id, round)
	}
	if usable && !isNew && found.Paid && d.isUnpaid(id) {
		d.Knocks.AddPayment(id)
	}
	if !usable || !isNew {
		return k, false
	}

	k = knocklog.Knock{ID: id, Kind: knocklog.PlainKnock, Paid: found.Paid, Round: round, Note: note, Key: key}
	if isTip {
		k.Kind = knocklog.ArrivingTip
	}
	d.Knocks.Add(k)
	return k, true
}

func (f *Filer) addPieces(tips []knocklog.Knock, board convo.TipBoard) {
	for some := range slices.Chunk(tips, 100) {
		f.pace()
		for i := range some {
			if piece, found := board.FindAny((*convo.TipKey)(&some[i].Key)); found {
				f.Knocks.AddPiece(some[i].ID, piece)
			}
		}
	}
}

// save saves new knocks and pieces, then the progress, and only then empties the spool. After a
// crash in between, the boards are filed again and their contents are recognised.
func (f *Filer) save(tips []knocklog.Knock) error {
	// These writes would hold an entry for every box. The first may have room for only one.
	boxes := min(f.boxes, maxEntries)
	if err := f.Knocks.Save(1 + (boxes+knocklog.EntriesPerPart-1)/knocklog.EntriesPerPart); err != nil {
		return err
	}

	// A tip's key is replaced only once its pieces are on the disk. These writes erase keys,
	// and catch up within a few boards if there are too many.
	read := f.finishedBy(f.lastRead())
	finished := max(read, f.finishedBy(f.lastGone()))
	f.endTips(tips, finished)
	if f.logFull.Load() {
		f.dropStrayAdditions()
	}
	f.pace()
	f.prune()
	if err := f.Knocks.Save(1 + boxes/(8*knocklog.EntriesPerPart)); err != nil {
		return err
	}

	if read > 0 {
		f.reached.Next = read + 1
		f.reached.Created = min(f.reached.Created, f.Clock.Over())
	}
	f.reached.Attendance = f.attended()
	if err := f.Storage.Put(ProgressRecord, records.Encode(f.reached)); err != nil {
		return err
	}
	f.progress.Store(new(f.reached))
	if err := errors.Join(f.eraseKeys(read), f.discard(span{0, finished})); err != nil {
		return err
	}

	f.unsaved = false
	f.boxes = 0
	clear(f.unpaid)
	f.pace()
	return nil
}

// finishedBy returns the given round, or else the one before the first that has work left in the spool.
func (f *Filer) finishedBy(round uint64) uint64 {
	for _, e := range f.spool.Entries() {
		if e.Number >= f.reached.Filed.Entry || !f.searched[e] {
			round = min(round, max(e.Round, 1)-1)
		}
	}
	return round
}

// discard takes boards out of the spool. Later sections go first, so a crash leaves a board that is partly read.
func (f *Filer) discard(rounds span) error {
	for _, e := range slices.Backward(f.spool.Entries()) {
		if e.Round < rounds.First || e.Round > rounds.Last {
			continue
		}
		if err := f.spool.Remove(e); err != nil {
			return err
		}
		delete(f.searched, e)
	}
	return nil
}

// endTips opens the tips that have all their pieces, and gives up those that can get no more.
// Every board up to the given round has been read.
func (f *Filer) endTips(tips []knocklog.Knock, through uint64) {
	keys := f.keys.Load()
	defer clear(tips)
	for _, tip := range tips {
		f.pace()
		if !f.Knocks.HasAllPieces(tip.ID) {
			if f.Knocks.IsCancelled(tip.ID) || f.isPastHope(tip, through) {
				f.Knocks.EndTip(tip.ID, knocklog.IncompleteTip, convo.TextKey{})
			}
			continue
		}

		k, _ := f.Knocks.Get(tip.ID)
		textKey, err := keys.OpenTip((*convo.TipKey)(&k.Key), k.Round, k.Pieces)
		if err != nil {
			f.Knocks.EndTip(tip.ID, knocklog.DamagedTip, convo.TextKey{})
		} else {
			f.Knocks.EndTip(tip.ID, knocklog.WholeTip, textKey)
		}
	}
}

// isPastHope reports whether a tip that lacks pieces can get no more. One in a format of a later
// release keeps its key for some weeks, in which the desk can be upgraded.
func (f *Filer) isPastHope(tip knocklog.Knock, through uint64) bool {
	last := tip.Round + f.keys.Load().TipRounds()
	if f.Knocks.HasUnknownPieces(tip.ID) {
		last += uint64(awaitsUpgrade / f.Network.Period())
	}
	return through >= last && tip.Round > f.reached.Again.Rounds.Last
}

// lastRead says how much of the reader's progress is certain. It never goes past a round that is
// over, so neither a wrong clock nor a gateway that calls every board expired can destroy a later
// key. The reader skips the boards that are old by the clock, so that must have been right too.
func (f *Filer) lastRead() uint64 {
	if f.reach.unsure {
		return 0
	}
	return min(f.reach.Through, f.Clock.Over())
}

// eraseKeys erases the keys that are needed only up to a round that has been read, or for boards that
// are gone. A spooled board has been opened already, but its tips still need their weekly keys.
func (f *Filer) eraseKeys(read uint64) error {
	keys := *f.keys.Load()
	gone := f.lastGone()
	keys.EraseDailyKeys(gone)
	if !f.unsaved {
		read = max(read, f.finishedBy(gone))
	}
	keys.Advance(read)
	if keys == *f.keys.Load() {
		return nil
	}

	if err := f.Storage.Put(KeysRecord, records.Encode(keys)); err != nil {
		return err
	}
	f.keys.Store(&keys)
	return nil
}
