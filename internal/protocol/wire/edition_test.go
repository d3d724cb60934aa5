package wire_test

import (
	"math/bits"
	"runtime"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A bitWriter writes a DEFLATE stream (RFC 1951) by hand.
type bitWriter struct {
	bytes []byte
	count int
}

func (w *bitWriter) write(value uint, width int) {
	for i := range width {
		if w.count%8 == 0 {
			w.bytes = append(w.bytes, 0)
		}
		w.bytes[len(w.bytes)-1] |= byte(value>>i&1) << (w.count % 8)
		w.count++
	}
}

// code writes a Huffman code, whose bits go in the opposite order.
func (w *bitWriter) code(value uint, width int) {
	w.write(bits.Reverse(value)>>(bits.UintSize-width), width)
}

// costlyBlock writes an empty block whose Huffman code has many long words. A decoder
// needs 130 secondary tables for it, though the block takes under 50 bytes.
func (w *bitWriter) costlyBlock() {
	// The lengths of the first 256 literals are 10, which fills a quarter of the code space.
	// These follow, from the end-of-block symbol on, and fill the rest.
	lengths := []uint{1, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 15}

	w.write(0, 1) // not the last block
	w.write(2, 2) // dynamic codes
	w.write(uint(256+len(lengths)-257), 5)
	w.write(0, 5)  // one distance code
	w.write(15, 4) // all 19 lengths of the code for lengths: 1 bit for "repeat", 5 for each length
	w.write(1, 3)
	w.write(0, 6)
	for range 16 {
		w.write(5, 3)
	}

	length := func(n uint) { w.code(16+n, 5) }
	length(10)
	for left := uint(255); left > 0; left -= min(left, 6) {
		w.code(0, 1)
		w.write(min(left, 6)-3, 2)
	}
	for _, n := range lengths {
		length(n)
	}
	length(0)    // of the distance code
	w.code(0, 1) // end of block
}

func TestHostileSlicesCostLittleMemory(t *testing.T) {
	var tables bitWriter
	tables.write(0xda78, 16) // the zlib header
	for len(tables.bytes) < wire.MaxSlices*wire.SliceSize-64 {
		tables.costlyBlock()
	}

	var bomb []byte
	frames, _ := wire.Pack(1, make([]byte, 30<<20))
	for size := len(wire.Append(nil, wire.Edition{})); len(frames) > 0; frames = frames[size:] {
		bomb = append(bomb, frames[size-wire.SliceSize:size]...)
	}

	for name, slices := range map[string][]byte{"costly tables": tables.bytes, "30 MiB of zeros": bomb} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := wire.Unpack(slices)
		runtime.ReadMemStats(&after)

		// Parsing the text may take 8 MB more, and the whole must stay under 20.
		used := float64(after.TotalAlloc-before.TotalAlloc) / 1e6
		t.Logf("%s: %.1f MB: %v", name, used, err)
		if err == nil || used > 10 {
			t.Errorf("%s: took %.0f MB, with the error %v", name, used, err)
		}
	}
}
