package messenger

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

const (
	// partSize is how many bytes of finished messages move from a contact's record to its
	// history at a time. The record is written in every round, so it should stay small.
	partSize = 3000
	// maxUnread bounds what a contact can make us store unasked, in bytes.
	maxUnread = 1 << 20
	// parkedLag is how many rounds of old keys a contact may keep while it gets no outcomes.
	parkedLag = 20
)

// A contact is one conversation. Readers and Compose see only snapshots that are
// on the disk, so nothing is shown, sent or acknowledged that a crash could undo.
type contact struct {
	m       *Messenger
	id      ID
	record  string
	now     atomic.Pointer[snapshot]
	failing atomic.Bool // its last save failed
	// card is set if we knocked, and the clock may have been days ahead. Its record stays as long as
	// the contact, because deleting it after the knock would be a write that shows when that was.
	card  *convo.CardKeys
	purse purse

	mu            sync.Mutex // held across its writes
	removed       bool
	maybeRemoved  bool   // a failed removal may have reached the disk, and the next opening would finish it
	stale         bool   // its record holds something that the snapshot does not
	partUncertain bool   // a failed write of the next history part may have reached the disk
	erased        uint64 // the round up to which its keys were last erased
}

// A snapshot is never changed once it is in contact.now.
type snapshot struct {
	saved
	history []entry // the finished entries that have left Recent, sorted by number
	parts   int     // the number of the last history record
	// unsaved says that some of it is not in the contact's record, but only in the desk's log.
	unsaved bool
}

// saved is a contact's record. A message arrives in the same write as the state
// that acknowledges it.
type saved struct {
	Name        string
	Added       time.Time
	Verified    bool                `json:",omitzero"`
	Talk        *convo.Conversation `json:",omitzero"` // nil in a request, or if the record was lost
	Note        *convo.Note         `json:",omitzero"` // set only in a request
	Fingerprint string              `json:",omitzero"` // the fingerprint of the card that we knocked with
	Knocks      int                 `json:",omitzero"`
	Knocked     time.Time           `json:",omitzero"` // when the last knock was sent, rounded up to the hour

	Accepted bool   `json:",omitzero"` // it began as a request at this desk
	Assignee string `json:",omitzero"` // see Messenger.Assign

	Tip            Tip    `json:",omitzero"` // at a desk, the source's tip
	UnconfirmedTip uint64 `json:",omitzero"` // its message, if an earlier version showed it without confirming it

	Line       int    // from 1; 0 if it has none
	From       uint64 // its first round on that line
	AssignedAt int64  `json:"Seated"` // when it was given the line, in nanoseconds
	// LeftKnocking says that it left a line on which knocks may have been waiting for their results,
	// and has had no result since.
	LeftKnocking bool `json:",omitzero"`

	Notice  notice   `json:",omitzero"`
	Missing []uint64 `json:",omitzero"` // the delivered messages that the partner may have lost, sorted; never changed, only replaced
	Recheck recheck  `json:",omitzero"`
	// AfterRestore is the number of the first message since either store was last known to have been
	// restored or copied, or 0. Another copy may have delivered or shown any earlier one.
	AfterRestore uint64 `json:",omitzero"`
	Unheard      bool   `json:",omitzero"` // like Notice.FromBackup, but Dismiss leaves it

	Count  uint64  // messages so far
	Read   uint64  // how many of those the user has seen
	Shown  uint64  // how many have been read or handed to another program, so that their lifetimes run
	Recent []entry `json:",omitzero"`
}

// An entry is a stored message.
type entry struct {
	Number         uint64
	Mine           bool `json:",omitzero"`
	Text           string
	Stripped       int    `json:",omitzero"` // see Message.Stripped
	By             string `json:",omitzero"` // see Messenger.SendAs
	At             time.Time
	Item           uint64        `json:",omitzero"` // its number in the conversation's queue, until it is delivered or has failed
	Failed         bool          `json:",omitzero"`
	Cancelled      bool          `json:",omitzero"`
	MayHaveArrived bool          `json:",omitzero"` // although it was cancelled
	Resent         bool          `json:",omitzero"` // an earlier version set it when the partner turned out to have been restored
	CopyHadTime    bool          `json:",omitzero"` // it was cancelled, but another copy of the store could have sent it
	Receipt        convo.Receipt `json:",omitzero"` // set once it is delivered
	Record         convo.Record  `json:",omitzero"` // likewise
	Keep           time.Duration `json:",omitzero"` // how long it stays once delivered or read
	Expires        time.Time     `json:",omitzero"`
	RunsOut        time.Duration `json:",omitzero"` // the messenger's running time at which it has expired, whatever the clock says

	part    int  // the number of the history record that holds it
	written bool // it was written since the store was opened, so no copy that was used earlier has it
}

func (e entry) size() int                  { return len(e.Text) + 100 }
func (e entry) expired(now time.Time) bool { return !e.Expires.IsZero() && !now.Before(e.Expires) }
func byNumber(a, b entry) int              { return cmp.Compare(a.Number, b.Number) }

// decode loads the contact's record if part is empty, and otherwise that part of its history.
func (s *snapshot) decode(part string, data []byte) error {
	if part == "" {
		return json.Unmarshal(data, &s.saved)
	}
	var entries []entry
	number, err := strconv.Atoi(part)
	if err = errors.Join(err, json.Unmarshal(data, &entries)); err != nil {
		return err
	}
	for _, e := range entries {
		e.part = number
		s.history = append(s.history, e)
		s.Count = max(s.Count, e.Number)
	}
	s.parts = max(s.parts, number)
	return nil
}

// deduplicate removes entries that a crash left both in the record and in the history, and
// reports whether there were any. Call it after decode.
func (s *snapshot) deduplicate() bool {
	slices.SortFunc(s.history, byNumber)
	before := len(s.Recent)
	s.Recent = slices.DeleteFunc(s.Recent, func(e entry) bool {
		_, twice := slices.BinarySearchFunc(s.history, e, byNumber)
		return twice
	})
	return len(s.Recent) < before
}

// unread counts the partner's messages that the user has not seen. The count leaves out those
// that have disappeared by now. The size is that of all that are still stored.
func (s *snapshot) unread(now time.Time) (count, size int) {
	for _, entries := range [][]entry{s.history, s.Recent} {
		for _, e := range slices.Backward(entries) {
			if e.Number <= s.Read {
				break
			} else if !e.Mine {
				size += e.size()
				if !e.expired(now) {
					count++
				}
			}
		}
	}
	return count, size
}

// owns reports whether a round on the given line belongs to this contact. The rounds before
// From may belong to another contact, or to this one on another line.
func (s *snapshot) owns(line int, round uint64) bool { return s.Line == line && round >= s.From }

// update changes a copy, saves it, and only then lets anyone see it.
func (c *contact) update(change func(*snapshot) error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.updateLocked(change)
}

func (c *contact) updateLocked(change func(*snapshot) error) error {
	if c.removed {
		return ErrNoContact
	}
	s := *c.now.Load()
	s.Recent = slices.Clone(s.Recent)
	if s.Talk != nil {
		s.Talk = s.Talk.Clone()
	}
	if err := change(&s); err != nil {
		return err
	}
	if s.Talk != nil {
		s.Talk.Rand = c.m.random
	}
	s.noteFailures()
	s.unsaved = false

	data := encode(s.saved)
	if s.Line > 0 {
		data = pad(data, paddedRecordSize)
	}
	defer clear(data)
	err := c.undoRemoval()
	if err == nil {
		err = c.m.put(c.record, data)
	}
	c.stale = err != nil
	c.failing.Store(err != nil)
	if err != nil {
		return err
	}
	c.now.Store(&s)
	if s.Line > 0 {
		c.m.store.Reserve(c.record, len(data)+spareBytes)
	}
	return nil
}

// undoRemoval must succeed before anything is saved for the contact. The caller must hold c.mu.
func (c *contact) undoRemoval() error {
	if !c.maybeRemoved {
		return nil
	}
	defer c.m.saving.begin()()
	err := c.m.store.Undo(settingsRecord)
	c.maybeRemoved = err != nil
	return diskError(err)
}

// handleResult applies a round's result, and reports whether the round was this contact's. If
// the result cannot be saved, the effect is that of a lost reply: nothing is acknowledged, and
// the partner sends it again.
func (c *contact) handleResult(line int, r client.Result) bool {
	err := c.update(func(s *snapshot) error {
		if !s.owns(line, r.Round) {
			return ErrNoContact
		}
		if _, size := s.unread(c.m.now()); size >= maxUnread && r.Outcome == client.Delivered {
			s.Talk.ExposeAll()
			r.Outcome = client.PartnerAbsent
		}
		if s.LeftKnocking {
			r.Dropped += client.Backlog // it never gets the results that were due on its last line
			s.LeftKnocking = false
		}
		if convo.Confirmed(r.Outcome) {
			s.Talk.Redate(c.card, r.Round+1)
		}
		kept := c.m.net.BoardKeptUntil(r.Round).Sub(c.m.net.Deadline(r.Round))
		s.Talk.BoardRounds = uint64(kept / c.m.net.Period())
		s.apply(s.Talk.HandleResult(r), c.m.now())
		if s.Talk.LastHeard() == r.Round && (s.Unheard || s.Notice.FromBackup) {
			s.Unheard = false
			s.Notice.FromBackup = false
			s.Notice.Restored |= convo.RestoredHere // the histories also agree if both stores have lost the same
		}
		s.Recent, _ = s.aged(s.Recent, c.m.timerStart(), time.Time{})
		return nil
	})
	if err == nil && convo.Confirmed(r.Outcome) {
		c.mu.Lock()
		c.erased = max(c.erased, r.Round)
		c.mu.Unlock()
	}
	return !errors.Is(err, ErrNoContact)
}

func (s *snapshot) apply(events convo.Events, now time.Time) {
	if events.Knocked {
		s.Knocks = s.Talk.Knocks()
		s.Knocked = now.UTC().Truncate(time.Hour).Add(time.Hour)
	}
	for i := range s.Recent {
		e := &s.Recent[i]
		switch {
		case slices.Contains(events.Delivered, e.Item):
			e.Receipt = events.Receipt
			e.Record = events.Records[slices.Index(events.Delivered, e.Item)]
			e.Cancelled = false
		case !slices.Contains(events.Withdrawn, e.Item):
			continue
		}
		e.MayHaveArrived = slices.Contains(events.Exposed, e.Item)
		e.Item = 0
	}

	if events.Unreadable {
		s.Notice.Unreadable = true
	}
	s.noteRestore(events)
	s.recheckDelivered(events)
	for _, item := range events.Arrived {
		if !s.repeatsTip(item.Text) {
			s.add(entry{Text: item.Text, Keep: item.Lifetime}, now)
		}
	}
}

func (s *snapshot) add(e entry, now time.Time) {
	s.Count++
	e.Number = s.Count
	e.written = true
	e.At = now.UTC().Truncate(time.Second)
	s.Recent = append(s.Recent, e)
}

// erasable reports whether a message's lifetime is certainly over, given a time that has certainly passed.
func (e entry) erasable(now moment, confirmed time.Time) bool {
	return (e.RunsOut != 0 && now.ran >= e.RunsOut) || e.expired(confirmed)
}

// aged starts the timers of messages that have been delivered or read. Unless erase is zero, it
// also drops those that had expired by then, or whose running time is over. It returns the new
// list and the history parts that changed, and does not modify its argument.
func (s *snapshot) aged(entries []entry, now moment, erase time.Time) ([]entry, []int) {
	age := func(e entry) (aged entry, gone bool) {
		if e.Keep != 0 && e.Item == 0 && (e.Mine || e.Number <= s.Shown) {
			e = now.timed(e)
		}
		return e, !erase.IsZero() && e.erasable(now, erase)
	}
	changes := func(e entry) bool {
		aged, gone := age(e)
		return gone || aged.RunsOut != e.RunsOut || !aged.Expires.Equal(e.Expires)
	}
	if !slices.ContainsFunc(entries, changes) {
		return entries, nil
	}

	var kept []entry
	var changed []int
	for _, e := range entries {
		if changes(e) {
			changed = append(changed, e.part)
		}
		if aged, gone := age(e); !gone {
			kept = append(kept, aged)
		}
	}
	slices.Sort(changed)
	return kept, slices.Compact(changed)
}

// cleanUp expires messages, moves finished ones to the history, erases the old keys of a contact
// that gets no outcomes, and corrects a first round that came from a wrong clock. Whatever fails is
// tried again in the next call. The caller must hold c.mu.
func (c *contact) cleanUp(erase time.Time) error {
	if c.removed {
		return nil
	}
	now := c.m.timerStart()
	err := errors.Join(c.archive(), c.ageHistory(now, erase)) // in this order, or an expired message could slip between them
	s := c.now.Load()
	over := c.m.over()
	recent, changed := s.aged(s.Recent, now, erase)
	advance := s.Talk != nil && over >= c.erased+parkedLag
	next := max(c.m.round(), c.m.lastEnded()) + 1 // no line has composed this round
	if changed == nil && !advance && s.From <= next && !c.stale {
		return err
	}
	failed := c.updateLocked(func(s *snapshot) error {
		s.Recent = recent
		s.From = min(s.From, next)
		if advance {
			s.Talk.Advance(over)
		}
		return nil
	})
	if failed == nil && advance {
		c.erased = over
	}
	c.m.notify()
	return errors.Join(err, failed)
}

func (c *contact) ageHistory(now moment, erase time.Time) error {
	s := *c.now.Load()
	history, changed := s.aged(s.history, now, erase)
	for _, part := range changed {
		entries := slices.DeleteFunc(slices.Clone(history), func(e entry) bool { return e.part != part })
		if err := c.writePart(part, entries); err != nil {
			return err
		}
	}
	if changed != nil {
		s.history = history
		c.now.Store(&s)
		c.m.notify()
	}
	return nil
}

// archive moves finished entries to the history. It writes the history before it removes them
// from the record.
func (c *contact) archive() error {
	s := *c.now.Load()
	var moving, staying []entry
	size := 0
	for _, e := range s.Recent {
		if e.Item != 0 {
			staying = append(staying, e)
			continue
		}
		e.part = s.parts + 1
		data := encode(e) // a short message takes far more room than its text
		size += max(e.size(), len(data)+1)
		clear(data)
		moving = append(moving, e)
	}
	if (size < partSize && !c.partUncertain) || s.unsaved {
		return nil
	}
	err := c.writePart(s.parts+1, moving)
	c.partUncertain = err != nil
	if err != nil {
		return err
	}
	s.parts = s.parts + 1
	s.Recent = staying
	s.history = slices.Concat(s.history, moving)
	slices.SortFunc(s.history, byNumber)
	c.now.Store(&s)
	c.stale = true
	return nil
}

func (c *contact) writePart(part int, entries []entry) error {
	if len(entries) == 0 {
		return diskError(c.m.store.Delete(historyRecord(c.id, part)))
	}
	return c.m.put(historyRecord(c.id, part), encode(entries))
}

// erase overwrites all of a contact's records.
func (c *contact) erase() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removed = true
	err := errors.Join(c.m.store.Delete(contactRecord(c.id)), c.m.store.Delete(cardRecord(c.id)))
	for part := range c.now.Load().parts + 1 {
		err = errors.Join(err, c.m.store.Delete(historyRecord(c.id, part+1)))
	}
	return diskError(err)
}
