package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// leafTimeout limits the calls for one leaf.
const leafTimeout = 5 * time.Second

// Page downloads a page of a committed round's board, and checks it against the outcome record.
// It calls awaitTurn before each leaf. It returns rpc.ErrGone if each of the workers that stored
// the page has been removed, or says that it no longer has it.
func (r *Relay) Page(ctx context.Context, end Ending, page int, awaitTurn func(context.Context) error) ([]byte, error) {
	storedBy := record.Remaining(r.net, end.Round, end.storedBy[page])
	if len(storedBy) == 0 {
		return nil, rpc.ErrGone
	}
	rand.Shuffle(len(storedBy), func(i, j int) { storedBy[i], storedBy[j] = storedBy[j], storedBy[i] })

	// If the first worker's copy is damaged, the second attempt begins with the other worker.
	for range storedBy {
		boxes, err := r.leaves(ctx, storedBy, api.LeafArgs{Round: end.Round, Page: page}, awaitTurn)
		if err != nil {
			return nil, err
		}
		if err := end.digests.Check(page, boxes); err == nil {
			return boxes, nil
		}
		slices.Reverse(storedBy)
	}
	return nil, record.ErrWrongPage
}

// leaves reads a page to its end, or until it is longer than any page can be.
func (r *Relay) leaves(ctx context.Context, from []netconf.ID, next api.LeafArgs, awaitTurn func(context.Context) error) (boxes []byte, _ error) {
	limit := board.PageLimit(r.net.At(next.Round), next.Page)
	for ; len(boxes) == next.Leaf*board.LeafSize && len(boxes) <= limit; next.Leaf++ {
		if err := awaitTurn(ctx); err != nil {
			return nil, err
		}

		calling, cancel := context.WithTimeout(ctx, leafTimeout)
		leaf, err := r.client.First(calling, rpc.Hedge{Calls: api.Leaf.Call(next, nil).Each(from), Eager: true, Once: true, GoneAfter: len(from)})
		cancel()
		if err != nil {
			return nil, err
		}
		boxes = append(boxes, leaf...)
	}
	return boxes, nil
}
