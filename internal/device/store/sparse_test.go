package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
)

// A tool that rescues a store leaves holes for the blocks that it could not read. Filling them
// needs room, so on a full disk the wipe would fail, and leave the pages after them as they were.
func TestWipeOverwritesEveryPageAndFillsNoHole(t *testing.T) {
	dir := created(t)
	path := filepath.Join(dir, mirrorFiles[0])
	before, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	holes := map[int]bool{0: true, 5: true, 6: true, firstPages - 1: true}
	for at := range holes {
		clear(before[at*pageSize:][:pageSize])
	}

	// A second name shows what became of the blocks.
	kept := filepath.Join(dir, "kept")
	if err := errors.Join(os.WriteFile(path, before, 0o600), os.Link(path, kept), Wipe(dir)); err != nil {
		t.Fatal(err)
	}
	after, _ := os.ReadFile(kept)
	for at := range firstPages {
		if same := bytes.Equal(before[at*pageSize:][:pageSize], after[at*pageSize:][:pageSize]); same != holes[at] {
			t.Errorf("page %d is a hole: %v, and is unchanged: %v", at, holes[at], same)
		}
	}
}
