package boardstore

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func TestLeavesMakeUpThePage(t *testing.T) {
	s := New(durable.Dir(t.TempDir()), DefaultRoom)
	for page, boxes := range []int{0, 1, board.LeafBoxes, 2*board.LeafBoxes + 1} {
		want := make([]byte, boxes*onion.BoxSize)
		rand.Read(want)
		nt.Must(0, s.Put(1, page, want))
		var got []byte
		for leaf := 0; len(got) == leaf*board.LeafSize; leaf++ {
			got = append(got, nt.Must(s.Leaf(1, page, leaf))...)
		}
		if !bytes.Equal(got, want) || len(nt.Must(s.Leaf(1, page, 1<<31-1))) != 0 {
			t.Errorf("a page of %d boxes came back with %d", boxes, len(got)/onion.BoxSize)
		}
	}
	if _, err := s.Leaf(2, 0, 0); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a missing page: %v", err)
	}
}

// Promise: a flood cannot fill the disk. The oldest pages go first.
func TestAFloodPushesOutTheOldest(t *testing.T) {
	const size = 100_000
	folder := durable.Dir(t.TempDir())
	s := New(folder, 7*size)
	for round := uint64(1); round <= 20; round++ {
		nt.Must(0, errors.Join(s.Put(round, 0, make([]byte, size)), s.Put(round, 1, make([]byte, size))))
		if early := nt.Must(s.Sweep(1, round)); (early == 1) != (round > 3) || s.Full() {
			t.Errorf("after round %d, %d went early", round, early)
		}
	}
	if s.Has(17, 1) || !s.Has(18, 0) || len(nt.Must(folder.List())) != 6 {
		t.Errorf("the store holds %v", nt.Must(folder.List()))
	}

	s = New(folder, 1) // as after a restart
	nt.Must(0, folder.Write(durable.Name(PageFile, 3, "0.1.tmp"), nil))
	nt.Must(s.Sweep(19, 20))
	if got := nt.Must(folder.List()); !slices.Equal(got, []string{"page-20-0", "page-20-1"}) || !s.Full() {
		t.Errorf("the store holds %v", got)
	}
}
