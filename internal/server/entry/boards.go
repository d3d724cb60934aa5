package entry

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/boardstore"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A board goes directly from position 3's buckets to the workers that store the replies, so it
// is on their disks while the replies are still on their way back.
//
//	gathered j ─ /board ─ page i ─ board store ─ /leaf ─ gateway
//
// The round's outcome record says whether there is a board, and which workers store its pages.

// storePage syncs a page here, and returns its entry for the board's summary.
func (r *round) storePage(i int) *worker.Future[[]byte] {
	return worker.Once(r.Round, worker.Step{Name: "store page", Index: i}, func() ([]byte, error) {
		page, err := r.fetchPage(i).Take(r.Ctx)
		if err != nil {
			return nil, err
		}
		return board.Entries(page), r.store.boards.Put(r.Number, board.Pages(r.Edition), map[int][]byte{i: page})
	})
}

// fetchSparePages fetches the pages that this worker must store if one of their two workers fails.
// Otherwise it would begin only then, and might have to wait for a failed worker of position 3 as well.
func (r *round) fetchSparePages() (any, error) {
	if err := r.Clock.SleepUntil(r.Ctx, r.Net.Start(r.Number)); err != nil {
		return nil, err
	}
	for i := range r.Edition.Positions[0].Shards {
		order, err := r.ShardOrder(i)
		if err != nil {
			return nil, err
		}
		if len(order) > 2 && order[2] == r.Self {
			r.fetchPage(i)
		}
	}
	return nil, nil
}

func (r *round) fetchPage(i int) *worker.Future[[]byte] {
	step := worker.Step{Name: "page", Index: i}
	return worker.Once(r.Round, step, func() ([]byte, error) {
		from, to := board.Parts(r.Edition, i)
		parts := make([][]byte, to-from)
		var g errgroup.Group
		for j := from; j < to; j++ {
			call := api.Board.CallUpTo(board.PartLimit(r.Edition), api.BucketArgs{Round: r.Number, Bucket: j}, nil)
			call.Check = wholeBoxes
			g.Go(func() (err error) {
				parts[j-from], err = r.AskPosition(onion.Positions, j, call, r.Late(step))
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}
		return slices.Concat(parts...), nil
	})
}

func wholeBoxes(b []byte) error {
	if len(b)%onion.BoxSize != 0 {
		return errors.New("not a whole number of boxes")
	}
	return nil
}

// stored turns the result of reading a round's file into an answer. It returns ErrMissing only if
// the file is absent or damaged, because gateways treat that as final. The repair loop then looks at the round again.
func (s *store) stored(round uint64, b []byte, err error) ([]byte, error) {
	s.rechecks.note(round, err)
	if errors.Is(err, fs.ErrNotExist) {
		err = rpc.ErrMissing
	}
	return b, err
}

func readAll(boxes *io.SectionReader, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	b := make([]byte, boxes.Size())
	_, err = io.ReadFull(boxes, b)
	return b, err
}

// serveLeaf answers a gateway that is copying a board. Readers never cause this call.
func (s *store) serveLeaf(_ context.Context, _ rpc.Request, args api.LeafArgs) ([]byte, error) {
	leaf, err := readAll(s.boards.Leaf(args.Round, args.Page, int64(args.Leaf)*board.LeafBoxes))
	return s.stored(args.Round, leaf, err)
}

func (s *store) serveStoredPage(_ context.Context, _ rpc.Request, args api.ShardArgs) ([]byte, error) {
	return s.copies.read(durable.Name(boardstore.PageFile, args.Round, args.Shard), s.Net.Period, func() ([]byte, error) {
		page, err := readAll(s.boards.Page(args.Round, args.Shard))
		return s.stored(args.Round, page, err)
	})
}

func (s *store) sweepBoards() {
	if err := s.backlogs.pages.Do(func() error { return s.boards.Sweep(s.lapsed) }); err != nil {
		s.Log.Warn("could not remove old files", "err", err)
	}
}
