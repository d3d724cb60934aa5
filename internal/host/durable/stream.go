package durable

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// streamBuffer is how much of a stream is written at once. It is a multiple of any disk's block, and
// Go puts so large a buffer at the start of a page.
const streamBuffer = 1 << 20

// Stream implements Folder. It uses direct I/O where it can, so the final sync has almost nothing left to do,
// and the file takes no room in the page cache. journal/between-the-transfers.md has the measurements.
func (d Dir) Stream(name string, fill func(io.Writer) error) error {
	return d.replace(name, func(f *os.File) error {
		s := stream{file: f, buffer: make([]byte, 0, streamBuffer)}
		setDirect(f, true)
		if err := fill(&s); err != nil {
			return errors.Join(err, f.Truncate(0), f.Close())
		}
		setDirect(f, false) // the rest is not whole blocks
		return writeAndClose(f, s.buffer)
	})
}

// A stream writes only full buffers, which bufio.Writer does not promise.
type stream struct {
	file   *os.File
	buffer []byte
}

func (s *stream) Write(data []byte) (n int, err error) {
	for n < len(data) && err == nil {
		more := min(len(data)-n, streamBuffer-len(s.buffer))
		s.buffer = append(s.buffer, data[n:n+more]...)
		n += more
		if len(s.buffer) == streamBuffer {
			err = s.flush()
		}
	}
	return n, err
}

func (s *stream) flush() error {
	n, err := s.file.Write(s.buffer)
	if errors.Is(err, syscall.EINVAL) { // some file systems refuse direct I/O only now
		setDirect(s.file, false)
		_, err = s.file.Write(s.buffer[n:])
	}
	s.buffer = s.buffer[:0]
	return err
}
