package worker

import (
	"bytes"
	"context"
	"fmt"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// The way out, at position 1. A replica's /keep is what sets the whole chain going.
//
//	replies i ─ /table ─ two keepers' disks ─ /lookup ─ gateway

// repliesFile is a shard's table, while its replies can be claimed. Nothing in it
// opens without a client's keys.
const repliesFile = "replies"

func (r *round) serveTable(ctx context.Context, shape mix.Shape, req rpc.Request) ([]byte, error) {
	i := req.I
	order, err := r.shardOrder(i)
	if err != nil {
		return nil, err
	}
	r.hurry(step{"input", i}, req.Late)
	// If a stand-in is asked, this worker must not go on waiting for the first.
	r.hurry(step{"keep", i}, order[0] != r.Self)
	return once(r, step{"table", i}, func() ([]byte, error) {
		pending := r.replies(shape, i)
		onions, err := r.sealedOnions(i).wait(r.ctx)
		if err != nil {
			return nil, err
		}
		index := intake.NewIndex(onions)
		replies, err := pending.take(r.ctx)
		if err != nil {
			return nil, err
		}
		return index.Table(replies), nil
	}).wait(ctx)
}

// serveKeep answers once a shard's table and page are synced here, with the
// page's digest.
func (r *round) serveKeep(ctx context.Context, _ mix.Shape, req rpc.Request) ([]byte, error) {
	s := step{"keep", req.I}
	r.hurry(s, req.Late)
	r.hurry(step{"page", s.index}, req.Late)
	return once(r, s, func() ([]byte, error) {
		page := r.paged(s.index)
		order, err := r.shardOrder(s.index)
		if err != nil {
			return nil, err
		}
		table, err := r.Client.First(r.ctx, rpc.Race{Calls: r.tableCall("table", r.number, s.index).Each(order), Late: r.overdue(s)})
		if err != nil {
			return nil, err
		}
		r.hurry(step{"page", s.index}, true) // the replies came the long way
		if err := r.Disk.Write(durable.Name(repliesFile, r.number, s.index), table); err != nil {
			return nil, err
		}
		digest, err := page.wait(r.ctx)
		if err != nil {
			return nil, err
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		r.tables[s.index] = table
		return digest[:], nil
	}).wait(ctx)
}

func (w *Worker) tableCall(route string, round uint64, i int) rpc.Call {
	return rpc.Call{Path: fmt.Sprintf("/%s/%d/%d", route, round, i), Limit: w.Net.At(round).ShardLimit(1) * intake.RowSize}
}

// serveLookup finds replies by their onions' IDs. A table is whole or missing,
// so a worker with an old or empty disk never calls an onion absent.
func (w *Worker) serveLookup(_ context.Context, req rpc.Request) ([]byte, error) {
	if r, err := w.round(req.Round); err == nil {
		r.mu.Lock()
		table, ok := r.tables[req.I]
		r.mu.Unlock()
		if ok {
			return intake.Lookup(bytes.NewReader(table), int64(len(table)), req.Body)
		}
	}
	file, err := w.Disk.Open(durable.Name(repliesFile, req.Round, req.I))
	if err != nil {
		return nil, rpc.ErrMissing
	}
	defer file.Close()
	return intake.Lookup(file, file.Size(), req.Body)
}

func (w *Worker) serveKept(_ context.Context, req rpc.Request) ([]byte, error) {
	return shelved(durable.Read(w.Disk, durable.Name(repliesFile, req.Round, req.I)))
}
