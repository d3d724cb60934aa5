package entry

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/arena"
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
// A gateway sends a batch to the head (/append), which passes it to the tail (/copy). After the
// deadline a replica freezes either copy (/freeze). The shard's worker then reads the logs (Input).

// IntakeFile holds a log's onions until the round's cutoff. An attacker who seizes it learns
// only what the clients' own connections carried. The name includes the format's version.
const IntakeFile = "intake2"

// ProbeFile is written each round, to see whether the disk works.
const ProbeFile = "probe"

// expectedShardLen guesses how many onions an intake shard will have.
func (r *round) expectedShardLen() int {
	last := r.store.lastShard.Load()
	if last == nil {
		return r.Edition.Capacity / r.Edition.Positions[0].Shards
	}
	return *last * 9 / 8
}

// serveBoot offers this worker for the next round's intake logs, if its disk still takes
// writes. The answer is the ID of this process, Config.Boot.
func (s *store) serveBoot(context.Context, rpc.Request, api.None) ([]byte, error) {
	if err := s.probe(); err != nil {
		s.Log.Error("the data folder takes no writes; is the disk full?", "err", err)
		return nil, err
	}

	var disk byte
	if s.diskIsFull() {
		disk = api.BootDiskFull
	}
	return append(binary.BigEndian.AppendUint64(nil, s.Boot), disk), nil
}

// probe tests whether the disk takes writes.
func (s *store) probe() error {
	err := s.backlogs.probes.Do(func() error {
		return s.probing.Watch(func() error { return s.Disk.Write(ProbeFile, make([]byte, 4096)) })
	})
	s.readOnly.Store(err != nil)
	return err
}

// A logCopy is this worker's copy of an intake log.
type logCopy struct {
	*intake.Log
	head, tail netconf.ID
	isOriginal bool // this process began it, so all that it has confirmed is on its disk
	// lastBatch is when any of this worker's logs last received or confirmed a batch. All of them
	// use one value, because an idle log may yet be sent a batch that another log failed to accept.
	lastBatch *atomic.Pointer[time.Time]
}

// quietTime is how long a worker must have had no batch, on any of its logs, before it freezes one.
const quietTime = 250 * time.Millisecond

func (c logCopy) noteBatch() { c.lastBatch.Store(new(time.Now())) }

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
func (r *round) open(logs [][2]record.IntakeReplica, first int) (copies map[int]logCopy, err error) {
	copies = map[int]logCopy{}
	for k, replicas := range logs {
		i := first + k
		pair := record.Workers(replicas[0].Worker, replicas[1].Worker)
		local := logCopy{head: pair[0], tail: pair[1], lastBatch: &r.lastBatch}
		name := durable.Name(IntakeFile, r.Number, i)
		switch me := slices.Index(pair, r.Self); {
		case me < 0:
			continue
		case replicas[me].Boot == r.store.Boot:
			local.Log = intake.Create(r.store.Disk, name, r.Edition.LogLimit())
			local.Expect(r.expectedShardLen(), r.Pool)
			local.isOriginal = true
			r.AtEnd(local.Close)
		default:
			local.Log, err = intake.Recover(r.store.Disk, name)
			if err != nil {
				r.Log.Warn("could not read a stored file; check this worker's disk", "round", r.Number, "err", err)
			}
			worker.Once(r.Round, worker.Step{Name: "catch up", Index: i}, func() (any, error) { return nil, r.catchUp(local.Log, i, pair[1-me]) })
		}
		copies[i] = local
	}
	return copies, nil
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
	local, err := r.findLog(ctx, log)
	return r, local, err
}

func (r *round) findLog(ctx context.Context, log int) (logCopy, error) {
	logs := r.logs()
	if log >= netconf.LogsPerShard*r.Edition.Positions[0].Shards {
		logs = r.reserveLogs()
	}
	copies, err := logs.Wait(ctx)
	if err != nil {
		return logCopy{}, err
	}
	local, ok := copies[log]
	if !ok {
		return logCopy{}, rpc.ErrMissing
	}
	return local, nil
}

func (s *store) serveAppend(ctx context.Context, req rpc.Request, args api.LogArgs) ([]byte, error) {
	r, local, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if local.head != r.Self {
		return nil, rpc.ErrConflict
	}
	if len(req.Body)%onion.Size != 0 {
		return nil, rpc.ErrBadRequest
	}
	r.monitor(local.tail)
	if r.CannotWork(local.tail) {
		return nil, rpc.ErrUnavailable // the gateway turns to the shard's next log
	}

	// Near the deadline each batch is synced at once. A client that had to wait for Accepted would
	// repeat its upload.
	var syncInterval time.Duration
	if r.Clock.Now().Before(r.Net.Start(r.Number)) {
		syncInterval = r.Net.IntakeSyncInterval()
	}

	local.noteBatch()
	err = local.Append(r.Ctx, req.Body, syncInterval, func(offset int, onions []byte) error {
		_, err := r.Client.Do(r.Ctx, api.Copy.Call(api.CopyArgs{Round: r.Number, Log: args.Log, Offset: offset}, onions).At(local.tail))
		if err == nil {
			local.noteBatch()
		}
		return err
	})
	if err != nil && local.IsFrozen() && !r.Clock.Now().Before(r.Net.Deadline(r.Number)) {
		return nil, rpc.ErrGone // the shard's other logs are being frozen too
	}
	return binary.BigEndian.AppendUint32(nil, uint32(local.Confirmed())), err
}

// monitor keeps the failure detector's view of a worker up to date, from now until the round ends.
func (r *round) monitor(id netconf.ID) {
	worker.Once(r.Round, worker.Step{Name: "monitor", Index: id.Index}, func() (any, error) {
		r.Client.Watch(r.Ctx, id)
		return nil, nil
	})
}

func (s *store) serveCopy(ctx context.Context, req rpc.Request, args api.CopyArgs) ([]byte, error) {
	r, local, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if local.tail != r.Self || local.head != req.From {
		return nil, rpc.ErrConflict
	}
	local.noteBatch()
	defer local.noteBatch()
	return nil, local.Copy(r.Ctx, args.Offset, req.Body)
}

// servePrefix names what both of a log's workers have synced so far. Whichever copy is frozen will begin with that.
func (s *store) servePrefix(ctx context.Context, _ rpc.Request, args api.LogArgs) ([]byte, error) {
	r, local, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if local.head != r.Self || !local.isOriginal {
		return nil, rpc.ErrConflict // only the head knows what both have, and only until it restarts
	}
	return json.Marshal(local.ConfirmedSource())
}

// serveFreeze lets the gateways finish forwarding the uploads that reached them in time. After
// the deadline it waits until no batch has come for quietTime, but never past LastFreeze.
func (s *store) serveFreeze(ctx context.Context, req rpc.Request, args api.LogArgs) ([]byte, error) {
	r, local, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	if req.From.Role == netconf.Worker && req.From != local.head && req.From != local.tail {
		return nil, rpc.ErrConflict // among workers, only the log's other replica may freeze it, in order to catch up
	}
	for local.lastBatch.Load() != nil && !r.Clock.Now().Before(r.Net.Deadline(r.Number)) {
		left := min(time.Until(local.lastBatch.Load().Add(quietTime)), r.Net.LastFreeze(r.Number).Sub(r.Clock.Now()))
		if left <= 0 || !sleep.For(r.Ctx, left) {
			break
		}
	}
	return json.Marshal(local.Freeze())
}

func (s *store) serveOnions(ctx context.Context, req rpc.Request, args api.OnionsArgs) ([]byte, error) {
	_, local, err := s.findLog(ctx, args.Round, args.Log)
	if err != nil {
		return nil, err
	}
	return s.readLog(req, api.LogArgs{Round: args.Round, Log: args.Log}, local, 0, args.Count)
}

// readLog answers with a log's first n onions, but for those that it is to skip.
func (s *store) readLog(req rpc.Request, args api.LogArgs, local logCopy, skip, n int) ([]byte, error) {
	var memory *arena.Arena // an answer to this worker itself outlasts the call, so it is on Go's heap
	if req.From != s.Self {
		memory = s.Pool.NewArena()
		req.AfterAnswer(memory.Release)
	}
	if onions, ok := local.Recall(memory, skip, n); ok {
		return onions, nil
	}

	read := func() ([]byte, error) {
		if !memory.Hold() { // a read that hangs outlasts the request
			return nil, rpc.ErrGone
		}
		defer memory.Release()
		return local.Read(memory, skip, n)
	}
	onions, err := s.copies.read(durable.Name(IntakeFile, args.Round, args.Log), s.Net.Period, read)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, rpc.ErrMissing
	}
	return onions, err
}

// PeelEarly decrypts the onions of shard i's first log as they arrive, if this worker is its head, so that little is left
// for after the deadline. The first log has the shard's number. If Ahead has more onions, it decrypts those instead.
func (r *round) PeelEarly(shard *mix.Shard, i int, stop <-chan struct{}) []byte {
	copies, _ := r.logs().Wait(r.Ctx)
	ahead := r.Ahead(i)
	inMemory := func() (onions []byte, own bool) {
		if local, ok := copies[i]; ok {
			onions = local.All()
		}
		if fetched, _ := ahead.Known(); len(fetched) > len(onions) {
			return fetched, false
		}
		return onions, true
	}

	for {
		onions, own := inMemory()
		shard.Reserve(cap(onions) / onion.Size)
		shard.Peel(onions)
		if own {
			r.indexer(i).Update(onions)
		}
		select {
		case <-time.After(100 * time.Millisecond):
		case <-stop:
			onions, _ = inMemory()
			return onions
		}
	}
}

// Input returns an input shard of position 1: its logs, concatenated, each cut to the length
// in the input record. It may be freed after DoneWithInput.
func (r *round) Input(i int) *worker.Future[[]byte] {
	step := worker.InputStep(i)
	return worker.Mixing(r.Round, step, func() ([]byte, error) {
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
		r.store.lastShard.Store(new(logged.Source(i).Len))

		logs := assignment.AllLogsOf(i, reserve)
		parts := make([][]byte, len(logs))
		var g errgroup.Group
		for k, log := range logs {
			g.Go(func() (err error) {
				parts[k], err = r.frozenLog(log.Number, log.IntakeReplicas, logged.Shards[i][k], r.Late(step))
				return err
			})
		}
		if err := g.Wait(); err != nil {
			return nil, err
		}
		return join(parts), nil
	})
}

// indexer is used first by PeelEarly, and then by index.
func (r *round) indexer(i int) *intake.Indexer {
	x, _ := r.indexers.LoadOrStore(i, &intake.Indexer{Shard: i, Memory: r.Memory})
	return x.(*intake.Indexer)
}

// DoneWithInput implements worker.RoundStore.
func (r *round) DoneWithInput(i int) { r.index(i) }

// index gives the order of a shard's reply table. It is the last user of the input, so it frees the
// memory of the shard's first log, if this worker's disk has all of that.
func (r *round) index(i int) *worker.Future[intake.Index] {
	return worker.Mixing(r.Round, worker.Step{Name: "index", Index: i}, func() (intake.Index, error) {
		onions, err := r.Input(i).Wait(r.Ctx)
		if err != nil {
			return intake.Index{}, err
		}
		logged, err := worker.Fetch(r.Round, record.Input).Wait(r.Ctx)
		if err != nil {
			return intake.Index{}, err
		}
		r.indexer(i).Update(onions)

		local, err := r.findLog(r.Ctx, i)
		if err == nil && local.isOriginal && local.Confirmed() >= logged.Shards[i][0].Len {
			local.Close()
		}
		return r.indexer(i).Index(), nil
	})
}

// frozenLog returns the wanted prefix of an intake log, from this worker's memory or from one of the two
// workers that store it. It reads this worker's own disk by a call too, which is hedged in case the disk hangs.
func (r *round) frozenLog(log int, replicas [2]record.IntakeReplica, want mix.Source, late <-chan struct{}) ([]byte, error) {
	if want.Len == 0 {
		return nil, nil
	}
	if local, err := r.findLog(r.Ctx, log); err == nil {
		if own, ok := local.Prefix(want); ok {
			return own, nil
		}
	}

	if whole, ok := r.completeAhead(log, want, late); ok {
		return whole, nil
	}

	workers := record.Workers(replicas[0].Worker, replicas[1].Worker)
	if workers[1] == r.Self {
		slices.Reverse(workers)
	}
	return r.Client.First(r.Ctx, rpc.Hedge{Calls: r.onionsCall(log, want).Each(workers), Late: late, Eager: workers[0] == r.Self})
}
