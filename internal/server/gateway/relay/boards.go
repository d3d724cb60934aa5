package relay

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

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
	rand.Shuffle(len(storedBy), func(i, j int) { storedBy[i], storedBy[j] = storedBy[j], storedBy[i] })
	return r.client.First(ctx, rpc.Hedge{Calls: call.Each(storedBy), Eager: true, Once: true, GoneAfter: len(storedBy)})
}
