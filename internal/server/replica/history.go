package replica

import (
	"context"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/ledger"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// closeRounds makes the rounds under below read-only, and adds them to the history. A
// round that has no committed outcome by then counts as aborted. That includes the
// rounds of a long stall, which have no outcome record at all.
//
// A span of aborted rounds is kept for a day after its last round can no longer be
// claimed in the ordinary way, however long ago it began.
func (r *Replica) closeRounds(ctx context.Context, below uint64) error {
	keepFrom := r.Net.OldestAborted(r.Net.Deadline(below))
	return r.Ledger.Close(ctx, below, string(record.Outcome), func(previous ledger.Summary, outcomes map[uint64][]byte) []byte {
		return historyOf(previous).Extend(below, outcomes, keepFrom).Encode()
	})
}

// historyOf reads a ledger's summary. A ledger that replaced a lost one begins with no
// data, so none of the rounds under its first is ever called aborted.
func historyOf(s ledger.Summary) record.History {
	h, _ := record.DecodeHistory(s.Data) // after an error it lists no round, which is safe
	h.Below = s.Below
	return h
}

// serveHistory waits until the history covers the round, and returns all of it.
func (r *Replica) serveHistory(ctx context.Context, _ rpc.Request, round uint64) ([]byte, error) {
	s, err := r.Ledger.Summary(ctx, round)
	if err != nil {
		return nil, err
	}
	return historyOf(s).Encode(), nil
}
