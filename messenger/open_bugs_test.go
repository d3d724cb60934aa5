package messenger

// The expected failures of bugs that docs/known-issues.md lists.

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

func TestBugARunningMessengerRestoresAFileOfPages(t *testing.T) {
	if knownbug.Fails(t, "the file is still missing") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		path := filepath.Join(b.create(Options{}).start().dir, "pages.1")
		check(os.Remove(path))
		b.rounds(5)
		if _, err := os.Stat(path); err != nil {
			b.Error("the file is still missing")
		}
	})
}

func TestBugABackupHoldsNoHiddenMessage(t *testing.T) {
	if knownbug.Fails(t, "the backup has a hidden message") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		check(alice.SetExpiry(toBob, time.Hour))
		must(alice.Send(toBob, "fleeting"))
		b.until("it arrives", func() bool { return len(bob.Messages(toAlice)) == 1 })
		check(bob.MarkRead(toAlice))
		check(alice.Close())
		check(bob.Close())

		time.Sleep(day)
		backup := must(store.OpenBackup(secret, must(bob.reopen().backup(secret))))
		if len(bob.Messages(toAlice)) == 0 && bytes.Contains(bytes.Join(slices.Collect(maps.Values(backup)), nil), []byte("fleeting")) {
			b.Error("the backup has a hidden message")
		}
	})
}

func TestBugARevokedJournalistsInvitationEnds(t *testing.T) {
	if knownbug.Fails(t, "the invitation still works") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		must(desk.AddJournalist("Ana"))
		invitation := desk.sees(must(desk.As("Ana").Invite("A source"))).Invitation
		check(desk.RevokeJournalist("Ana"))

		ana := b.create(Options{}).start()
		id := must(ana.Join("Desk", invitation))
		if b.rounds(10); ana.sees(id).State == Active {
			b.Error("the invitation still works")
		}
	})
}

func TestBugASourceThatOnlyReadsVisitsNoMailbox(t *testing.T) {
	if knownbug.Fails(t, "the desk has met the source") {
		return
	}
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		check(b.desk.Resume(b.toSource))
		if b.rounds(10); b.desk.sees(b.toSource).Present {
			b.Error("the desk has met the source")
		}
	})
}

func TestBugATipThatWasWrittenUnderASlowClockIsPosted(t *testing.T) {
	if knownbug.Fails(t, "the tip is failed") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		card := must(b.create(Options{Desk: "Desk"}).Card())
		time.Sleep(4 * day)
		source := b.create(Options{})
		source.clockError.Store(int64(-3 * day))
		id := must(source.KnockWithTip("", card, "a tip"))

		source.reopen().start()
		if b.rounds(40); source.tipState(id) != TipPosted {
			b.Errorf("the tip is %s", source.tipState(id))
		}
	})
}

func TestBugALifetimeFromAFastClockYieldsToALaterChoice(t *testing.T) {
	if knownbug.Fails(t, "the later choice was undone") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		alice.reopen().clockError.Store(int64(time.Hour))
		check(alice.SetExpiry(toBob, day))
		b.rounds(2)
		check(bob.SetExpiry(toAlice, time.Minute))

		alice.reopen().start()
		if b.rounds(15); bob.sees(toAlice).Expiry != time.Minute {
			b.Error("the later choice was undone")
		}
	})
}

func TestBugAPostThatWasCancelledAtOnceCannotHaveArrived(t *testing.T) {
	if knownbug.Fails(t, "may already have arrived") {
		return
	}
	withTable(t, "", func(b *tableFixture) {
		number := must(b.source.Send(b.toDesk, "an addition"))
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		check(b.source.Cancel(b.toDesk, number))
		if m := b.source.Messages(b.toDesk)[0]; m.MayHaveArrived {
			b.Error(m.Label)
		}
	})
}

func TestBugADeskStopsAwaitingACancelledTip(t *testing.T) {
	if knownbug.Fails(t, "still on its way") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		id := must(source.KnockWithTip("", must(desk.Card()), "a tip"))
		b.rounds(6)
		check(source.Cancel(id, 1))
		if b.rounds(80); desk.tipState(desk.requests()[0]) == TipArriving {
			b.Error("the tip is still on its way")
		}
	})
}
