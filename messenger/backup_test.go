package messenger

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

func otherSecret([]byte, store.Form) []byte { return bytes.Repeat([]byte{1}, 32) }

func TestARestoredDeskKeepsItsIdentityAndConversations(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		desk := b.create(Options{Desk: "Desk", Lines: 2}).start()
		source := b.create(Options{}).start()
		card := must(desk.Card())
		token := must(desk.AddJournalist("Ana"))
		toDesk := must(source.Knock("", card))
		b.until("the knock arrives", func() bool { return len(desk.requests()) == 1 })
		id := desk.requests()[0]
		const name = "Port of Harbor City" // a given four bytes are in one such backup of 16,000 by chance
		check(desk.Accept(id, name))
		must(desk.SendAs("Ana", id, "before the backup"))
		b.until("it arrives", func() bool { return len(source.texts(toDesk, false)) == 1 })

		file := must(desk.backup(secret))
		if bytes.Contains(file, []byte(name[:8])) {
			t.Error("the backup is not encrypted")
		}
		spent := desk.Status().RoundsUsed
		check(desk.Close())

		dir := filepath.Join(t.TempDir(), "restored")
		check(restore(dir, secret, file))
		desk = b.open(dir).start()
		if s := desk.Status(); s.Lines != 2 || s.RoundsUsed < spent || len(s.Warnings) > 0 {
			t.Errorf("after the restore: %+v", s)
		}
		if first := desk.Messages(id)[0]; first.Text != "before the backup" || first.By != "Ana" {
			t.Errorf("after the restore: %+v", first)
		}
		b.want(errorOf(desk.Authenticate(token)), ErrRevoked)

		must(source.Send(toDesk, "after the restore"))
		must(b.create(Options{}).start().Knock("", card))
		b.until("the old source and a new one are heard", func() bool {
			return len(desk.texts(id, false)) == 1 && len(desk.requests()) == 1
		})
		b.checkOnions(4)
	})
}

func TestBadBackupsAreRefusedAndChangeNothing(t *testing.T) {
	withFixture(t, func(b fixture) {
		u := b.create(Options{})
		b.want(errorOf(u.backup(otherSecret)), ErrPassphrase)
		empty := must(u.backup(secret))
		id := must(u.Invite("Bob"))
		must(u.Send(id, "hello"))
		file := must(u.backup(secret))
		if len(file) != len(empty) {
			t.Errorf("a conversation changed the size from %d to %d", len(empty), len(file))
		}

		flipped := slices.Clone(file)
		flipped[len(flipped)/2] ^= 1
		dir := filepath.Join(t.TempDir(), "restored")
		b.want(restore(dir, otherSecret, file), ErrBackupPassphrase)
		b.want(restore(dir, secret, flipped), ErrBackupDamaged)
		b.want(restore(dir, secret, file[:len(file)-1]), ErrBackupDamaged)
		b.want(restore(dir, secret, file[:20]), ErrBackupDamaged)
		b.want(restore(dir, secret, nil), ErrNotBackup)
		b.want(restore(dir, secret, []byte("a photograph")), ErrNotBackup)
		older := store.SealBackup(secret, map[string][]byte{originRecords[0]: encode(origin{Format: 2})})
		b.want(restore(dir, secret, older), ErrBackupVersion)
		if Exists(dir) {
			t.Error("a refused backup left a store")
		}

		check(u.Close())
		b.want(restore(u.dir, secret, empty), ErrExists)
		if len(u.reopen().Messages(id)) != 1 {
			t.Error("a restore replaced a store")
		}
	})
}

func TestADeletedMessageLeavesTheDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		const count = 30 // enough that the first ones move to the history
		for i := range count {
			must(alice.Send(toBob, fmt.Sprintf("message %02d.", i+1)))
		}
		b.want(alice.DeleteMessage(toBob, count), errUnfinished)
		b.until("all arrive", func() bool { return alice.sees(toBob).Last.State == Delivered })
		if must(bob.find(toAlice)).Now().Archived() == 0 {
			t.Fatal("nothing was archived")
		}

		check(bob.DeleteMessage(toAlice, 2))
		check(bob.DeleteMessage(toAlice, count))
		b.want(bob.DeleteMessage(toAlice, 2), errNoMessage)
		for name, data := range bob.records() {
			if bytes.Contains(data, []byte("message 02.")) || bytes.Contains(data, []byte("message 30.")) {
				t.Errorf("the record %s still holds a deleted message", name)
			}
		}
		if len(bob.reopen().Messages(toAlice)) != count-2 || len(alice.Messages(toBob)) != count {
			t.Error("other messages were deleted too")
		}
	})
}

func TestJournalistsAccessAndAssignments(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.want(errorOf(b.create(Options{}).AddJournalist("Ana")), ErrNoDesk)
		desk := b.create(Options{Desk: "Desk"})
		ana := must(desk.AddJournalist("Ana"))
		ben := must(desk.AddJournalist("Ben"))
		if _, err := desk.AddJournalist("ana"); err == nil {
			t.Error("two journalists have one name")
		}
		id := must(desk.Invite("Source"))
		b.want(desk.Assign(id, "Carl"), ErrNoJournalist)
		check(desk.Assign(id, "ana"))
		if got := desk.reopen().sees(id).Assignee; got != "Ana" {
			t.Errorf("the assignee is %q", got)
		}

		check(desk.RevokeJournalist("Ana"))
		for name, data := range desk.records() {
			if bytes.Contains(data, []byte(ben)) {
				t.Errorf("the record %s holds a token", name)
			}
		}
		b.want(errorOf(desk.reopen().Authenticate(ana)), ErrRevoked)
		b.want(errorOf(desk.Authenticate("")), ErrNoJournalist)
		if must(desk.Authenticate(ben)) != "Ben" || desk.sees(id).Assignee != "" {
			t.Error("revoking Ana affected Ben, or left her assigned")
		}

		must(desk.AddJournalist("Ana"))
		b.want(errorOf(desk.Authenticate(ana)), ErrRevoked)
	})
}

func TestTrivialPassphrasesAreRefused(t *testing.T) {
	for _, trivial := range []string{
		"", "short", "password1234", "Password123!", "contraseña123", "aaaaaaaaaaaaaaaa", "1234567890", "12345678901234567890",
		"qwertyuiop", "abcdefghijkl", "0987654321abc", "hellohellohello", "1q2w3e4r5t6y", "   a      ", "19840412555",
	} {
		if CheckNewPassphrase([]byte(trivial)) == nil {
			t.Errorf("%q was accepted", trivial)
		}
	}
	fine := []string{"correct horse battery", "mi abuela tenía nueve gatos", "雨の日は港で古い本を読む", "x7#Lq9!vB2"}
	for range 1000 {
		fine = append(fine, SuggestPassphrase())
	}
	for _, passphrase := range fine {
		if err := CheckNewPassphrase([]byte(passphrase)); err != nil {
			t.Errorf("%q: %v", passphrase, err)
		}
	}
}

func TestACardFileBringsItsNetwork(t *testing.T) {
	withFixture(t, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		file := must(desk.CardFile())
		claim, network, err := ReadCardFile(strings.ToLower(file[:100]) + "\r\n" + file[100:] + "\n")
		if err != nil || claim.Fingerprint != desk.Status().Fingerprint || !bytes.Equal(network, desk.Network().Text()) {
			t.Fatalf("%+v, %v", claim, err)
		}

		b.want(third(ReadCardFile("This is our card for the deaddrop network:\n"+file)), nil)
		b.want(third(ReadCardFile(BareCard(file))), errNoNetworkInCard)
		b.want(third(ReadCardFile(file[:len(file)-40])), errCardFileDamaged)
		must(b.create(Options{}).Knock("", BareCard(file)))
	})
}

func third[A, B any](_ A, _ B, err error) error { return err }
