package messenger

// The property test of the messenger's logic. Its stores are real, but it calls the lines'
// compose and report itself, without onions, so that a history takes a fraction of a second.
// TestEveryMessageIsShownOnceAndInOrder and TestRollbacksAndForksOfRealStores go through a network.

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/clock"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

var (
	quickHistories = flag.Int("quick-histories", effort.Pick(8, 100), "random histories in TestEveryMessageArrivesOrItsSenderIsTold")
	firstHistory   = flag.Int("first-history", 0, "the first seed of those, and of the histories with files and with a table")
)

const day = 24 * time.Hour

// Promise: under cancelling, renewals of the keys, lost rounds, wrong clocks, full disks, and restores of whole stores or of single
// files, every message arrives or its sender is told why not. Every message that was read is gone
// from both ends after its lifetime, and none goes before that.
func TestEveryMessageArrivesOrItsSenderIsTold(t *testing.T) {
	effort.SkipUnlessFull(t)
	for i := range *quickHistories {
		seed := uint64(*firstHistory + i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { newHistory(t, seed).play() })
		})
	}
}

// A story is one random run of a conversation.
type story struct {
	fixture
	rng      *rand.Rand
	actors   [2]*actor
	written  map[string]time.Duration // every message's lifetime, by its text
	trouble  int                      // the percentage of rounds that go wrong
	restores bool                     // whether whole stores go back
	renewals uint64                   // the most that any store has seen
	counts   map[string]int           // what has happened, for the log
}

// An actor is one user, with what the test knows about their store.
type actor struct {
	*user
	knowledge
	id      ID
	partner *actor
	backups []savedCopy
	stored  map[string]bool // the partner's messages that any copy of this store has held

	oldest    uint64 // the fewest renewals in any backup that it went back to
	wentBack  bool   // its whole store has been restored
	online    bool
	skew      time.Duration // the clock's error
	slack     time.Duration // the most that the clock was ever behind without that being provable
	diskFault diskFault
	wellSince time.Time // the first of its latest rounds online with a right clock and a working disk, or zero
}

// knowledge is what one state of a store must hold. A restore sets it back.
type knowledge struct {
	messages map[string]known // by text
	lineage  []int            // the backups that this state descends from
}

type known struct {
	Message           // as last shown
	started time.Time // the true time at which it was read or delivered
	gone    bool
}

type savedCopy struct {
	knowledge
	dir string
}

func (k knowledge) clone() knowledge {
	return knowledge{maps.Clone(k.messages), slices.Clone(k.lineage)}
}

type diskFault int

const (
	diskWorks      diskFault = iota
	diskCannotGrow           // and the store has no free page
	diskTakesLines           // it refuses every write but the line's own
	diskRefusesAll
)

func newHistory(t *testing.T, seed uint64) *story {
	h := &story{fixture: fixture{World: gw.New(t, 1), T: t, compress: true}, written: map[string]time.Duration{}, counts: map[string]int{}}
	h.rng = rand.New(rand.NewPCG(seed, 2))
	h.trouble = pick(h.rng, 0, 5, 25)
	h.restores = h.rng.IntN(2) == 0
	time.Sleep(400 * day) // so that a clock can be a year behind
	h.rounds(1)

	for i := range h.actors {
		h.actors[i] = &actor{user: h.create(Options{}), online: true, stored: map[string]bool{}}
		h.actors[i].messages = map[string]known{}
		h.actors[i].ran = true
	}
	a, b := h.actors[0], h.actors[1]
	a.partner = b
	b.partner = a
	a.id, b.id = introduce(a.user, b.user)
	h.runUntil("they meet", func() bool { return a.sees(a.id).State == Active && b.sees(b.id).State == Active })
	if h.rng.IntN(2) == 0 {
		h.runUntil("the keys are renewed", func() bool { return a.sees(a.id).Renewals == 1 && b.sees(b.id).Renewals == 1 })
	}
	return h
}

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

func (h *story) play() {
	for range 150 {
		a := h.actors[h.rng.IntN(2)]
		if h.rng.IntN(100) < 70 {
			h.use(a)
		} else {
			h.disturb(a)
		}
		h.look(a)
		h.round(h.trouble)
	}

	for _, a := range h.actors {
		h.fix(a)
	}
	h.finishSending()
	h.finishReading()
	h.Log(h.counts)
}

// use does one thing that a user does. Any of them may fail for lack of a disk.
func (h *story) use(a *actor) {
	var err error
	switch dice := h.rng.IntN(100); {
	case dice < 35:
		err = h.send(a)
	case dice < 45:
		err = a.SetExpiry(a.id, pick(h.rng, 0, time.Minute, 5*time.Minute, 20*time.Minute, day))
	case dice < 52:
		err = h.cancel(a)
	case dice < 72:
		h.read(a)
	case dice < 75:
		err = a.Park(a.id)
	default:
		err = a.Resume(a.id)
	}

	explained := a.diskFault != diskWorks && strings.Contains(fmt.Sprint(err), "disk has room")
	if err != nil && !explained && !errors.Is(err, ErrQueueFull) {
		h.Fatalf("with disk fault %d: %v", a.diskFault, err)
	}
}

func (h *story) send(a *actor) error {
	filler := make([]byte, pick(h.rng, 0, 0, 0, 10, 10, 40, 100, 600))
	for i := range filler {
		filler[i] = byte(h.rng.Int())
	}
	text := fmt.Sprintf("#%d# %x", len(h.written), filler)
	if h.rng.IntN(20) == 0 {
		text += strings.Repeat(" and so on", 150) // this soon fills a part of the history
	}

	h.written[text] = a.sees(a.id).Expiry
	number, err := a.Send(a.id, text)
	if err == nil {
		a.messages[text] = known{Message: Message{Number: number, Mine: true, State: Queued}}
	}
	return err
}

func (h *story) cancel(a *actor) error {
	waiting := slices.DeleteFunc(a.Messages(a.id), func(m Message) bool { return m.State != Queued && m.State != Sending })
	if len(waiting) == 0 {
		return nil
	}
	return a.Cancel(a.id, pick(h.rng, waiting...).Number)
}

func (h *story) read(a *actor) {
	a.MarkRead(a.id) // it can fail after it has marked the messages
	read := must(a.find(a.id)).Now().Read
	for text, k := range a.messages {
		if !k.Mine && k.Number <= read && k.started.IsZero() {
			k.started = time.Now()
			a.messages[text] = k
		}
	}
}

// disturb does one thing that happens to a machine.
func (h *story) disturb(a *actor) {
	switch dice := h.rng.IntN(100); {
	case dice < 8:
		h.counts["clock jumps"]++
		a.skew = pick(h.rng, 365*day, time.Hour, 20*time.Minute, 2*time.Minute, -2*time.Minute, -20*time.Minute, -365*day)
		a.clockError.Store(int64(a.skew))
		if a.skew > -day {
			a.slack = max(a.slack, -a.skew)
		}
	case dice < 16:
		h.counts["full disks"]++
		a.setDisk(pick(h.rng, diskCannotGrow, diskTakesLines, diskRefusesAll))
	case dice < 20:
		a.online = false
	case dice < 24:
		check(a.Close())
		a.restart()
	case dice < 34:
		h.backUp(a)
	case dice < 44 && len(a.backups) > 0:
		h.restoreFile(a, h.rng.IntN(len(a.backups)), pick(h.rng, "pages.1", "pages.2", "key"))
	case dice < 50 && len(a.backups) > 0 && h.restores:
		h.restoreAll(a, len(a.backups)-1-h.rng.IntN(1+h.rng.IntN(len(a.backups))))
	case dice < 52:
		h.counts["pauses"]++
		time.Sleep(pick(h.rng, time.Hour, 2*day))
	case dice < 55:
		h.rest()
	default:
		h.fix(a)
	}
}

// rest lets both stay online for a while and write nothing, so that a renewal can get on.
func (h *story) rest() {
	for _, a := range h.actors {
		h.fix(a)
		check(a.Resume(a.id))
	}
	for range h.rng.IntN(60) {
		h.round(h.trouble)
	}
}

func (a *actor) well() bool { return a.online && a.skew == 0 && a.diskFault == diskWorks }

func (h *story) fix(a *actor) {
	if a.well() {
		return
	}
	a.online = true
	a.skew = 0
	a.clockError.Store(0)
	a.setDisk(diskWorks)
	a.wellSince = time.Time{}
}

func (a *actor) setDisk(fault diskFault) {
	a.diskFault = fault
	check(a.store.Delete("filler")) // it holds nothing, so this writes nothing
	switch fault {
	case diskWorks:
		a.disk.set(nil)
	case diskCannotGrow:
		size := must(os.Stat(filepath.Join(a.dir, "pages.1"))).Size()
		a.disk.set(func(at int64) error {
			if at >= size {
				return errDisk
			}
			return nil
		})
		for room := 1; a.store.Reserve("filler", room) == nil; room += pageSize / 2 {
		}
	default:
		a.disk.set(func(int64) error { return errDisk })
	}
}

// restart opens the closed store again, on the same machine.
func (a *actor) restart() {
	a.reopen()
	a.ran = true
	a.clockError.Store(int64(a.skew))
	a.setDisk(a.diskFault)
	if a.warned("beyond repair") {
		a.fixture.Fatalf("something was lost: %q", a.Status().Warnings)
	}
}

// label names the store's present state in a record, so that the test can tell later which
// state it has opened.
func (a *actor) label(name string) {
	a.disk.set(nil)
	check(a.store.Delete("filler"))
	check(a.store.Put("label", []byte(name)))
}

func (a *actor) snapshot() map[string][]byte {
	return must(a.store.Snapshot(func(string) bool { return true }))
}

func (h *story) backUp(a *actor) {
	a.label("backup")
	a.setDisk(a.diskFault)
	a.lineage = append(a.lineage, len(a.backups))
	a.backups = append(a.backups, savedCopy{a.knowledge.clone(), h.copyStore(a.dir)})
}

func (h *story) restoreAll(a *actor, backup int) {
	h.counts["whole restores"]++
	check(a.Close())
	a.dir = h.copyStore(a.backups[backup].dir)
	a.restart()
	a.goBackTo(backup)
}

func (a *actor) goBackTo(backup int) {
	a.knowledge = a.backups[backup].knowledge.clone()
	if renewals := a.sees(a.id).Renewals; !a.wentBack || renewals < a.oldest {
		a.oldest = renewals
	}
	a.wentBack = true
	a.wellSince = time.Time{}
}

// restoreFile puts back one file. That must change nothing, unless the backup is from a copy
// that was abandoned. Then the store may also become that backup, or refuse to open.
func (h *story) restoreFile(a *actor, backup int, name string) {
	h.counts["restores of one file"]++
	a.label("current")
	check(a.Close())
	copyFile(a.backups[backup].dir, a.dir, name)
	abandoned := !slices.Contains(a.lineage, backup)

	if abandoned {
		if m, err := open(a.dir, secret, new(disk).tap, clock.System{}, cryptorand.Reader); errors.Is(err, ErrMixed) {
			h.counts["refusals to open"]++
			check(os.Remove(filepath.Join(a.dir, name))) // as the error advises
		} else {
			m.ran = true
			check(m.Close())
		}
	}

	a.restart()
	if string(a.snapshot()["label"]) == "current" {
		return
	}
	if !abandoned {
		h.Fatalf("an old %s has set the store back", name)
	}
	a.goBackTo(backup)
}

// round plays one round, as the client and the network would, and then the maintenance.
func (h *story) round(trouble int) {
	round := h.Net.RoundAt(time.Now())
	aborted := h.rng.IntN(200) < trouble
	var sent [2]*client.Message
	var results [2]client.Result
	for i, a := range h.actors {
		if !a.online {
			continue
		}
		m := a.lines[0].compose(a.round())
		results[i] = client.Result{Round: a.round(), Outcome: client.Missed}
		if a.round() != round || !a.saveLine() {
			continue
		}

		results[i].Talked = m != nil
		results[i].Outcome = client.NotIncluded
		if h.rng.IntN(200) >= trouble {
			sent[i] = m
			results[i].Outcome = client.Idle
		}
	}

	time.Sleep(gw.Period)
	for i, a := range h.actors {
		if !a.online {
			continue
		}
		r := results[i]
		switch mine, theirs := sent[i], sent[1-i]; {
		case r.Outcome != client.Missed && aborted:
			r.Outcome = client.Aborted
		case mine == nil:
		case h.rng.IntN(200) < trouble:
			r.Outcome = client.Expired
		case theirs != nil && theirs.Secret == mine.Secret:
			r.Outcome = client.Delivered
			r.Payload = theirs.Payload
		default:
			r.Outcome = client.PartnerAbsent
		}
		a.lines[0].report(r)

		if a.skew == 0 {
			a.cleanUp(a.clock.Now())
		} else {
			a.cleanUp(a.clock.ConfirmedTime()) // the gateways say that the clock is wrong
		}
	}
	for _, a := range h.actors {
		h.look(a)
		h.checkOverdue(a)
	}
}

func (a *actor) saveLine() bool {
	if a.diskFault == diskTakesLines {
		a.disk.set(nil)
		defer a.setDisk(diskTakesLines)
	}
	return a.lines[0].Save(nil) == nil
}

func (h *story) runUntil(what string, done func() bool) {
	for range 1000 {
		h.round(0)
		if done() {
			return
		}
	}
	h.Fatalf("it never happened: %s; they are told %q and %q", what, h.actors[0].problem(), h.actors[1].problem())
}

func (a *actor) problem() string { return a.sees(a.id).Problem }

// look checks what a user is shown against what was written, and against what was shown before.
func (h *story) look(a *actor) {
	a.clockError.Store(-int64(365 * day))                                                      // so that nothing in the store is hidden
	held := slices.DeleteFunc(a.Messages(a.id), func(m Message) bool { return m.File != nil }) // file_test.go checks those
	a.clockError.Store(int64(a.skew))

	finished := map[uint64]bool{} // a message that was cancelled may still await the partner's word
	s := must(a.find(a.id)).Now()
	for e := range s.Backward() {
		finished[e.Number] = e.Item == 0
	}

	present := map[string]bool{}
	for _, m := range held {
		k, seen := a.messages[m.Text]
		lifetime, written := h.written[m.Text]
		switch {
		case !written || m.Lifetime != lifetime:
			h.Fatalf("%.20q, with a lifetime of %v, was never written", m.Text, m.Lifetime)
		case seen && (k.Number != m.Number || k.gone):
			h.Fatalf("%.20q is shown twice, or has come back", m.Text)
		case m.State == Delivered && !a.partner.stored[m.Text]:
			h.Fatalf("%.20q is called delivered, and the partner never had it", m.Text)
		}

		if m.Mine && finished[m.Number] && k.started.IsZero() {
			k.started = time.Now()
		}
		k.Message = m
		a.messages[m.Text] = k
		a.stored[m.Text] = true
		present[m.Text] = true
	}

	for text, k := range a.messages {
		if k.gone || present[text] {
			continue
		}
		if k.Lifetime == 0 || k.started.IsZero() || time.Since(k.started) < k.Lifetime-a.slack {
			h.Fatalf("%.20q is gone early; its lifetime is %v, from %v", text, k.Lifetime, k.started)
		}
		h.counts["disappeared"]++
		k.gone = true
		a.messages[text] = k
	}

	c := a.sees(a.id)
	h.renewals = max(h.renewals, c.Renewals)
	if !h.restores && c.Dismissible {
		h.Fatalf("no store went back, and the user is told %q", a.problem())
	}
}

// checkOverdue fails if a message has outlived its lifetime. A timer that could not be saved, or
// had a wrong clock, starts in the first round after that is fixed.
func (h *story) checkOverdue(a *actor) {
	if !a.well() {
		return
	}
	if a.wellSince.IsZero() {
		a.wellSince = time.Now()
	}
	for text, k := range a.messages {
		running := !k.gone && k.Lifetime > 0 && !k.started.IsZero()
		if running && min(time.Since(k.started), time.Since(a.wellSince)) > k.Lifetime {
			h.Fatalf("%.20q is still there %v after it was read, with a lifetime of %v", text, time.Since(k.started), k.Lifetime)
		}
	}
}

// finishSending lets the conversation run without faults, and accounts for every message.
func (h *story) finishSending() {
	for _, a := range h.actors {
		check(a.Resume(a.id))
	}
	quiet, apart := 0, 0
	h.runUntil("nothing waits", func() bool {
		quiet++
		apart++
		for _, a := range h.actors {
			present := a.sees(a.id).Present
			if present {
				apart = 0
			}
			if a.waiting(a.id) || !present {
				quiet = 0
			}
		}
		return quiet > 10 || apart > 30
	})
	h.counts["renewals"] = int(h.renewals)
	if apart > 0 {
		h.checkEnded()
		return
	}

	for _, a := range h.actors {
		if mine, theirs := a.sees(a.id).Expiry, a.partner.sees(a.partner.id).Expiry; mine != theirs {
			h.Fatalf("the settings are %v and %v", mine, theirs)
		}
		for text, k := range a.messages {
			if k.Mine {
				h.counts[h.fate(a, text)]++
			}
		}
	}
}

// checkEnded is for partners who no longer find each other. Only a backup from before a renewal
// may cause that, and both must be told within a day.
func (h *story) checkEnded() {
	h.counts["ended by an old backup"]++
	if !slices.ContainsFunc(h.actors[:], func(a *actor) bool { return a.wentBack && a.oldest < h.renewals }) {
		h.Fatalf("the partners have lost each other, and no backup was from before a renewal")
	}

	time.Sleep(longSilence)
	h.round(0)
	for _, a := range h.actors {
		if !a.told(a.id, "restored a backup") || !a.told(a.id, "start a new conversation") {
			h.Fatalf("the conversation has ended, and the user is told %q", a.problem())
		}
	}
}

// fate says what became of a message, and fails if it was lost without a word to its sender.
func (h *story) fate(a *actor, text string) string {
	k := a.messages[text]
	_, arrived := a.partner.messages[text]
	switch {
	case k.State == Cancelled && !arrived:
		return "cancelled"
	case k.State == Cancelled && !k.MayHaveArrived && !a.wentBack:
		h.Fatalf("%.20q is called cancelled, and the partner has it", text)
	case arrived:
		return "arrived"
	case k.State == Failed && a.told(a.id, "marked as failed"):
		return "failed"
	case k.MayBeMissing && a.told(a.id, "may lack"):
		return "marked as missing"
	case k.gone && a.told(a.id, "may lack"):
		return "disappeared before it could be marked"
	case a.wentBack && a.partner.wentBack && a.told(a.id, "restored too"):
		return "lost between two restored stores" // no side knows which messages
	}
	h.Fatalf("%.20q is %s, the partner lacks it, and the sender is told %q", text, k.State, a.problem())
	return ""
}

// finishReading reads everything, and checks the stores' records once every lifetime is over.
func (h *story) finishReading() {
	for _, a := range h.actors {
		h.read(a)
	}
	h.round(0)
	time.Sleep(day)
	h.round(0)

	for _, a := range h.actors {
		records := bytes.Join(slices.Collect(maps.Values(a.records())), nil)
		for text, k := range a.messages {
			name, _, _ := strings.Cut(text, " ")
			if bytes.Contains(records, []byte(name)) != (k.Lifetime == 0 || k.started.IsZero()) {
				h.Fatalf("%s has a lifetime of %v, and the store disagrees", name, h.written[text])
			}
		}
	}
}
