package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// leafTimeout limits the calls for one leaf.
const leafTimeout = 5 * time.Second

// Summary waits for a round's outcome, and returns it as the replicas sign it for readers. It
// returns rpc.ErrGone if the ledger no longer knows the round's board.
func (r *Relay) Summary(ctx context.Context, round uint64) (board.Summary, error) {
	call := api.Summary.Call(round, nil)
	call.Check = func(b []byte) error {
		_, err := board.ParseSummary(r.net, round, b)
		return err
	}
	answers, err := r.client.Broadcast(ctx, rpc.Broadcast{Calls: call.Each(r.net.All(1, netconf.Replica)), Final: rpc.ErrGone})
	if err != nil {
		return board.Summary{}, err
	}
	return board.ParseSummary(r.net, round, answers[0].Body)
}

// Page downloads a page of a committed round's board, and checks it against the board's summary.
// It calls awaitTurn before each leaf. It returns rpc.ErrGone if each worker that may have the page
// says that it does not.
func (r *Relay) Page(ctx context.Context, end Ending, summary board.Summary, page int, awaitTurn func(context.Context) error) ([]byte, error) {
	if from, to := board.Parts(r.net.At(end.Round), page); from == to && summary.Matches(page, nil) {
		return nil, nil
	}

	storedBy := record.Sources(r.net, end.Round, end.storedBy[page], r.Now())
	if len(storedBy) > 1 && rand.N(2) == 0 { // the first two are holders, and share the load
		storedBy[0], storedBy[1] = storedBy[1], storedBy[0]
	}

	// If the first worker's copy is damaged, the next attempt begins with the next worker.
	for range storedBy {
		boxes, err := r.leaves(ctx, storedBy, api.LeafArgs{Round: end.Round, Page: page}, summary.Boxes(page)*onion.BoxSize, awaitTurn)
		if err != nil {
			return nil, err
		}
		if summary.Matches(page, boxes) {
			return boxes, nil
		}
		storedBy = slices.Concat(storedBy[1:], storedBy[:1])
	}
	return nil, record.ErrWrongPage
}

// leaves reads a page to its end, or until it is longer than its size.
func (r *Relay) leaves(ctx context.Context, from []netconf.ID, next api.LeafArgs, size int64, awaitTurn func(context.Context) error) (boxes []byte, _ error) {
	for ; len(boxes) == next.Leaf*board.LeafSize && int64(len(boxes)) <= size; next.Leaf++ {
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
