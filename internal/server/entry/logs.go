package entry

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// Uploads are stored by chain replication. A shard is made of several intake logs
// (record.Assignment), and each log is synced by two workers, its head and its tail.
//
//	gateway ─ /append ─ head ─ /copy ─ tail;  replica ─ /freeze ─ either;  then input i

// intakeFile holds a log's onions until the round's cutoff. An attacker who seizes it learns
// only what the clients' own connections carried.
const intakeFile = "intake"

// ProbeFile is written each round, to see whether the disk works.
const ProbeFile = "probe"

// expected is a guess at the length of an intake shard.
func (s *store) expected() int { return int(s.lastShard.Load()) * 9 / 8 }

// serveBoot offers this worker for the next round's intake logs, if its disk still takes
// writes. The answer is the ID of this process, Config.Boot.
func (s *store) serveBoot(context.Context, rpc.Request, api.None) ([]byte, error) {
	if err := s.Disk.Write(ProbeFile, make([]byte, 4096)); err != nil {
		s.Log.Error("the data folder takes no writes; is the disk full?", "err", err)
		return nil, err
	}
	return binary.BigEndian.AppendUint64(nil, s.Boot), nil
}

// A logCopy is this worker's copy of an intake log.
type logCopy struct {
	*intake.Log
	head, tail netconf.ID
	// lastBatch is when a batch last came to any of this worker's logs, or was confirmed.
	// It is one value for all the logs, because an empty log may yet be sent what another failed to accept.
	lastBatch *atomic.Pointer[time.Time]
}

// quietTime is how long a worker must have had no batch, on any of its logs, before it freezes one.
const quietTime = 250 * time.Millisecond

func (h logCopy) touch() { h.lastBatch.Store(new(time.Now())) }

// logs opens the logs that the intake record gives to this worker.
func (r *round) logs() *worker.Future[map[int]logCopy] {
	return worker.Once(r.Round, worker.Step{Name: "intake"}, func() (map[int]logCopy, error) {
		assignment, err := worker.Fetch(r.Round, record.Intake).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		return r.open(assignment.Logs, 0)
	})
}

// reserveLogs opens the logs that the reassignment record gives to this worker.
func (r *round) reserveLogs() *worker.Future[map[int]logCopy] {
	return worker.Once(r.Round, worker.Step{Name: "reserve"}, func() (map[int]logCopy, error) {
		assignment, err := worker.Fetch(r.Round, record.Intake).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		reserve, err := worker.Fetch(r.Round, record.Reassignment).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		return r.open(reserve, len(assignment.Logs))
	})
}

// open returns this worker's copies of some logs, which are numbered from first.
func (r *round) open(logs [][2]record.Holder, first int) (held map[int]logCopy, err error) {
	held = map[int]logCopy{}
	for k, holders := range logs {
		i := first + k
		pair := record.Workers(holders[0].Worker, holders[1].Worker)
		h := logCopy{head: pair[0], tail: pair[1], lastBatch: &r.lastBatch}
		name := durable.Name(intakeFile, r.Number, i)
		switch me := slices.Index(pair, r.Self); {
		case me < 0:
			continue
		case holders[me].Boot == r.store.Boot:
			h.Log = intake.Create(r.store.Disk, name, r.Edition.LogLimit())
			h.Expect(r.store.expected())
		default:
			h.Log, err = intake.Recover(r.store.Disk, name)
			if err != nil {
				return nil, err
			}
			worker.Once(r.Round, worker.Step{Name: "catch up", Index: i}, func() (any, error) { return nil, r.catchUp(h.Log, i, pair[1-me]) })
		}
		held[i] = h
	}
	return held, nil
}

// catchUp restores a log that this worker stored before it restarted. It freezes the other copy
// and fetches it. Freezing loses nothing, since the log could accept no more onions anyway.
func (r *round) catchUp(log *intake.Log, i int, other netconf.ID) error {
	var frozen intake.Frozen
	b, err := r.Client.First(r.Ctx, rpc.Hedge{Calls: api.Freeze.Call(api.LogArgs{Round: r.Number, Log: i}, nil).Each([]netconf.ID{other})})
	if err == nil {
		err = json.Unmarshal(b, &frozen)
	}
	if err != nil || frozen.State != intake.Whole {
		return err
	}
	onions, err := r.Client.First(r.Ctx, rpc.Hedge{Calls: r.onionsCall(i, frozen.Source).Each([]netconf.ID{other})})
	if err != nil {
		return err
	}
	return log.CatchUp(onions)
}

func (r *round) onionsCall(i int, want mix.Source) rpc.Call {
	call := api.Onions.CallUpTo(want.Len*onion.Size, api.OnionsArgs{Round: r.Number, Log: i, Count: want.Len}, nil)
	call.Check = func(b []byte) error {
		if mix.SourceOf(b, onion.Size) != want {
			return mix.ErrChanged
		}
		return nil
	}
	return call
}

// findLog returns this worker's copy of an intake log.
func (s *store) findLog(ctx context.Context, number uint64, log int) (*round, logCopy, error) {
	r, err := s.round(number)
	if err != nil {
		return nil, logCopy{}, err
	}
	h, err := r.findLog(ctx, log)
	return r, h, err
}

func (r *round) findLog(ctx context.Context, log int) (logCopy, error) {
	logs := r.logs()
	if log >= netconf.LogsPerShard*r.Edition.Positions[0].Shards {
		logs = r.reserveLogs()
	}
	held, err := logs.Wait(ctx)
	if err != nil {
		return logCopy{}, err
	}
	h, ok := held[log]
	if !ok {
		return logCopy{}, rpc.ErrMissing
	}
	return h, nil
}

func (s *store) serveAppend(ctx context.Context, req rpc.Request, args api.LogArgs) ([]byte, error) {
	r, h, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if h.head != r.Self {
		return nil, rpc.ErrConflict
	}
	assignment, _ := worker.Fetch(r.Round, record.Intake).Known() // the log was opened from it
	if !assignment.Admits(args.Log, req.Body) {
		return nil, rpc.ErrBadRequest
	}
	r.monitor(h.tail)
	if r.Client.Suspects(h.tail) {
		return nil, rpc.ErrUnavailable // the gateway turns to the shard's next log
	}

	var gather time.Duration // near the deadline a receipt must not wait, or its client repeats the upload
	if r.Clock.Now().Before(r.Net.Start(r.Number)) {
		gather = r.Net.IntakeSyncInterval()
	}

	h.touch()
	err = h.Append(r.Ctx, req.Body, gather, func(offset int, onions []byte) error {
		_, err := r.Client.Do(r.Ctx, api.Copy.Call(api.CopyArgs{Round: r.Number, Log: args.Log, Offset: offset}, onions).At(h.tail))
		if err == nil {
			h.touch()
		}
		return err
	})
	return binary.BigEndian.AppendUint32(nil, uint32(h.Confirmed())), err
}

// monitor keeps the failure detector's view of a worker up to date, from now until the round ends.
func (r *round) monitor(id netconf.ID) {
	worker.Once(r.Round, worker.Step{Name: "monitor", Index: id.Index}, func() (any, error) {
		r.Client.Watch(r.Ctx, id)
		return nil, nil
	})
}

func (s *store) serveCopy(ctx context.Context, req rpc.Request, args api.CopyArgs) ([]byte, error) {
	r, h, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if h.tail != r.Self || h.head != req.From {
		return nil, rpc.ErrConflict
	}
	h.touch()
	defer h.touch()
	return nil, h.Copy(r.Ctx, args.Offset, req.Body)
}

// serveFreeze lets the gateways finish forwarding the uploads that reached them in time. After
// the deadline it waits until no batch has come for quietTime, but never past LastFreeze.
func (s *store) serveFreeze(ctx context.Context, req rpc.Request, args api.LogArgs) ([]byte, error) {
	r, h, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if req.From.Role == netconf.Worker && req.From != h.head && req.From != h.tail {
		return nil, rpc.ErrConflict // among workers, only the log's other replica may freeze it, in order to catch up
	}
	for h.lastBatch.Load() != nil && !r.Clock.Now().Before(r.Net.Deadline(r.Number)) {
		left := min(time.Until(h.lastBatch.Load().Add(quietTime)), r.Net.LastFreeze(r.Number).Sub(r.Clock.Now()))
		if left <= 0 || !sleep.For(r.Ctx, left) {
			break
		}
	}
	return json.Marshal(h.Freeze())
}

func (s *store) serveOnions(ctx context.Context, req rpc.Request, args api.OnionsArgs) ([]byte, error) {
	_, h, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if all := h.All(); args.Count <= len(all)/onion.Size {
		return all[:args.Count*onion.Size], nil
	}
	return nil, rpc.ErrMissing
}

// PeelEarly decrypts the onions of shard i's first log as they arrive, if this worker stores
// that log, so that little is left for after the deadline. The first log has the shard's number.
func (r *round) PeelEarly(shard *mix.Shard, i int, frozen <-chan struct{}) {
	held, _ := r.logs().Wait(r.Ctx)
	shard.Reserve(r.store.expected())
	for h, ok := held[i]; ok; {
		shard.Peel(h.All())
		select {
		case <-time.After(100 * time.Millisecond):
		case <-frozen:
			return
		}
	}
}

// Input returns an input shard of position 1: its logs, concatenated, each cut to the length
// in the input record.
func (r *round) Input(i int) *worker.Future[[]byte] {
	step := worker.InputStep(i)
	return worker.Once(r.Round, step, func() ([]byte, error) {
		assignment, err := worker.Fetch(r.Round, record.Intake).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		logged, err := worker.Fetch(r.Round, record.Input).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		reserve, err := worker.Fetch(r.Round, record.Reassignment).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		r.store.lastShard.Store(int64(logged.Source(i).Len))

		logs := assignment.AllLogsOf(i, reserve)
		parts := make([][]byte, len(logs))
		var g errgroup.Group
		for k, log := range logs {
			g.Go(func() (err error) {
				parts[k], err = r.frozenLog(log.Number, log.Holders, logged.Shards[i][k], r.Late(step))
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}

		// All logs but the first are normally empty, so this normally copies nothing.
		onions := parts[0]
		for _, part := range parts[1:] {
			onions = append(onions, part...)
		}
		return onions, nil
	})
}

// frozenLog returns the wanted prefix of an intake log, from this worker's own copy
// or from one of the two workers that store it.
func (r *round) frozenLog(log int, holders [2]record.Holder, want mix.Source, late <-chan struct{}) ([]byte, error) {
	if want.Len == 0 {
		return nil, nil
	}
	if h, err := r.findLog(r.Ctx, log); err == nil {
		if own, ok := h.Prefix(want); ok {
			return own, nil
		}
	}
	workers := record.Workers(holders[0].Worker, holders[1].Worker)
	return r.Client.First(r.Ctx, rpc.Hedge{Calls: r.onionsCall(log, want).Each(workers), Late: late})
}
