package node

import "testing"

func TestTouchedMemoryCountsAsHeap(t *testing.T) {
	const size = 32 << 20
	chunks := touch(size)
	if got := heapSize(); got < size {
		t.Errorf("the heap has %d bytes while %d chunks are in use", got, len(chunks))
	}

	total := 0
	for _, chunk := range chunks {
		total += len(chunk)
	}
	if total != size {
		t.Errorf("touch allocated %d bytes, and not %d", total, size)
	}
}
