package messenger

// This file joins package desk to the list of contacts.

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

var errDeskLost = errors.New("the desk's keys were lost to damage, so nobody new can reach it; make a new desk, and publish its card")

func (m *Messenger) loadDesk(set records.Set) {
	m.newsroom = desk.LoadNewsroom(m.writer, set)
	m.activity = desk.LoadActivityLog(m.writer, set)
	if m.origin.Desk == "" {
		return
	}

	m.env.Family = m.family
	m.desk = desk.Load(desk.Config{
		Network: m.net, Clock: m.clock, Storage: m.writer, Inbox: inbox{m}, Contacts: &m.env, Changed: m.notify, Restored: m.markRestored,
		Folder: m.dir, FirstSpoolKey: []byte(m.origin.Salt),
	}, set)
	if m.desk == nil {
		m.warn("desk", "The desk's keys were lost to damage, so nobody new can reach it. Its conversations go on. Make a new desk, and publish its card.")
		return
	}

	// Declining is how the user frees room in a full store, so it must need none.
	m.store.Reserve(settingsRecord, maxRemoved*removedSize+records.Spare)
	m.store.KeepSlack()
}

// markRestored is desk.Config.Restored.
func (m *Messenger) markRestored(pace func()) error {
	defer m.notify()
	for _, c := range m.all() {
		pace()
		if err := c.MarkRestored(); err != nil {
			return err
		}
	}
	return nil
}

// An inbox is the list of contacts as a desk.Inbox.
type inbox struct{ m *Messenger }

func (in inbox) LocalID(id convo.ID) string { return string(in.m.localID(id)) }

func (in inbox) Requests() (all, paid int) {
	for _, c := range in.m.all() {
		if s := c.Now(); s.Note != nil {
			all++
			if !s.Unpaid {
				paid++
			}
		}
	}
	return all, paid
}

func (in inbox) Contact(id string) *contact.Contact {
	in.m.mu.Lock()
	defer in.m.mu.Unlock()
	return in.m.contacts[ID(id)]
}

func (in inbox) Sources() []*contact.Contact {
	return slices.DeleteFunc(in.m.all(), func(c *contact.Contact) bool { return !c.Now().IsSource() })
}

func (in inbox) Standing(id string) (st desk.Standing) {
	in.m.mu.Lock()
	defer in.m.mu.Unlock()
	st.RemovedAt, st.Removed = in.m.settings.Removed[ID(id)]
	if c := in.m.contacts[ID(id)]; c != nil {
		s := c.Now()
		st.Exists = true
		st.Request = s.State() == Request
		st.AwaitsTip = s.AwaitsTip()
		st.Unsaved = s.Unsaved
	}
	return st
}

func (in inbox) Restriction(name convo.ID) *contact.Restriction { return in.m.formerRestriction(name) }

func (in inbox) AddRequest(k desk.Knock) {
	content := in.m.recall(in.m.contentOf(k), k)
	in.m.register(contact.NewRequest(&in.m.env, ID(k.ID), k.Note, k.Posted, k.Paid, tipOfKnock(k), content))
	in.m.notify()
}

func (in inbox) ShowTip(k desk.Knock) bool {
	c := in.Contact(k.ID)
	return c == nil || c.ShowTip(tipOfKnock(k), in.m.contentOf(k))
}

var tipStates = map[knocklog.Kind]TipState{
	knocklog.ArrivingTip: TipArriving, knocklog.WholeTip: TipWhole, knocklog.IncompleteTip: TipIncomplete, knocklog.DamagedTip: TipDamaged,
}

func tipOfKnock(k desk.Knock) contact.Tip {
	return contact.Tip{State: tipStates[k.Kind], Pieces: k.Pieces, Total: k.Total}
}

func (m *Messenger) contentOf(k desk.Knock) contact.TipContent {
	content := contact.TipContent{Text: k.Content.Text, Secret: k.Content.Secret, Continues: k.Continues, Earlier: k.Earlier}
	if claim := k.Content.Continues; claim.Earlier != "" {
		content.Family = m.family(ID(k.ID), k.Continues, claim)
	}
	return content
}

// pruneKnocks erases what an action of the user has made unnecessary in a desk's log, and gives away any row that it has freed.
func (m *Messenger) pruneKnocks() error {
	if m.desk == nil {
		return nil
	}
	m.desk.AssignRows()
	return m.desk.Prune()
}

func (m *Messenger) deskKeys() (*convo.Desk, error) {
	switch {
	case m.life.Err() != nil:
		return nil, ErrClosed
	case m.desk != nil:
		return m.desk.Keys(), nil
	case m.origin.Desk != "":
		return nil, errDeskLost
	}
	return nil, ErrNoDesk
}

// Card is the text that a desk publishes. It is good for about half a year from
// now, and older cards stay good until they run out: publish it every month.
func (m *Messenger) Card() (string, error) {
	keys, err := m.deskKeys()
	if err != nil {
		return "", err
	}
	return keys.Card(m.clock.Round()), nil
}

// Accept turns a request into a contact, on a free line or else parked. An empty
// name keeps the request's. It stays in the care of whoever had it, or else is assigned to the journalist who accepts it.
func (m *Messenger) Accept(id ID, name string) error { return m.accept(id, name, true) }

// AcceptParked is like Accept, but takes no line. A listed desk still answers the source, and hears its posts.
func (m *Messenger) AcceptParked(id ID, name string) error { return m.accept(id, name, false) }

func (m *Messenger) accept(id ID, name string, wantsLine bool) error {
	return m.doExclusive(func() error {
		keys, err := m.deskKeys()
		c, missing := m.findOwn(id)
		if err = cmp.Or(err, missing); err != nil {
			return err
		} else if m.atContactLimit() {
			return errContactLimit
		}

		var to *line
		if wantsLine {
			to = freeLine(m.lines)
		}
		var last uint64
		for _, other := range (inbox{m}).Sources() {
			last = max(last, other.Now().Place)
		}
		err = m.move(c, to, func(s *contact.Snapshot) (err error) {
			if s.Note == nil {
				return errNotRequest
			}
			if err := m.take(s); err != nil {
				return err
			}
			s.Name, err = cleanName(name, s.Name)
			if err == nil {
				err = s.Accept(keys)
			}
			s.Place = last + 1
			s.Notice.FromBackup = s.Added.Before(m.settings.RestoredAt)
			return err
		})
		if err != nil {
			return err
		}
		m.pruneKnocks() // the request is accepted even if this fails
		return nil
	})
}

// Decline erases a request. The source is told nothing. If it knocks again, that is a new request, with the same readers.
func (m *Messenger) Decline(id ID) error { return m.DeclineMany(id) }

// DeclineMany is Decline for several requests. If any of them is not a request, it declines none.
func (m *Messenger) DeclineMany(ids ...ID) error {
	return m.doExclusive(func() error {
		for _, id := range ids {
			if c, err := m.find(id); err == nil && c.Now().Note == nil {
				return errNotRequest
			}
		}
		return m.remove(slices.Compact(slices.Sorted(slices.Values(ids)))...)
	})
}

// DeclineAll empties the inbox of requests, as after a flood, except for those of the caller's colleagues. Knocks that were
// waiting for room then take their place.
func (m *Messenger) DeclineAll() error {
	return m.doExclusive(func() error {
		own := slices.DeleteFunc(m.visible(), func(c *contact.Contact) bool { return m.isColleagues(c.Now()) })
		return m.remove(requestsAmong(own)...)
	})
}

// The user is warned once farBehind boards have been unread for behindFor periods, which leaves a desk that
// has just started some time to catch up.
const (
	farBehind = 20
	behindFor = 5
)

// trackBoards warns of a desk that does not keep up with the boards, since its lines may be connected all
// the same. It takes and returns the last time at which the desk was not far behind.
func (m *Messenger) trackBoards(s Status, keptUp time.Time) time.Time {
	if s.BoardsBehind < farBehind {
		keptUp = time.Now()
	}

	text := ""
	if time.Since(keptUp) > behindFor*m.net.Period() {
		text = "The desk is far behind with the boards, so new tips may not show yet, and boards that stay unread for a day are lost. " +
			"Boards come over TCP, even while the lines use UDP. If this warning stays, check that the desk can reach the gateways by TCP, and ask the operators whether the network is down or flooded."
	}
	m.warn("boards", text)
	return keptUp
}

// warnOfKeptKeys tells a desk's user when the time that has certainly passed is so old that dated keys outlive their boards.
func (m *Messenger) warnOfKeptKeys() {
	text := ""
	if m.desk != nil && m.clock.Unconfirmed(unreachableAfter*m.net.Period()) > convo.KeyLife {
		text = "The network has not confirmed today's date, so the desk erases its old keys late. Whoever seizes it meanwhile can read recent tips, even deleted ones. " +
			"Check this machine's clock. If that is right, the gateways are down or are withholding the rounds' keys."
	}
	m.warn("keys", text)
}
