//go:build unix

package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A move of the files was interrupted, so the store does not count as moved.
func TestAWipeDestroysAKeyThatWasMovedWithOneMirror(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir, other := created(t), t.TempDir()
	v, _ := mustOpen(t, dir)
	move := func(name string) error { return os.Rename(filepath.Join(dir, name), filepath.Join(other, name)) }
	before, err := os.ReadFile(filepath.Join(dir, keyFile))
	if err := errors.Join(err, move(keyFile), move(mirrorFiles[0]), v.Wipe()); err != nil {
		t.Fatal(err)
	}
	if after, err := os.ReadFile(filepath.Join(other, keyFile)); err != nil || bytes.Contains(after, before[:64]) {
		t.Errorf("the wipe succeeded, and the key is intact: %v", err)
	}
}
