package messenger

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARunningMessengerRepairsAFileOfPages(t *testing.T) {
	faults := map[string]func(path string) error{
		"deleted": os.Remove,
		"zeroed":  func(path string) error { return os.WriteFile(path, make([]byte, must(os.Stat(path)).Size()), 0) },
	}
	for name, spoil := range faults {
		t.Run(name, func(t *testing.T) {
			withFixtureOver(t, false, func(b fixture) {
				desk := b.create(Options{Desk: "Desk"}).start()
				id := must(desk.Invite("A source"))
				check(desk.Park(id))
				b.rounds(2)

				check(spoil(filepath.Join(desk.dir, "pages.1")))
				b.until("the repair is announced", func() bool { return desk.warned("has been written again") })

				check(desk.Close())
				check(os.Remove(filepath.Join(desk.dir, "pages.2")))
				if _, err := desk.reopen().Card(); err != nil || desk.sees(id).Name != "A source" {
					b.Errorf("the repaired file is not whole: %v", err)
				}
			})
		})
	}
}

func TestAFileOfPagesThatIsPutBackIsNotOverwritten(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice := b.create(Options{}).start()
		path := filepath.Join(alice.dir, "pages.1")
		check(os.Remove(path))
		check(os.WriteFile(path, []byte("theirs"), 0o600))
		if b.rounds(4); string(must(os.ReadFile(path))) != "theirs" || !alice.warned("only one good copy") {
			b.Errorf("the file was changed, or the warnings are %q", alice.Status().Warnings)
		}
	})
}

// The disk takes writes, and gives nothing back from one file of pages or from both.
func TestAStoreThatCannotBeReadIsNotCalledRepaired(t *testing.T) {
	for failing := 1; failing <= 2; failing++ {
		withFixtureOver(t, false, func(b fixture) {
			desk := b.create(Options{Desk: "Desk"}).start()
			id := must(desk.Invite("A source"))
			b.rounds(3)
			for _, f := range desk.disk.files[:failing] {
				f.unreadable.Store(true)
			}

			b.rounds(3)
			for range 10 {
				b.rounds(1)
				h := desk.Health()
				if h.Working != (failing == 1) || desk.warned("Nothing was lost") || !desk.warned("make a backup") {
					b.Fatalf("%d files fail, and the desk says %+v", failing, h)
				}
			}
			dir := b.TempDir()
			check(restore(dir, secret, must(desk.backup(secret))))
			if name := b.open(dir).sees(id).Name; name != "A source" {
				b.Errorf("%d files fail, and the backup has the contact %q", failing, name)
			}

			for _, f := range desk.disk.files {
				f.unreadable.Store(false)
			}
			if b.rounds(3); !desk.Health().Working || desk.warned("make a backup") {
				b.Errorf("the disk reads again, and the desk says %+v", desk.Health())
			}
		})
	}
}
