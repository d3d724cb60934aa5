package store

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Writes, deletions and undoing itself fail at random. A snapshot then has no failed Put in it, and
// once UndoAll has succeeded, neither has the next opening.
func TestFailedWritesAreUndone(t *testing.T) {
	testFailedWritesAreUndone(t, 0)
	testFailedWritesAreUndone(t, 6*pieceSize) // the padding's pages pass from record to record
}

func testFailedWritesAreUndone(t *testing.T, padding int) {
	base, start := started(t)
	for seed := range uint64(effort.Pick(30, 400)) {
		rng := rand.New(rand.NewPCG(seed, 2))
		m, want := base.clone(), maps.Clone(start)
		v, _ := m.open(t)
		for i, f := range m.files {
			v.mirrors[i] = tearingFile{f, rng}
		}

		for step := range 1 + rng.IntN(30) {
			name := fmt.Sprintf("%c", 'a'+rng.IntN(3))
			data := filled(byte(step), 1+rng.IntN(4*pieceSize))
			switch rng.IntN(5) {
			case 0:
				v.Undo(name)
			case 1:
				v.Delete(name)
				delete(want, name)
			default:
				if v.PutPadded(name, data, padding) == nil {
					want[name] = data
				}
			}
		}
		if got, err := v.Snapshot(func(string) bool { return true }); !maps.EqualFunc(got, want, bytes.Equal) {
			t.Errorf("seed %d: the snapshot differs: %v", seed, err)
		}

		for v.UndoAll() != nil {
		}
		m.leftovers(t, Contents{Records: want})
		if _, c := m.open(t); !maps.EqualFunc(c.Records, want, bytes.Equal) || c.Lost > 0 {
			t.Errorf("seed %d: the records differ; %d pages are lost", seed, c.Lost)
		}
	}
}
