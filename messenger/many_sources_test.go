package messenger

// One real desk, with its store, spool, filer and blocks, and thousands of sources whose stores are in memory. The
// test carries the boxes and the cells itself, so that it can skip a month.

import (
	cryptorand "crypto/rand"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/desk"
	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// A memoryStore is a contact.Storage.
type memoryStore map[string][]byte

func (s memoryStore) Get(name string) []byte             { return s[name] }
func (s memoryStore) HalfFull() bool                     { return false }
func (s memoryStore) Reserve(string, int)                {}
func (s memoryStore) Delete(name string) error           { delete(s, name); return nil }
func (s memoryStore) Put(name string, data []byte) error { return s.PutPadded(name, data, 0) }
func (s memoryStore) PutPadded(name string, data []byte, _ int) error {
	s[name] = slices.Clone(data)
	return nil
}

type smallSource struct {
	*contact.Contact
	env    *contact.Env
	atDesk ID
}

func (s *smallSource) backup() memoryStore { return maps.Clone(s.env.Storage.(memoryStore)) }

func (s *smallSource) restore(backup memoryStore) {
	contact.MarkRestored(records.Set(backup), false)
	s.env.Storage = backup
	s.Contact = must(contact.Load(s.env, records.Set(backup), func(ID) bool { return false }))[s.ID()]
	s.Update(func(s *contact.Snapshot) error { return s.Release(0) }) // it may hold nothing
}

func (s *smallSource) post(number uint64) {
	check(s.Update(func(now *contact.Snapshot) error {
		return s.StartPost(now, must(s.PlanPost(now, contact.PostWish{Number: number})))
	}))
}

type crowd struct {
	fixture
	rng     *rand.Rand
	desk    *user
	filer   filer
	rows    int
	sources []*smallSource
	stored  map[string]bool // every text that its receiver has ever shown
}

func (w *crowd) useDesk(u *user) {
	w.desk = u
	w.filer = u.newFiler()
}

// knock adds a source, which has a tip unless that is empty.
func (w *crowd) knock(card, tip string) {
	env := &contact.Env{Listed: w.desk.listed, Network: w.desk.net, Storage: memoryStore{}, Random: cryptorand.Reader, Changed: func() {}}
	env.Clock = clock.New(newHost(), env.Network, clock.State{})
	s := contact.Snapshot{Fingerprint: w.desk.desk.Keys().Fingerprint(), Line: 1}
	if tip == "" {
		s.Talk = must(convo.Knock(env.Network, card, w.desk.round()))
	} else {
		s.Talk = must(convo.KnockWithTip(env.Network, card, []byte(tip), w.desk.round()))
		s.Add(entry{Mine: true, Text: tip, Item: convo.TipItem}, time.Now())
	}
	w.sources = append(w.sources, &smallSource{contact.New(env, "desk", s), env, w.desk.localID(s.Talk.ID())})
}

// runBoards runs rounds until no source has a box to send. One round in ten aborts, and after one in thirty the desk crashes.
func (w *crowd) runBoards() {
	for busy := true; busy; {
		busy = false
		round, aborts := w.desk.round(), w.rng.IntN(10) == 0
		var knocks []client.OpenedKnock
		var boxes []client.BoxContent
		for _, s := range w.sources {
			if s.Now().Talk.KnocksAllowed() == 0 {
				continue
			}
			busy = true
			if bill, owed, _ := s.NextBill(); owed {
				s.Paid(bill, [32]byte{})
			}
			r := client.Result{Round: round, Outcome: client.Posted, Talked: true}
			switch m := s.Compose(1, round); {
			case m == nil || m.Knock == nil:
				r = client.Result{Round: round, Outcome: client.Idle}
			case aborts:
				r.Outcome = client.Aborted
			case m.Knock.Content != nil:
				boxes = append(boxes, *m.Knock.Content)
			default:
				knocks = append(knocks, client.OpenedKnock{Note: m.Knock.Note, Paid: true})
			}
			s.HandleResult(1, r, false)
		}

		w.rounds(1)
		w.desk.clock.Confirm(round)
		w.filer.fileBoard(round, knocks, boxes)
		w.filer.Show()
		w.desk.desk.Tend(func() {})
		if w.rng.IntN(30) == 0 {
			w.useDesk(w.desk.reopen())
		}
	}
}

// publish builds the next block, and lets some sources read it.
func (w *crowd) publish(readers []*smallSource) {
	times := table.TimetableOf(w.Net)
	issue := times.IssueAt(time.Now()) + 2*times.Rounds
	time.Sleep(time.Until(times.Build(issue)))
	block := must(w.desk.desk.Build(issue, w.rows, func() {}))
	time.Sleep(time.Until(times.Begins(issue)) + time.Second)
	for _, s := range readers {
		index := block.Index([]byte(s.Now().Talk.ID()))
		check(s.HandleCell(block.Head, must(block.Check(index, block.Row(index)))))
	}
	w.verify(false)
}

// exchange has the desk answer every source, and those that are online read and reply.
func (w *crowd) exchange(name string, online []*smallSource) {
	for _, s := range w.sources {
		must(w.desk.Send(s.atDesk, fmt.Sprint(name, " answer to ", s.atDesk)))
	}
	w.publish(online)
	for _, s := range online {
		text := fmt.Sprint(name, " reply of ", s.atDesk)
		s.post(must(s.Send(entry{Text: text}, []byte(text))))
	}
	w.runBoards()
	w.verify(false)
}

// verify checks that no text is doubled, misdirected or falsely delivered. Once all is settled,
// every text must be delivered, and marked if its receiver has lost it since.
func (w *crowd) verify(settled bool) (marked int) {
	w.Helper()
	for _, s := range w.sources {
		sides := [2][]Message{w.desk.messages(s.Contact), w.desk.Messages(s.atDesk)}
		held := map[string]bool{}
		for _, m := range slices.Concat(sides[:]...) {
			if !m.Mine && (held[m.Text] || (m.Text != "a tip" && !strings.HasSuffix(m.Text, string(s.atDesk)))) {
				w.Fatalf("%q is doubled, or in the conversation of %s", m.Text, s.atDesk)
			}
			if !m.Mine {
				held[m.Text] = true
				w.stored[string(s.atDesk)+m.Text] = true
			}
		}
		for _, m := range slices.Concat(sides[:]...) {
			switch {
			case !m.Mine:
			case m.State == Delivered && !w.stored[string(s.atDesk)+m.Text]:
				w.Fatalf("%q is falsely delivered", m.Text)
			case settled && (m.State != Delivered || held[m.Text] == m.MayBeMissing):
				w.Fatalf("%q is %s; its receiver has it: %v", m.Text, m.Label, held[m.Text])
			case m.MayBeMissing:
				marked++
			}
		}
	}
	return marked
}

func TestADeskHoldsTwoThousandSources(t *testing.T) {
	effort.SkipUnlessFull(t)
	count, rows := 2000, 2304
	if effort.Racing {
		count, rows = 100, 256
	}
	bubble.Test(t, func(t *testing.T) {
		world, servers := tabletest.NewWorld(t, issueRounds)
		servers.Close()
		w := &crowd{fixture: fixture{World: world, T: t}, rng: rand.New(rand.NewPCG(1, 2)), rows: rows, stored: map[string]bool{}}
		w.useDesk(w.create(Options{Desk: "Desk", Lines: 2}))
		tabletest.List(world, rows, must(w.desk.Listing()).Key)
		check(w.desk.Adopt(world.Net.Text()))

		card := must(w.desk.Card())
		for len(w.sources) < count {
			for i := range min(count, MaxRequests) {
				w.knock(card, map[bool]string{true: "a tip"}[i%8 != 0])
			}
			w.runBoards()
			for _, id := range w.desk.requests() {
				check(w.desk.AcceptParked(id, ""))
			}
		}

		w.exchange("first", w.sources[count/3:]) // the others stay away for a month
		time.Sleep(31 * 24 * time.Hour)
		w.exchange("second", w.sources) // these replies renew the keys
		w.publish(w.sources)

		// Some sources lose the third exchange, and the desk loses the fourth.
		backups := map[*smallSource]memoryStore{}
		for _, i := range w.rng.Perm(count)[:count/4] {
			backups[w.sources[i]] = w.sources[i].backup()
		}
		w.exchange("third", w.sources)
		for s, backup := range backups {
			s.restore(backup)
		}
		for _, s := range w.sources[:count/10] {
			must(w.desk.Send(s.atDesk, fmt.Sprint("held answer to ", s.atDesk)))
		}
		backup := must(w.desk.backup(secret))
		w.exchange("fourth", w.sources)
		w.publish(w.sources[:count/2]) // so these call their fourth reply delivered

		dir := t.TempDir()
		check(w.desk.Close())
		check(restore(dir, secret, backup))
		w.useDesk(w.open(dir))
		for _, s := range w.sources[:count/10] {
			check(w.desk.Confirm(s.atDesk, 0))
		}
		time.Sleep(25 * time.Hour) // the boards are gone
		w.runBoards()
		w.publish(w.sources)
		for _, s := range w.sources { // each user posts what the page offers
			messages := w.desk.messages(s.Contact)
			if last := messages[len(messages)-1]; last.CanPost {
				s.post(last.Number)
			} else {
				s.post(0)
			}
		}
		w.runBoards()
		w.publish(w.sources)

		if marked := w.verify(true); marked != count/4+count/2 || w.desk.Status().FreeLines != 2 {
			t.Errorf("%d messages are marked as possibly missing, and %d lines are free", marked, w.desk.Status().FreeLines)
		}
		answers, replies, tips := 4*count+count/10, 4*count-count/3, count-(count+7)/8
		if want := answers + replies + tips; len(w.stored) != want {
			t.Errorf("%d texts arrived, not %d", len(w.stored), want)
		}
	})
}

// acceptMany gives a desk that is not running some parked sources, and returns them in that order.
func (u *user) acceptMany(count int) (ids []ID) {
	for _, note := range randomNotes(count) {
		k, _ := u.desk.AddKnock(client.OpenedKnock{Note: note, Paid: true}, u.round())
		ids = append(ids, ID(k.ID))
	}
	check(u.desk.Prune())
	u.desk.ShowRequests(func() {})
	for _, id := range ids {
		check(u.AcceptParked(id, ""))
	}
	return ids
}

func TestANewSourceTakesNobodysRow(t *testing.T) {
	withEmptyTable(t, func(b fixture) {
		u := b.create(Options{Desk: "Desk"})
		tabletest.List(b.World, table.RowStep, must(u.Listing()).Key)
		ids := u.acceptMany(table.Capacity(table.RowStep) + 1)
		fits, extra := ids[len(ids)-2], ids[len(ids)-1]
		must(u.Send(fits, "an answer"))
		must(u.Send(extra, "an answer"))

		u.reopen().start()
		b.rounds(2 * issueRounds)
		b.wantStates(u, fits, Published)
		b.wantStates(u, extra, Queued)
		if l := must(u.Listing()); u.sees(extra).Offline.Answered || !u.warned("more sources") || l.WantedRows <= l.Rows {
			b.Errorf("the desk is not told that it is full: %+v", l)
		}

		check(u.Remove(ids[0]))
		b.rounds(2 * issueRounds)
		b.wantStates(u, extra, Published)
	})
}

func TestADeskErasesEverySourcesKeysWithinAnHour(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{Desk: "Desk"})
		u.acceptMany(2 * desk.TendEvery)
		b.rounds(10)
		began := u.round()
		for range 3 { // a restart does not begin the turns again
			u.reopen().start()
			b.rounds(desk.TendEvery/3 + 2)
		}
		for _, c := range u.all() {
			if erased := c.Now().Talk.Erased(); erased+5 < began {
				b.Fatalf("a source's keys are erased up to round %d, and the desk has run since %d", erased, began)
			}
		}
	})
}
