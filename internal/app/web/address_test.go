package web

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestLookingForAChatThatHasStoppedChangesNothing(t *testing.T) {
	dir, stopped := t.TempDir(), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	if err := os.Chtimes(dir, stopped, stopped); err != nil {
		t.Fatal(err)
	}

	if url, err := Address(dir); !errors.Is(err, errNoChat) {
		t.Errorf("got %q, %v", url, err)
	}
	info, err := os.Stat(dir)
	if err != nil {
		t.Fatal(err)
	}
	if !info.ModTime().Equal(stopped) {
		t.Errorf("the folder is now dated %v", info.ModTime())
	}
}

func TestPeekingAfterACrashChangesNothing(t *testing.T) {
	for _, left := range [][]string{{addressFile}, {addressFile, addressLock, readerLock}} {
		dir, crashed := t.TempDir(), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
		for _, name := range left {
			must(t, os.WriteFile(filepath.Join(dir, name), []byte("stale"), 0o600))
		}
		must(t, os.Chtimes(dir, crashed, crashed))

		if url, err := PeekAddress(dir); !errors.Is(err, errNoChat) {
			t.Errorf("got %q, %v", url, err)
		}
		info, err := os.Stat(dir)
		must(t, err)
		if !info.ModTime().Equal(crashed) {
			t.Errorf("with %q, the folder is now dated %v", left, info.ModTime())
		}

		lock, err := writeAddress(dir, "fresh")
		must(t, err)
		if url, err := PeekAddress(dir); url != "fresh" {
			t.Errorf("while a chat runs, got %q, %v", url, err)
		}
		removeAddress(dir, lock)
	}
}
