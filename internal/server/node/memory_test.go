package node

import (
	"bytes"
	"testing"
)

func TestDiscardingPagesLeavesTheirNeighboursAlone(t *testing.T) {
	const size = 1 << 20
	memory := pages{}.Reserve(size)[:size]
	for _, unused := range [][2]int{{64, 128}, {64, size - 64}, {size / 2, size/2 + 64}, {0, size}} {
		copy(memory, bytes.Repeat([]byte{1}, size))
		clear(memory[unused[0]:unused[1]])
		want := bytes.Clone(memory)
		if (pages{}).Discard(memory[unused[0]:unused[1]]); !bytes.Equal(memory, want) {
			t.Errorf("discarding %v changed the memory", unused)
		}
	}
}
