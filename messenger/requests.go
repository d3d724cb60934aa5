package messenger

// A request is shown from the desk's log, and gets a record of its own only when the user
// changes it. A tip is added to its contact in the same way, without a write. So what arrives on
// the boards causes no writes but the log's, which are padded.

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// maxDeclines is how often one source can be declined, within removedFor, and still be shown again.
const maxDeclines = 16

// requestID returns the ID for a source's knock in a round, and whether that is a new request. It is
// not if the desk has the source already, or has removed it since that round. A removed ID stays
// removed, because changing that would take a write. So each source has a series of IDs.
func (d *desk) requestID(name convo.ID, round uint64) (free ID, isNew bool) {
	m := d.m
	for range maxDeclines + 1 {
		id := m.localID(name)
		name = convo.ID(id)

		logged := d.knocks.has(id) // first, because a knock leaves the log only for one of the other two
		m.mu.Lock()
		removedAt, removed := m.settings.Removed[id]
		isContact := m.contacts[id] != nil
		m.mu.Unlock()

		switch {
		case removed && m.net.Deadline(round).After(removedAt):
		case removed, logged, isContact:
			return "", false
		case free == "":
			free = id
		}
	}
	return free, free != ""
}

// removalTime is what the store records about the removal of a contact. That is normally rounded up to
// the hour. For a source that may knock again it is a time that has certainly passed, so that no
// later knock counts as declined, whatever the clock says.
func (m *Messenger) removalTime(s *snapshot) time.Time {
	if s.Note == nil && (!s.Accepted || s.state() == Active) {
		return time.Now().UTC().Truncate(time.Hour).Add(time.Hour)
	}
	return later(m.passed(), s.Added).UTC().Add(time.Second - 1).Truncate(time.Second)
}

// showRequests turns knocks from the log into requests until the inbox is full. It calls pace
// before the work on each knock.
func (d *desk) showRequests(pace func()) {
	m := d.m
	if d.knocks.waiting.Load() == 0 {
		return
	}

	room := MaxRequests - len(m.requests())
	for room > 0 {
		pace()
		id, ok := d.knocks.next()
		if !ok {
			break
		}

		if k, ok := d.knocks.get(id); ok && !m.known(id) && k.note != (convo.Note{}) {
			s := snapshot{unsaved: true}
			s.saved = saved{Name: "Source " + string(id[:6]), Added: m.net.Deadline(k.round), Note: new(k.note)}
			if k.kind != plainKnock {
				s.showTip(k)
			}
			c := m.newContact(id, saved{})
			c.now.Store(&s)
			m.register(c)
			m.notify()
			room--
		}
		d.markShown(id)
	}
	d.full.Store(room <= 0)
}

func (d *desk) markShown(id ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shown[id] = true
}

// shownContacts calls f for each knock that has been shown and is still in the log. The contact
// is nil if it has been removed.
func (d *desk) shownContacts(f func(ID, *contact)) {
	d.mu.Lock()
	ids := slices.Collect(maps.Keys(d.shown))
	d.mu.Unlock()

	for _, id := range ids {
		d.m.mu.Lock()
		c := d.m.contacts[id]
		d.m.mu.Unlock()
		f(id, c)
	}
}

// showTips brings the contacts whose tips are arriving up to date, and reports whether it could
// reach them all. It does not wait for a contact that is being saved.
func (d *desk) showTips(pace func()) (done bool) {
	done = true
	d.shownContacts(func(id ID, c *contact) {
		if c == nil || !c.now.Load().awaitsTip() {
			return
		}
		pace()
		k, ok := d.knocks.get(id)
		if !ok {
			return
		}
		if !c.mu.TryLock() {
			done = false
			return
		}
		defer c.mu.Unlock()

		if s := *c.now.Load(); s.awaitsTip() {
			s.showTip(k)
			c.now.Store(&s)
		}
	})
	d.m.notify()
	return done
}

// awaitsTip is false once the source has been met, because it then sends the text again.
func (s *snapshot) awaitsTip() bool {
	return s.Tip.State == TipArriving && (s.state() == Request || s.state() == Joining)
}

// showTip copies the state of a tip from the log into a new snapshot.
func (s *snapshot) showTip(k knock) {
	states := map[entryKind]TipState{arrivingTip: TipArriving, wholeTip: TipWhole, incompleteTip: TipIncomplete, damagedTip: TipDamaged}
	s.unsaved = true
	s.Tip = Tip{State: states[k.kind], Pieces: len(k.pieces)}
	if len(k.pieces) > 0 {
		s.Tip.Total = k.pieces[0].Needed()
	}
	if k.kind != wholeTip {
		return
	}

	text, err := (*convo.TextKey)(&k.key).Text(k.pieces)
	if err != nil { // part of the log was lost
		s.Tip.State = TipDamaged
		return
	}
	s.Recent = slices.Clone(s.Recent)
	s.add(entry{Text: text}, s.Added)
	if s.Talk != nil {
		s.Talk = s.Talk.Clone()
		s.Talk.ConfirmTip()
	}
}

// repeatsTip notes that a message has come from the source, and reports whether it is a tip
// that is shown already. Only a store of an earlier version can have such a tip unconfirmed.
func (s *snapshot) repeatsTip(text string) bool {
	if s.Tip.State != TipWhole {
		s.Tip = Tip{}
	}
	isIt := func(e entry) bool { return e.Number == s.UnconfirmedTip && e.Text == text }
	if s.UnconfirmedTip == 0 || !slices.ContainsFunc(slices.Concat(s.history, s.Recent), isIt) {
		return false
	}
	s.UnconfirmedTip = 0
	return true
}

// prune erases from the log's memory what the contacts' own records hold, and what the user has
// removed.
func (d *desk) prune() {
	d.shownContacts(func(id ID, c *contact) {
		var s snapshot
		if c != nil {
			s = *c.now.Load()
		}
		if s.Note == nil {
			d.knocks.eraseNote(id)
		}
		if s.unsaved || s.awaitsTip() {
			return
		}

		d.knocks.erase(id)
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.shown, id)
	})
}

// pruneKnocks erases from the disk what an action of the user has made unnecessary in a desk's
// log. If it fails, the desk's next writes or the next opening finish the work.
func (m *Messenger) pruneKnocks() error {
	if m.desk == nil {
		return nil
	}
	m.desk.prune()
	if err := m.desk.knocks.saveAll(); !errors.Is(err, errLogBehind) {
		return err
	}
	return nil // the desk keeps trying to save its new knocks
}
