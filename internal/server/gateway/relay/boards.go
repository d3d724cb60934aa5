package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// PastEnd is End for a round that the ledger has forgotten. Every worker keeps a
// copy of its outcome, or at least its two keepers do. So the round has expired if
// all but one have none.
func (r *Relay) PastEnd(ctx context.Context, round uint64) (Ending, error) {
	workers := shuffled(r.net.All(1, netconf.Worker))
	call := rpc.Call{Path: fmt.Sprintf("/ended/%d", round), Limit: record.MaxSize}
	var ended record.Ended
	b, err := r.shelved(ctx, call.Each(workers), max(len(workers)-1, len(workers)/2+1))
	if err == nil {
		ended, err = record.Outcome.Decode(b)
	}
	return ending(round, ended, err)
}

// Leaf returns a leaf of a committed round's board, or rpc.ErrGone if each of
// its keepers has been removed, or says that it no longer has it.
func (r *Relay) Leaf(ctx context.Context, end Ending, page, leaf int) ([]byte, error) {
	if page >= len(end.keepers) {
		return nil, errors.New("the round has no such page")
	}
	keepers := record.Remaining(r.net, end.Round, end.keepers[page])
	if len(keepers) == 0 {
		return nil, rpc.ErrGone
	}
	call := rpc.Call{Path: fmt.Sprintf("/leaf/%d/%d/%d", end.Round, page, leaf), Limit: board.LeafSize}
	return r.shelved(ctx, call.Each(shuffled(keepers)), len(keepers))
}

func shuffled(ids []netconf.ID) []netconf.ID {
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

// shelved returns the first answer, or rpc.ErrGone once enough workers have said
// that they lack the file. Silence says nothing.
func (r *Relay) shelved(ctx context.Context, calls []rpc.Call, enough int) ([]byte, error) {
	return r.client.First(ctx, rpc.Race{Calls: calls, Hurried: true, Once: true, Lacking: enough})
}
