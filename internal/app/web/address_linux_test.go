package web

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

func TestAChatStartsOnAFullDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, configuration := newNetwork(t, "")
	dir := t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: configuration}))
	must(t, os.Chmod(dir, 0o755))                                     // so the address cannot go into a file's name
	must(t, os.Symlink("/dev/full", filepath.Join(dir, addressFile))) // every write to it finds no space

	s := serve(t, Config{Dir: dir, Passphrase: []byte(passphrase)})
	if warnings := s.open.Load().m.Status().Warnings; !strings.Contains(strings.Join(warnings, ""), "disk has room") {
		t.Errorf("the user is told %q", warnings)
	}
}

func TestCommandsReachAChatOnceItsDiskHasRoomAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, configuration := newNetwork(t, "")
	dir := t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: configuration}))
	must(t, os.Chmod(dir, 0o755)) // so the address cannot go into a file's name
	must(t, os.Symlink("/dev/full", filepath.Join(dir, addressFile)))
	s := serve(t, Config{Dir: dir, Passphrase: []byte(passphrase)})

	os.Remove(filepath.Join(dir, addressFile))
	for start := time.Now(); len(s.open.Load().m.Status().Warnings) > 0; time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatal("the chat is still out of the commands' reach")
		}
	}
	if url, err := Address(dir); url != s.URL() {
		t.Errorf("its address is %q, %v", url, err)
	}
}

func TestCommandsReachAChatWhileItsDiskIsFull(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, configuration := newNetwork(t, "")
	dir := filepath.Join(t.TempDir(), "store")
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: configuration}))
	must(t, os.WriteFile(filepath.Join(dir, "chat-address=of-a-crashed-chat"), nil, 0o600))
	must(t, os.Symlink("/dev/full", filepath.Join(dir, addressFile)))

	s := serve(t, Config{Dir: dir, Passphrase: []byte(passphrase)})
	if url, err := Address(dir); url != s.URL() {
		t.Errorf("its address is %q, %v", url, err)
	}

	s.stop(nil)
	<-s.done
	if left, _ := filepath.Glob(filepath.Join(dir, "chat-*")); len(left) > 0 {
		t.Errorf("it has left %q", left)
	}
}

// Two commands that clear up after a crash at the same time can delete the files of a chat that has just started.
func TestAChatReplacesAnAddressThatWasDeleted(t *testing.T) {
	effort.SkipUnlessFull(t)
	_, configuration := newNetwork(t, "")
	dir := t.TempDir()
	s := serve(t, Config{Dir: dir, Network: configuration, Passphrase: []byte(passphrase)})
	must(t, errors.Join(os.Remove(filepath.Join(dir, addressFile)), os.Remove(filepath.Join(dir, addressLock))))

	for start := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if url, _ := Address(dir); url == s.URL() {
			return
		} else if time.Since(start) > 30*time.Second {
			t.Fatal("the chat is still out of the commands' reach")
		}
	}
}
