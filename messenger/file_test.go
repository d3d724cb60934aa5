package messenger

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/device/filelog"
	"github.com/harborline/deaddrop/internal/device/history"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

var fileHistories = flag.Int("file-histories", effort.Pick(2, 12), "random histories in TestEveryFileArrivesWholeAndOnceOrItsSenderIsTold")

// photo returns a file that does not compress, and whose bytes follow from its name.
func photo(name string, size int) Attachment {
	a := Attachment{Name: name, Type: "image/jpeg", Data: make([]byte, size)}
	rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(a.Data)
	return a
}

func withCalm(t *testing.T, f func(h *story, alice, bob *actor)) {
	bubble.Test(t, func(t *testing.T) { f(newCalmHistory(t, 0)) })
}

func (h *story) pass(rounds int) {
	for range rounds {
		h.round(0)
	}
}

func (a *actor) last() Message { return *a.sees(a.id).Last }

// files returns the names of the partner's files, and fails unless each has the bytes that photo gave it.
func (a *actor) files() (names []string) {
	for _, m := range a.Messages(a.id) {
		if m.File == nil || m.Mine {
			continue
		}
		if got, err := a.ReadFile(a.id, m.Number); err != nil || !reflect.DeepEqual(got, photo(m.File.Name, m.File.Size)) {
			a.fixture.Fatalf("%s is not what was sent: %v", m.File.Name, err)
		}
		names = append(names, m.File.Name)
	}
	return names
}

// bulk counts the records that hold files or long texts.
func bulk(records map[string][]byte) (count int) {
	for name := range records {
		if strings.HasPrefix(name, "body/") || strings.HasPrefix(name, "files/") {
			count++
		}
	}
	return count
}

func TestFilesCrossInThePromisedTimeAndTextOvertakesThem(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		h.pass(1)
		hers := photo("hers.jpg", 5000)
		promised := must(alice.FileTime(alice.id, hers))
		number := must(alice.SendFile(alice.id, hers))
		must(bob.SendFile(bob.id, photo("his.jpg", 3000)))

		rounds := int(promised / gw.Period)
		for round := 1; round < rounds; round++ {
			h.pass(1)
			left := time.Duration(rounds-round) * gw.Period
			want := IncomingFile{File{"hers.jpg", "image/jpeg", 5000}, Incoming{round, rounds, left}}
			if in, m := bob.sees(bob.id).IncomingFile, alice.Messages(alice.id)[0]; in == nil || *in != want || m.State != Sending || m.Left != left+gw.Period || m.Total != 5000 {
				h.Fatalf("after %d rounds of %d, Bob sees %+v and Alice %+v", round, rounds, in, m)
			}
		}
		h.pass(2)
		if len(bob.files()) != 1 || len(alice.files()) != 1 || alice.Messages(alice.id)[0].State != Delivered || bob.sees(bob.id).IncomingFile != nil {
			h.Fatalf("Bob has %q, and Alice %+v", bob.files(), alice.Messages(alice.id))
		}
		if own := must(alice.ReadFile(alice.id, number)); !reflect.DeepEqual(own, hers) {
			h.Error("Alice's own copy differs")
		}

		must(alice.SendFile(alice.id, photo("next.jpg", 5000)))
		h.pass(5)
		long, short := h.write(alice, 12), h.write(alice, 1)
		if h.pass(4 + 12 + 1); !bob.has(short) || !bob.has(long) || len(bob.files()) != 1 {
			h.Error("the texts have not overtaken the file")
		}
	})
}

// Otherwise X25519 alone would protect a source's first document.
func TestAFileWaitsForTheFirstRenewal(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		file := photo("a.jpg", 500)
		due := time.Now().Add(must(alice.FileTime(toBob, file)))
		must(alice.SendFile(toBob, file))
		b.until("it begins to arrive", func() bool { return bob.sees(toAlice).IncomingFile != nil })
		if bob.sees(toAlice).Renewals != 1 {
			b.Error("it was sent under the meeting's keys")
		}
		if b.until("it arrives", func() bool { return bob.sees(toAlice).Unread == 1 }); time.Since(due).Abs() > 3*gw.Period {
			b.Errorf("it came %v after the estimate", time.Since(due))
		}
	})
}

func TestATextFileTravelsCompressed(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		memo := Attachment{"../memo.txt", "text/plain; charset=utf-8", []byte(prose())}
		must(alice.SendFile(alice.id, memo))
		h.pass(must(FileRounds(memo)) + 1)
		if got := must(bob.ReadFile(bob.id, 1)); !reflect.DeepEqual(got, CleanFile(memo)) || got.Name != "memo.txt" || must(alice.FileTime("", memo)) > alice.TimeForSize(len(memo.Data))/2 {
			h.Errorf("%s took %v", got.Name, must(alice.FileTime("", memo)))
		}
	})
}

func TestBadFilesAreRefusedAndLeaveNothing(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		u.passphrases.add(passphrase)
		id := must(u.Invite("Bob"))
		b.want(errorOf(u.SendFile(id, photo("a", MaxFile+1))), ErrFileTooLarge)
		b.want(errorOf(u.SendFile(id, photo("a", 0))), ErrEmptyFile)
		b.want(errorOf(u.SendFile("nobody", photo("a", 1))), ErrNoContact)
		b.want(errorOf(u.SendFile(id, Attachment{"a", "text/plain", passphrase})), ErrHasPassphrase)
		b.want(errorOf(u.SendFile(id, Attachment{"original.txt", "application/octet-stream", passphrase})), ErrHasPassphrase)
		b.want(errorOf(u.ReadFile(id, must(u.Send(id, "hello")))), ErrNoFile)
		b.want(errorOf(u.ReadFile(id, 2)), ErrNoMessage)
		b.want(u.RefuseFile(id), ErrNoTransfer)

		u.failSyncs()
		b.want(errorOf(u.SendFile(id, photo("a", 1))), ErrUncertain)
		u.disk.set(nil)
		for range MaxQueuedFiles {
			must(u.SendFile(id, photo("a", 1)))
		}
		b.want(errorOf(u.SendFile(id, photo("a", 1))), ErrQueueFull)
		if got := bulk(u.records()); got != MaxQueuedFiles {
			b.Errorf("%d bodies are stored", got)
		}
	})
}

func TestEitherSideCanStopAFile(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		number := must(alice.SendFile(alice.id, photo("cancelled", 9000)))
		h.pass(70)
		check(alice.Cancel(alice.id, number))
		if h.pass(6); bob.sees(bob.id).IncomingFile != nil || alice.last().Label != "cancelled" || must(bob.find(bob.id)).Now().Files.Arriving.Key != nil {
			h.Errorf("Bob sees %+v, and Alice %q", bob.sees(bob.id).IncomingFile, alice.last().Label)
		}

		must(alice.SendFile(alice.id, photo("refused", 9000)))
		must(alice.SendFile(alice.id, photo("kept", 500)))
		h.pass(20)
		check(bob.RefuseFile(bob.id))
		h.settle()
		if m := alice.Messages(alice.id)[1]; m.State != Failed || !strings.Contains(m.Label, "they stopped") || alice.problem() != "" {
			h.Errorf("Alice sees %+v, and is told %q", m, alice.problem())
		}
		if !slices.Equal(bob.files(), []string{"kept"}) || bulk(bob.snapshot()) != 1 {
			h.Errorf("Bob has %q, in %d pages", bob.files(), bulk(bob.snapshot()))
		}
	})
}

func TestAContactsFilesAreLimited(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		check(bob.edit(bob.id, func(s *contact.Snapshot) error { // as if Alice had sent files for ten days
			s.Add(entry{File: &history.File{Stored: filelog.File{Length: MaxStoredFiles - 9000}}}, time.Now())
			return nil
		}))
		must(alice.SendFile(alice.id, photo("a", 2000)))
		text := h.write(alice, 1)
		h.pass(8)
		if m := alice.Messages(alice.id)[0]; !strings.Contains(m.Label, "no room") || !bob.told(bob.id, "was refused") || !bob.has(text) {
			h.Fatalf("Alice sees %+v, and Bob is told %q", m, bob.problem())
		}

		check(bob.DeleteMessage(bob.id, 1))
		must(alice.SendFile(alice.id, photo("a", 2000)))
		if h.settle(); len(bob.files()) != 1 {
			h.Error("deleting a file made no room")
		}
	})
}

func TestFilesAndLongTextsLeaveTheStoreAndItsBackups(t *testing.T) {
	effort.SkipUnlessFull(t)
	ways := map[string]func(*actor){
		"deleted": func(a *actor) {
			for _, m := range a.Messages(a.id) {
				check(a.DeleteMessage(a.id, m.Number))
			}
		},
		"removed": func(a *actor) { check(a.Remove(a.id)) },
		"disappeared": func(a *actor) {
			must(a.ReadFile(a.id, 1))
			check(a.MarkRead(a.id))
			time.Sleep(2 * time.Hour)
			a.clock.Confirm(a.round())
			if backup := must(store.OpenBackup(secret, must(a.backup(secret)))); bytes.Contains(bytes.Join(slices.Collect(maps.Values(backup)), nil), []byte("secret")) {
				a.fixture.Error("a backup holds what has disappeared")
			}
			a.cleanUp(time.Now())
		},
	}
	for name, erase := range ways {
		withCalm(t, func(h *story, alice, bob *actor) {
			check(alice.SetExpiry(alice.id, time.Hour))
			must(alice.SendFile(alice.id, photo("secret", 4500)))
			h.settle()
			if m := bob.last(); m.File != nil || len(bob.Search("secret", 0)) > 0 || !m.Expires.IsZero() {
				h.Errorf("before it is shown, a list has %+v", m)
			}
			text := strings.Repeat("secret ", 100)
			h.written[text] = time.Hour
			must(alice.Send(alice.id, text))
			h.settle()

			for _, a := range h.actors {
				erase(a)
				records := a.records()
				if all := bytes.Join(slices.Collect(maps.Values(records)), nil); bulk(records) > 0 || bytes.Contains(all, []byte("secret")) || bytes.Contains(all, []byte(`"Sum"`)) {
					h.Errorf("%s: %d bodies or pages are left, or a name or a key is", name, bulk(records))
				}
			}
		})
	}
}

func TestABackupHoldsFilesAndAHeldOneIsNotSentTwice(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		must(alice.SendFile(alice.id, photo("first", 4000)))
		h.pass(10)
		goBack := h.keep(alice, byCommand)
		h.settle()
		h.keep(bob, byCommand)()
		goBack()
		if h.pass(20); alice.last().State != Held {
			h.Fatalf("Alice sees %+v", alice.last())
		}

		check(alice.Confirm(alice.id, 0))
		if h.pass(4); alice.last().State != Delivered || !slices.Equal(bob.files(), []string{"first"}) {
			h.Errorf("Alice sees %+v, and Bob has %q", alice.last(), bob.files())
		}
	})
}

// A held text is sent after a restart of the stream, which must neither wait for a file nor set it back.
func TestAConfirmedTextOvertakesAFile(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		text := h.write(alice, 1)
		h.keep(alice, byCommand)()
		must(alice.SendFile(alice.id, photo("a", 7000)))
		h.pass(50)
		before := bob.sees(bob.id).IncomingFile.Received
		check(alice.Confirm(alice.id, 0))
		if h.pass(15); !bob.has(text) || bob.sees(bob.id).IncomingFile.Received <= before {
			h.Errorf("Bob has the text: %v; the file was at %d, and is at %+v", bob.has(text), before, bob.sees(bob.id).IncomingFile)
		}
		if h.settle(); len(bob.files()) != 1 {
			h.Error("the file has not arrived")
		}
	})
}

func TestAQueuedFileWhoseBodyIsLostFails(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		var number uint64
		at := alice.pagesOf(func() { number = must(alice.SendFile(alice.id, photo("a", 2000))) })[0]
		h.pass(5)
		alice.damage(at)
		alice.reopen()
		text := h.write(alice, 1)
		h.settle()
		if m := alice.Messages(alice.id)[0]; m.State != Failed || !bob.has(text) || len(bob.files()) > 0 || bob.sees(bob.id).IncomingFile != nil {
			h.Errorf("Alice sees %+v, and Bob %+v", m, bob.sees(bob.id))
		}
		h.want(errorOf(alice.ReadFile(alice.id, number)), ErrFileDamaged)
	})
}

// The power fails at each write and sync in turn, of sending a file and of the rounds in which one arrives. The
// writes that were not synced are kept, undone or torn.
func TestAPowerCutAtAnyWriteLosesNoPartOfAFile(t *testing.T) {
	effort.SkipUnlessFull(t)
	withCalm(t, func(h *story, alice, bob *actor) {
		var sent []string
		for call := 0; call < 60; call++ {
			for _, a := range h.actors {
				left := call
				a.disk.set(func(int64) error {
					if left--; left < 0 {
						return errDisk
					}
					return nil
				})

				name := fmt.Sprint(len(sent), "-", call, "-", a == alice)
				alice.SendFile(alice.id, photo(name, 600))
				h.pass(3)
				a.disk.cutPower(h.rng)
				a.restart()
				if last := alice.sees(alice.id).Last; last != nil && last.File.Name == name { // an error may leave it queued
					sent = append(sent, name)
				}
				h.pass(4)
			}
			h.runUntil("they arrive", func() bool { return !alice.waiting(alice.id) })
		}

		if got := bob.files(); !slices.Equal(got, sent) || bulk(alice.records()) != len(sent) || bob.problem() != "" {
			h.Errorf("Alice sent %q, and Bob has %q and is told %q", sent, got, bob.problem())
		}
	})
}

// sameTiming is a source of randomness that gives every line the same times for its uploads and requests.
type sameTiming struct{}

func (sameTiming) Read(b []byte) (int, error) {
	if len(b) == 10 { // a line's offset, and the seed of its timers
		return copy(b, "0123456789"), nil
	}
	return cryptorand.Read(b)
}

// Every write and every sync is compared, with its time, from before the meeting until a queue of files in each
// direction has been delivered.
func TestATransferWritesExactlyWhatAnIdleLineDoes(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, idle := b.create(Options{}), b.create(Options{}), b.create(Options{})
		for _, u := range []*user{idle, alice, bob} {
			u.env.Random = sameTiming{}
		}
		toBob, toAlice := introduce(alice, bob)
		for i, size := range []int{4500, 1, 1, 300, 1, 1, 1, 1} {
			must(alice.SendFile(toBob, photo(fmt.Sprint(strings.Repeat("n", 95), i), size)))
		}
		must(bob.SendFile(toAlice, photo("his", 5000)))

		var mu sync.Mutex
		var work [3][]string
		start := time.Now()
		for i, u := range []*user{idle, alice, bob} {
			u.disk.set(func(at int64) error {
				mu.Lock()
				defer mu.Unlock()
				work[i] = append(work[i], fmt.Sprint(time.Since(start), at < 0))
				return nil
			})
			go u.Run(context.Background(), Transport{Dial: b.Dial, Listen: b.Listen})
		}
		b.until("all are delivered", func() bool { return !alice.waiting(toBob) && !bob.waiting(toAlice) })
		b.rounds(2 * contact.SpareEvery)

		mu.Lock()
		defer mu.Unlock()
		for _, list := range work {
			slices.Sort(list)
		}
		if !slices.Equal(work[1], work[0]) || !slices.Equal(work[2], work[0]) || bob.sees(toAlice).Unread != 8 {
			b.Errorf("an idle line made %d writes and syncs, and the others %d and %d, or at other times", len(work[0]), len(work[1]), len(work[2]))
		}
	})
}

func TestAQueuedTextIsWrittenOnce(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, _, toBob, _ := b.pair()
		idle := alice.diskWork(contact.SpareEvery, func() {})
		for range 3 {
			must(alice.Send(toBob, strings.Repeat("é", MaxMessage)))
		}
		if busy := alice.diskWork(contact.SpareEvery, func() {}); !slices.Equal(busy, idle) {
			b.Errorf("pages and syncs were %v, and are %v with long texts queued", idle, busy)
		}
	})
}

// Promise: under lost rounds, absences, power cuts, full disks, cancelling on either side and restores of both
// kinds, a file arrives whole and at most once. It is called delivered only if the partner has had it, and one
// that the partner lacks in the end is marked.
func TestEveryFileArrivesWholeAndOnceOrItsSenderIsTold(t *testing.T) {
	effort.SkipUnlessFull(t)
	for i := range *fileHistories {
		seed := uint64(*firstHistory + i)
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { playFiles(t, seed) })
		})
	}
}

func playFiles(t *testing.T, seed uint64) {
	h, _, _ := newCalmHistory(t, seed)
	trouble := pick(h.rng, 0, 10, 30)
	restored := h.actors[seed%2] // restores of both sides can hide a loss from both
	var backups []func()
	stored := map[string]bool{}
	look := func() {
		for _, a := range h.actors {
			names := a.files()
			if len(slices.Compact(slices.Sorted(slices.Values(names)))) != len(names) {
				t.Fatalf("a file is shown twice: %q", names)
			}
			for _, name := range names {
				stored[name] = true
			}
		}
		for _, a := range h.actors {
			for _, m := range a.Messages(a.id) {
				if m.File != nil && m.State == Delivered && !stored[m.File.Name] {
					t.Fatalf("%s is called delivered, and the partner never had it", m.File.Name)
				}
			}
		}
	}

	for step := range 120 {
		a := h.actors[h.rng.IntN(2)]
		switch dice := h.rng.IntN(100); { // any action may fail for lack of a disk
		case dice < 15:
			a.SendFile(a.id, photo(fmt.Sprint("file ", step), pick(h.rng, 1, 60, 200, 700, 4200)))
		case dice < 25:
			h.send(a)
		case dice < 30:
			h.cancel(a)
		case dice < 34:
			a.RefuseFile(a.id)
		case dice < 44:
			a.Confirm(a.id, 0)
		case dice < 48:
			a.online = false
		case dice < 53:
			a.setDisk(pick(h.rng, diskCannotGrow, diskTakesLines, diskRefusesAll))
		case dice < 58 && a.diskFault == diskWorks:
			a.disk.cutPower(h.rng)
			a.restart()
		case dice < 64 && restored.diskFault == diskWorks:
			backups = append(backups, h.keep(restored, pick(h.rng, byHand, byCommand)))
		case dice < 68 && len(backups) > 0 && seed%3 != 0:
			pick(h.rng, backups...)()
		default:
			h.fix(a)
		}
		for range 1 + h.rng.IntN(5) {
			h.round(trouble)
			look()
		}
	}

	for _, a := range h.actors {
		h.fix(a)
		a.Confirm(a.id, 0)
	}
	h.settle()
	look()
	for _, a := range h.actors {
		has := a.partner.files()
		for _, m := range a.Messages(a.id) {
			if m.File == nil || !m.Mine {
				continue
			}
			arrived := slices.Contains(has, m.File.Name)
			lost := m.State == Delivered && !arrived && !m.MayBeMissing
			if lost || (m.State == Cancelled && arrived && !m.MayHaveArrived) || !slices.Contains([]MessageState{Delivered, Cancelled, Failed}, m.State) {
				t.Errorf("%s is %s; the partner has it: %v", m.File.Name, m.Label, arrived)
			}
			h.counts[m.Label]++
		}
	}
	t.Log(h.counts)
}
