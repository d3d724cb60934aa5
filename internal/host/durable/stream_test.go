package durable

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"testing"
)

func TestAStreamReplacesAFileWholeOrNotAtAll(t *testing.T) {
	dir := Dir(t.TempDir())
	for _, size := range []int{0, 1, streamBuffer, 2*streamBuffer + 5} {
		data := make([]byte, size)
		rand.Read(data)
		err := dir.Stream("file", func(w io.Writer) (err error) {
			for part := range slices.Chunk(data, 300_001) {
				_, failed := w.Write(part)
				err = errors.Join(err, failed)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}

		err = dir.Stream("file", func(w io.Writer) error {
			w.Write(make([]byte, streamBuffer+1))
			return io.ErrUnexpectedEOF
		})
		got, _ := Read(dir, "file")
		names, _ := dir.List()
		if !errors.Is(err, io.ErrUnexpectedEOF) || !bytes.Equal(got, data) || len(names) != 1 {
			t.Errorf("%d bytes, and then a stream that failed with %v, left %d bytes in %v", size, err, len(got), names)
		}
	}
}
