package store

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A tearingFile fails a third of its syncs, and then keeps, drops or tears each page that was waiting.
type tearingFile struct {
	*memory
	rng *rand.Rand
}

func (f tearingFile) Sync() error {
	if f.rng.IntN(3) > 0 {
		return f.memory.Sync()
	}
	f.m.cutPower(f.rng)
	return errDisk
}

// However many writes fail, also during growth and deletion, the next opening has every confirmed
// value and reports no loss.
func TestFailedSyncsAreNotTakenForDamage(t *testing.T) {
	base, _ := started(t)
	for seed := range uint64(effort.Pick(40, 600)) {
		rng := rand.New(rand.NewPCG(seed, 1))
		m := base.clone()
		v, _ := m.open(t)
		for i, f := range m.files {
			v.mirrors[i] = tearingFile{f, rng}
		}

		confirmed := map[string][]byte{}
		for step := range 1 + rng.IntN(30) {
			name := fmt.Sprint(rng.IntN(3))
			data := filled(byte(step), 1+rng.IntN(6*pieceSize))
			delete(confirmed, name)
			switch rng.IntN(3) {
			case 0:
				v.double(firstPages, unpaced)
			case 1:
				v.Delete(name)
			default:
				if v.Put(name, data) == nil {
					confirmed[name] = data
				}
			}
		}

		_, c := m.open(t)
		if c.Lost > 0 {
			t.Errorf("seed %d: %d pages are called lost", seed, c.Lost)
		}
		for name, data := range confirmed {
			if !bytes.Equal(c.Records[name], data) {
				t.Errorf("seed %d: the record %s has lost its confirmed value", seed, name)
			}
		}
	}
}

// The cache keeps a page whose sync has failed, so the new passphrase would seem to work until a power cut.
func TestANewKeyWhoseSyncFailedIsWrittenAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	v, _ := mustOpen(t, created(t))
	defer v.Close()
	var synced []int64
	failure := errDisk
	v.writeKey = func(path string, flags int, at int64, page []byte) error {
		if failure == nil {
			synced = append(synced, at)
		}
		return cmp.Or(durable.WriteAt(path, flags, at, page), failure)
	}
	next := Passphrase([]byte("another passphrase"))
	if err := v.ChangeSecret(passphrase, next, unpaced); err == nil {
		t.Fatal("the change has not failed")
	}

	failure = nil
	if err := v.CheckSecret(next); err != nil || !slices.Equal(synced, []int64{0, pageSize}) {
		t.Errorf("the copies at %v were saved: %v", synced, err)
	}
}
