package spool

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func open(t *testing.T, dir, key string) *Spool {
	s := must(Open(dir, NewKeys([]byte(key)), 9))
	t.Cleanup(func() { s.Close() })
	return s
}

func unpaced() {}

// The numbers pass from one digit to two, so the order of the names differs from theirs.
func TestEntriesKeepTheirOrderAcrossARestart(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, "key")
	check(s.Add(7, false, []byte("first")))
	check(s.Add(7, true, nil))
	check(open(t, dir, "key").Add(3, true, []byte("late")))

	s = open(t, dir, "key")
	var got []string
	for _, e := range s.Entries() {
		got = append(got, e.name()+" "+string(must(s.Read(e, unpaced))))
		check(s.Remove(e))
	}
	if want := []string{"spool.9.7.false first", "spool.10.7.true ", "spool.11.3.true late"}; !slices.Equal(got, want) || s.Size() != 0 {
		t.Errorf("got %q, and %d bytes are left", got, s.Size())
	}
}

func TestAFileOpensOnlyWithItsKeyAndNameUntilItIsRemoved(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, "key")
	check(s.Add(7, true, []byte("a board")))
	path := filepath.Join(dir, s.Entries()[0].name())
	linkTo := func(name string) string {
		other := t.TempDir()
		check(os.Link(path, filepath.Join(other, name)))
		return other
	}
	wantDamaged := func(what string, s *Spool) {
		if _, err := s.Read(s.Entries()[0], unpaced); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v", what, err)
		}
	}

	wantDamaged("another key", open(t, dir, "other"))
	wantDamaged("another round", open(t, linkTo("spool.9.8.true"), "key"))
	recovered := linkTo(filepath.Base(path))
	check(s.Remove(s.Entries()[0]))
	wantDamaged("the blocks of a removed file", open(t, recovered, "key"))
}

func TestDestroyTouchesNoOtherFile(t *testing.T) {
	dir := t.TempDir()
	check(open(t, dir, "key").Add(7, true, []byte("a board")))
	check(os.WriteFile(filepath.Join(dir, "spool.9.7.true.txt"), nil, 0o600))

	check(Destroy(dir))
	if left := must(os.ReadDir(dir)); len(left) != 1 || left[0].Name() != "spool.9.7.true.txt" {
		t.Errorf("the folder has %v", left)
	}
}
