package durable

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestResaveLeavesASparseFileSparse(t *testing.T) {
	const written, size = 100 << 10, 16 << 20
	path := filepath.Join(t.TempDir(), "db")
	want := make([]byte, size)
	copy(want, "data")
	if err := errors.Join(os.WriteFile(path, want[:written], 0o600), os.Truncate(path, size)); err != nil {
		t.Fatal(err)
	}
	if hole, found := finalHole(path, 4); found && hole < written {
		t.Errorf("the zeros that were written from offset %d count as a hole", hole)
	}

	var before, after syscall.Stat_t
	if err := errors.Join(syscall.Stat(path, &before), Resave(filepath.Dir(path)), syscall.Stat(path, &after)); err != nil {
		t.Fatal(err)
	}
	if grown := (after.Blocks - before.Blocks) * 512; grown > size/4 {
		t.Errorf("the file takes %d more bytes", grown)
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the file has changed, or cannot be read: %v", err)
	}
}
