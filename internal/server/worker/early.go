package worker

import (
	"context"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Unless its early record is empty, position 1 scatters each shard in two parts (mix/early.go).
//
//	Start ─ early record ─ scatteredEarly i ─ early cell (i, j) ─┐
//	Deadline ─ input record ───────── peeled i ─ cell (i, j) ────┴─ gathered j

// An earlyShard is a shard of position 1 that is ready for its last scatter.
type earlyShard struct {
	shard *mix.Shard // only the step peeled may use it
	cells [][]byte   // nil if the early record is empty
}

// scatteredEarly makes shard i's noise, decrypts its uploads until the early record is logged, and scatters
// the prefix that the record names. A backup worker gets that prefix only with the whole input.
func (r *Round) scatteredEarly(i int) *Future[earlyShard] {
	return Mixing(r, Step{Name: "scatter early", Index: i}, func() (earlyShard, error) {
		logged := Fetch(r, record.Early)
		ahead := r.Store.Ahead(i)
		shard, err := r.noise(i).Take(r.Ctx)
		if err != nil {
			return earlyShard{}, err
		}

		onions := r.Store.PeelEarly(shard, i, logged.Done)
		early, err := logged.Wait(r.Ctx)
		if err != nil || len(early) == 0 {
			return earlyShard{shard: shard}, err
		}
		lacksPrefix := func() bool { return i < len(early) && len(onions)/onion.Size < early[i].Len }
		if lacksPrefix() {
			onions, _ = ahead.Wait(r.Ctx)
		}
		if lacksPrefix() {
			if onions, err = r.Store.Input(i).Wait(r.Ctx); err != nil {
				return earlyShard{}, err
			}
		}
		cells, err := shard.ScatterEarly(onions, early)
		return earlyShard{shard, cells}, err
	})
}

// peelUploads is peelInput for position 1.
func (r *Round) peelUploads(i int) (shard *mix.Shard, input []byte, err error) {
	frozen := r.Store.Input(i)
	early, err := r.scatteredEarly(i).Wait(r.Ctx)
	if err != nil {
		return nil, nil, err
	}

	early.shard.AfterInput = func() { r.Store.DoneWithInput(i) }
	r.Store.PeelEarly(early.shard, i, frozen.Done)
	input, err = frozen.Wait(r.Ctx)
	return early.shard, input, err
}

func (w *Worker) serveEarlyCell(ctx context.Context, req rpc.Request, args api.CellArgs) ([]byte, error) {
	r, _, err := w.Admit(ctx, PeelShard, args)
	if err != nil {
		return nil, err
	}

	r.MarkLate(InputStep(args.Shard), req.Late)
	early, err := r.scatteredEarly(args.Shard).Wait(ctx)
	if err != nil {
		return nil, err
	}
	if early.cells == nil {
		return nil, rpc.ErrMissing
	}
	return r.Lend(req, r.Memory, early.cells[args.Bucket])
}

// pullEarlyCells fetches bucket j's early cells, if there are any. It must not look into them.
//
// Late uploads share the links, so until the deadline it asks the shards in turn, each bucket starting with another one.
func (r *Round) pullEarlyCells(shape mix.Shape, j int, into *arena.Arena) ([][]byte, error) {
	if shape.Position != 1 {
		return nil, nil
	}
	early, err := Fetch(r, record.Early).Wait(r.Ctx)
	if err != nil || len(early) == 0 {
		return nil, err
	}

	interval := max(0, r.Net.Deadline(r.Number).Sub(r.Clock.Now())) * 2 / 3 / time.Duration(shape.Shards)
	return r.pullAll(into, shape.Shards, func(i int) (rpc.Hedge, error) {
		request, err := r.cellRequest(api.EarlyCell, shape, i, j)
		request.After = time.Duration((i+j)%shape.Shards) * interval
		return request, err
	})
}
