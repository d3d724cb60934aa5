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
	// partSize is how much settled history moves out of a contact's record at a
	// time. The record is written in every round, so it should stay small.
	partSize = 3000
	// maxUnread bounds what a contact can make us store unasked, in bytes.
	maxUnread = 1 << 20
	// parkedLag is how many rounds of old keys a contact without a line may keep.
	parkedLag = 20
)

// A contact is one conversation. Readers and Compose see only snapshots that are
// on the disk, so nothing is shown, sent or acknowledged that a crash could undo.
type contact struct {
	m       *Messenger
	id      ID
	now     atomic.Pointer[snapshot]
	failing atomic.Bool // its last save failed

	mu      sync.Mutex // held across its writes
	removed bool
	stale   bool   // its record holds something that the snapshot does not
	stray   bool   // the next part of its history may have been written
	erased  uint64 // the round up to which tidy has erased its keys
}

// A snapshot is never changed once it is in contact.now.
type snapshot struct {
	saved
	history []entry // the settled entries that have left Recent, by number
	parts   int     // the last record of history
}

// saved is a contact's record. A message arrives in the same write as the state
// that acknowledges it.
type saved struct {
	Name        string
	Added       time.Time
	Verified    bool                `json:",omitzero"`
	Talk        *convo.Conversation `json:",omitzero"` // nil in a request, or if the record was lost
	Note        *convo.Note         `json:",omitzero"` // a request's
	Fingerprint string              `json:",omitzero"` // of the card that we knocked with
	Knocks      int                 `json:",omitzero"`
	Knocked     time.Time           `json:",omitzero"` // the last of them, rounded up to the hour

	Line   int    // from 1; 0 if it has none
	From   uint64 // its first round on that line
	Seated int64  // when it was given the line, in nanoseconds

	Expiry  time.Duration `json:",omitzero"`
	Setting uint64        `json:",omitzero"` // the item that tells the partner of Expiry, until it is delivered

	Notice notice `json:",omitzero"`

	Count  uint64  // messages so far
	Read   uint64  // of which the user has seen this many
	Recent []entry `json:",omitzero"`
}

// An entry is a stored message.
type entry struct {
	Number  uint64
	Mine    bool `json:",omitzero"`
	Text    string
	At      time.Time
	Item    uint64        `json:",omitzero"` // its number in the conversation's queue, until it is delivered or has failed
	Failed  bool          `json:",omitzero"`
	Keep    time.Duration `json:",omitzero"` // how long it stays once delivered or read
	Expires time.Time     `json:",omitzero"`

	part int // its record of history
}

func (e entry) size() int                  { return len(e.Text) + 100 }
func (e entry) expired(now time.Time) bool { return !e.Expires.IsZero() && !now.Before(e.Expires) }
func byNumber(a, b entry) int              { return cmp.Compare(a.Number, b.Number) }

// decode takes the contact's record if part is empty, and else a part of its history.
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
		s.history, s.Count = append(s.history, e), max(s.Count, e.Number)
	}
	s.parts = max(s.parts, number)
	return nil
}

// settle follows decode. It reports whether a crash left entries in both places.
func (s *snapshot) settle() bool {
	slices.SortFunc(s.history, byNumber)
	before := len(s.Recent)
	s.Recent = slices.DeleteFunc(s.Recent, func(e entry) bool {
		_, twice := slices.BinarySearchFunc(s.history, e, byNumber)
		return twice
	})
	return len(s.Recent) < before
}

// unread counts the partner's messages that the user has not seen.
func (s *snapshot) unread() (count, size int) {
	for _, entries := range [][]entry{s.history, s.Recent} {
		for _, e := range slices.Backward(entries) {
			if e.Number <= s.Read {
				break
			} else if !e.Mine {
				count, size = count+1, size+e.size()
			}
		}
	}
	return count, size
}

// owns reports whether a round on its line is this contact's. The rounds just
// before From may be another contact's, or its own on another line. Far earlier
// ones mean that From came from a wrong clock.
func (s *snapshot) owns(line int, round uint64) bool {
	return s.Line == line && (round >= s.From || s.From-round > 2*client.Backlog)
}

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
	if s.Recent = slices.Clone(s.Recent); s.Talk != nil {
		s.Talk = s.Talk.Clone()
	}
	if err := change(&s); err != nil {
		return err
	}
	s.noteFailures()
	data := encode(s.saved)
	defer clear(data)
	err := c.m.put(contactRecord(c.id), data)
	c.stale = err != nil
	if c.failing.Store(err != nil); err != nil {
		return err
	}
	if c.now.Store(&s); s.Line > 0 {
		c.m.vault.Reserve(contactRecord(c.id), len(data)+spareRoom)
	}
	return nil
}

// hear takes a round's result. If it cannot be saved, it is as if the reply had
// been lost on the way: nothing is acknowledged, and the partner sends it again.
// It reports whether the round was this contact's.
func (c *contact) hear(line int, r client.Result) bool {
	err := c.update(func(s *snapshot) error {
		if !s.owns(line, r.Round) {
			return ErrNoContact
		}
		if _, size := s.unread(); size >= maxUnread && r.Outcome == client.Delivered {
			r.Outcome = client.PartnerAbsent
		}
		s.apply(s.Talk.Hear(r), time.Now())
		return nil
	})
	return !errors.Is(err, ErrNoContact)
}

func (s *snapshot) apply(news convo.News, now time.Time) {
	if news.Knocked {
		s.Knocks, s.Knocked = s.Knocks+1, now.UTC().Truncate(time.Hour).Add(time.Hour)
	}
	for _, item := range news.Delivered {
		if item == s.Setting {
			s.Setting = 0
		}
		if i := slices.IndexFunc(s.Recent, func(e entry) bool { return e.Item == item }); i >= 0 {
			s.Recent[i].Item = 0
		}
	}
	s.noteRestore(news)
	for _, item := range news.Arrived {
		switch {
		case item.Text != "":
			s.add(entry{Text: item.Text}, now)
		case s.Setting == 0:
			s.Expiry = item.Expiry
		case item.Expiry != 0 && (s.Expiry == 0 || item.Expiry < s.Expiry):
			// Two settings have crossed. The shorter wins, and is said again so that both agree.
			s.setExpiry(item.Expiry)
		}
	}
	s.Recent, _ = s.aged(s.Recent, now, time.Time{})
}

func (s *snapshot) add(e entry, now time.Time) {
	s.Count++
	e.Number, e.At, e.Keep = s.Count, now.UTC().Truncate(time.Second), s.Expiry
	s.Recent = append(s.Recent, e)
}

func (s *snapshot) setExpiry(d time.Duration) error {
	item, err := s.Talk.SayExpiry(d)
	if err == nil {
		s.Expiry, s.Setting = d.Truncate(time.Second), item
	}
	return err
}

// aged starts the time of messages that have been delivered or read, and drops
// those whose time was up at erase. It returns the parts in which anything changed,
// and leaves its argument alone.
func (s *snapshot) aged(entries []entry, now, erase time.Time) ([]entry, []int) {
	starts := func(e entry) bool {
		return e.Keep > 0 && e.Expires.IsZero() && e.Item == 0 && (e.Mine || e.Number <= s.Read)
	}
	if !slices.ContainsFunc(entries, func(e entry) bool { return starts(e) || e.expired(erase) }) {
		return entries, nil
	}
	var kept []entry
	var changed []int
	for _, e := range entries {
		switch {
		case e.expired(erase):
			changed = append(changed, e.part)
			continue
		case starts(e):
			e.Expires, changed = now.UTC().Add(e.Keep), append(changed, e.part)
		}
		kept = append(kept, e)
	}
	slices.Sort(changed)
	return kept, slices.Compact(changed)
}

// tidy does what no round waits for: it ages messages, moves settled ones to the
// history, and erases the old keys of a contact without a line. What fails is
// tried again the next time. It needs c.mu held.
func (c *contact) tidy(erase time.Time) error {
	if c.removed {
		return nil
	}
	now := time.Now()
	err := errors.Join(c.ageHistory(now, erase), c.archive())
	s, vouched := c.now.Load(), c.m.vouched.Load()
	recent, changed := s.aged(s.Recent, now, erase)
	advance := s.Line == 0 && s.Talk != nil && vouched >= c.erased+parkedLag
	if changed == nil && !advance && !c.stale {
		return err
	}
	failed := c.updateLocked(func(s *snapshot) error {
		if s.Recent = recent; advance {
			s.Talk.Advance(vouched)
		}
		return nil
	})
	if failed == nil && advance {
		c.erased = vouched
	}
	c.m.notify()
	return errors.Join(err, failed)
}

func (c *contact) ageHistory(now, erase time.Time) error {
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

// archive writes a part of the history before its entries leave the record.
func (c *contact) archive() error {
	s := *c.now.Load()
	var moving, staying []entry
	size := 0
	for _, e := range s.Recent {
		if e.Item != 0 {
			staying = append(staying, e)
			continue
		}
		e.part, size = s.parts+1, size+e.size()
		moving = append(moving, e)
	}
	if size < partSize && !c.stray {
		return nil
	}
	err := c.writePart(s.parts+1, moving)
	if c.stray = err != nil; err != nil {
		return err
	}
	s.parts, s.Recent, s.history = s.parts+1, staying, slices.Concat(s.history, moving)
	slices.SortFunc(s.history, byNumber)
	c.now.Store(&s)
	c.stale = true
	return nil
}

func (c *contact) writePart(part int, entries []entry) error {
	if len(entries) == 0 {
		return diskError(c.m.vault.Delete(historyRecord(c.id, part)))
	}
	return c.m.put(historyRecord(c.id, part), encode(entries))
}

// erase overwrites all of a contact's records.
func (c *contact) erase() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removed = true
	err := c.m.vault.Delete(contactRecord(c.id))
	for part := range c.now.Load().parts + 1 {
		err = errors.Join(err, c.m.vault.Delete(historyRecord(c.id, part+1)))
	}
	return diskError(err)
}
