package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

var (
	passphrase = Passphrase([]byte("correct horse"))
	secret     = []byte("meet me at the harbour")
)

func created(t testing.TB) string {
	dir := filepath.Join(t.TempDir(), "store")
	if err := Create(dir, passphrase, map[string][]byte{"harbour": secret}); err != nil {
		t.Fatal(err)
	}
	return dir
}

func mustOpen(t testing.TB, dir string) (*Store, Contents) {
	t.Helper()
	v, c, err := Open(dir, passphrase, nil)
	if err != nil || !bytes.Equal(c.Records["harbour"], secret) {
		t.Fatalf("the record did not come back: %v", err)
	}
	return v, c
}

func wantOpenError(t *testing.T, dir string, passphrase Secret, want error) {
	t.Helper()
	if _, _, err := Open(dir, passphrase, nil); !errors.Is(err, want) {
		t.Fatalf("got %v, want %v", err, want)
	}
}

func TestWrongPassphraseIsToldFromDamage(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir := created(t)
	key := filepath.Join(dir, keyFile)
	wantOpenError(t, dir, Passphrase([]byte("wrong")), ErrPassphrase)
	for _, at := range []int64{20, pageSize + 60} {
		durable.WriteAt(key, 0, at, []byte("damage"))
		wantOpenError(t, dir, Passphrase([]byte("wrong")), ErrPassphrase)
		v, c := mustOpen(t, dir)
		if v.Close(); c.Repaired != 1 {
			t.Fatalf("%d pages repaired", c.Repaired)
		}
	}
	durable.WriteAt(key, 0, 20, []byte("damage"))
	durable.WriteAt(key, 0, pageSize+20, []byte("damage"))
	wantOpenError(t, dir, passphrase, ErrDamaged)
	os.Remove(key)
	wantOpenError(t, dir, passphrase, ErrDamaged)
	if err := Create(dir, passphrase, nil); !errors.Is(err, ErrExists) {
		t.Fatalf("a damaged store was made anew: %v", err)
	}
}

func TestEitherMirrorMayVanish(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir := created(t)
	for _, name := range mirrorFiles {
		os.Remove(filepath.Join(dir, name))
		v, c := mustOpen(t, dir)
		if v.Close(); c.Repaired != firstPages || c.Lost != 0 {
			t.Fatalf("%d pages repaired, %d lost", c.Repaired, c.Lost)
		}
	}
}

func TestUnfinishedCreateIsNoStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir := created(t)
	os.Rename(filepath.Join(dir, keyFile), filepath.Join(dir, newFile))
	wantOpenError(t, dir, passphrase, ErrMissing)
	if err := Create(dir, passphrase, map[string][]byte{"harbour": secret}); err != nil {
		t.Fatal(err)
	}
	v, _ := mustOpen(t, dir)
	v.Close()
}

func TestSecondProcessIsLockedOut(t *testing.T) {
	effort.SkipUnlessFull(t)
	const variable = "STORE_TEST_FOLDER"
	if dir := os.Getenv(variable); dir != "" {
		wantOpenError(t, dir, passphrase, ErrLocked)
		if err := Wipe(dir); !errors.Is(err, ErrLocked) {
			t.Fatal(err)
		}
		return
	}
	dir := created(t)
	v, _ := mustOpen(t, dir)
	defer v.Close()
	second := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	second.Env = append(os.Environ(), variable+"="+dir)
	if out, err := second.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestFolderShowsNothingOfItsRecords(t *testing.T) {
	effort.SkipUnlessFull(t)
	look := func(dir string) (listing string) {
		entries, _ := os.ReadDir(dir)
		for _, e := range entries {
			data, _ := os.ReadFile(filepath.Join(dir, e.Name()))
			if bytes.Contains(data, []byte("harbour")) || e.Name() != keyFile && bytes.Contains(data, make([]byte, 16)) {
				t.Errorf("%s is not all noise", e.Name())
			}
			listing += fmt.Sprintln(e.Name(), len(data))
		}
		return listing
	}
	dir := created(t)
	before := look(dir)
	v, _ := mustOpen(t, dir)
	var writers sync.WaitGroup
	for i := range 50 {
		writers.Go(func() { v.Put(fmt.Sprint(i), bytes.Repeat(secret, 1+10*i)) })
	}
	writers.Wait()
	v.Close()
	if after := look(dir); after != before {
		t.Errorf("before:\n%safter:\n%s", before, after)
	}
	v, c := mustOpen(t, dir)
	if v.Close(); len(c.Records) != 51 {
		t.Errorf("%d records", len(c.Records))
	}
}

func TestWipeOverwritesTheKeyAndSparesOtherFiles(t *testing.T) {
	dir := created(t)
	// A second name shows what became of the key's blocks.
	kept := filepath.Join(dir, "kept")
	if err := os.Link(filepath.Join(dir, keyFile), kept); err != nil {
		t.Skip(err)
	}
	// A wipe that is cut short after its first step leaves nothing to open, and can be finished.
	if err := DestroyKey(dir); err != nil {
		t.Fatal(err)
	}
	wantOpenError(t, dir, passphrase, ErrDamaged)
	if data, _ := os.ReadFile(kept); bytes.Contains(data, []byte(magic)) {
		t.Error("the key was not overwritten")
	}
	if err := Wipe(dir); err != nil {
		t.Fatal(err)
	}
	if left, _ := os.ReadDir(dir); len(left) != 1 || !errors.Is(Wipe(dir), ErrMissing) {
		t.Errorf("left: %v", left)
	}
}

// The lock may be held, or impossible to make, as on a disk with no room for another file.
func TestWipeDestroysTheKeyWithoutTheLock(t *testing.T) {
	effort.SkipUnlessFull(t)
	held := created(t)
	v, _ := mustOpen(t, held)
	defer v.Close()
	if err := Wipe(held); !errors.Is(err, ErrInMemory) {
		t.Errorf("the wipe of an open store says: %v", err)
	}

	broken := created(t)
	os.Remove(filepath.Join(broken, lockFile))
	os.Symlink(filepath.Join("no", "such", "file"), filepath.Join(broken, lockFile))
	Wipe(broken)

	for _, dir := range []string{held, broken} {
		if _, err := os.Stat(filepath.Join(dir, keyFile)); err == nil {
			t.Errorf("the key is still in %s", dir)
		}
	}
}

// BenchmarkPut is a line's save, from 1 and from 500 lines at once.
func BenchmarkPut(b *testing.B) {
	for _, lines := range []int{1, 500} {
		b.Run(fmt.Sprint(lines), func(b *testing.B) {
			v, _ := mustOpen(b, created(b))
			defer v.Close()
			state := make([]byte, 18<<10)
			for i := range lines {
				v.Put(fmt.Sprint(i), state)
			}
			for b.Loop() {
				var writers sync.WaitGroup
				for i := range lines {
					writers.Go(func() { v.Put(fmt.Sprint(i), state) })
				}
				writers.Wait()
			}
		})
	}
}

func BenchmarkOpen(b *testing.B) {
	dir := created(b)
	for b.Loop() {
		v, _ := mustOpen(b, dir)
		v.Close()
	}
}
