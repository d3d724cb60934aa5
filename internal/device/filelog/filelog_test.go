package filelog

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
)

type memory map[int][]byte

func (m memory) ReadPage(number int) []byte { return slices.Clone(m[number]) }

func (m memory) WritePage(number int, data []byte) error {
	if len(data) != PageSize {
		panic("a page has another size")
	}
	m[number] = data
	return nil
}

// Files are finished or abandoned at random, and the log goes back to its saved copy as after a crash.
func TestEveryFinishedFileCanBeRead(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	rng := rand.New(source)
	pages := memory{}
	var l Log
	var files []File
	var contents [][]byte
	var arriving []byte

	l.Begin()
	for range 20_000 {
		switch dice := rng.IntN(1000); {
		case dice < 5:
			l.Begin()
			arriving = nil
		case dice < 15:
			files = append(files, l.Finish())
			contents = append(contents, arriving)
			l.Begin()
			arriving = nil
		case dice < 130:
			l.Flush(pages)
		case dice < 150:
			crashed := l
			crashed.Flush(pages)
		default:
			piece := make([]byte, 1+rng.IntN(71))
			source.Read(piece)
			l.Append(piece)
			arriving = append(arriving, piece...)
		}

		if n := len(files); n > 0 && len(arriving) < 1000 { // its end may still be in the tail
			if got, err := l.Read(files[n-1], pages); err != nil || !bytes.Equal(got, contents[n-1]) {
				t.Fatalf("file %d, the newest, is wrong: %v", n, err)
			}
		}
	}

	for i, f := range files {
		if got, err := l.Read(f, pages); err != nil || !bytes.Equal(got, contents[i]) {
			t.Fatalf("file %d is wrong: %v", i+1, err)
		}
	}
}

func TestAbandonedFilesTakeTheRoomOfOne(t *testing.T) {
	pages := memory{}
	var l Log
	for range 50 {
		l.Begin()
		for range 3 {
			l.Append(bytes.Repeat([]byte("in plain"), PageSize/8))
			l.Flush(pages)
		}
	}
	if len(pages) != 3 || bytes.Contains(pages[0], []byte("plain")) {
		t.Errorf("there are %d pages, or they are not encrypted", len(pages))
	}

	f := l.Finish()
	delete(pages, 1)
	if _, err := l.Read(f, pages); err != ErrLost {
		t.Errorf("without one of its pages, reading a file gives %v", err)
	}
}
