package board

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

func TestPagesHoldEachPartOnceAndInOrder(t *testing.T) {
	for _, shards := range [][2]int{{1, 1}, {3, 7}, {7, 3}, {60, 60}, {512, 1}, {1, 512}} {
		n, _ := nt.Found(func(d *netconf.Description) { d.Positions[0].Shards, d.Positions[2].Shards = shards[0], shards[1] })
		next, room := 0, 0
		for page := range Pages(n.Newest()) {
			from, to := Parts(n.Newest(), page)
			if from != next || to < from {
				t.Fatalf("%v: page %d has parts %d to %d", shards, page, from, to)
			}
			next, room = to, room+PageLimit(n.Newest(), page)
		}
		if next != shards[1] || room < shards[0]*n.Newest().ShardLimit(1)*onion.BoxSize {
			t.Errorf("%v: %d parts, with room for %d bytes", shards, next, room)
		}
	}
}

func TestLeavesMakeUpThePage(t *testing.T) {
	s := NewShelf(durable.Dir(t.TempDir()), DefaultRoom)
	for page, boxes := range []int{0, 1, LeafBoxes, 2*LeafBoxes + 1} {
		want := make([]byte, boxes*onion.BoxSize)
		rand.Read(want)
		nt.Must(0, s.Put(1, page, want))
		var got []byte
		for leaf := 0; len(got) == leaf*LeafSize; leaf++ {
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

// Promise: a flood cannot fill the disk. The oldest pages go first, and the
// outcomes stay, so that a reader is told that the board has expired.
func TestAFloodPushesOutTheOldest(t *testing.T) {
	const size = 100_000
	folder := durable.Dir(t.TempDir())
	s := NewShelf(folder, 7*size)
	for round := uint64(1); round <= 20; round++ {
		nt.Must(0, errors.Join(s.Put(round, 0, make([]byte, size)), s.Put(round, 1, make([]byte, size)), s.End(round, record.Ended{Committed: true})))
		if early := nt.Must(s.Sweep(1, round)); (early == 1) != (round > 3) || s.Full() {
			t.Errorf("after round %d, %d went early", round, early)
		}
	}
	if s.Has(17, 1) || !s.Has(18, 0) || len(nt.Must(s.Rounds())) != 20 {
		t.Errorf("the shelf holds %v", nt.Must(folder.List()))
	}

	s = NewShelf(folder, 1) // as after a restart
	nt.Must(0, folder.Write(durable.Name(OutcomeFile, 3, "0.1.tmp"), nil))
	nt.Must(s.Sweep(19, 20))
	if got := nt.Must(folder.List()); !slices.Equal(got, []string{"outcome-19-0", "outcome-20-0", "page-20-0", "page-20-1"}) || !s.Full() {
		t.Errorf("the shelf holds %v", got)
	}
}
