package durable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"sync"
)

// A checked file is its content, and then a big-endian CRC-32C for each block of the content, so
// that a part can be read and checked without the rest. The last block is always short, and may be
// empty. Each checksum also covers the file's name, the content's size and the block's number. So a
// file fails the check if it was truncated, emptied or renamed, or if a block lies in the wrong place.
//
// The checksums find accidents. They do not stop an attacker who can write to the disk.
const (
	blockSize = 4096
	sumSize   = crc32.Size
)

// ErrDamaged means that a file was read without an error, and is not what was written. It wraps
// fs.ErrNotExist, because a damaged copy counts as a missing one. A read that fails is neither.
var ErrDamaged = fmt.Errorf("a file is damaged: %w", fs.ErrNotExist)

// Sum is the checksum of some data, and of the place where it belongs: a file's name and an offset.
func Sum(name string, offset int64, data []byte) uint32 { return NewSummer(name).Sum(offset, data) }

// A Summer computes Sum for many parts of one file. It is for one goroutine.
type Summer struct {
	name   uint32
	offset [8]byte
}

// NewSummer returns the Summer for a file.
func NewSummer(name string) *Summer {
	return &Summer{name: crc32.Checksum([]byte(name), castagnoli())}
}

// Sum is the package's Sum, for the Summer's file.
func (s *Summer) Sum(offset int64, data []byte) uint32 {
	table := castagnoli()
	binary.BigEndian.PutUint64(s.offset[:], uint64(offset))
	return crc32.Update(crc32.Update(s.name, table, s.offset[:]), table, data)
}

// castagnoli returns a shared table.
func castagnoli() *crc32.Table { return crc32.MakeTable(crc32.Castagnoli) }

// sizedName is the name that the checksums of a checked file cover.
func sizedName(name string, size int64) string { return fmt.Sprint(name, "/", size) }

// WithSums returns the checked file that has this name and content.
func WithSums(name string, content []byte) []byte { return slices.Concat(content, Sums(name, content)) }

// Sums returns what follows the content in a checked file.
func Sums(name string, content []byte) []byte {
	size := int64(len(content))
	summer := NewSummer(sizedName(name, size))
	sums := make([]byte, 0, (size/blockSize+1)*sumSize)
	for at := int64(0); at <= size; at += blockSize {
		sums = binary.BigEndian.AppendUint32(sums, summer.Sum(at, content[at:min(at+blockSize, size)]))
	}
	return sums
}

// WriteChecked replaces a checked file atomically.
func WriteChecked(folder Folder, name string, content []byte) error {
	return folder.Write(name, WithSums(name, content))
}

// Checked returns the content of an open checked file. A read that touches a changed block
// returns ErrDamaged and no data.
func Checked(name string, f File) (File, error) {
	last := (f.Size() - sumSize) / (blockSize + sumSize)
	rest := (f.Size() - sumSize) % (blockSize + sumSize)
	if rest < 0 || rest >= blockSize {
		return nil, ErrDamaged
	}

	size := last*blockSize + rest
	content := &checkedFile{File: f, name: sizedName(name, size), size: size}
	if _, err := content.blocks(nil, last, last); err != nil { // this checks the size
		return nil, err
	}
	return content, nil
}

// OpenChecked opens a checked file, and returns its content as Checked does.
func OpenChecked(folder Folder, name string) (File, error) {
	f, err := folder.Open(name)
	if err != nil {
		return nil, err
	}
	content, err := Checked(name, f)
	if err != nil {
		f.Close()
	}
	return content, err
}

// ReadChecked returns the whole content of a checked file.
func ReadChecked(folder Folder, name string) ([]byte, error) {
	content, err := OpenChecked(folder, name)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return content.(*checkedFile).blocks(nil, 0, content.Size()/blockSize)
}

// Verify reads the whole of a checked file from the disk itself. The page cache may have a good copy of a damaged file.
func Verify(folder Folder, name string) error { return Preload(uncached{folder}, name) }

// ReadFromDisk is like Read, but passes over the page cache, as Verify does.
func ReadFromDisk(folder Folder, name string) ([]byte, error) { return Read(uncached{folder}, name) }

// uncached evicts each file that it opens.
type uncached struct{ Folder }

func (u uncached) Open(name string) (File, error) {
	f, err := u.Folder.Open(name)
	if cached, ok := f.(cachedFile); ok {
		cached.evict()
	}
	return f, err
}

// Preload reads the whole of a checked file, a little at a time, which leaves it in the page cache.
func Preload(folder Folder, name string) error {
	content, err := OpenChecked(folder, name)
	if err != nil {
		return err
	}
	defer content.Close()

	const step = 64
	var buffer []byte
	last := content.Size() / blockSize
	for first := int64(0); first <= last && err == nil; first += step {
		buffer, err = content.(*checkedFile).blocks(buffer, first, min(first+step-1, last))
	}
	return err
}

type checkedFile struct {
	File
	name string // see sizedName
	size int64

	// The blocks of the last read are kept, because a search reads many places that are close together.
	mu       sync.Mutex
	kept     []byte
	keptFrom int64
}

func (c *checkedFile) Size() int64 { return c.size }

func (c *checkedFile) ReadAt(b []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, errors.New("read a checked file: negative offset")
	}
	if len(b) == 0 {
		return 0, nil
	}
	if offset >= c.size {
		return 0, io.EOF
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	end := min(offset+int64(len(b)), c.size)
	if offset < c.keptFrom || end > c.keptFrom+int64(len(c.kept)) {
		var err error
		c.keptFrom = offset / blockSize * blockSize
		if c.kept, err = c.blocks(c.kept, offset/blockSize, (end-1)/blockSize); err != nil {
			return 0, err
		}
	}

	n := copy(b, c.kept[offset-c.keptFrom:])
	if n < len(b) {
		return n, io.EOF
	}
	return n, nil
}

// blocks reads and checks the blocks from first to last. It uses buffer if that is large enough.
func (c *checkedFile) blocks(buffer []byte, first, last int64) ([]byte, error) {
	length := int(min((last+1)*blockSize, c.size) - first*blockSize)
	data := slices.Grow(buffer[:0], length)[:length]
	sums := make([]byte, (last-first+1)*sumSize)
	if err := errors.Join(c.readAll(data, first*blockSize), c.readAll(sums, c.size+first*sumSize)); err != nil {
		return nil, err
	}

	for k := range last - first + 1 {
		block := data[k*blockSize : min((k+1)*blockSize, int64(len(data)))]
		if Sum(c.name, (first+k)*blockSize, block) != binary.BigEndian.Uint32(sums[k*sumSize:]) {
			return nil, ErrDamaged
		}
	}
	return data, nil
}

// readAll never returns io.EOF, which a caller could take for the end of the content.
func (c *checkedFile) readAll(b []byte, offset int64) error {
	switch n, err := c.File.ReadAt(b, offset); {
	case n == len(b):
		return nil
	case errors.Is(err, io.EOF):
		return ErrDamaged // it was truncated after it was opened
	default:
		return err
	}
}
