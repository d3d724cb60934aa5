package arena

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/property"
)

// A oneRegion is a System that notes how much it has been given back.
type oneRegion struct {
	memory    []byte
	discarded int
}

func (s *oneRegion) Reserve(int) []byte { return s.memory }

func (s *oneRegion) PageSize() int { return 256 }

func (s *oneRegion) Discard(b []byte) {
	s.discarded += len(b)
	clear(b) // which would damage a buffer in use
}

func isAll(b []byte, value byte) bool { return bytes.Count(b, []byte{value}) == len(b) }

func TestBuffersBeginAsZerosNeverOverlapAndEndErased(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		system := &oneRegion{memory: make([]byte, 64<<10)}
		pool := &Pool{System: system}
		a := pool.NewArena()
		buffers := make([][]byte, 20)
		for range 100 {
			k := rapid.IntRange(0, len(buffers)-1).Draw(t, "buffer")
			if !isAll(buffers[k], byte(k+1)) {
				t.Fatalf("buffer %d has changed", k)
			}
			Free(a, &buffers[k])
			if rapid.IntRange(0, 9).Draw(t, "trim") == 0 {
				pool.Trim()
			}

			buffers[k] = Make[byte](a, rapid.IntRange(0, 1000).Draw(t, "size"))
			if !isAll(buffers[k], 0) {
				t.Fatalf("buffer %d began as %x", k, buffers[k])
			}
			copy(buffers[k], bytes.Repeat([]byte{byte(k + 1)}, 1000))
		}

		a.Release()
		if !isAll(system.memory, 0) || !slices.Equal(pool.regions[0].free, []span{{0, len(system.memory)}}) {
			t.Errorf("the memory is not erased and whole; %v is free", pool.regions[0].free)
		}
	})
}

func TestABufferLastsUntilTheLastHoldIsReleased(t *testing.T) {
	pool := new(Pool)
	a := pool.NewArena()
	piece := Make[uint64](a, 1)
	piece[0] = 7
	a.Hold()
	a.Release()

	next := pool.NewArena()
	Make[uint64](next, 1)[0] = 8
	if piece[0] != 7 {
		t.Error("a buffer was reused while it was held")
	}

	a.Release()
	if piece[0] != 0 || a.Hold() || &Make[uint64](next, 1)[0] != &piece[0] {
		t.Error("the buffer was not erased, refused and reused after the last hold")
	}
}

func TestGapsCostNoMemory(t *testing.T) {
	system := &oneRegion{memory: make([]byte, 1<<20)}
	a := (&Pool{System: system}).NewArena()
	gap := Make[byte](a, 4096)
	Make[byte](a, 1024)
	Free(a, &gap)
	if Make[byte](a, 8192); system.discarded != 4096 {
		t.Errorf("%d bytes were discarded", system.discarded)
	}
}

func TestTrimKeepsWhatRecentRoundsNeeded(t *testing.T) {
	system := &oneRegion{memory: make([]byte, 1<<20)}
	pool := &Pool{System: system}
	for _, round := range []struct{ size, discarded int }{{8192, 0}, {8192, 0}, {1024, 8192 - 1024}, {1024, 8192 - 1024}} {
		a := pool.NewArena()
		Make[byte](a, round.size)
		a.Release()
		if pool.Trim(); system.discarded != round.discarded {
			t.Fatalf("after %+v, %d bytes have been discarded", round, system.discarded)
		}
	}
}
