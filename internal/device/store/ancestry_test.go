package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

var mirrorNames = mirrorFiles[:]

func copyFile(t *testing.T, from, to, name string) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(from, name))
	if err = errors.Join(err, os.WriteFile(filepath.Join(to, name), data, 0o600)); err != nil {
		t.Fatal(err)
	}
}

func copyFolder(t *testing.T, from string) string {
	to := t.TempDir()
	for _, name := range append([]string{keyFile}, mirrorNames...) {
		copyFile(t, from, to, name)
	}
	return to
}

// rewrite replaces the record "message" so many times, and returns its last value.
func rewrite(t *testing.T, v *Store, word string, times int) (value []byte) {
	t.Helper()
	for i := range times {
		value = fmt.Append(nil, word, i)
		if err := v.Put("message", value); err != nil {
			t.Fatal(err)
		}
	}
	return value
}

// Both copies rewrite the same page, and the original does so more often. The copy's write must not pass for an older one.
func TestAMirrorFromACopyWithAShorterHistoryIsRefused(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, reopened := range []bool{false, true} {
		original := created(t)
		v, _ := mustOpen(t, original)
		rewrite(t, v, "first", 1)
		restored := copyFolder(t, original)
		rewrite(t, v, "running", 20)
		if reopened {
			v.Close()
			v, _ = mustOpen(t, original)
			rewrite(t, v, "reopened", 1)
		}
		v.Close()

		v, _ = mustOpen(t, restored)
		rewrite(t, v, "queued", 1)
		v.Close()

		for _, name := range mirrorNames {
			mixed := copyFolder(t, restored)
			copyFile(t, original, mixed, name)
			wantOpenError(t, mixed, passphrase, ErrMixed)
		}
	}
}

// The original has been opened so often since the copy was made that it has forgotten the copy's time.
func TestAMirrorFromALongForgottenCopyIsRefused(t *testing.T) {
	effort.SkipUnlessFull(t)
	original, _ := started(t)
	use := func(m *machine, word string) {
		v, _ := m.open(t)
		v.putSize(v.pages)
		rewrite(t, v, word, 1)
	}
	use(original, "first")
	fork := original.clone()
	use(fork, "queued")
	for range maxAncestors + 3 {
		use(original, "running")
	}
	v, _ := original.open(t)
	v.putSize(v.pages)

	for mirror := range original.files {
		for _, from := range []int{0, 1} { // the whole file, or all but its size record
			mixed := original.clone()
			copy(mixed.files[mirror].cache[from:], fork.files[mirror].cache[from:])
			before := mixed.clone()
			if c, err := mixed.attach().recover(); !errors.Is(err, ErrTooFarApart) {
				t.Errorf("the store opens with %q, and the error %v", c.Records["message"], err)
			}
			if !slices.EqualFunc(mixed.files[mirror].cache, before.files[mirror].cache, bytes.Equal) {
				t.Error("the copy's file has been overwritten")
			}
		}
	}
}

// A mirror that is a few openings old is recognised, even where its page is from a forgotten opening.
func TestARecentMirrorWithAnAncientPageIsNoFork(t *testing.T) {
	effort.SkipUnlessFull(t)
	m, _ := started(t)
	use := func(name string) {
		v, _ := m.open(t)
		v.putSize(v.pages)
		if err := v.Put(name, secret); err != nil {
			t.Fatal(err)
		}
	}
	for range maxAncestors + 3 {
		use("message")
	}
	old := m.clone()
	use("a")
	use("message")

	m.files[0].cache = old.files[0].cache
	if _, c := m.open(t); !bytes.Equal(c.Records["a"], secret) {
		t.Error("the store has gone back")
	}
}

// A mirror that is only old loses nothing. It is accepted for as long as its opening is remembered.
// After that it cannot be told from a copy's, so the store opens once it has been moved away.
func TestAnOldMirrorIsNoFork(t *testing.T) {
	m, _ := started(t)
	rewriteAfterOpening := func(times int) []byte {
		v := m.attach()
		if _, err := v.recover(); err != nil {
			t.Fatal(err)
		}
		v.putSize(v.pages)
		return rewrite(t, v, "value", times)
	}
	rewriteAfterOpening(1)
	old := m.clone()

	openings := effort.Pick(3, maxAncestors+3)
	for opening := range openings {
		want := rewriteAfterOpening(opening%3 + 1)
		if 3 <= opening && opening < openings-6 {
			continue
		}
		for mirror := range m.files {
			mixed := m.clone()
			mixed.files[mirror].cache = old.clone().files[mirror].cache
			if opening >= maxAncestors {
				if _, err := mixed.attach().recover(); !errors.Is(err, ErrTooFarApart) {
					t.Fatalf("after %d openings: %v", opening+1, err)
				}
				mixed.files[mirror].cache = nil
			}
			if c, err := mixed.attach().recover(); err != nil || !bytes.Equal(c.Records["message"], want) {
				t.Fatalf("after %d openings: %q, %v", opening+1, c.Records["message"], err)
			}
		}
	}
}

// An earlier program wrote no ancestry, and some of its openings have left no page.
func TestAMirrorFromBeforeTheFirstAncestryIsNoFork(t *testing.T) {
	m, _ := started(t)
	open := func() *Store {
		v := m.attach()
		if _, err := v.recover(); err != nil {
			t.Fatal(err)
		}
		return v
	}
	rewrite(t, open(), "first", 1)
	old := m.clone()
	rewrite(t, open(), "second", 1)
	upgraded := open()
	upgraded.putSize(upgraded.pages)
	want := rewrite(t, upgraded, "third", 1)

	m.files[0].cache = old.files[0].cache
	if c, err := m.attach().recover(); err != nil || !bytes.Equal(c.Records["message"], want) {
		t.Errorf("%q, %v", c.Records["message"], err)
	}
}

func TestMerelyOpeningAStoreWritesNothing(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir := created(t)
	path := filepath.Join(dir, mirrorFiles[0])
	before, _ := os.ReadFile(path)
	v, _ := mustOpen(t, dir)
	v.Close()
	if after, _ := os.ReadFile(path); !bytes.Equal(before, after) {
		t.Error("the mirror has changed")
	}
}

// One mirror is overwritten with an older copy of itself while the store is open.
func TestASnapshotBelievesNoOldMirror(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, name := range mirrorNames {
		dir := created(t)
		v, _ := mustOpen(t, dir)
		defer v.Close()
		rewrite(t, v, "first", 1)
		old := copyFolder(t, dir)
		changed := rewrite(t, v, "changed", 1)
		if err := v.Put("added", secret); err != nil {
			t.Fatal(err)
		}

		copyFile(t, old, dir, name)
		snapshot, err := v.Snapshot(func(string) bool { return true })
		if err != nil || !bytes.Equal(snapshot["message"], changed) || !bytes.Equal(snapshot["added"], secret) {
			t.Errorf("with an old %s, the snapshot is %q (%v)", name, snapshot, err)
		}

		for _, name := range mirrorNames {
			copyFile(t, old, dir, name)
		}
		snapshot, err = v.Snapshot(func(string) bool { return true })
		if err != nil || !bytes.Equal(snapshot["message"], changed) || !bytes.Equal(snapshot["added"], secret) {
			t.Errorf("with two old mirrors, the snapshot is %q (%v)", snapshot, err)
		}
	}
}

// An opening overwrites the last page of the one before it, and is never closed.
func TestAnOldMirrorIsNoForkAfterTwoCrashes(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir := created(t)
	v, _ := mustOpen(t, dir)
	v.WriteAncestry()
	rewrite(t, v, "first", 3)
	old := copyFolder(t, dir)
	v.Close()

	dir = copyFolder(t, old)
	v, _ = mustOpen(t, dir)
	rewrite(t, v, "second", 1)
	dir = copyFolder(t, dir)
	v.Close()

	v, _ = mustOpen(t, dir)
	want := rewrite(t, v, "third", 1)
	v.Close()

	copyFile(t, old, dir, mirrorNames[1])
	if _, c := mustOpen(t, dir); !bytes.Equal(c.Records["message"], want) {
		t.Errorf("the message is %q", c.Records["message"])
	}
}

// Each opening in the middle removes the last trace of the first one, and is never closed.
func TestAnOldMirrorIsNoForkAfterAFailedWrite(t *testing.T) {
	for name, use := range map[string]func(m *machine, keepCopy func()){
		"the ancestry's write fails": func(m *machine, keepCopy func()) {
			keepCopy()
			v, _ := m.open(t)
			m.failAt = m.calls + 1
			v.WriteAncestry()
			rewrite(t, v, "second", 1)
		},
		"it fails just before the opening's only write": func(m *machine, keepCopy func()) {
			keepCopy()
			v, _ := m.open(t)
			m.failAt = m.calls + 1
			v.Put("message", filled(2, 1))
		},
		"a repair undoes half of a write": func(m *machine, keepCopy func()) {
			v, _ := m.open(t)
			v.WriteAncestry()
			m.failAt = m.calls + 2
			v.Put("message", filled(1, 2*pieceSize))
			keepCopy()
			m.open(t)
		},
	} {
		m, _ := started(t)
		v, _ := m.open(t)
		rewrite(t, v, "first", 3)
		var old *machine
		use(m, func() { old = m.clone() })
		v, _ = m.open(t)
		want := rewrite(t, v, "third", 1)

		m.files[0].cache = old.files[0].cache
		if c, err := m.attach().recover(); err != nil || !bytes.Equal(c.Records["message"], want) {
			t.Errorf("%s: %q, %v", name, c.Records["message"], err)
		}
	}
}
