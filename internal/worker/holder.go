package worker

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/clerk"
	"github.com/harborline/deaddrop/internal/disk"
	"github.com/harborline/deaddrop/internal/intake"
	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/mix"
	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/onion"
	"github.com/harborline/deaddrop/internal/record"
)

// Position 1's workers keep two kinds of file. Whoever seizes them gets what the
// clients' own links carried, and nothing that opens without a client's keys.
const (
	intakeFile  = "intake"  // a shard's onions, until the round's cutoff
	repliesFile = "replies" // a shard's table, while its replies can be claimed
)

// ProbeFile is written each round, to see whether the disk works.
const ProbeFile = "probe"

// expected is a guess at the length of an intake shard.
func (w *Worker) expected() int { return int(w.lastShard.Load()) * 9 / 8 }

// serveBoot volunteers for the next intake, if the disk still takes writes.
func (w *Worker) serveBoot(context.Context, link.Request) ([]byte, error) {
	if err := w.Disk.Write(ProbeFile, make([]byte, 4096)); err != nil {
		w.Log.Error("the data folder takes no writes; is the disk full?", "err", err)
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, w.Boot), nil
}

// A holding is this worker's copy of an intake shard.
type holding struct {
	*intake.Log
	head, tail network.ID
	busy       *atomic.Pointer[time.Time] // when a batch last came, or was confirmed
}

// lull is how long a shard must have had no batch before it is sealed.
const lull = 250 * time.Millisecond

func (h holding) touch() { h.busy.Store(new(time.Now())) }

// logs opens the shards that the intake record gives to this worker.
func (r *round) logs() *future[map[int]holding] {
	return once(r, step{name: "intake"}, func() (map[int]holding, error) {
		shards, err := fetch(r, record.Intake).wait(r.ctx)
		if err != nil {
			return nil, err
		}
		held := map[int]holding{}
		for i, holders := range shards {
			pair := record.Workers(holders[0].Worker, holders[1].Worker)
			h, name := holding{head: pair[0], tail: pair[1], busy: new(atomic.Pointer[time.Time])}, disk.Name(intakeFile, r.number, i)
			switch me := slices.Index(pair, r.Self); {
			case me < 0:
				continue
			case holders[me].Boot == r.Boot:
				h.Log = intake.Create(r.Disk, name, r.edition.ShardLimit(1))
				h.Expect(r.expected())
			default:
				if h.Log, err = intake.Recover(r.Disk, name); err != nil {
					return nil, err
				}
				once(r, step{"catch up", i}, func() (any, error) { return nil, r.catchUp(h.Log, i, pair[1-me]) })
			}
			held[i] = h
		}
		return held, nil
	})
}

// catchUp seals the other copy of a shard that this worker held before it
// restarted, and takes it over. The shard could accept nothing more anyway.
func (r *round) catchUp(log *intake.Log, i int, other network.ID) error {
	var sealed intake.Sealed
	b, err := r.Client.First(r.ctx, link.Race{Calls: []link.Call{{To: other, Path: fmt.Sprintf("/seal/%d/%d", r.number, i), Limit: 512}}})
	if err == nil {
		err = json.Unmarshal(b, &sealed)
	}
	if err != nil || sealed.State != intake.Whole {
		return err
	}
	onions, err := r.Client.First(r.ctx, link.Race{Calls: r.onionsCall(i, sealed.Source).Each([]network.ID{other})})
	if err != nil {
		return err
	}
	return log.CatchUp(onions)
}

func (r *round) onionsCall(i int, want mix.Source) link.Call {
	return link.Call{
		Path: fmt.Sprintf("/onions/%d/%d/%d", r.number, i, want.Len), Limit: want.Len * onion.Size,
		Check: func(b []byte) error {
			if mix.SourceOf(b, onion.Size) != want {
				return mix.ErrChanged
			}
			return nil
		},
	}
}

// held serves a route on one of this worker's intake shards.
func (w *Worker) held(serve func(*round, holding, link.Request) ([]byte, error)) link.Handler {
	return func(ctx context.Context, req link.Request) ([]byte, error) {
		r, err := w.round(req.Round)
		if err != nil {
			return nil, err
		}
		held, err := r.logs().wait(ctx)
		if err != nil {
			return nil, err
		}
		h, ok := held[req.I]
		if !ok {
			return nil, link.ErrMissing
		}
		return serve(r, h, req)
	}
}

func (r *round) serveAppend(h holding, req link.Request) ([]byte, error) {
	if h.head != r.Self {
		return nil, link.ErrConflict
	}
	h.touch()
	return nil, h.Append(r.ctx, req.Body, func(offset int, onions []byte) error {
		_, err := r.Client.Do(r.ctx, link.Call{To: h.tail, Path: fmt.Sprintf("/copy/%d/%d/%d", r.number, req.I, offset), Body: onions})
		if err == nil {
			h.touch()
		}
		return err
	})
}

func (r *round) serveCopy(h holding, req link.Request) ([]byte, error) {
	if h.tail != r.Self || h.head != req.From {
		return nil, link.ErrConflict
	}
	h.touch()
	defer h.touch()
	return nil, h.Copy(r.ctx, req.J, req.Body)
}

// serveSeal lets the gateways finish passing on what reached them in time: after
// the deadline it waits for a lull, but never past LastSeal.
func (r *round) serveSeal(h holding, req link.Request) ([]byte, error) {
	if req.From.Role == network.Worker && req.From != h.head && req.From != h.tail {
		return nil, link.ErrConflict // only the other holder, to catch up
	}
	for h.busy.Load() != nil && !r.clerk.Now().Before(r.Net.Deadline(r.number)) {
		left := min(time.Until(h.busy.Load().Add(lull)), r.Net.LastSeal(r.number).Sub(r.clerk.Now()))
		if left <= 0 || !clerk.Sleep(r.ctx, left) {
			break
		}
	}
	return json.Marshal(h.Seal())
}

func (r *round) serveOnions(h holding, req link.Request) ([]byte, error) {
	if all := h.All(); req.J <= len(all)/onion.Size {
		return all[:req.J*onion.Size], nil
	}
	return nil, link.ErrMissing
}

// peelDuringIntake opens the onions of a shard that this worker holds as they
// arrive, so that little is left for after the deadline.
func (r *round) peelDuringIntake(shard *mix.Shard, i int, sealed <-chan struct{}) {
	held, _ := r.logs().wait(r.ctx)
	shard.Reserve(r.expected())
	for h, ok := held[i]; ok; {
		shard.Peel(h.All())
		select {
		case <-time.After(100 * time.Millisecond):
		case <-sealed:
			return
		}
	}
}

// sealedOnions is an input shard of position 1: the prefix that the input record
// names, from this worker's own log or from a holder's.
func (r *round) sealedOnions(i int, late <-chan struct{}) ([]byte, error) {
	logged, err := r.logged().wait(r.ctx)
	if err != nil {
		return nil, err
	}
	r.lastShard.Store(int64(logged[i].Len))
	held, _ := r.logs().wait(r.ctx)
	if h, ok := held[i]; ok {
		if own, ok := h.Prefix(logged[i]); ok {
			return own, nil
		}
	}
	order, err := r.shardOrder(i)
	if err != nil {
		return nil, err
	}
	return r.Client.First(r.ctx, link.Race{Calls: r.onionsCall(i, logged[i]).Each(order[:2]), Late: late})
}

func (r *round) serveTable(ctx context.Context, shape mix.Shape, req link.Request) ([]byte, error) {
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
		onions, err := r.input(shape, i).wait(r.ctx)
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
func (r *round) serveKeep(ctx context.Context, _ mix.Shape, req link.Request) ([]byte, error) {
	s := step{"keep", req.I}
	r.hurry(s, req.Late)
	r.hurry(step{"page", s.index}, req.Late)
	return once(r, s, func() ([]byte, error) {
		page := r.paged(s.index)
		order, err := r.shardOrder(s.index)
		if err != nil {
			return nil, err
		}
		table, err := r.Client.First(r.ctx, link.Race{Calls: r.tableCall("table", r.number, s.index).Each(order), Late: r.overdue(s)})
		if err != nil {
			return nil, err
		}
		r.hurry(step{"page", s.index}, true) // the replies came the long way
		if err := r.Disk.Write(disk.Name(repliesFile, r.number, s.index), table); err != nil {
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

func (w *Worker) tableCall(route string, round uint64, i int) link.Call {
	return link.Call{Path: fmt.Sprintf("/%s/%d/%d", route, round, i), Limit: w.Net.At(round).ShardLimit(1) * intake.RowSize}
}

// serveLookup finds replies by their onions' IDs. A table is whole or missing,
// so a worker with an old or empty disk never calls an onion absent.
func (w *Worker) serveLookup(_ context.Context, req link.Request) ([]byte, error) {
	if r, err := w.round(req.Round); err == nil {
		r.mu.Lock()
		table, ok := r.tables[req.I]
		r.mu.Unlock()
		if ok {
			return intake.Lookup(bytes.NewReader(table), int64(len(table)), req.Body)
		}
	}
	file, err := w.Disk.Open(disk.Name(repliesFile, req.Round, req.I))
	if err != nil {
		return nil, link.ErrMissing
	}
	defer file.Close()
	return intake.Lookup(file, file.Size(), req.Body)
}

func (w *Worker) serveKept(_ context.Context, req link.Request) ([]byte, error) {
	return shelved(disk.Read(w.Disk, disk.Name(repliesFile, req.Round, req.I)))
}

// sweep removes what is of no more use once a round has passed its cutoff.
func (w *Worker) sweep() {
	now := w.clerk.Now()
	err := errors.Join(
		disk.Sweep(w.Disk, intakeFile, func(r uint64) bool { return !now.Before(w.Net.Cutoff(r)) }, w.Disk.Remove),
		disk.Sweep(w.Disk, repliesFile, func(r uint64) bool { return r+1 < w.Net.Oldest(now) }, w.Disk.Remove),
	)
	if err != nil {
		w.Log.Warn("could not remove old files", "err", err)
	}
}
