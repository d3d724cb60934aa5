package worker

import (
	"bytes"
	"context"
	"errors"

	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Every call between positions carries the hash of the round's key set, and is
// refused if the other position has logged a different set. That happens only if a
// position lost its ledger and planned the round again, for example because all its
// machines were restored from snapshots. No onion would open there, and without this
// check the round would commit with a garbled reply for every client.

// AskPosition gets a piece from the workers of another position.
func (r *Round) AskPosition(position, piece int, call rpc.Call, late <-chan struct{}) ([]byte, error) {
	keys, err := r.keys().Wait(r.Ctx)
	if err != nil {
		return nil, err
	}
	hash := keys.Hash()
	call.Body = hash[:]

	order, err := r.order(position, piece)
	if err != nil {
		return nil, err
	}
	hedge := rpc.Hedge{Calls: call.Each(order), Late: late, Cost: r.BackupCost(position), Final: rpc.ErrConflict}
	answer, err := r.Client.First(r.Ctx, hedge)
	if errors.Is(err, rpc.ErrConflict) {
		r.reportOtherKeys(position)
	}
	return answer, err
}

// checkKeys returns an error unless the caller names this position's key set.
func (r *Round) checkKeys(ctx context.Context, req rpc.Request) error {
	keys, err := r.keys().Wait(ctx)
	if err != nil {
		return err
	}
	hash := keys.Hash()
	if !bytes.Equal(req.Body, hash[:]) {
		r.reportOtherKeys(req.From.Position)
		return rpc.ErrConflict
	}
	return nil
}

// reportOtherKeys logs a disagreement, once for each round and position.
func (r *Round) reportOtherKeys(position int) {
	Once(r, Step{Name: "report other keys", Index: position}, func() (any, error) {
		r.Log.Error("another position has different keys for this round, so it will abort; was either position restored from a snapshot?",
			"round", r.Number, "position", position)
		return nil, nil
	})
}
