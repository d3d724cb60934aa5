package convo

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A store is what one copy of a side saves in one write.
type store struct {
	c         *Conversation
	said      map[uint64]string // by item number
	delivered []string
	withdrawn []string // cancelled, and certain not to have arrived
	shown     []string
	restored  Restored
}

func (s store) clone() store {
	s.c = s.c.Clone()
	s.said = maps.Clone(s.said)
	s.delivered = slices.Clip(s.delivered)
	s.withdrawn = slices.Clip(s.withdrawn)
	s.shown = slices.Clip(s.shown)
	return s
}

// A machine runs one copy of a side's store.
type machine struct {
	store
	results []reply // that its line has yet to report
}

// A reply is a result, with what was on the disk of the machine that sent its payload.
type reply struct {
	exchange.Result
	senderHad []string
}

// backup copies the disk. Whatever was only in memory is left behind.
func (m *machine) backup() *machine {
	b := &machine{store: m.clone(), results: slices.Clone(m.results)}
	b.c = reload(b.c)
	return b
}

// A forkedWorld has any number of machines on each side of one conversation.
type forkedWorld struct {
	t        failer
	round    uint64
	machines [2][]*machine
	said     [2]map[string]bool // by any machine of a side

	recording bool
	tape      []visit
}

// newForkedWorld starts after the first turn, so no backup is outdated by one for a day.
func newForkedWorld(t failer) *forkedWorld { return newForkedWorldAt(t, 1) }

// newForkedWorldAt starts at the beginning of epoch 0 or 1.
func newForkedWorldAt(t failer, epoch uint64) *forkedWorld {
	first := met(t)
	w := &forkedWorld{t: t, round: first.round}
	for i, s := range first.sides {
		w.machines[i] = []*machine{{store: store{c: s.saved.C, said: map[uint64]string{}}}}
		w.said[i] = map[string]bool{}
	}
	if epoch > 0 {
		w.run(turnRounds, w.inEpoch(epoch))
	}
	return w
}

// say sends a text that no other machine sends, and that is unlike any other all through.
func (w *forkedWorld) say(side int, m *machine, size int) string {
	word := fmt.Sprintf("%d.%d ", side, len(w.said[side]))
	text := strings.Repeat(word, 1+size/len(word))
	m.said[must(m.c.SayPacked([]byte(text)))] = text
	w.said[side][text] = true
	return text
}

// cancel does nothing if the item has been cancelled already.
func (w *forkedWorld) cancel(m *machine, number uint64) {
	if certain, _ := m.c.Cancel(number); certain {
		m.withdrawn = append(m.withdrawn, m.said[number])
	}
}

// play runs a round under position 3's rule: only two different bodies are swapped.
func (w *forkedWorld) play(fateOf func() fate) {
	type visitor struct {
		*machine
		exchange.Message
		fate fate
	}
	w.round++
	var visitors []visitor
	for _, m := range slices.Concat(w.machines[:]...) {
		if f := fateOf(); f != absent {
			visitors = append(visitors, visitor{m, *m.c.Compose(w.round), f})
		}
	}

	for _, v := range visitors {
		if w.recording {
			w.tape = append(w.tape, visit{w.round, v.Message})
		}

		others := map[exchange.Message]*machine{}
		for _, o := range visitors {
			if o.Secret == v.Secret && o.Message != v.Message && o.fate != exchange.NotIncluded {
				others[o.Message] = o.machine
			}
		}

		r := reply{Result: exchange.Result{Round: w.round, Talked: true, Outcome: exchange.PartnerAbsent}}
		for message, sender := range others {
			if len(others) == 1 && message.First != v.First {
				r.Outcome = exchange.Delivered
				r.Payload = message.Payload
				r.Wide = message.Wide
				r.senderHad = sender.shown
			}
		}
		if v.fate != faultFree {
			r.Result = exchange.Result{Round: w.round, Talked: true, Outcome: v.fate}
		}
		v.results = append(v.results, r)
	}
}

// report hands a machine its oldest result, and checks what that shows the user.
func (w *forkedWorld) report(side int, m *machine, saved bool) {
	r := m.results[0]
	m.results = m.results[1:]
	s := m.clone()
	events := s.c.HandleResult(r.Result)

	for _, item := range events.Arrived {
		if !w.said[1-side][item.Text] {
			w.t.Fatalf("side %d was shown %q, which its partner never said", side, item.Text)
		}
		if slices.Contains(s.shown, item.Text) {
			w.t.Fatalf("side %d was shown %q twice", side, item.Text)
		}
		s.shown = append(s.shown, item.Text)
	}
	for _, number := range events.Delivered {
		if !slices.Contains(r.senderHad, s.said[number]) {
			w.t.Fatalf("side %d calls %q delivered, and the machine that answered lacks it", side, s.said[number])
		}
		s.delivered = append(s.delivered, s.said[number])
	}
	for _, number := range events.Withdrawn {
		s.withdrawn = append(s.withdrawn, s.said[number])
	}
	s.restored |= events.Restored
	if saved {
		m.store = s
	}
}

// run plays fault-free rounds, at least one, until done.
func (w *forkedWorld) run(limit int, done func() bool) (rounds int) {
	for rounds = 1; rounds <= limit; rounds++ {
		w.play(func() fate { return faultFree })
		for side, machines := range w.machines {
			for _, m := range machines {
				for len(m.results) > 0 {
					w.report(side, m, true)
				}
			}
		}
		if done() {
			return rounds
		}
	}
	w.t.Fatalf("not done after %d fault-free rounds", limit)
	return 0
}

func (w *forkedWorld) drained() bool {
	return !slices.ContainsFunc(slices.Concat(w.machines[:]...), func(m *machine) bool {
		return unacknowledged(m.c) > 0 || m.c.s.Out.Diverged || m.c.LastHeard() != w.round
	})
}

// Either side, or both, is rolled back or forked at any moment, while rounds are lost
// and machines crash. No message is cut, spliced or shown twice, and none is delivered
// unless the machine that acknowledged it has it. Once each side is down to one machine,
// all that is queued arrives, and if their histories differ both have been told.
func TestRollbacksAndForks(t *testing.T) {
	effort.SkipUnlessFull(t)
	property.Check(t, func(t *rapid.T) {
		w := newForkedWorld(t)
		chance := sampler(t)
		trouble := rapid.SampledFrom([]int{0, 3, 10, 40}).Draw(t, "percent")
		restores := rapid.SampledFrom([]int{2, 5, 20}).Draw(t, "restores")
		backups := [2][]*machine{{w.machines[0][0].backup()}, {w.machines[1][0].backup()}}

		for range rapid.SampledFrom([]int{10, 40, 200}).Draw(t, "rounds") {
			w.play(func() fate {
				if !chance(trouble) {
					return faultFree
				}
				return rapid.SampledFrom([]fate{absent, exchange.NotIncluded, exchange.Garbled}).Draw(t, "fate")
			})
			for side := range w.machines {
				for i, m := range w.machines[side] {
					if chance(25) && len(m.c.Pending()) < 10 {
						w.say(side, m, rapid.SampledFrom([]int{1, 60, 100, 280, 600}).Draw(t, "size"))
					}
					for len(m.results) > 0 && !chance(trouble) {
						w.report(side, m, !chance(trouble/2))
					}
					if chance(20) {
						backups[side] = append(backups[side], m.backup())
					}
					if chance(trouble / 2) { // a crash
						w.machines[side][i] = m.backup()
					}
				}
				w.machines[side] = rearrange(t, w.machines[side], backups[side], chance, restores)
			}
		}

		for side, machines := range w.machines {
			w.machines[side] = []*machine{rapid.SampledFrom(machines).Draw(t, "survivor")}
		}
		checkRecovery(t, w)
	})
}

// rearrange may restore a backup over a machine, start one on a new machine, or stop a machine.
func rearrange(t *rapid.T, machines, backups []*machine, chance func(int) bool, percent int) []*machine {
	backup := func() *machine {
		return backups[len(backups)-1-rapid.IntRange(0, len(backups)-1).Draw(t, "age")].backup()
	}
	i := rapid.IntRange(0, len(machines)-1).Draw(t, "machine")
	switch {
	case chance(percent):
		machines[i] = backup()
	case chance(percent) && len(machines) < 3:
		machines = append(machines, backup())
	case chance(20) && len(machines) > 1:
		machines = slices.Delete(machines, i, i+1)
	}
	return machines
}

func checkRecovery(t *rapid.T, w *forkedWorld) {
	limit := 20
	var queued [2][]string
	for side := range w.machines {
		m := w.machines[side][0]
		for len(m.results) > 0 {
			w.report(side, m, true)
		}
		w.say(side, m, 1)
		for _, p := range m.c.Pending() {
			queued[side] = append(queued[side], m.said[p.Number])
			limit += p.Total
		}
	}
	w.run(limit, w.drained)

	for side := range w.machines {
		m, partner := w.machines[side][0], w.machines[1-side][0]
		for _, text := range queued[side] {
			if !slices.Contains(m.delivered, text) || !slices.Contains(partner.shown, text) {
				t.Fatalf("side %d had %q queued, and it was not delivered", side, text)
			}
		}
		agree := slices.Equal(slices.Sorted(slices.Values(m.delivered)), slices.Sorted(slices.Values(partner.shown)))
		if !agree && (m.restored == 0 || partner.restored == 0) {
			t.Fatalf("side %d delivered %q, its partner has %q, and not both were told", side, m.delivered, partner.shown)
		}
	}
}

func TestBothSidesLearnWhoseStoreWasRestored(t *testing.T) {
	for restored := range 2 {
		w := newForkedWorld(t)
		backup := w.machines[restored][0].backup()
		for side := range 2 {
			w.say(side, w.machines[side][0], 100)
		}
		w.run(3, w.drained)

		w.machines[restored][0] = backup
		w.say(restored, backup, 1)
		rounds := w.run(10, w.drained)
		if here, there := backup.restored, w.machines[1-restored][0].restored; here&^RestoredSomewhere != RestoredHere || there&^RestoredSomewhere != RestoredThere {
			t.Errorf("the restored side was told %03b, and its partner %03b", here, there)
		}
		if rounds != 5 {
			t.Errorf("a message that takes 2 rounds took %d after a restore, want 5", rounds)
		}
	}
}

// A queued message in a backup is sent again only while the partner can tell whether
// it is a repeat. After that it fails, and later messages go through.
func TestAMessageInAnOldBackupIsNeverShownTwice(t *testing.T) {
	for _, since := range []int{1, remembered, 2*remembered - 2, 2*remembered - 1, 3 * remembered} {
		w := newForkedWorld(t)
		sender := w.machines[0][0]
		old := w.say(0, sender, 1)
		backup := sender.backup()
		for range since {
			w.say(0, sender, 1)
			w.run(1, func() bool { return true })
		}
		w.run(5, w.drained)

		w.machines[0][0] = backup
		w.run(1, func() bool { return true })
		fresh := w.say(0, backup, 1)
		w.run(10, w.drained)
		want := []string{old, fresh}
		if since >= 2*remembered-1 {
			want = want[1:]
		}
		if !slices.Equal(backup.delivered, want) {
			t.Errorf("after %d other messages, delivered %q, want %q", since, backup.delivered, want)
		}
	}
}

// Two running copies and their partner are three visitors to one mailbox, which answers
// none of them. Each must still find out. The backoff is random, and the limit is over
// 30 times the mean.
func TestEveryoneInACrowdIsTold(t *testing.T) {
	for _, forked := range [][]int{{0}, {1}, {0, 1}} {
		w := newForkedWorld(t)
		for _, side := range forked {
			w.machines[side] = append(w.machines[side], w.machines[side][0].backup())
			for _, m := range w.machines[side] {
				w.say(side, m, 1)
			}
		}

		all := slices.Concat(w.machines[:]...)
		w.run(5000, func() bool { return !slices.ContainsFunc(all, func(m *machine) bool { return !m.c.Crowded() }) })

		for side := range w.machines {
			w.machines[side] = w.machines[side][:1]
		}
		w.run(20, func() bool {
			return w.drained() && !w.machines[0][0].c.Crowded() && !w.machines[1][0].c.Crowded()
		})
	}
}

func TestBackoffDelaysAReunionByOneRoundAtMost(t *testing.T) {
	effort.SkipUnlessFull(t)
	for away := range 100 {
		w := met(t)
		for range away {
			w.play([2]fate{faultFree, absent})
			w.sides[0].catchUp(t)
		}
		w.sides[0].say("welcome back")
		w.run(3, w.drained)
		if w.sides[0].saved.C.Crowded() {
			t.Fatal("an absence was taken for a crowd")
		}
	}
}

// The client seals both copies' payloads with one key stream, so position 3 gets their XOR.
func TestTwoCopiesDoNotGiveAwayTheText(t *testing.T) {
	w := met(t)
	idle := w.sides[0].saved.C
	talking := reload(idle)
	must(talking.Say("the file is real"))

	xor := idle.Compose(w.round + 1).Payload
	for i, b := range talking.Compose(w.round + 1).Payload {
		xor[i] ^= b
	}
	if bytes.Contains(xor[:], []byte("file is")) || bytes.Contains(xor[:], make([]byte, 8)) {
		t.Errorf("the XOR of the payloads is %q", xor)
	}
}

// A receiver's status is a promise about which IDs it remembers. New records among the
// resent ones must not break it, and neither must a second restart.
func TestNoIDIsForgottenWhileRecordsAreResent(t *testing.T) {
	c := met(t).sides[0].saved.C
	arrives := func(id int) bool {
		p := piece{Control: typeText | flagLast, Data: fmt.Appendf(nil, "%04dtext", id)}
		return len(tellPiece(c, p).Arrived) == 1
	}
	for id := range 2*remembered - 1 {
		arrives(id)
	}

	tellPiece(c, restart{Resent: 4}.piece())
	if !arrives(1000) || !arrives(1001) || arrives(0) {
		t.Fatal("a new record was skipped, or the oldest was shown again")
	}

	promised := c.s.In.status(false).Forgotten
	tellPiece(c, restart{Resent: 1}.piece())
	if got := c.s.In.Seen.Forgotten; got == 0 || got != promised {
		t.Errorf("the status said that IDs up to round %d would be forgotten, and those up to %d were", promised, got)
	}
}

// A desk's copy from between Accept and the first meeting is started beside the original.
func TestACopyFromBeforeTheMeetingIsNoticed(t *testing.T) {
	first := byKnock(t)
	first.run(20, func() bool { return true })
	joining := reload(first.sides[1].saved.C)
	first.run(20, first.active)
	w := &forkedWorld{t: t, round: first.round}
	for i, s := range first.sides {
		w.machines[i] = []*machine{{store: store{c: s.saved.C, said: map[uint64]string{}}}}
		w.said[i] = map[string]bool{}
	}
	w.say(0, w.machines[0][0], 10)
	w.run(10, w.drained)
	second := &machine{store: store{c: joining, said: map[uint64]string{}}}
	w.machines[1] = append(w.machines[1], second)
	w.say(1, second, 10)
	lost := 0
	for range 20000 {
		w.run(1, func() bool { return true })
		if w.machines[0][0].c.LastHeard() != w.round {
			lost++
		}
		for _, m := range []*machine{w.machines[0][0], w.machines[1][0], second} {
			if m.restored != 0 || m.c.Crowded() {
				return
			}
		}
	}
	t.Errorf("nobody was told in 20000 rounds, of which %d were blocked; the copy is %s", lost, joining.State())
}

// Two copies of a desk accept one knock while the source is away, so the rendezvous has
// three visitors. The backoff is random, and the limit is over 30 times the mean.
func TestTwoGuestsDoNotBlockTheRendezvous(t *testing.T) {
	first := byKnock(t)
	first.run(20, func() bool { return true })
	w := &forkedWorld{t: t, round: first.round}
	w.machines[0] = []*machine{{store: store{c: first.sides[0].saved.C}}}
	for range 2 {
		w.machines[1] = append(w.machines[1], &machine{store: store{c: must(first.desk.Accept(first.notes[0], nil))}})
	}

	w.run(3000, func() bool {
		return slices.ContainsFunc(w.machines[1], func(m *machine) bool { return m.c.State() == Active })
	})
}

// The client derives a body's key from the secret and the side. A body has no room for a nonce, so only a wide one may repeat its key.
func TestTwoRunningCopiesUseNoOneTimeKeyTwice(t *testing.T) {
	w := newForkedWorld(t)
	for side, machines := range w.machines {
		original := machines[0]
		copied := original.backup()
		w.say(side, copied, 1)

		a := original.c.Compose(w.round + 1)
		b := copied.c.Compose(w.round + 1)
		if a.Secret == b.Secret && a.Payload != b.Payload && !a.Wide && !b.Wide {
			t.Error("two bodies have one one-time key")
		}
	}
}

func TestAPartnerOfAnEarlierReleaseGetsNoWideBody(t *testing.T) {
	w := newForkedWorld(t)
	ours, theirs := w.machines[0][0].c, w.machines[1][0].c
	for _, upgraded := range []bool{false, true, false} {
		w.round++
		ours.Compose(w.round)
		m := theirs.Compose(w.round)
		key := newFrameKey(m.Secret, m.First)
		f := decodeFrame(new(key.decipher(m.Payload)))
		f.opensWide = upgraded
		ours.HandleResult(exchange.Result{Round: w.round, Outcome: exchange.Delivered, Talked: true, Payload: key.encipher(f.encode())})
		if wide := reload(ours).Compose(w.round + 1).Wide; wide != upgraded {
			t.Errorf("the partner is upgraded: %t, and the body is wide: %t", upgraded, wide)
		}
	}
}

// Such a partner hears no wide body, so it repeats its pieces and never sends the acknowledgement that says what it opens.
func TestAPartnerThatGoesBackToAnEarlierReleaseHearsUsAgain(t *testing.T) {
	for old := range 2 {
		for _, cancels := range []bool{false, true} {
			w := newForkedWorld(t)
			ours, theirs := w.machines[1-old][0], w.machines[old][0]
			w.say(old, theirs, 10*PieceSize)
			if cancels {
				w.cancel(theirs, theirs.c.s.Out.Count)
			}
			text := w.say(1-old, ours, 10*PieceSize)

			for range 30 {
				w.round++
				a, b := ours.c.Compose(w.round), theirs.c.Compose(w.round)
				toUs := exchange.Result{Round: w.round, Outcome: exchange.PartnerAbsent, Talked: true}
				toThem := toUs
				if a.Secret == b.Secret {
					key := newFrameKey(b.Secret, b.First)
					f := decodeFrame(new(key.decipher(b.Payload)))
					f.opensWide = false
					toUs.Outcome, toUs.Payload = exchange.Delivered, key.encipher(f.encode())
					if !a.Wide {
						toThem.Outcome, toThem.Payload = exchange.Delivered, a.Payload
					}
				}
				ours.c.HandleResult(toUs)
				ours.c = reload(ours.c)
				for _, item := range theirs.c.HandleResult(toThem).Arrived {
					theirs.shown = append(theirs.shown, item.Text)
				}
			}
			if !slices.Equal(theirs.shown, []string{text}) || len(ours.c.Pending())+len(theirs.c.Pending()) > 0 {
				t.Errorf("side %d shows %d texts, and %v and %v are pending", old, len(theirs.shown), ours.c.Pending(), theirs.c.Pending())
			}
		}
	}
}

func TestUpgradedPartnersStayWideThroughLongTextsAndATurn(t *testing.T) {
	w := newForkedWorld(t)
	for side, machines := range w.machines {
		w.say(side, machines[0], 64*PieceSize)
		machines[0].c.s.Turn.Due = w.round
	}
	w.recording = true
	w.run(128+turnRounds, w.inEpoch(2))
	if i := slices.IndexFunc(w.tape, func(v visit) bool { return !v.Wide }); i >= 0 {
		t.Errorf("body %d of %d is not wide", i, len(w.tape))
	}
}
