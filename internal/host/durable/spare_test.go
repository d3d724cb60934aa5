package durable

import (
	"errors"
	"os"
	"testing"
)

func TestASpareStandsInForItsFileWhichIsLeftAlone(t *testing.T) {
	dir := Dir(t.TempDir())
	folder, name := WithSpares(dir), Name("table", 7, 0)
	want := func(folder Folder, content string, errs ...error) {
		t.Helper()
		got, err := ReadChecked(folder, name)
		if err = errors.Join(append(errs, err)...); err != nil || string(got) != content {
			t.Fatalf("read %q, want %q: %v", got, content, err)
		}
	}

	want(folder, "old", WriteChecked(folder, name, []byte("old")))
	if !MayAddSpare(folder, name) {
		t.Error("a new file has a spare")
	}
	want(folder, "spare", WriteSpare(folder, name, []byte("spare")))
	if MayAddSpare(folder, name) {
		t.Error("a spare that cannot be read would be overwritten")
	}

	if err := os.Truncate(dir.path(name+spareSuffix), 2); err != nil || !errors.Is(Verify(folder, name), ErrDamaged) {
		t.Error("a damaged spare was not noticed", err)
	}
	want(folder, "repaired", WriteChecked(folder, name, []byte("repaired")))
	want(dir, "old")

	err := Sweep(folder, "table", func(uint64) bool { return true }, folder.Remove)
	if names, _ := folder.List(); err != nil || len(names) > 0 {
		t.Error("a sweep left", names, err)
	}
}
