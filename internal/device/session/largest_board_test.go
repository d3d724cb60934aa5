package session_test

import (
	"bytes"
	"io"
	"runtime"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Position 1 is corrupt, and signs as large a board as intake could hold. At a capacity of 2,500,000,
// a desk should not need more than 1 GiB to read it. The test runs at a tenth of both.
func TestBugTheLargestBoardFitsInAGibibyte(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "the reader held [0-9]+ MiB") {
		return
	}
	const pages = 6
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Capacity = 250_000
		d.Positions[0].Shards = pages
	})
	leaves := n.Newest().ShardLimit(1) / board.LeafBoxes
	summary := summaryOf(n, founders, bytes.Repeat(board.Entries(make([]byte, leaves*board.LeafSize)), pages))
	full := leaf(make([]byte, board.LeafSize))

	var held runtime.MemStats
	_, err := readFrom(t, n, func(_ wire.Fetch, w io.Writer) {
		w.Write(summary)
		for page := range pages {
			for range leaves {
				w.Write(full)
			}
			if page == pages-1 {
				runtime.GC()
				runtime.ReadMemStats(&held)
			}
			w.Write(leaf(nil))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	if held.HeapAlloc > (1<<30)/10 {
		t.Errorf("for a board of %d boxes, the reader held %d MiB", pages*leaves*board.LeafSize/onion.BoxSize, held.HeapAlloc>>20)
	}
}
