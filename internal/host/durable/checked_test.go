package durable

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"slices"
	"testing"
	"testing/iotest"
)

// oneFile is a folder in which every name opens the same bytes.
type oneFile struct {
	Folder
	data  []byte
	fails bool
}

func (f oneFile) Open(string) (File, error) { return f, nil }
func (f oneFile) Close() error              { return nil }
func (f oneFile) Size() int64               { return int64(len(f.data)) }

func (f oneFile) ReadAt(b []byte, offset int64) (int, error) {
	if f.fails {
		return 0, errors.New("input/output error")
	}
	return bytes.NewReader(f.data).ReadAt(b, offset)
}

func TestACheckedFileGivesItsContentOrAnError(t *testing.T) {
	for _, size := range []int{0, 1, blockSize - 1, blockSize, 2*blockSize + 7} {
		content := make([]byte, size)
		rand.Read(content)
		file := WithSums("a", content)
		good := oneFile{data: file}
		if got, err := ReadChecked(good, "a"); err != nil || !bytes.Equal(got, content) || Verify(good, "a") != nil {
			t.Fatalf("%d bytes came back wrong: %v", size, err)
		}
		opened, _ := OpenChecked(good, "a")
		if err := iotest.TestReader(io.NewSectionReader(opened, 0, opened.Size()), content); err != nil {
			t.Fatal(err)
		}

		damaged := func(what, name string, file []byte) {
			got, err := ReadChecked(oneFile{data: file}, name)
			if got != nil || !errors.Is(err, ErrDamaged) || !errors.Is(Verify(oneFile{data: file}, name), ErrDamaged) {
				t.Fatalf("%d bytes, %s: %v", size, what, err)
			}
		}
		damaged("renamed", "b", file)
		damaged("zeroed", "a", make([]byte, len(file)))
		damaged("extended", "a", append(bytes.Clone(file), 0))
		for at := range file {
			damaged("truncated", "a", file[:at])
			file[at] ^= 1 << (at % 8)
			damaged("a changed bit", "a", file)
			file[at] ^= 1 << (at % 8)
		}
		if size > 2*blockSize {
			sums := file[size:]
			damaged("swapped blocks", "a", slices.Concat(file[blockSize:2*blockSize], file[:blockSize], file[2*blockSize:size], sums[4:8], sums[:4], sums[8:]))
		}
	}
}

func TestAReadErrorIsNotDamage(t *testing.T) {
	if err := Verify(oneFile{data: WithSums("a", []byte("content")), fails: true}, "a"); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a read that fails gave %v", err)
	}
}
