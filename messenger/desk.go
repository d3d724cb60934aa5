package messenger

// A desk has two goroutines. The reader fetches and opens every board, which is
// the same work whoever knocks. The filer saves what was found. A queue lies
// between them, so that the next fetch's timing shows nothing of the last.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/talk"
)

const (
	filerQueue = 32 // boards
	// maxNotes is how many different notes of one board are looked at: enough to
	// fill the inbox even if all that the desk knows already are among them.
	maxNotes = MaxRequests + MaxContacts + maxRemoved
)

var errDeskLost = errors.New("the desk's keys were lost to damage, so nobody new can reach it; make a new desk, and publish its card")

// progress is how far the boards have been read.
type progress struct {
	Next     uint64    // the first round whose knocks may not all be filed
	MissedAt time.Time `json:",omitzero"` // when a board was last found gone
	FullAt   time.Time `json:",omitzero"` // when a knock last found the inbox full
}

type desk struct {
	m        *Messenger
	keys     atomic.Pointer[talk.Desk]
	progress atomic.Pointer[progress] // as saved
	counted  atomic.Uint64            // the round that would be read next if none had been put back
}

// A batch is what one board held for the desk.
type batch struct {
	round   uint64
	notes   []talk.Note
	missed  bool   // this board, or one just before, was no longer kept
	through uint64 // no board up to this round's is still to be read
}

func (m *Messenger) loadDesk(has func(name string, into any) bool) {
	d, keys, p := &desk{m: m}, new(talk.Desk), new(progress)
	if !has(deskRecord, keys) {
		m.warn("desk", "The desk's keys were lost to damage, so nobody new can reach it. Its conversations go on. Make a new desk, and publish its card.")
		return
	}
	has(boardsRecord, p) // if it is lost, every board is read again
	d.keys.Store(keys)
	d.progress.Store(p)
	d.counted.Store(p.Next)
	m.desk = d
}

func (m *Messenger) deskKeys() (*talk.Desk, error) {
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
	return m.arrange(func() error {
		keys, err := m.deskKeys()
		c, missing := m.find(id)
		if err = cmp.Or(err, missing); err != nil {
			return err
		} else if m.crowded() {
			return errCrowded
		}
		return m.move(c, m.freeLine(), func(s *snapshot) (err error) {
			if s.Note == nil {
				return errNotRequest
			}
			if s.Name, err = cleanName(name, s.Name); err == nil {
				s.Talk, err = keys.Accept(*s.Note, nil) // IDs keep a note from being taken twice
			}
			s.Note = nil
			return err
		})
	})
}

// Decline erases a request. The source is told nothing, and the same knock is
// ignored for about a week.
func (m *Messenger) Decline(id ID) error {
	return m.arrange(func() error {
		if c, err := m.find(id); err == nil && c.now.Load().Note == nil {
			return errNotRequest
		}
		return m.remove(id)
	})
}

// DeclineAll empties the inbox of requests, as after a flood.
func (m *Messenger) DeclineAll() error {
	return m.arrange(func() error { return m.remove(m.requests()...) })
}

func (d *desk) run(ctx context.Context, dial Dial) {
	queue := make(chan batch, filerQueue)
	var filer sync.WaitGroup
	defer filer.Wait()
	defer close(queue)
	filer.Go(func() {
		p := *d.progress.Load()
		for b := range queue {
			for ctx.Err() == nil && d.file(ctx, b, &p, len(queue) == 0) != nil {
				sleep(ctx, d.m.net.Period()/4)
			}
		}
	})
	d.read(ctx, client.NewBoards(d.m.net, dial), queue)
}

// read takes the oldest boards first, since they will be gone first. One that
// cannot be read goes to the back, and so holds up no other.
func (d *desk) read(ctx context.Context, boards *client.Boards, queue chan<- batch) {
	n, next := d.m.net, d.progress.Load().Next
	var due []uint64 // ended, and not read; a day's worth at most
	for missed := false; ctx.Err() == nil; {
		open, oldest := d.m.round(), n.RoundAt(time.Now().Add(-client.BoardsKept))
		if next > open+1 { // the clock was ahead, or is behind
			next, due = oldest, nil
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
		if due = due[1:]; err != nil && !errors.Is(err, client.ErrExpired) {
			due = append(due, round)
			sleep(ctx, n.Period()/4)
			continue
		}
		b := batch{round: round, missed: missed || err != nil, through: slices.Min(append(due, next)) - 1}
		if key, kept := d.keys.Load().Key(round); kept {
			b.notes = distinct(board.Open(key))
		}
		select {
		case queue <- b:
		case <-ctx.Done():
		}
		missed = false
		d.counted.Store(next - uint64(len(due)))
	}
}

func distinct(notes []talk.Note) (few []talk.Note) {
	seen := map[talk.Note]bool{}
	for _, note := range notes {
		if !seen[note] && len(few) < maxNotes {
			seen[note], few = true, append(few, note)
		}
	}
	return few
}

// file saves a board's new requests, and only then that the board was read. A
// crash in between reads it again, and finds them known.
func (d *desk) file(ctx context.Context, b batch, p *progress, caughtUp bool) error {
	m, keys := d.m, d.keys.Load()
	defer m.notify()
	room := MaxRequests - len(m.requests())
	for _, note := range b.notes {
		name, ok := keys.Request(note)
		id := m.localID(name)
		if err := ctx.Err(); err != nil {
			return err
		} else if !ok || m.known(id) {
			continue
		} else if room <= 0 {
			p.FullAt = time.Now() // those that came first stay: a flood pushes nobody out
			break
		}
		c := m.newContact(id, saved{Name: "Source " + string(id[:6]), Added: m.net.Deadline(b.round), Note: &note})
		if err := c.update(func(*snapshot) error { return nil }); err != nil {
			return err
		}
		m.admit(c)
		room--
	}
	if b.missed {
		p.MissedAt = time.Now()
	}
	if !caughtUp {
		return nil
	}
	return d.advance(b.through, p)
}

// advance saves the progress, and erases the keys that it has left behind. It
// goes no further than the lines have seen the network go, so neither a wrong
// clock nor a gateway that calls every board expired can destroy a later key.
func (d *desk) advance(round uint64, p *progress) error {
	if round = min(round, d.m.vouched.Load()); round > 0 {
		p.Next = round + 1
	}
	if err := d.m.put(boardsRecord, encode(p)); err != nil {
		return err
	}
	d.progress.Store(new(*p))
	keys := *d.keys.Load()
	if keys.Advance(round); keys == *d.keys.Load() {
		return nil
	}
	if err := d.m.put(deskRecord, encode(keys)); err != nil {
		return err
	}
	d.keys.Store(&keys)
	return nil
}

func (d *desk) describe(s *Status) {
	s.Fingerprint = d.keys.Load().Fingerprint()
	oldest := d.m.net.RoundAt(time.Now().Add(-client.BoardsKept))
	// The board of the round that has just closed is not due yet.
	s.BoardsBehind = max(0, int(s.Round)-int(max(d.counted.Load(), oldest))-1)
	p := d.progress.Load()
	if time.Since(p.MissedAt) < client.BoardsKept {
		s.Warnings = append(s.Warnings, "Some boards were gone before the desk could read them, and any knocks in them are lost. Boards are kept for a day at most, so keep the desk running.")
	}
	if time.Since(p.FullAt) < client.BoardsKept {
		s.Warnings = append(s.Warnings, fmt.Sprintf("The inbox reached %d requests, and later knocks were dropped. Someone may be flooding the desk. Accept or decline requests to make room.", MaxRequests))
	}
}
