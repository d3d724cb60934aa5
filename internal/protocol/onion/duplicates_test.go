package onion

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"slices"
	"testing"
)

// A hostile board can have gigabytes, so finding its duplicates must take little more.
func TestFindingDuplicatesTakesLittleMemory(t *testing.T) {
	want := make([]byte, 20_000*BoxSize)
	rand.Read(want)
	boxes := slices.Concat(want[:100*BoxSize], want, want[:1000*BoxSize])
	got := make([]byte, 0, len(boxes))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for some := range distinctBoxes(boxes, 64) {
		got = append(got, some...)
	}
	runtime.ReadMemStats(&after)

	if !bytes.Equal(got, want) {
		t.Errorf("got %d boxes, which are not the %d different ones", len(got)/BoxSize, len(want)/BoxSize)
	}
	if took := int(after.TotalAlloc - before.TotalAlloc); took > len(boxes)/4 {
		t.Errorf("a board of %d bytes took %d more", len(boxes), took)
	}
}
