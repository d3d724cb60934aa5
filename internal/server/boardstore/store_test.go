package boardstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func randomBoxes(count int) []byte {
	boxes := make([]byte, count*onion.BoxSize)
	rand.Read(boxes)
	return boxes
}

func before(first uint64) func(uint64) bool {
	return func(round uint64) bool { return round < first }
}

// whole reports whether the index has every page of a board, and how many those are. An
// aborted round's board is whole with none.
func (s *Store) whole(round uint64) (total int, ok bool) {
	for _, f := range s.filesOf(round) {
		if f.header != nil {
			return len(f.header), len(s.Missing(round, len(f.header))) == 0
		}
	}
	return 0, false
}

func isWhole(s *Store, round uint64) bool {
	_, whole := s.whole(round)
	return whole
}

func TestLeavesMakeUpThePagesAfterARestart(t *testing.T) {
	pages := [][]byte{randomBoxes(1), nil, randomBoxes(board.LeafBoxes), randomBoxes(25*board.LeafBoxes + 1)}
	for _, files := range [][][]int{{{0, 1, 2, 3}}, {{3, 1}, {0, 2}}, {{2}, {0}, {3}, {1}}} {
		folder := durable.Dir(t.TempDir())
		s := New(folder)
		for _, numbers := range files {
			if isWhole(s, 1) {
				t.Errorf("in files %v, a part of the board passed for the whole", files)
			}
			some := map[int][]byte{}
			for _, page := range numbers {
				some[page] = pages[page]
			}
			nt.Must(0, s.Put(1, len(pages), some))
		}

		s = New(folder)
		nt.Must(0, s.Sweep(before(1)))
		if total, whole := s.whole(1); !whole || total != len(pages) {
			t.Errorf("in files %v, the board has %d pages, and whole is %v", files, total, whole)
		}
		for page, want := range pages {
			var got []byte
			for leaf := 0; len(got) == leaf*board.LeafSize; leaf++ {
				got = append(got, nt.Must(io.ReadAll(nt.Must(s.Leaf(1, page, int64(leaf)*board.LeafBoxes))))...)
			}
			if !bytes.Equal(got, want) || nt.Must(s.Leaf(1, page, 1<<31-1)).Size() != 0 {
				t.Errorf("in files %v, page %d came back wrong", files, page)
			}
		}
		if got := nt.Must(io.ReadAll(nt.Must(s.Leaf(1, 3, 7)))); !bytes.Equal(got, pages[3][7*onion.BoxSize:][:board.LeafSize]) {
			t.Errorf("in files %v, a reader cannot resume at any box", files)
		}
	}
}

// unreadable is a disk on which no file can be opened.
type unreadable struct{ durable.Folder }

func (unreadable) Open(string) (durable.File, error) { return nil, errors.New("too many open files") }

// Promise: a worker says that it lacks a page only if it does, since that can make a board expire.
func TestOnlyTheDiskSaysThatAPageIsMissing(t *testing.T) {
	folder := durable.Dir(t.TempDir())
	nt.Must(0, New(folder).Put(1, 3, map[int][]byte{2: randomBoxes(1)}))

	s := New(folder)
	if !s.Has(1, 2) {
		t.Error("a page is missing before the first sweep")
	}
	if _, err := s.Leaf(1, 1, 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing page: %v", err)
	}

	s = New(unreadable{folder})
	nt.Must(0, s.Sweep(before(1)))
	if _, err := s.Leaf(1, 2, 0); err == nil || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a page that cannot be opened: %v", err)
	}
}

// Promise: a reader gets a whole board or an error, whatever a crash or an eviction has left.
func TestAStoreOffersOnlyWhatIsWhole(t *testing.T) {
	folder := durable.Dir(t.TempDir())
	s := New(folder)
	name := func(round uint64) string { return durable.Name(PageFile, round, 0) }
	pages := map[int][]byte{0: randomBoxes(2), 1: randomBoxes(2)}
	nt.Must(0, s.Put(1, 3, pages))
	for round := uint64(2); round <= 6; round++ {
		nt.Must(0, s.Put(round, 2, pages))
	}
	nt.Must(0, s.Put(7, 0, nil))

	file := nt.Must(durable.Read(folder, name(2)))
	nt.Must(0, folder.Write(name(2), file[:len(file)-onion.BoxSize]))
	nt.Must(0, folder.Write(name(3), nil))
	nt.Must(0, durable.Rename(string(folder)+"/"+name(4), string(folder)+"/"+name(4)+".1.tmp"))
	if _, err := io.ReadAll(nt.Must(s.Leaf(2, 1, 0))); err == nil {
		t.Error("a truncated board was read without an error")
	}

	s = New(folder)
	nt.Must(0, s.Sweep(before(1)))
	if leftovers := int64(3*fileOverhead + 2*len(file) - onion.BoxSize); footprint(slices.Concat(s.index[2], s.index[3], s.index[4])...) != leftovers {
		t.Errorf("the damaged and unfinished files should take %d bytes of the room", leftovers)
	}
	nt.Must(0, folder.Remove(name(5)))
	nt.Must(0, s.Sweep(before(1)))
	for round := uint64(1); round <= 5; round++ {
		if isWhole(s, round) {
			t.Errorf("round %d is still offered", round)
		}
	}
	if total, whole := s.whole(7); !whole || total != 0 {
		t.Error("the record of an abort was lost")
	}
	if nt.Must(0, s.Put(2, 2, pages)); !isWhole(s, 2) {
		t.Error("a damaged file was not replaced")
	}

	leaf := nt.Must(s.Leaf(6, 1, 0))
	nt.Must(0, s.DropRound(6))
	nt.Must(0, s.Put(6, 2, map[int][]byte{0: randomBoxes(4)}))
	if _, err := io.ReadAll(leaf); err == nil {
		t.Error("a page was read from a file that had since been written without it")
	}

	nt.Must(0, s.Sweep(before(7)))
	if left := nt.Must(folder.List()); !slices.Equal(left, []string{name(7)}) {
		t.Errorf("the folder holds %v", left)
	}
}

// Promise: no flood removes a board from its home. Only the extra copies of other gateways' boards are limited.
func TestAFloodPushesOutOnlyExtraCopies(t *testing.T) {
	pages := map[int][]byte{0: randomBoxes(100)}
	_, file := encodeFile(1, pages)
	s := New(durable.Dir(t.TempDir()))
	room := 3 * (int64(len(durable.WithSums("", file))) + fileOverhead)
	isExtra := func(round uint64) bool { return round%10 != 0 }
	for round := uint64(1); round <= 69; round++ {
		nt.Must(0, s.Put(round, 1, pages))
		nt.Must(0, s.Trim(room, isExtra))
	}

	var kept []uint64
	for round := uint64(1); round <= 69; round++ {
		if isWhole(s, round) {
			kept = append(kept, round)
		}
		if crowdedOut := isExtra(round) && s.CrowdedOut(round); crowdedOut == isWhole(s, round) {
			t.Errorf("round %d: crowded out is %v", round, crowdedOut)
		}
	}
	if !slices.Equal(kept, []uint64{10, 20, 30, 40, 50, 60, 67, 68, 69}) {
		t.Errorf("the store holds %v", kept)
	}
}

func TestTheOldFormatIsRefusedButDamageIsNot(t *testing.T) {
	folder := durable.Dir(t.TempDir())
	nt.Must(0, New(folder).Put(7, 1, map[int][]byte{0: randomBoxes(1)}))
	nt.Must(0, folder.Write(durable.Name(PageFile, 8, 0), []byte("damaged")))
	nt.Must(0, folder.Write(durable.Name("replies", 8, 0), nil))
	if err := CheckFormat(folder); err != nil {
		t.Errorf("a folder in the current format: %v", err)
	}

	const old = "pages-7-0"
	nt.Must(0, folder.Write(old, nil))
	if err := CheckFormat(folder); err == nil || !strings.Contains(err.Error(), old) {
		t.Errorf("a folder with %s: %v", old, err)
	}
}

// Promise: a damaged file counts as a missing one, whether a reader or the scrubbing finds it.
func TestADamagedFileCountsAsMissing(t *testing.T) {
	pages := map[int][]byte{0: randomBoxes(200)}
	name := durable.Name(PageFile, 1, 0)
	for how, damage := range map[string]func(file, other []byte) []byte{
		"a changed bit":  func(file, _ []byte) []byte { file[10000] ^= 1; return file },
		"a zeroed block": func(file, _ []byte) []byte { clear(file[8192:][:4096]); return file },
		"truncated":      func(file, _ []byte) []byte { return file[:8192] },
		"emptied":        func(_, _ []byte) []byte { return nil },
		"another's file": func(_, other []byte) []byte { return other },
	} {
		for finder, find := range map[string]func(*Store) error{
			"a reader": func(s *Store) error { _, err := io.ReadAll(nt.Must(s.Page(1, 0))); return err },
			"Scrub":    func(s *Store) error { return s.Scrub(t.Context(), 129) },
		} {
			folder := durable.Dir(t.TempDir())
			s := New(folder)
			nt.Must(0, errors.Join(s.Put(1, 1, pages), s.Put(2, 1, map[int][]byte{0: randomBoxes(200)})))
			nt.Must(0, folder.Write(name, damage(nt.Must(durable.Read(folder, name)), nt.Must(durable.Read(folder, durable.Name(PageFile, 2, 0))))))

			err := find(s)
			nt.Must(0, s.Sweep(before(1)))
			if !errors.Is(err, fs.ErrNotExist) || isWhole(s, 1) || !isWhole(s, 2) {
				t.Errorf("%s, found by %s: %v, and whole is %v", how, finder, err, isWhole(s, 1))
			}
			nt.Must(0, s.Put(1, 1, pages))
			if err := find(s); err != nil || !isWhole(s, 1) {
				t.Errorf("%s: the file was not replaced: %v", how, err)
			}
		}
	}
}

// Promise: a read error is no reason to overwrite a file, which may hold more pages than the new one.
func TestAFileThatCannotBeReadIsNotReplaced(t *testing.T) {
	folder := durable.Dir(t.TempDir())
	nt.Must(0, New(folder).Put(1, 2, map[int][]byte{0: randomBoxes(1), 1: randomBoxes(1)}))

	s := New(unreadable{folder})
	nt.Must(0, s.Sweep(before(1)))
	if s.Put(1, 2, map[int][]byte{0: randomBoxes(1)}) == nil {
		t.Error("the file was replaced")
	}
	s.folder = folder
	if nt.Must(0, s.Sweep(before(1))); !isWhole(s, 1) {
		t.Error("the board did not come back with the disk")
	}
}
