package store

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/crypto/argon2"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

func TestAFailedChangeOfSecretSaysThatEitherMayWork(t *testing.T) {
	effort.SkipUnlessFull(t)
	v, _ := mustOpen(t, created(t))
	defer v.Close()

	next := Passphrase([]byte("another horse"))
	v.writeKey = func(path string, flags int, at int64, data []byte) error {
		return errors.Join(durable.WriteAt(path, flags, at, data), errors.New("the sync failed"))
	}
	err := v.ChangeSecret(passphrase, next, unpaced)
	if v.CheckSecret(next) != nil || err == nil || !strings.Contains(err.Error(), "keep both") {
		t.Errorf("the new passphrase is in force, and the error is %v", err)
	}
}

// cheap is a Secret that costs no time.
func cheap(name string) Secret {
	return func(salt []byte, _ Form) []byte {
		key := sha256.Sum256(append([]byte(name), salt...))
		return key[:]
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A power supply fails at one write or sync of a store's files.
type power struct {
	calls, failAt int
	returns       bool // only that call fails
	unsynced      []unsyncedPage
}

type unsyncedPage struct {
	path   string
	at     int64
	before []byte
}

func (p *power) call() error {
	p.calls++
	if p.calls == p.failAt || (p.failAt > 0 && p.calls > p.failAt && !p.returns) {
		return errDisk
	}
	return nil
}

// cut keeps, drops or tears each page that has not been synced.
func (p *power) cut(t *testing.T, outcome func() int) {
	for _, u := range slices.Backward(p.unsynced) {
		landed := []int{pageSize, 0, 40}[outcome()]
		check(t, durable.WriteAt(u.path, 0, u.at+int64(landed), u.before[landed:]))
	}
	*p = power{}
}

type poweredFile struct {
	*os.File
	*power
}

func (p *power) tap(f File) File { return poweredFile{f.(*os.File), p} }

func (p *power) writeKey(path string, _ int, at int64, data []byte) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	if _, err := p.tap(f).WriteAt(data, at); err != nil {
		return err
	}
	return p.tap(f).Sync()
}

func (f poweredFile) WriteAt(data []byte, at int64) (int, error) {
	if err := f.call(); err != nil {
		return 0, err
	}
	before := make([]byte, pageSize)
	f.ReadAt(before, at)
	f.unsynced = append(f.unsynced, unsyncedPage{f.Name(), at, before})
	return f.File.WriteAt(data, at)
}

func (f poweredFile) Sync() error {
	if err := f.call(); err != nil {
		return err
	}
	f.unsynced = slices.DeleteFunc(f.unsynced, func(u unsyncedPage) bool { return u.path == f.Name() })
	return nil
}

var keyedRecords = map[string][]byte{"a": filled(1, 10), "b": filled(2, 9000)}

// keyedStore opens a store that has used, spare, reserved and free pages, and returns its key file too.
func keyedStore(t *testing.T, p *power) (v *Store, key []byte) {
	dir := t.TempDir()
	check(t, Create(dir, cheap("old"), keyedRecords))
	key, err := os.ReadFile(filepath.Join(dir, keyFile))
	check(t, err)
	v, _, err = Open(dir, cheap("old"), p.tap)
	check(t, err)
	check(t, errors.Join(v.Reserve("a", 9000), v.Reserve("unused", 5000)))
	v.writeKey = p.writeKey
	p.calls = 0
	return v, key
}

// wantRecords opens a store, which must be whole.
func wantRecords(t *testing.T, dir string, secret Secret, want map[string][]byte) {
	t.Helper()
	v, c, err := Open(dir, secret, nil)
	check(t, err)
	defer v.Close()
	if !maps.EqualFunc(c.Records, want, bytes.Equal) || c.Lost > 0 {
		t.Fatalf("there are %d records of %d, and %d pages are lost", len(c.Records), len(want), c.Lost)
	}
	if key, _ := os.ReadFile(filepath.Join(dir, keyFile)); !bytes.Equal(key[:pageSize], key[pageSize:]) {
		t.Fatal("the key file's two copies differ")
	}
}

// wantKeyRetired fails if an old key file and its passphrase open any page.
func wantKeyRetired(t *testing.T, dir string, oldKey []byte) {
	t.Helper()
	if now, _ := os.ReadFile(filepath.Join(dir, keyFile)); bytes.Contains(now, oldKey[len(magic):][:saltSize]) {
		t.Fatal("the old key is still in the file")
	}
	keys, _, err := openKey([2][]byte{oldKey[:pageSize]}, nil, cheap("old"))
	check(t, err)
	v, err := attach(dir, newKeyring(keys), 0, nil)
	check(t, err)
	defer v.closeMirrors()
	s, err := v.scan()
	check(t, err)
	if at := slices.IndexFunc(slices.Concat(s[0], s[1]), func(p *page) bool { return p != nil }); at >= 0 {
		t.Fatalf("the old key opens page %d", at)
	}
}

// eachCallOfAChange runs a test for each write and sync of a change of passphrase. A quick run has those
// of the key file, and a sample of the others.
func eachCallOfAChange(t *testing.T, test func(t *testing.T, call int)) {
	dry := new(power)
	v, oldKey := keyedStore(t, dry)
	if v.ChangeSecret(cheap("new"), cheap("new"), unpaced) != ErrPassphrase {
		t.Fatal("the change did not need the old passphrase")
	}
	check(t, errors.Join(v.ChangeSecret(cheap("old"), cheap("new"), unpaced), v.CheckSecret(cheap("new"))))
	calls := dry.calls
	v.Close()
	wantKeyRetired(t, v.dir, oldKey)
	t.Logf("%d writes and syncs", calls)

	for call := 1; call <= calls; call++ {
		if call <= keyFileCalls || call > calls-keyFileCalls || call%effort.Pick(97, 1) == 0 {
			t.Run(fmt.Sprint(call), func(t *testing.T) {
				t.Parallel()
				test(t, call)
			})
		}
	}
}

// keyFileCalls are a write and a sync for each copy.
const keyFileCalls = 4

// The power is cut at each call, and again while the next opening finishes the change.
func TestAChangeOfPassphraseSurvivesACrash(t *testing.T) {
	effort.SkipUnlessFull(t)
	eachCallOfAChange(t, func(t *testing.T, call int) {
		for outcome := range 3 {
			rng := rand.New(rand.NewPCG(uint64(call), uint64(outcome)))
			p := new(power)
			v, oldKey := keyedStore(t, p)
			p.failAt = call
			if v.ChangeSecret(cheap("old"), cheap("new"), unpaced) == nil {
				t.Fatal("the failure was not reported")
			}
			v.Close()
			p.cut(t, func() int { return outcome })

			// The change takes effect when the first copy of the key is whole.
			if call == 1 || (call == 2 && outcome != 0) {
				wantRecords(t, v.dir, cheap("old"), keyedRecords)
				continue
			}
			p.failAt = 1 + rng.IntN(2*firstPages+80)
			if again, _, err := Open(v.dir, cheap("new"), p.tap); err == nil {
				again.Close()
			}
			p.cut(t, func() int { return rng.IntN(3) })

			wantRecords(t, v.dir, cheap("new"), keyedRecords)
			wantKeyRetired(t, v.dir, oldKey)
		}
	})
}

func TestAFailedChangeOfPassphraseCanBeRepeated(t *testing.T) {
	eachCallOfAChange(t, func(t *testing.T, call int) {
		p := &power{returns: true}
		v, oldKey := keyedStore(t, p)
		p.failAt = call
		v.ChangeSecret(cheap("old"), cheap("new"), unpaced)
		check(t, errors.Join(v.Delete("a"), v.Put("c", secret)))

		err := v.ChangeSecret(cheap("new"), cheap("third"), unpaced)
		if call == 1 && err == ErrPassphrase {
			err = v.ChangeSecret(cheap("old"), cheap("third"), unpaced)
		}
		check(t, errors.Join(err, v.Close()))
		wantRecords(t, v.dir, cheap("third"), map[string][]byte{"b": keyedRecords["b"], "c": secret})
		wantKeyRetired(t, v.dir, oldKey)
	})
}

// A page that a change misses is counted as lost by the next opening.
func TestTheKeyChangesWhileTheStoreIsInUse(t *testing.T) {
	for seed := range uint64(effort.Pick(3, 30)) {
		dir := t.TempDir()
		check(t, Create(dir, cheap("old"), nil))
		v, _, err := Open(dir, cheap("old"), nil)
		check(t, err)

		var written [4]map[string][]byte
		var writers sync.WaitGroup
		var done atomic.Bool
		for w := range written {
			written[w] = map[string][]byte{}
			writers.Go(func() {
				for rng := rand.New(rand.NewPCG(seed, uint64(w))); !done.Load(); {
					name := fmt.Sprint(w, "/", rng.IntN(8))
					written[w][name] = filled(byte(rng.Int()), 1+rng.IntN(9000))
					err := errors.Join(v.Reserve(name, rng.IntN(120_000)), v.Put(name, written[w][name]))
					if rng.IntN(3) == 0 {
						delete(written[w], name)
						err = errors.Join(err, v.Delete(name))
					}
					if err != nil {
						t.Error(err)
					}
				}
			})
		}
		err = v.ChangeSecret(cheap("old"), cheap("new"), runtime.Gosched)
		done.Store(true)
		writers.Wait()
		check(t, errors.Join(err, v.Close()))

		for _, records := range written[1:] {
			maps.Copy(written[0], records)
		}
		wantRecords(t, dir, cheap("new"), written[0])
	}
}

func TestANewPassphraseOpensHoweverItIsEncoded(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir := t.TempDir()
	chosen := Passphrase([]byte("camión verde 1"))
	typed := Passphrase([]byte("\ufeffcamio\u0301n \u00a0verde\u200b １ "))
	check(t, Create(dir, chosen, keyedRecords))
	wantRecords(t, dir, typed, keyedRecords)
	wantOpenError(t, dir, Passphrase([]byte("camion verde 1")), ErrPassphrase)
	_, err := OpenBackup(typed, SealBackup(chosen, keyedRecords))
	check(t, err)
}

// The files are built as the first release built them.
func TestAnOlderPassphraseOpensWithItsExactBytes(t *testing.T) {
	effort.SkipUnlessFull(t)
	exact := []byte("camio\u0301n  verde ")
	file := func(magic string, plain, associated []byte) []byte {
		salt := filled(7, saltSize)
		key := argon2.IDKey(exact, salt, 3, 64<<10, 4, 32)
		sealed := newCipher(key).Seal(append([]byte(magic), salt...), zeroNonce, plain, associated)
		sum := sha256.Sum256(sealed)
		return append(sealed, sum[:]...)
	}
	_, err := OpenBackup(Passphrase(exact), file("deaddrop backup 1", []byte("{}"), []byte("deaddrop backup 1")))
	check(t, err)

	dir := t.TempDir()
	path := filepath.Join(dir, keyFile)
	check(t, Create(dir, cheap("old"), keyedRecords))
	copies, err := readKey(path)
	keys, _, err := openKey(copies, err, cheap("old"))
	check(t, err)
	check(t, os.WriteFile(path, file("deaddrop vault 2", keys.current(), nil), 0o600))

	v, _, err := Open(dir, Passphrase(exact), nil)
	check(t, err)
	check(t, errors.Join(v.ChangeSecret(Passphrase(exact), cheap("new"), unpaced), v.Close()))
	wantRecords(t, dir, cheap("new"), keyedRecords)
}

func BenchmarkChangeSecret(b *testing.B) {
	for _, count := range []int{10, 10_000} {
		b.Run(fmt.Sprint(count, " records"), func(b *testing.B) {
			records := map[string][]byte{}
			for i := range count {
				records[fmt.Sprint(i)] = filled(1, 16_000)
			}
			dir := b.TempDir()
			check(b, Create(dir, passphrase, records))
			v, _, err := Open(dir, passphrase, nil)
			check(b, err)
			defer v.Close()
			for b.Loop() {
				check(b, v.ChangeSecret(passphrase, passphrase, unpaced))
			}
		})
	}
}
