package worker

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/sleep"
)

// The way in, at position 1. A shard is made of several logs (record.Assignment), and
// each log's two holders sync its onions (internal/server/entry/intake).
//
//	gateway ─ /append ─ head ─ /copy ─ tail;  replica ─ /seal ─ either;  then input i

// intakeFile is a shard's onions, until the round's cutoff. Whoever seizes it gets
// what the clients' own links carried.
const intakeFile = "intake"

// ProbeFile is written each round, to see whether the disk works.
const ProbeFile = "probe"

// expected is a guess at the length of an intake shard.
func (w *Worker) expected() int { return int(w.lastShard.Load()) * 9 / 8 }

// serveBoot volunteers for the next intake, if the disk still takes writes.
func (w *Worker) serveBoot(context.Context, rpc.Request) ([]byte, error) {
	if err := w.Disk.Write(ProbeFile, make([]byte, 4096)); err != nil {
		w.Log.Error("the data folder takes no writes; is the disk full?", "err", err)
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, w.Boot), nil
}

// A holding is this worker's copy of an intake log.
type holding struct {
	*intake.Log
	head, tail netconf.ID
	// busy is when a batch last came to any of this worker's logs, or was confirmed.
	// A log that is empty so far may yet be sent what another log failed to accept.
	busy *atomic.Pointer[time.Time]
}

// lull is how long a shard must have had no batch before it is sealed.
const lull = 250 * time.Millisecond

func (h holding) touch() { h.busy.Store(new(time.Now())) }

// logs opens the logs that the intake record gives to this worker.
func (r *round) logs() *future[map[int]holding] {
	return once(r, step{name: "intake"}, func() (map[int]holding, error) {
		assignment, err := fetch(r, record.Intake).wait(r.ctx)
		if err != nil {
			return nil, err
		}
		held := map[int]holding{}
		busy := new(atomic.Pointer[time.Time])
		for i, holders := range assignment.Logs {
			pair := record.Workers(holders[0].Worker, holders[1].Worker)
			h, name := holding{head: pair[0], tail: pair[1], busy: busy}, durable.Name(intakeFile, r.number, i)
			switch me := slices.Index(pair, r.Self); {
			case me < 0:
				continue
			case holders[me].Boot == r.Boot:
				h.Log = intake.Create(r.Disk, name, r.edition.LogLimit())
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
func (r *round) catchUp(log *intake.Log, i int, other netconf.ID) error {
	var sealed intake.Sealed
	b, err := r.Client.First(r.ctx, rpc.Race{Calls: intake.SealCall(r.number, i).Each([]netconf.ID{other})})
	if err == nil {
		err = json.Unmarshal(b, &sealed)
	}
	if err != nil || sealed.State != intake.Whole {
		return err
	}
	onions, err := r.Client.First(r.ctx, rpc.Race{Calls: r.onionsCall(i, sealed.Source).Each([]netconf.ID{other})})
	if err != nil {
		return err
	}
	return log.CatchUp(onions)
}

func (r *round) onionsCall(i int, want mix.Source) rpc.Call {
	return rpc.Call{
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
func (w *Worker) held(serve func(*round, holding, rpc.Request) ([]byte, error)) rpc.Handler {
	return func(ctx context.Context, req rpc.Request) ([]byte, error) {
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
			return nil, rpc.ErrMissing
		}
		return serve(r, h, req)
	}
}

func (r *round) serveAppend(h holding, req rpc.Request) ([]byte, error) {
	if h.head != r.Self {
		return nil, rpc.ErrConflict
	}
	assignment, _ := fetch(r, record.Intake).known() // the log was opened from it
	if !assignment.Admits(req.I, req.Body) {
		return nil, rpc.ErrBadRequest
	}
	h.touch()
	err := h.Append(r.ctx, req.Body, func(offset int, onions []byte) error {
		_, err := r.Client.Do(r.ctx, rpc.Call{To: h.tail, Path: fmt.Sprintf("/copy/%d/%d/%d", r.number, req.I, offset), Body: onions})
		if err == nil {
			h.touch()
		}
		return err
	})
	return binary.BigEndian.AppendUint32(nil, uint32(h.Confirmed())), err
}

func (r *round) serveCopy(h holding, req rpc.Request) ([]byte, error) {
	if h.tail != r.Self || h.head != req.From {
		return nil, rpc.ErrConflict
	}
	h.touch()
	defer h.touch()
	return nil, h.Copy(r.ctx, req.J, req.Body)
}

// serveSeal lets the gateways finish passing on what reached them in time: after
// the deadline it waits for a lull, but never past LastSeal.
func (r *round) serveSeal(h holding, req rpc.Request) ([]byte, error) {
	if req.From.Role == netconf.Worker && req.From != h.head && req.From != h.tail {
		return nil, rpc.ErrConflict // only the other holder, to catch up
	}
	for h.busy.Load() != nil && !r.clock.Now().Before(r.Net.Deadline(r.number)) {
		left := min(time.Until(h.busy.Load().Add(lull)), r.Net.LastSeal(r.number).Sub(r.clock.Now()))
		if left <= 0 || !sleep.For(r.ctx, left) {
			break
		}
	}
	return json.Marshal(h.Seal())
}

func (r *round) serveOnions(h holding, req rpc.Request) ([]byte, error) {
	if all := h.All(); req.J <= len(all)/onion.Size {
		return all[:req.J*onion.Size], nil
	}
	return nil, rpc.ErrMissing
}

// peelDuringIntake opens the onions of a shard's first log as they arrive, if this
// worker holds it, so that little is left for after the deadline.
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

// sealedOnions is an input shard of position 1: its logs, one after another, each
// as far as the input record names it.
func (r *round) sealedOnions(i int) *future[[]byte] {
	s := step{"input", i}
	return once(r, s, func() ([]byte, error) {
		assignment, err := fetch(r, record.Intake).wait(r.ctx)
		if err != nil {
			return nil, err
		}
		logged, err := r.logged().wait(r.ctx)
		if err != nil {
			return nil, err
		}
		r.lastShard.Store(int64(logged.Source(i).Len))

		parts := make([][]byte, netconf.LogsPerShard)
		var g errgroup.Group
		for k, log := range assignment.LogsOf(i) {
			g.Go(func() (err error) {
				parts[k], err = r.sealedLog(log, assignment.Logs[log], logged.Shards[i][k], r.overdue(s))
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}

		// The other logs are empty unless something failed, and then nothing is copied.
		onions := parts[0]
		for _, part := range parts[1:] {
			onions = append(onions, part...)
		}
		return onions, nil
	})
}

// sealedLog returns the wanted prefix of an intake log, from this worker's own copy
// or from a holder's.
func (r *round) sealedLog(log int, holders [2]record.Holder, want mix.Source, late <-chan struct{}) ([]byte, error) {
	if want.Len == 0 {
		return nil, nil
	}
	held, _ := r.logs().wait(r.ctx)
	if h, ok := held[log]; ok {
		if own, ok := h.Prefix(want); ok {
			return own, nil
		}
	}
	workers := record.Workers(holders[0].Worker, holders[1].Worker)
	return r.Client.First(r.ctx, rpc.Race{Calls: r.onionsCall(log, want).Each(workers), Late: late})
}
