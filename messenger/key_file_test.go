package messenger

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/harborline/deaddrop/internal/device/store"
)

func TestARunningMessengerRestoresItsKeyFile(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"emptied": func(path string) error { return os.Truncate(path, 0) },
		"deleted": os.Remove,
		"deleted with the lock": func(path string) error {
			os.Remove(filepath.Join(filepath.Dir(path), "lock"))
			return os.Remove(path)
		},
	} {
		withFixtureOver(t, false, func(b fixture) {
			alice, bob, toBob, toAlice := b.pair()
			key := filepath.Join(bob.dir, "key")
			check(damage(key))
			must(alice.Send(toBob, "after the damage"))
			b.until("it is delivered", func() bool { return alice.Messages(toBob)[0].State == Delivered })
			if !bob.warned("key file") {
				b.Errorf("%s: the warnings are %q", name, bob.Status().Warnings)
			}

			crashed := b.TempDir()
			check(os.CopyFS(crashed, os.DirFS(bob.dir)))
			b.wantTexts(b.open(crashed), toAlice, "after the damage")

			check(damage(key))
			must(bob.backup(secret))
			check(damage(key))
			b.wantTexts(bob.reopen(), toAlice, "after the damage")
		})
	}
}

func TestNothingIsConfirmedWhileTheKeyFileCannotBeRestored(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		key := filepath.Join(bob.dir, "key")
		check(os.Remove(key))
		if err := os.Symlink(filepath.Join(bob.dir, "no folder", "key"), key); err != nil {
			b.Skip(err)
		}
		b.rounds(1)
		must(alice.Send(toBob, "it waits"))
		b.rounds(6)
		if state := alice.Messages(toBob)[0].State; state == Delivered || !bob.warned("make a backup") {
			b.Errorf("the message is %s, and the warnings are %q", state, bob.Status().Warnings)
		}
		must(bob.backup(secret))

		check(os.Remove(key))
		b.until("it is delivered", func() bool { return alice.Messages(toBob)[0].State == Delivered })
		b.wantTexts(bob.reopen(), toAlice, "it waits")
	})
}

func TestARunningMessengerDoesNotUndoAWipe(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{}).start()
		b.want(Wipe(u.dir), ErrInMemory)
		b.rounds(2)
		b.want(errorOf(u.backup(secret)), store.ErrWiped)
		b.want(errorOf(u.Invite("Bob")), store.ErrWiped)
		b.want(u.store.ChangeSecret(secret, otherSecret, func() {}), store.ErrWiped)
		check(u.Close())
		b.want(errorOf(os.Stat(filepath.Join(u.dir, "key"))), os.ErrNotExist)
	})
}

func TestAnOldKeyFileDoesNotUndoANewPassphrase(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		key := filepath.Join(u.dir, "key")
		check(u.store.ChangeSecret(secret, otherSecret, func() {}))
		old := must(os.ReadFile(key))
		check(u.store.ChangeSecret(otherSecret, secret, func() {}))
		id := must(u.Invite("Bob"))

		check(os.WriteFile(key, old, 0o600))
		b.want(errorOf(u.backup(otherSecret)), ErrPassphrase)
		check(os.WriteFile(key, old, 0o600))
		b.want(u.store.ChangeSecret(otherSecret, otherSecret, func() {}), ErrPassphrase)
		u.reopen().sees(id)
	})
}

func TestAShreddedKeyFileIsNotRestored(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the store cannot keep its key file open")
	}
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		key := filepath.Join(u.dir, "key")
		check(os.WriteFile(key, make([]byte, 8192), 0o600))
		check(os.Remove(key))
		check(u.Close())
		b.want(errorOf(os.Stat(key)), os.ErrNotExist)
	})
}
