package worker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Every call between positions carries the hash of the round's key set, and is
// refused if the other position has logged a different set. That happens only if a
// position lost its ledger and planned the round again, for example because all its
// machines were restored from snapshots. No onion would open there, and without this
// check the round would commit with a garbled reply for every client.

const keysHashSize = sha256.Size

// askPosition gets a piece from the workers of another position.
func (r *round) askPosition(position, piece int, call rpc.Call, late <-chan struct{}) ([]byte, error) {
	keys, err := r.keys().wait(r.ctx)
	if err != nil {
		return nil, err
	}
	hash := keys.Hash()
	call.Body = hash[:]

	race := rpc.Race{Calls: call.Each(r.edition.Order(position, piece)), Late: late, Final: rpc.ErrConflict}
	answer, err := r.Client.First(r.ctx, race)
	if errors.Is(err, rpc.ErrConflict) {
		r.reportOtherKeys(position)
	}
	return answer, err
}

// underSameKeys serves a piece only to a caller that names this position's key set.
func underSameKeys(serve pieceHandler) pieceHandler {
	return func(r *round, ctx context.Context, shape mix.Shape, req rpc.Request) ([]byte, error) {
		keys, err := r.keys().wait(ctx)
		if err != nil {
			return nil, err
		}
		hash := keys.Hash()
		if !bytes.Equal(req.Body, hash[:]) {
			r.reportOtherKeys(req.From.Position)
			return nil, rpc.ErrConflict
		}
		return serve(r, ctx, shape, req)
	}
}

// reportOtherKeys logs a disagreement, once for each round and position.
func (r *round) reportOtherKeys(position int) {
	once(r, step{"report other keys", position}, func() (any, error) {
		r.Log.Error("another position has different keys for this round, so it will abort; was either position restored from a snapshot?",
			"round", r.number, "position", position)
		return nil, nil
	})
}
