package load

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// readBoards simulates the desks that read a round's board. Each asks from the deadline on, until it
// has the board or the run ends. The generator that has client 0 simulates them all.
func (g *generator) readBoards(ctx context.Context, round uint64) {
	if g.From != 0 {
		return
	}
	sleep.For(ctx, time.Until(g.net.Deadline(round)))
	var wg sync.WaitGroup
	defer wg.Wait()
	for reader := range g.Workload.BoardReaders() {
		g.recorder.add(round, 0, check.Event{Kind: check.BoardAsked, Gateway: uint16(reader), At: time.Now().UnixNano()})
		wg.Go(func() {
			for ; ctx.Err() == nil; sleep.For(ctx, g.net.Period/10) {
				if boxes, err := g.backend.board(ctx, round, reader); err == nil {
					g.recorder.board(round, reader, boxes)
					return
				}
			}
		})
	}
}

// board records a digest of the whole board and, for the first reader, a digest of each box.
func (r *recorder) board(round uint64, reader int, boxes []byte) {
	e := check.Event{Kind: check.BoardRead, Gateway: uint16(reader), At: time.Now().UnixNano()}
	sum := sha256.Sum256(boxes)
	e.Body = check.Digest(sum[:])
	if r.add(round, 0, e); reader != 0 {
		return
	}
	for box := range slices.Chunk(boxes, onion.BoxSize) {
		var body onion.Body
		copy(body[:], box)
		r.add(round, 0, check.Event{Kind: check.Posted, Body: check.DigestOf(body)})
	}
}
