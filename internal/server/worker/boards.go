package worker

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// The board goes straight from position 3's buckets to position 1's keepers, so
// it is on their disks while the replies are still on their way back.
//
//	gathered j ─ part j ─ paged i ─ shelf ─ leaves, to gateways
//
// A board outlives its round's records. So every worker of position 1 copies each
// outcome to its shelf (reconcile.go): it says whether there is a board, and who keeps it.

func (r *round) servePart(ctx context.Context, shape mix.Shape, req rpc.Request) ([]byte, error) {
	bucket, err := r.gathered(shape, req.J).wait(ctx)
	if err != nil {
		return nil, err
	}
	return bucket.Board, nil
}

// paged syncs a page here, and returns its digest.
func (r *round) paged(i int) *future[mix.Digest] {
	s := step{"page", i}
	return once(r, s, func() (mix.Digest, error) {
		from, to := board.Parts(r.edition, i)
		parts := make([][]byte, to-from)
		var g errgroup.Group
		for j := from; j < to; j++ {
			call := rpc.Call{Path: fmt.Sprintf("/board/%d/%d", r.number, j), Limit: board.PartLimit(r.edition), Check: wholeBoxes}
			g.Go(func() (err error) {
				parts[j-from], err = r.askPosition(onion.Positions, j, call, r.overdue(s))
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return mix.Digest{}, err
		}
		page := slices.Concat(parts...)
		return mix.SourceOf(page, onion.BoxSize).Digest, r.shelf.Put(r.number, i, page)
	})
}

func wholeBoxes(b []byte) error {
	if len(b)%onion.BoxSize != 0 {
		return errors.New("not a whole number of boxes")
	}
	return nil
}

// shelved says Missing only if there is no such file, since gateways take that as final.
func shelved(b []byte, err error) ([]byte, error) {
	if errors.Is(err, fs.ErrNotExist) {
		err = rpc.ErrMissing
	}
	return b, err
}

// serveLeaf answers a gateway that is copying a board. Readers never cause this call.
func (w *Worker) serveLeaf(_ context.Context, req rpc.Request) ([]byte, error) {
	return shelved(w.shelf.Leaf(req.Round, req.I, req.J))
}

func (w *Worker) servePage(_ context.Context, req rpc.Request) ([]byte, error) {
	return shelved(w.shelf.Page(req.Round, req.I))
}

func (w *Worker) serveEnded(_ context.Context, req rpc.Request) ([]byte, error) {
	unsure := req.From.Role == netconf.Gateway && w.backlog.unsure(req.Round)
	ended, err := w.shelf.Ended(req.Round)
	if err != nil && unsure {
		return nil, rpc.ErrUnavailable // an old disk has no say in whether a round is forgotten
	}
	return shelved(record.Outcome.Encode(ended), err)
}

func (w *Worker) serveShelf(context.Context, rpc.Request) ([]byte, error) {
	rounds, err := w.shelf.Rounds()
	if err != nil {
		return nil, err
	}
	return binary.Append(nil, binary.BigEndian, rounds[max(0, len(rounds)-w.maxRounds()):])
}

// maxRounds is the most rounds whose boards are kept at one time.
func (w *Worker) maxRounds() int { return int(netconf.BoardsKept/w.Net.Period) + 2 }

func (w *Worker) sweepShelf() {
	now := w.clock.Now()
	early, err := w.shelf.Sweep(w.Net.OldestBoard(now), w.Net.RoundAt(now)-1)
	if early > 0 {
		w.Log.Warn("removed the oldest boards before their day was over; board_mib gives them more room")
	}
	if err != nil {
		w.Log.Warn("could not remove old files", "err", err)
	}
}
