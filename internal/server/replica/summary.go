package replica

import (
	"context"
	"crypto/sha256"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// serveSummary waits for a round's outcome, and signs what readers need to know of it. The
// signature is not logged with the outcome, because an abort has no record, and because an
// edition that is released late can change the key that readers expect.
func (r *Replica) serveSummary(ctx context.Context, _ rpc.Request, round uint64) ([]byte, error) {
	ended, err := wait(ctx, r, record.Outcome, round)
	if err != nil {
		return nil, err
	}
	if ended.Committed && !ended.DescribesBoard() {
		return nil, rpc.ErrGone
	}

	var entries []byte
	for page, boxes := range ended.PageBoxes {
		entries = board.AppendEntry(entries, ended.PageDigests[page*sha256.Size:][:sha256.Size], boxes)
	}
	for _, edition := range r.Net.Since(round) {
		if key := r.Signing(edition.Positions[0].SigningKey); key != nil {
			return board.Sign(key, r.Net, round, entries).Encode(), nil
		}
	}
	return nil, errors.New("signing_key lacks the key of this round's edition")
}
