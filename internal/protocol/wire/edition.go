package wire

import (
	"bytes"
	"compress/zlib"
	"errors"
	"io"

	inflate "github.com/klauspost/compress/zlib"
)

// A description travels compressed, in slices of one size.
const (
	SliceSize = 1024
	MaxSlices = 256
	maxText   = 1 << 20
)

// Pack returns the Edition frames that carry a description's text.
func Pack(number uint64, text []byte) (frames []byte, err error) {
	var packed bytes.Buffer
	w, _ := zlib.NewWriterLevel(&packed, zlib.BestCompression)
	w.Write(text) // to memory
	w.Close()
	count := (packed.Len() + SliceSize - 1) / SliceSize
	if count > MaxSlices {
		return nil, errors.New("the description is too long to send to clients")
	}
	for left := count - 1; left >= 0; left-- {
		f := Edition{Number: number, Left: uint16(left)}
		packed.Read(f.Slice[:])
		frames = Append(frames, f)
	}
	return frames, nil
}

// Unpack returns the text that some slices hold, joined in order. Nobody has
// vouched for it yet.
func Unpack(slices []byte) ([]byte, error) {
	// This decoder reuses its Huffman tables. The standard library's makes new ones for
	// each block, and a hostile stream of 256 KiB makes it allocate 260 MB.
	r, err := inflate.NewReader(bytes.NewReader(slices))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(r, maxText+1))
	if len(text) > maxText {
		return nil, errors.New("the description is too long")
	}
	return text, err
}
