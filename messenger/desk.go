package messenger

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

var errDeskLost = errors.New("the desk's keys were lost to damage, so nobody new can reach it; make a new desk, and publish its card")

// progress is how far the boards have been read.
type progress struct {
	Next  uint64 // the first round whose board may have anything that is not saved
	Filed cursor // the first knock in the spool that may not be saved
	// PricedFrom is the round in which the desk first asked a price. Earlier knocks count as paid.
	PricedFrom uint64

	Missed   span      `json:",omitzero"` // covers the boards that were lately found gone
	MissedAt time.Time `json:",omitzero"` // when the last of those was
	FullAt   time.Time `json:",omitzero"` // when an unpaid knock was last dropped
}

func (p *progress) noteMissed(rounds span) {
	if rounds == (span{}) {
		return
	}
	if time.Since(p.MissedAt) >= client.BoardsKept {
		p.Missed = span{}
	}
	p.Missed = p.Missed.join(rounds)
	p.MissedAt = time.Now()
}

type desk struct {
	m        *Messenger
	keys     atomic.Pointer[convo.Desk]
	progress atomic.Pointer[progress] // as saved
	counted  atomic.Uint64            // the next round to read, moved back by the number of boards that await a retry
	knocks   knockLog

	// These are the constants of the same names, except in tests.
	unpaidRoom, paidRoom int
	maxSpool             int64

	full            atomic.Bool // the inbox had no room when knocks were last moved to it
	logFull         atomic.Bool // paid knocks wait in the spool
	spoolFull       atomic.Bool
	spoolFails      atomic.Bool // it cannot be opened or written
	spoolUnreadable atomic.Bool

	mu    sync.Mutex  // never held across a write
	shown map[ID]bool // the knocks that have left the log's queue, and are still in the log
}

func (m *Messenger) loadDesk(has func(name string, into any) bool, records map[string][]byte) {
	d := &desk{m: m, unpaidRoom: unpaidRoom, paidRoom: paidRoom, maxSpool: maxSpool, shown: map[ID]bool{}}
	keys := new(convo.Desk)
	p := new(progress)
	if !has(deskRecord, keys) {
		m.warn("desk", "The desk's keys were lost to damage, so nobody new can reach it. Its conversations go on. Make a new desk, and publish its card.")
		return
	}
	has(boardsRecord, p)                                                 // if it is lost, every board is read again
	if next := m.round() + 1; p.PricedFrom == 0 || p.PricedFrom > next { // the latter if the clock was ahead
		p.PricedFrom = next
	}
	d.knocks.load(m, records)
	d.keys.Store(keys)
	d.progress.Store(p)
	d.counted.Store(p.Next)
	m.desk = d

	for _, id := range d.knocks.takeKnown() {
		d.markShown(id)
	}
	d.showTips(func() {})
	d.showRequests(func() {})
	m.pruneKnocks() // a crash may have left answered knocks in the log

	// Declining is how the user frees room in a full store, so it must need none.
	m.store.Reserve(settingsRecord, maxRemoved*removedSize+spareBytes)
}

func (m *Messenger) deskKeys() (*convo.Desk, error) {
	switch {
	case m.life.Err() != nil:
		return nil, ErrClosed
	case m.desk != nil:
		return m.desk.keys.Load(), nil
	case m.origin.Desk != "":
		return nil, errDeskLost
	}
	return nil, ErrNoDesk
}

// Card is the text that a desk publishes. It is good for about half a year from
// now, and older cards stay good until they run out: publish it every few months.
func (m *Messenger) Card() (string, error) {
	keys, err := m.deskKeys()
	if err != nil {
		return "", err
	}
	return keys.Card(m.round()), nil
}

// Accept turns a request into a contact, on a free line or else parked. An empty
// name keeps the request's.
func (m *Messenger) Accept(id ID, name string) error {
	return m.doExclusive(func() error {
		keys, err := m.deskKeys()
		c, missing := m.find(id)
		if err = cmp.Or(err, missing); err != nil {
			return err
		} else if m.atContactLimit() {
			return errContactLimit
		}
		err = m.move(c, freeLine(m.lines), func(s *snapshot) (err error) {
			if s.Note == nil {
				return errNotRequest
			}
			s.Name, err = cleanName(name, s.Name)
			if err == nil {
				s.Talk, err = keys.Accept(*s.Note, nil) // a contact's ID prevents a note from being accepted twice
			}
			if err == nil && s.Tip.State == TipWhole {
				s.Talk.ConfirmTip()
			}
			s.Note = nil
			s.Accepted = true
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

// Decline erases a request. The source is told nothing. If it knocks again, that is a new request.
func (m *Messenger) Decline(id ID) error {
	return m.doExclusive(func() error {
		if c, err := m.find(id); err == nil && c.now.Load().Note == nil {
			return errNotRequest
		}
		return m.remove(id)
	})
}

// DeclineAll empties the inbox of requests, as after a flood. Knocks that were
// waiting for room then take their place.
func (m *Messenger) DeclineAll() error {
	return m.doExclusive(func() error { return m.remove(m.requests()...) })
}

func (d *desk) describe(s *Status) {
	s.Fingerprint = d.keys.Load().Fingerprint()
	oldest := d.m.net.RoundAt(time.Now().Add(-client.BoardsKept))
	// The board of the round that has just closed is not due yet.
	s.BoardsBehind = max(0, int(s.Round)-int(max(d.counted.Load(), oldest))-1)
	s.Warnings = append(s.Warnings, d.warnings()...)
}

func (d *desk) warnings() (list []string) {
	p := d.progress.Load()
	if time.Since(p.MissedAt) < client.BoardsKept {
		// An earlier version recorded only when it found boards gone.
		missed := cmp.Or(p.Missed, span{1, d.m.net.RoundAt(p.MissedAt)})
		from := d.m.net.Deadline(missed.First).Add(-d.m.net.Period())
		until := d.m.net.Deadline(missed.Last).Add(time.Minute - 1)
		list = append(list, fmt.Sprintf("Some boards were gone before the desk could read them, so knocks and tips from between %s and %s may be lost. "+
			"Ask sources from that time to knock again. Boards are kept for a day, so keep the desk running.", showMinute(from), showMinute(until)))
	}
	if waiting := d.knocks.waiting.Load(); waiting > 0 && d.full.Load() {
		list = append(list, fmt.Sprintf("The inbox is full, and %d more knocks are waiting. Someone may be flooding the desk. Accept or decline requests to make room.", waiting))
	}
	if d.logFull.Load() {
		list = append(list, "So many knocks are waiting that newer ones are set aside on the disk, where a backup does not include them. They are shown as you accept or decline requests.")
	}
	if d.spoolFull.Load() || d.spoolFails.Load() || d.spoolUnreadable.Load() {
		list = append(list, "The desk has stopped reading boards, because it has no room for them or its disk is failing. Boards that stay unread for a day are lost. Accept or decline requests, and check the disk.")
	}
	if time.Since(p.FullAt) < client.BoardsKept {
		list = append(list, "Too many knocks came without a proof of work, and some of those were dropped. They come from a flood, or from sources whose deaddrop is out of date. Such sources must update it, and knock again.")
	}
	return list
}

func showMinute(t time.Time) string { return t.UTC().Format("2006-01-02 15:04 UTC") }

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
	if time.Since(keptUp) > m.periods(behindFor) {
		text = "The desk is far behind with the boards, so new tips may not show yet, and boards that stay unread for a day are lost. " +
			"Boards come over TCP, even while the lines use UDP. If this warning stays, check that the desk can reach the gateways by TCP, and ask the operators whether the network is down or flooded."
	}
	m.warn("boards", text)
	return keptUp
}
