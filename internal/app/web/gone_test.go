//go:build unix

package web

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/messenger"
)

// A move to another disk deletes the files. A wipe of the copies cannot find the chat, so it must end by itself.
func TestAChatEndsOnceItsFilesAreGone(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	_, network := newNetwork(t, "")
	dir := filepath.Join(t.TempDir(), "store")
	s, err := Start(t.Context(), Config{Dir: dir, Network: network, Passphrase: []byte(passphrase)})
	must(t, err)
	t.Cleanup(func() { s.Wait() })

	moved := dir + "-moved" // so that the chat can make no new file during the deletion
	must(t, os.Rename(dir, moved))
	must(t, os.RemoveAll(moved))
	select {
	case <-s.done:
	case <-time.After(30 * time.Second):
		t.Fatal("the chat runs on")
	}
	if err := s.Wait(); !errors.Is(err, messenger.ErrGone) || s.open.Load() != nil {
		t.Errorf("it ended with %v, and its store is open: %v", err, s.open.Load() != nil)
	}
}
