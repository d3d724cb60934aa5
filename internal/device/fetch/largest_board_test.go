package fetch_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// numbered returns count boxes, which begin with their numbers on the board.
func numbered(first, count int) []byte {
	boxes := make([]byte, count*onion.BoxSize)
	for i := range count {
		binary.BigEndian.PutUint64(boxes[i*onion.BoxSize:], uint64(first+i))
	}
	return boxes
}

// Position 1 is corrupt, and signs as large a board as intake could hold. At a capacity of 2,500,000,
// a desk must not need more than 1 GiB to read it, even if it is all one page. The test runs at a tenth of both.
func TestTheLargestBoardFitsInAGibibyte(t *testing.T) {
	effort.SkipUnlessFull(t)
	const shards = 6
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Capacity = 250_000
		d.Positions[0].Shards = shards
	})
	total := shards * (n.Newest().ShardLimit(1) / board.LeafBoxes) * board.LeafBoxes

	for _, pages := range []int{shards, 1} {
		t.Run(fmt.Sprint(pages, " pages"), func(t *testing.T) {
			size := total / pages
			var entries []byte
			for page := range pages {
				digest := sha256.New()
				for box := 0; box < size; box += board.LeafBoxes {
					digest.Write(numbered(page*size+box, board.LeafBoxes))
				}
				entries = board.AppendEntry(entries, digest.Sum(nil), size)
			}
			head := headOf(n, founders, entries)

			held := make(chan uint64, 1000)
			measure := func() {
				var stats runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&stats)
				held <- stats.HeapAlloc
			}
			answer := func(f ask, w io.Writer) error {
				w.Write(fileHeader(f, len(head)+total*onion.BoxSize))
				w.Write(head[min(f.From, len(head)):])
				for box := max(f.From-len(head), 0) / onion.BoxSize; box < total; {
					count := min(size-box%size, board.LeafBoxes)
					if _, err := w.Write(numbered(box, count)); err != nil {
						return err
					}
					if box += count; box%size == 0 {
						measure()
					}
				}
				return io.EOF
			}

			got := 0
			take := func(s fetch.Section) {
				measure()
				for box := range len(s.Boxes) / onion.BoxSize {
					if number := binary.BigEndian.Uint64(s.Boxes[box*onion.BoxSize:]); number != uint64(got) {
						t.Errorf("box %d came in place of box %d", number, got)
						return
					}
					got++
				}
			}
			bubble.Test(t, func(t *testing.T) {
				last, err := newReader(n, func(context.Context, int) (net.Conn, error) {
					return connectTo(answer), nil
				}).ReadInSections(t.Context(), 1, take)
				if take(last); err != nil || got != total {
					t.Errorf("got %d boxes of %d, and the error %v", got, total, err)
				}
				time.Sleep(time.Minute) // the connection is kept a while
			})

			close(held)
			var most uint64
			for bytes := range held {
				most = max(most, bytes)
			}
			t.Logf("for a board of %d boxes, the reader held %d MiB", total, most>>20)
			if most > (1<<30)/10 {
				t.Error("that is over a tenth of 1 GiB")
			}
		})
	}
}
