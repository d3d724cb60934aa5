package messenger

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// An outage fills a line's backlog behind a round that has no outcome yet. That largest state must fit in
// the room that was set aside for it, or a full disk would stop the line.
func TestAFullBacklogFitsOnAFullDisk(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{}).start()
		b.rounds(3)
		u.disk.set(func(at int64) error {
			if at >= 1<<20 {
				return errDisk
			}
			return nil
		})
		for i := 0; u.store.Put(fmt.Sprint("filler", i), []byte{1}) == nil; i++ {
		}

		time.Sleep(time.Until(b.Net.Deadline(u.round())))
		b.Set(0, gw.Down)
		for round := range client.Backlog + 5 {
			if b.rounds(1); u.warned("missing rounds") {
				b.Fatalf("after %d rounds, the line's state does not fit: %q", round, u.Status().Warnings)
			}
		}
		size := len(budgetUse{}.encode(must(u.lines[0].Load())))
		if size < client.Backlog*onion.Size || size > lineRecordSize {
			b.Errorf("a line's largest record has %d bytes, and %d are reserved", size, lineRecordSize)
		}
	})
}
