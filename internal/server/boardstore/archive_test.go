package boardstore

import (
	"bytes"
	"crypto/rand"
	"io"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// download adds every page to an archive, and leaves the copy unfinished.
func download(a *Archive, round uint64, first int, pages ...[]byte) *Download {
	d := a.Download(round, len(pages), first)
	for i := range pages {
		page := (first + i) % len(pages)
		for leaf := range slices.Chunk(pages[page], board.LeafSize) {
			nt.Must(0, d.Add(page, leaf))
		}
	}
	return d
}

func randomBoxes(count int) []byte {
	boxes := make([]byte, count*onion.BoxSize)
	rand.Read(boxes)
	return boxes
}

func TestAnArchiveReturnsItsPagesAfterARestart(t *testing.T) {
	folder := durable.Dir(t.TempDir())
	pages := [][]byte{randomBoxes(1), nil, randomBoxes(board.LeafBoxes), randomBoxes(25*board.LeafBoxes + 1)}
	for first := range pages {
		nt.Must(0, download(NewArchive(folder, DefaultRoom), 1, first, pages...).Finish())

		a := NewArchive(folder, DefaultRoom)
		nt.Must(0, a.Load())
		for page, want := range pages {
			var got []byte
			for leaf := 0; len(got) == leaf*board.LeafSize; leaf++ {
				got = append(got, nt.Must(io.ReadAll(a.Get(1).Leaf(page, int64(leaf)*board.LeafBoxes)))...)
			}
			if !bytes.Equal(got, want) || a.Get(1).Leaf(page, 1<<31-1).Size() != 0 {
				t.Errorf("stored from page %d, page %d came back wrong", first, page)
			}
		}
	}
}

// Promise: a reader gets a whole board or an error, whatever a crash has left.
func TestAnArchiveForgetsWhatIsNotWhole(t *testing.T) {
	folder := durable.Dir(t.TempDir())
	a := NewArchive(folder, DefaultRoom)
	download(a, 1, 0, randomBoxes(20*board.LeafBoxes))
	for round := uint64(2); round <= 5; round++ {
		nt.Must(0, download(a, round, 0, randomBoxes(2)).Finish())
	}
	nt.Must(0, a.PutAborted(6))
	nt.Must(0, folder.Write(boxesName(2), randomBoxes(1)))
	nt.Must(0, folder.Write(indexName(3), nil))
	nt.Must(0, folder.Write(boxesName(4)+".1.tmp", nil))
	if _, err := io.ReadAll(a.Get(2).Leaf(0, 0)); err == nil {
		t.Error("a truncated board was read without an error")
	}

	a = NewArchive(folder, DefaultRoom)
	nt.Must(0, a.Load())
	if left := nt.Must(folder.List()); !slices.Equal(left, []string{"boxes-4-0", "boxes-5-0", "index-4-0", "index-5-0", "index-6-0"}) {
		t.Errorf("the folder holds %v", left)
	}

	nt.Must(0, folder.Remove(boxesName(5)))
	nt.Must(0, a.Sweep(5))
	for round := uint64(1); round <= 5; round++ {
		if a.Get(round) != nil {
			t.Errorf("round %d is still offered", round)
		}
	}
	if !a.Get(6).Aborted() {
		t.Error("an aborted round has a board")
	}
}

// Promise: a flood cannot fill a gateway's disk. It keeps the latest boards, and then
// those whose home it is.
func TestAFullArchivePrefersItsOwnBoards(t *testing.T) {
	boxes := randomBoxes(100)
	a := NewArchive(durable.Dir(t.TempDir()), 8*(int64(len(boxes))+2*blockSize))
	isHome := func(round uint64) bool { return round%10 == 0 }
	for round := uint64(1); round <= 69; round++ {
		nt.Must(0, download(a, round, 0, boxes).Finish())
		nt.Must(a.Trim(round, isHome))
	}

	var kept []uint64
	for round := uint64(1); round <= 69; round++ {
		if a.Get(round) != nil {
			kept = append(kept, round)
		}
		if crowdedOut := a.CrowdedOut(round, isHome(round)); crowdedOut == (a.Get(round) != nil) {
			t.Errorf("round %d: crowded out is %v", round, crowdedOut)
		}
	}
	if !slices.Equal(kept, []uint64{20, 30, 40, 50, 60, 67, 68, 69}) {
		t.Errorf("the archive holds %v", kept)
	}
}
