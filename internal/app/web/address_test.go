package web

import (
	"errors"
	"os"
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
