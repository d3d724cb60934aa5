package appcmd

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/web"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	devicestore "github.com/harborline/deaddrop/internal/device/store"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

const messengerPassphrase = "correct horse battery"

func messengerMust[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// messengerNewStore makes a store, and returns the flags of a command that uses it.
func messengerNewStore(t *testing.T, w *gw.World, lines int) storeFlags {
	f := storeFlags{Store: filepath.Join(t.TempDir(), "store"), PassphraseFile: filepath.Join(t.TempDir(), "passphrase")}
	f.JSON = true
	messengerMust(0, os.WriteFile(f.PassphraseFile, []byte(messengerPassphrase+"\n"), 0o600))
	network := messengerMust(w.Net.Newest().Configuration.Marshal())
	messengerMust(0, messenger.Create(f.Store, []byte(messengerPassphrase), messenger.Options{Network: network, Lines: lines}))
	return f
}

func messengerStart(t *testing.T, w *gw.World, f storeFlags) *messenger.Messenger {
	m := messengerMust(messenger.Open(f.Store, []byte(messengerPassphrase)))
	t.Cleanup(func() { m.Close() })
	go m.Run(context.Background(), messenger.Transport{Dial: w.Dial, Listen: w.Listen})
	return m
}

func messengerIntroduce(a, b *messenger.Messenger, name string) (toB, toA messenger.ID) {
	toB = messengerMust(a.Invite(name))
	return toB, messengerMust(b.Join(name, messengerMust(a.Contact(toB)).Invitation))
}

// messengerPrinted runs a command, and returns the texts of the messages that it prints.
func messengerPrinted(t *testing.T, run func() error) (texts []string, err error) {
	file := messengerMust(os.Create(filepath.Join(t.TempDir(), "stdout")))
	defer file.Close()
	stdout := os.Stdout
	os.Stdout = file
	err = run()
	os.Stdout = stdout

	var box struct {
		Contacts []struct{ Messages []messenger.Message }
	}
	json.Unmarshal(messengerMust(os.ReadFile(file.Name())), &box)
	for _, c := range box.Contacts {
		for _, m := range c.Messages {
			texts = append(texts, m.Text)
		}
	}
	return texts, err
}

// After the command, the passphrase that it says is in force must open the store. The new one is
// "contraseña del periódico" in a file that was saved as Latin-1 or Windows-1252.
func TestAChangedPassphraseOpensTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		flags := messengerNewStore(t, gw.New(t, 1), 1)
		newFile := filepath.Join(t.TempDir(), "new")
		messengerMust(0, os.WriteFile(newFile, []byte("contrase\xf1a del peri\xf3dico\n"), 0o600))

		change := passphraseCommand{NewFile: newFile, storeFlags: flags}
		if _, err := messengerPrinted(t, func() error { return change.Run(t.Context()) }); err == nil {
			flags.PassphraseFile = newFile // otherwise it was refused, and the old one must still work
		}

		list := inboxCommand{storeFlags: flags}
		if _, err := messengerPrinted(t, func() error { return list.Run(t.Context()) }); err != nil {
			t.Errorf("the command said that it changed the passphrase, and now the same file gives: %v", err)
		}
	})
}

// Earlier versions made stores with any bytes as the passphrase. Every command must take those.
func TestAnOlderStoreKeepsAPassphraseThatIsNotUTF8(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		flags := messengerNewStore(t, gw.New(t, 1), 1)
		flags.known = []byte("contrase\xf1a del peri\xf3dico")
		old := devicestore.Passphrase([]byte(messengerPassphrase))
		v, _, err := devicestore.Open(flags.Store, old, nil)
		messengerMust(0, err)
		messengerMust(0, v.ChangeSecret(old, devicestore.Passphrase(flags.known), func() {}))
		v.Close()

		backup := backupCommand{File: filepath.Join(t.TempDir(), "backup"), storeFlags: flags}
		if _, err := messengerPrinted(t, func() error { return backup.Run(t.Context()) }); err != nil {
			t.Errorf("backup: %v", err)
		}
		change := passphraseCommand{NewFile: flags.PassphraseFile, storeFlags: flags}
		if _, err := messengerPrinted(t, func() error { return change.Run(t.Context()) }); err != nil {
			t.Errorf("passphrase: %v", err)
		}
	})
}

// A plain inbox prints a disappearing message, which stays unread and later disappears. An older
// message must not be printed in its place.
func TestInboxNewPrintsNoMessageTwice(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		flags := messengerNewStore(t, w, 1)
		alice, bob := messengerStart(t, w, messengerNewStore(t, w, 1)), messengerStart(t, w, flags)
		toBob, toAlice := messengerIntroduce(alice, bob, "friend")
		messengerMust(alice.Send(toBob, "Publish it today."))
		time.Sleep(15 * gw.Period)
		messengerMust(0, bob.MarkRead(toAlice))

		messengerMust(0, alice.SetExpiry(toBob, time.Hour))
		messengerMust(alice.Send(toBob, "Wait, do not."))
		time.Sleep(15 * gw.Period)
		alice.Close()
		bob.Close()

		all := inboxCommand{storeFlags: flags}
		if texts := messengerMust(messengerPrinted(t, func() error { return all.Run(t.Context()) })); len(texts) != 2 {
			t.Fatalf("inbox printed %q", texts)
		}
		time.Sleep(2 * time.Hour)

		unread := inboxCommand{New: true, storeFlags: flags}
		if texts := messengerMust(messengerPrinted(t, func() error { return unread.Run(t.Context()) })); len(texts) != 0 {
			t.Errorf("inbox --new printed %q, which was read before", texts)
		}
	})
}

// A colleague removes one conversation while a script's inbox --new is going through them. What
// the command then does not print must stay unread.
func TestInboxNewMarksOnlyWhatItPrints(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		flags := messengerNewStore(t, w, 2)
		sources, desk := messengerStart(t, w, messengerNewStore(t, w, 2)), messengerStart(t, w, flags)
		for _, name := range []string{"one", "two"} {
			toDesk, _ := messengerIntroduce(sources, desk, name)
			messengerMust(0, sources.SetExpiry(toDesk, time.Hour))
			messengerMust(sources.Send(toDesk, "from source "+name))
		}
		time.Sleep(20 * gw.Period)
		kept, removed := desk.Contacts()[0], desk.Contacts()[1]
		if kept.Unread != 1 || removed.Unread != 1 {
			t.Fatalf("the desk has %+v", desk.Contacts())
		}

		api := web.API(desk)
		withColleague := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, string(kept.ID)) {
				desk.Remove(removed.ID)
			}
			api.ServeHTTP(w, r)
		})

		c := inboxCommand{New: true, storeFlags: flags}
		texts, err := messengerPrinted(t, func() error {
			return c.runOn(&store{ctx: t.Context(), url: "http://store/", transport: inProcess{withColleague}}, c.read)
		})
		if len(texts) == 0 && messengerMust(desk.Contact(kept.ID)).Unread == 0 {
			time.Sleep(2 * time.Hour)
			t.Errorf("inbox --new printed no message and failed with %q, yet it marked %q as read; two hours later %d messages are left",
				err, kept.Last.Text, len(desk.Messages(kept.ID)))
		}
	})
}

// A restore that was killed, or that ran out of disk, leaves the key in key.new, beside pages
// that hold the backup's records. Wipe must destroy them all.
func TestWipeDestroysAnUnfinishedRestore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		flags := messengerNewStore(t, gw.New(t, 1), 1)
		messengerMust(0, os.Rename(filepath.Join(flags.Store, "key"), filepath.Join(flags.Store, "key.new")))

		c := wipeCommand{Yes: true, storeFlags: flags}
		_, err := messengerPrinted(t, func() error { return c.Run(t.Context()) })
		if left := messengerMust(filepath.Glob(filepath.Join(flags.Store, "[kp]*"))); len(left) > 0 {
			t.Errorf("wipe says %q, and leaves %d files of the store", err, len(left))
		}
	})
}

// Wipe must destroy the key although a process that it cannot reach holds the store: a desk that
// started on a full disk and could not write its address, or a command that waits at a prompt.
func TestWipeDestroysTheKeyOfAStoreInUse(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		flags := messengerNewStore(t, gw.New(t, 1), 1)
		holder := messengerMust(messenger.Open(flags.Store, []byte(messengerPassphrase)))

		c := wipeCommand{Yes: true, storeFlags: flags}
		_, refusal := messengerPrinted(t, func() error { return c.Run(t.Context()) })
		holder.Close()

		if m, err := messenger.Open(flags.Store, []byte(messengerPassphrase)); err == nil {
			m.Close()
			t.Errorf("wipe --yes says %q, and the store still opens", refusal)
		}
	})
}

// Neither lock nor wipe may say that all is well while another process has the store in memory.
func TestLockAndWipeTellOfAProcessThatHoldsTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		flags := messengerNewStore(t, gw.New(t, 1), 1)
		holder := messengerMust(messenger.Open(flags.Store, []byte(messengerPassphrase)))
		run := func(command func(context.Context) error) error {
			_, err := messengerPrinted(t, func() error { return command(t.Context()) })
			return err
		}

		if err := run((&lockCommand{flags}).Run); !errors.Is(err, errUnreachable) {
			t.Errorf("lock says: %v", err)
		}
		wipe := wipeCommand{Yes: true, storeFlags: flags}
		if err := run(wipe.Run); !errors.Is(err, messenger.ErrInMemory) {
			t.Errorf("wipe says: %v", err)
		}

		holder.Close()
		err := run(wipe.Run)
		if left, _ := os.ReadDir(flags.Store); err != nil || len(left) > 0 {
			t.Errorf("the second wipe says %v, and leaves %v", err, left)
		}
	})
}

// A message's lifetime must not start if the command's output could not be written.
func TestAFailedOutputStartsNoLifetime(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		flags := messengerNewStore(t, w, 1)
		alice, bob := messengerStart(t, w, messengerNewStore(t, w, 1)), messengerStart(t, w, flags)
		toBob, toAlice := messengerIntroduce(alice, bob, "friend")
		messengerMust(0, alice.SetExpiry(toBob, time.Hour))
		messengerMust(alice.Send(toBob, "Read this once."))
		time.Sleep(15 * gw.Period)
		alice.Close()
		bob.Close()

		export := new(exportCommand)
		export.storeFlags = flags
		export.Contact = string(toAlice)
		for _, run := range []func(context.Context) error{(&inboxCommand{storeFlags: flags}).Run, export.Run} {
			_, err := messengerPrinted(t, func() error {
				os.Stdout.Close()
				return run(t.Context())
			})
			if err == nil {
				t.Error("a command succeeded with its output closed")
			}
		}

		time.Sleep(2 * time.Hour)
		list := inboxCommand{New: true, storeFlags: flags}
		if texts := messengerMust(messengerPrinted(t, func() error { return list.Run(t.Context()) })); len(texts) != 1 {
			t.Errorf("a message that was never printed has disappeared; inbox --new printed %q", texts)
		}
	})
}

// An editor or a script can add characters that the user cannot see. Whatever the command then does,
// the user must be able to type the passphrase that is in force.
func TestANewPassphraseCanBeTyped(t *testing.T) {
	effort.SkipUnlessFull(t)
	const next = "tango sierra walnut"
	for name, content := range map[string]string{
		"a byte order mark":   "\ufeff" + next + "\r\n",
		"UTF-16":              strings.Join(strings.Split(next+"\n", ""), "\x00") + "\x00",
		"two returns":         next + "\r\r\n",
		"a zero-width space":  next + "\u200b\n",
		"a nonbreaking space": strings.ReplaceAll(next, " ", "\u00a0") + "\n",
	} {
		bubble.Test(t, func(t *testing.T) {
			flags := messengerNewStore(t, gw.New(t, 1), 1)
			newFile := filepath.Join(t.TempDir(), "new")
			messengerMust(0, os.WriteFile(newFile, []byte(content), 0o600))

			typed := messengerPassphrase
			change := passphraseCommand{NewFile: newFile, storeFlags: flags}
			if _, err := messengerPrinted(t, func() error { return change.Run(t.Context()) }); err == nil {
				typed = next
			}
			m, err := messenger.Open(flags.Store, []byte(typed))
			if err != nil {
				t.Errorf("after a file with %s, typing %q gives: %v", name, typed, err)
				return
			}
			m.Close()
		})
	}
}
