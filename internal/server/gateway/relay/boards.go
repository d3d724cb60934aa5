package relay

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// PastEnd is End for a round that the ledger has forgotten. Every worker keeps a
// copy of its outcome, or at least the two that store its replies do. So the round has expired if
// all but one have none.
func (r *Relay) PastEnd(ctx context.Context, round uint64) (Ending, error) {
	workers := shuffled(r.net.All(1, netconf.Worker))
	call := api.StoredOutcome.Call(round, nil)
	var ended record.Ended
	b, err := r.fetchStored(ctx, call.Each(workers), max(len(workers)-1, len(workers)/2+1))
	if err == nil {
		ended, err = record.Outcome.Decode(b)
	}
	return ending(round, ended, err)
}

// Leaf returns a leaf of a committed round's board, or rpc.ErrGone if each of
// the workers that stored it has been removed, or says that it no longer has it.
func (r *Relay) Leaf(ctx context.Context, end Ending, page, leaf int) ([]byte, error) {
	if page >= len(end.storedBy) {
		return nil, errors.New("the round has no such page")
	}
	storedBy := record.Remaining(r.net, end.Round, end.storedBy[page])
	if len(storedBy) == 0 {
		return nil, rpc.ErrGone
	}
	call := api.Leaf.Call(api.LeafArgs{Round: end.Round, Page: page, Leaf: leaf}, nil)
	return r.fetchStored(ctx, call.Each(shuffled(storedBy)), len(storedBy))
}

func shuffled(ids []netconf.ID) []netconf.ID {
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

// fetchStored returns the first answer, or rpc.ErrGone once enough workers have said
// that they lack the file. A worker that does not answer is not counted.
func (r *Relay) fetchStored(ctx context.Context, calls []rpc.Call, enough int) ([]byte, error) {
	return r.client.First(ctx, rpc.Hedge{Calls: calls, Eager: true, Once: true, GoneAfter: enough})
}
