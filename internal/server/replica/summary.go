package replica

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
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
	key, err := r.signingKeySince(round)
	if err != nil {
		return nil, err
	}
	return board.Sign(key, r.Net, round, entries).Encode(), nil
}

// serveExpiry signs the round before which the ledger has no commit record left. The retention must have passed
// as well, because records that were lost with an earlier ledger may yet be imported.
func (r *Replica) serveExpiry(ctx context.Context, _ rpc.Request, _ api.None) ([]byte, error) {
	if err := r.clock.Agreed(ctx); err != nil {
		return nil, err
	}
	list, err := r.Ledger.Commits(ctx, 0)
	if err != nil {
		return nil, err
	}

	before := min(list.From, r.firstRetained())
	if len(list.Rounds) > 0 {
		before = min(before, list.Rounds[0])
	}
	key, err := r.signingKeySince(before)
	if err != nil {
		return nil, err
	}
	return json.Marshal(wire.SignExpiry(key, r.Net, before))
}

// firstRetained returns the first round whose own edition's retention has not passed.
func (r *Replica) firstRetained() (first uint64) {
	editions := r.Net.Since(0)
	for k, e := range editions {
		first = max(first, r.Net.RoundAt(r.clock.Now().Add(-e.KeptFor())))
		if k+1 == len(editions) || first < editions[k+1].From {
			break
		}
		first = editions[k+1].From
	}
	return first
}

// signingKeySince returns a key that netconf.Network.SignedByEntry accepts for a round.
func (r *Replica) signingKeySince(round uint64) (ed25519.PrivateKey, error) {
	for _, edition := range r.Net.Since(round) {
		if key := r.Signing(edition.Positions[0].SigningKey); key != nil {
			return key, nil
		}
	}
	return nil, errors.New("signing_key lacks the key of this round's edition")
}
