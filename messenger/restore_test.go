package messenger

// What happens when a store is restored from a backup, or copied.

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// copyStore copies a store's folder as it is now, whether or not it is running.
func (b fixture) copyStore(dir string) string {
	synctest.Wait()
	to := filepath.Join(b.TempDir(), "copy")
	check(os.Mkdir(to, 0o700))
	for _, f := range must(os.ReadDir(dir)) {
		copyFile(dir, to, f.Name())
	}
	return to
}

func copyFile(from, to, name string) {
	check(os.WriteFile(filepath.Join(to, name), must(os.ReadFile(filepath.Join(from, name))), 0o600))
}

func (u *user) waiting(id ID) bool {
	return slices.ContainsFunc(u.Messages(id), func(m Message) bool { return m.State == Queued || m.State == Sending })
}

func (u *user) told(id ID, text string) bool { return strings.Contains(u.sees(id).Problem, text) }

// A desk is stopped and copied. The original exchanges a message each way, and then the
// copy takes its place. Pieces used to be acknowledged by number alone, so the copy's
// first pieces counted as delivered and were never sent.
func TestARestoredDeskCutsNoMessage(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		toDesk := must(source.Knock("", must(desk.Card())))
		b.until("the knock arrives", func() bool { return len(desk.requests()) == 1 })
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, "Source"))
		b.until("they meet", func() bool { return desk.sees(toSource).State == Active })

		check(desk.Close())
		backup := b.copyStore(desk.dir)
		desk.reopen().start()
		thanks := strings.Repeat("Thank you. ", 18)
		must(desk.Send(toSource, thanks))
		must(source.Send(toDesk, "Shall we meet?"))
		b.until("both are delivered", func() bool { return !desk.waiting(toSource) && !source.waiting(toDesk) })
		check(desk.Close())

		desk = b.open(backup).start()
		texts := []string{"One moment.", "Are you there?", "We think that you are being followed, so whatever else you may hear, do NOT come to the station on Friday."}
		for _, text := range texts {
			must(desk.Send(toSource, text))
		}
		must(source.Send(toDesk, "I am here."))
		b.rounds(20)

		if got := source.texts(toDesk, false); !slices.Equal(got, append([]string{thanks}, texts...)) {
			t.Errorf("the source was shown %q", got[1:])
		}
		if got := desk.texts(toSource, false); !slices.Equal(got, []string{"I am here."}) {
			t.Errorf("the desk was shown %q", got)
		}
		for _, m := range slices.Concat(desk.Messages(toSource), source.Messages(toDesk)) {
			if m.Mine && m.State != Delivered {
				t.Errorf("%q is %s, with %d of %d bytes sent", m.Text, m.State, m.Sent, m.Total)
			}
		}
		if !desk.told(toSource, "This store") || desk.told(toSource, "Their store") {
			t.Errorf("the desk is told %q", desk.sees(toSource).Problem)
		}
		if !source.told(toDesk, "Their store") || !source.told(toDesk, "may lack") || source.told(toDesk, "This store") {
			t.Errorf("the source is told %q", source.sees(toDesk).Problem)
		}
		b.checkOnions(2)
	})
}

func TestANoticeStaysUntilItIsDismissed(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		backup := b.copyStore(bob.dir)
		check(alice.SetExpiry(toBob, time.Hour))
		b.rounds(4)
		check(bob.Close())
		bob = b.open(backup).start()
		b.rounds(10)

		if got := bob.sees(toAlice).Expiry; got != time.Hour {
			t.Errorf("the restored store keeps messages for %v", got)
		}
		if !alice.reopen().start().sees(toBob).Dismissible {
			t.Fatal("the notice did not survive a restart")
		}
		check(alice.Dismiss(toBob))
		b.rounds(10)
		if c := alice.sees(toBob); c.Dismissible || c.Problem != "" {
			t.Errorf("after Dismiss: %q", c.Problem)
		}
	})
}

// The messages were written two hours before they were delivered, so no time can name them.
func TestARestoreMarksTheMessagesThatItLost(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		source, desk, toDesk, toSource := b.pair()
		check(desk.Close())
		source.reopen()
		for _, text := range []string{"hello", strings.Repeat("the tip ", partSize/8), "do NOT call my office"} {
			must(source.Send(toDesk, text))
		}
		time.Sleep(2 * time.Hour)
		source.start()
		desk.reopen().start()
		b.until("the first arrives", func() bool { return len(desk.texts(toSource, false)) == 1 })
		backup := b.copyStore(desk.dir)
		b.until("all are delivered", func() bool { return !source.waiting(toDesk) })
		b.rounds(1)
		check(desk.Close())

		desk = b.open(backup).start()
		must(source.Send(toDesk, "afterwards"))
		b.rounds(10)
		check(source.Dismiss(toDesk))
		for _, m := range source.reopen().Messages(toDesk) {
			marked := bytes.Contains(encode(m), []byte(`"mayBeMissing":true`))
			if has := slices.Contains(desk.texts(toSource, false), m.Text); has == marked {
				b.Errorf("%.25q: the desk has it: %v; it is marked: %v", m.Text, has, marked)
			}
		}
	})
}

// One of the two files is old, as after an interrupted restore. Since then a message has
// disappeared, and another has taken its pages.
func TestStoreFilesOfDifferentAgesLoseNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, file := range []string{"pages.1", "pages.2"} {
		withFixture(t, func(b fixture) {
			alice, bob, toBob, toAlice := b.pair()
			send := func(text string, lifetime time.Duration) {
				check(alice.SetExpiry(toBob, lifetime))
				must(alice.Send(toBob, text))
				b.until("it is delivered", func() bool { return !alice.waiting(toBob) })
				b.rounds(2)
			}
			send(strings.Repeat("fleeting ", 340), time.Minute)
			old := b.copyStore(bob.dir)
			check(bob.MarkRead(toAlice))
			b.rounds(4)
			kept := strings.Repeat("keep this ", 320)
			send(kept, 0)
			check(bob.Close())
			copyFile(old, bob.dir, file)

			for start := range 3 {
				bob.reopen().start()
				if got := bob.texts(toAlice, false); !slices.Equal(got, []string{kept}) {
					b.Errorf("with an old %s, start %d shows %.20q", file, start+1, got)
				}
				if bob.warned("older than the other") != (start == 0) {
					b.Errorf("with an old %s, start %d warns %q", file, start+1, bob.Status().Warnings)
				}
				b.rounds(4)
			}
		})
	}
}

func TestAMessageInAVeryOldBackupFails(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		must(alice.Send(toBob, "only once"))
		backup := b.copyStore(alice.dir)
		for range 260 { // more than the partner remembers
			must(alice.Send(toBob, "more"))
			b.rounds(1)
		}
		check(alice.Close())

		alice = b.open(backup).start()
		b.until("it fails", func() bool { return alice.sees(toBob).Last.State == Failed })
		must(alice.Send(toBob, "afterwards"))
		b.until("the next is delivered", func() bool { return alice.sees(toBob).Last.State == Delivered })
		if alice.reopen().Messages(toBob)[0].State != Failed || !alice.told(toBob, "marked as failed") {
			t.Errorf("%+v", alice.sees(toBob))
		}
		if got := bob.texts(toAlice, false); slices.Contains(got[1:], "only once") || got[len(got)-1] != "afterwards" {
			t.Errorf("the partner was shown %q", got)
		}
	})
}

// Such a backup has no key to the mailbox that the partner has moved to.
func TestABackupFromBeforeTheMeetingIsNotLeftInSilence(t *testing.T) {
	withFixture(t, func(b fixture) {
		alice, bob := b.create(Options{}), b.create(Options{}).start()
		toBob, toAlice := introduce(alice, bob)
		backup := b.copyStore(alice.dir)
		alice.start()
		b.until("they meet", func() bool { return bob.sees(toAlice).State == Active })
		check(alice.Close())

		alice = b.open(backup)
		must(alice.Send(toBob, "hello?"))
		must(bob.Send(toAlice, "hello?"))
		bob.reopen()
		time.Sleep(longSilence + time.Minute)
		if !alice.told(toBob, "restored a backup") || !bob.told(toAlice, "start a new conversation") {
			t.Errorf("they are told %q and %q", alice.sees(toBob).Problem, bob.sees(toAlice).Problem)
		}

		time.Sleep(convo.InvitationLife)
		alice.start()
		b.rounds(3)
		if c := alice.sees(toBob); c.Last.State != Failed || !alice.told(toBob, "marked as failed") {
			t.Errorf("once the invitation has run out: %s, %q", c.Last.State, c.Problem)
		}
	})
}

// The partner has erased every key that the backup holds, and must not look for it.
func TestABackupFromBeforeARenewalEndsTheConversation(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		card := must(desk.Card())
		toDesk := must(source.Knock("", card))
		must(source.Send(toDesk, "the tip"))
		b.until("the knock arrives", func() bool { return len(desk.requests()) == 1 })
		toSource := desk.requests()[0]
		check(desk.Accept(toSource, ""))
		b.until("it is delivered", func() bool { return !source.waiting(toDesk) })
		backup := must(desk.backup(secret))
		restored := func() *user {
			check(desk.Close())
			dir := b.TempDir()
			check(restore(dir, secret, backup))
			return b.open(dir)
		}

		desk = restored()
		if !desk.told(toSource, "cannot go on") {
			b.Errorf("straight after a restore the desk is told %q", desk.sees(toSource).Problem)
		}
		desk.start()
		b.until("the keys are renewed", func() bool { return desk.sees(toSource).Renewals == 1 && source.sees(toDesk).Renewals == 1 })
		if desk.told(toSource, "cannot go on") {
			b.Error("the notice stays although the conversation has gone on")
		}

		desk = restored()
		source.reopen()
		time.Sleep(longSilence)
		source.start()
		b.until("the source is told", func() bool { return source.told(toDesk, "start a new conversation") })
		desk.start()
		b.rounds(5)
		if !desk.told(toSource, "cannot go on") || source.sees(toDesk).Present || len(desk.Messages(toSource)) != 1 {
			b.Errorf("the desk has %+v", desk.sees(toSource))
		}

		check(source.Remove(toDesk))
		must(source.Knock("", card))
		b.until("the new knock arrives", func() bool { return len(desk.requests()) == 1 })
	})
}

// The backoff that breaks up a crowd must not show on the wire.
func TestTwoRunningCopiesAreToldAndSendAsBefore(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.settledPair()
		twin := b.open(b.copyStore(alice.dir)).start()
		must(alice.Send(toBob, "from the original"))
		must(twin.Send(toBob, "from the copy"))
		b.rounds(2)

		first := alice.round()
		const crowded = "running at the same time"
		for !alice.told(toBob, crowded) || !twin.told(toBob, crowded) || !bob.told(toAlice, crowded) {
			if alice.round() > first+5000 { // the backoff is random, and this is over 30 times the mean
				t.Fatal("not all three were told")
			}
			b.rounds(1)
		}
		moments := map[time.Duration]bool{}
		count := uint64(0)
		for _, e := range b.Uploads() {
			if round := e.Round; round >= first {
				moments[e.At.Sub(b.Net.Opens(round))] = true
				count++
			}
		}
		if rounds := alice.round() - first; count != 3*rounds || len(moments) > 3 {
			t.Errorf("three lines sent %d onions in %d rounds, at %d different moments", count, rounds, len(moments))
		}

		check(twin.Close())
		b.until("the conversation recovers", func() bool { return !alice.waiting(toBob) && !bob.told(toAlice, crowded) })
		if !slices.Contains(bob.texts(toAlice, false), "from the original") {
			t.Errorf("the partner has %q", bob.texts(toAlice, false))
		}
	})
}

// Promise: whenever either store, or both, is rolled back or forked, no message is shown
// cut, spliced or twice, and none is called delivered that the partner never stored. In
// the end all that is queued arrives, and if the two histories differ both users are told.
// Without forks, a rollback never makes a line send two onions in a round.
func TestRollbacksAndForksOfRealStores(t *testing.T) {
	effort.SkipUnlessFull(t)
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withFixture(t, func(b fixture) { playRestores(b, seed, seed%2 == 1) })
		})
	}
}

// A person is one side of the conversation, on one machine or two.
type person struct {
	id       ID
	machines []*user
	backups  []string
	said     map[string]bool // on any machine
	stored   map[string]bool // the partner's messages that any machine has shown
}

func playRestores(b fixture, seed uint64, forks bool) {
	rng := rand.New(rand.NewPCG(seed, 1))
	b.Takes = func(round uint64) (time.Duration, bool) {
		dice := rand.New(rand.NewPCG(seed, round))
		if dice.IntN(5) > 0 {
			return gw.Latency, false
		}
		return time.Duration(1+dice.IntN(24)) * time.Second, dice.IntN(2) == 0
	}
	alice, bob, toBob, toAlice := b.settledPair()
	people := [2]*person{{id: toBob, machines: []*user{alice}}, {id: toAlice, machines: []*user{bob}}}
	for _, p := range people {
		p.backups = []string{b.copyStore(p.machines[0].dir)}
		p.said = map[string]bool{}
		p.stored = map[string]bool{}
	}

	for step := range 300 {
		people[rng.IntN(2)].act(b, rng, step, forks)
		time.Sleep(time.Duration(rng.Int64N(int64(2 * gw.Period))))
		checkCopies(b, people)
	}

	var queued [2][]string
	for i, p := range people {
		for len(p.machines) > 1 {
			p.stop(rng.IntN(len(p.machines)))
		}
		p.send(p.machines[0], "the last message")
		for _, m := range p.machines[0].Messages(p.id) {
			if m.State == Queued || m.State == Sending {
				queued[i] = append(queued[i], m.Text)
			}
		}
	}

	// A machine that is now stopped may have stored a message, and its acknowledgement may
	// still be on the way. Such a message is rightly called delivered, and is not sent again.
	var inFlight [2][]string
	storedBefore := [2]map[string]bool{maps.Clone(people[0].stored), maps.Clone(people[1].stored)}
	time.Sleep(time.Until(b.Net.Deadline(alice.round()).Add(25 * time.Second))) // no later round has ended by then
	for i, p := range people {
		for _, m := range p.machines[0].Messages(p.id) {
			if m.State == Delivered && storedBefore[1-i][m.Text] {
				inFlight[i] = append(inFlight[i], m.Text)
			}
		}
	}
	b.until("nothing waits", func() bool {
		checkCopies(b, people)
		return !slices.ContainsFunc(people[:], func(p *person) bool { return p.machines[0].waiting(p.id) })
	})

	for i, p := range people {
		partner := people[1-i]
		sent, got := p.machines[0].texts(p.id, true), partner.machines[0].texts(partner.id, false)
		for _, text := range queued[i] {
			explained := slices.Contains(inFlight[i], text) && p.machines[0].told(p.id, "may lack")
			if !slices.Contains(got, text) && !explained {
				b.Fatalf("%q was queued, and the partner has %q", text, got)
			}
		}
		told := p.machines[0].told(p.id, "restored") && partner.machines[0].told(partner.id, "restored")
		if !slices.Equal(sent, got) && !told {
			b.Fatalf("%d sent and %d received, and not both users are told", len(sent), len(got))
		}
		b.Logf("%d messages written, %d of them stored by the partner at some time", len(p.said), len(partner.stored))
	}
	if !forks {
		b.checkOnions(2)
	}
}

func (p *person) send(u *user, text string) {
	must(u.Send(p.id, text))
	p.said[text] = true
}

func (p *person) stop(i int) {
	check(p.machines[i].Close())
	p.machines = slices.Delete(p.machines, i, i+1)
}

func (p *person) act(b fixture, rng *rand.Rand, step int, forks bool) {
	i := rng.IntN(len(p.machines))
	startBackup := func() {
		age := rng.IntN(1 + rng.IntN(len(p.backups)))
		p.machines = append(p.machines, b.open(b.copyStore(p.backups[len(p.backups)-1-age])).start())
	}

	switch dice := rng.IntN(100); {
	case dice < 35:
		p.send(p.machines[i], strings.Repeat(fmt.Sprint(step, "é"), 1+rng.IntN(1+rng.IntN(60))))
	case dice < 45:
		p.backups = append(p.backups, b.copyStore(p.machines[i].dir))
	case dice < 52:
		p.stop(i)
		startBackup()
	case dice < 57 && forks && len(p.machines) == 1:
		startBackup()
	case dice < 75 && len(p.machines) > 1:
		p.stop(i)
	case dice < 80:
		p.machines[i].reopen().start()
	}
}

// checkCopies holds what every running machine shows against all that the partner has said and stored.
func checkCopies(b fixture, people [2]*person) {
	synctest.Wait()
	for i, p := range people {
		for _, u := range p.machines {
			shown := map[string]bool{}
			for _, text := range u.texts(p.id, false) {
				if shown[text] || !people[1-i].said[text] {
					b.Fatalf("%q is shown twice, or was never said", text)
				}
				shown[text] = true
				p.stored[text] = true
			}
		}
	}
	for i, p := range people {
		for _, u := range p.machines {
			for _, m := range u.Messages(p.id) {
				if m.State == Delivered && !people[1-i].stored[m.Text] {
					b.Fatalf("%q is called delivered, and the partner never had it", m.Text)
				}
			}
		}
	}
}
