package web

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/messenger"
)

func TestAChatStartsOnAFullDisk(t *testing.T) {
	_, configuration := newNetwork(t, "")
	dir := t.TempDir()
	must(t, messenger.Create(dir, []byte(passphrase), messenger.Options{Network: configuration}))
	must(t, os.Symlink("/dev/full", filepath.Join(dir, addressFile))) // every write to it finds no space

	s := serve(t, Config{Dir: dir, Passphrase: []byte(passphrase)})
	if warnings := s.open.Load().m.Status().Warnings; !strings.Contains(strings.Join(warnings, ""), "disk has room") {
		t.Errorf("the user is told %q", warnings)
	}
}
