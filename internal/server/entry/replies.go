package entry

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A shard's replies are stored as a table on two workers. A replica's call to /keep starts
// the requests that pull the replies back through all three positions.
//
//	the shard's worker ─ /table ─ two holders ─┬─ /prefetch, before the commit ─ gateway
//	                                           └─ /lookup, after the commit ─ gateway

// RepliesFile holds a shard's table while its replies can be claimed. Nothing in it can be
// decrypted without a client's keys. It is a checked file (durable.WithSums), and the name includes
// the format's version.
const RepliesFile = "replies3"

// maxOldTable bounds a table whose edition is no longer known. It is room for several million replies.
const maxOldTable = 1 << 30

// maxColdReads is how many lookups in cold rounds' tables run at once. They miss the page cache, and anybody
// can cause them, so more would delay the syncs of the intake logs.
const maxColdReads = 4

// serveTable computes a shard's reply table.
func (s *store) serveTable(ctx context.Context, req rpc.Request, args api.ShardArgs) ([]byte, error) {
	mixing, shape, err := s.Admit(ctx, worker.PeelShard, api.CellArgs{Round: args.Round, Shard: args.Shard})
	if err != nil {
		return nil, err
	}
	r := mixing.Store.(*round)

	i := args.Shard
	order, err := r.ShardOrder(i)
	if err != nil {
		return nil, err
	}
	r.MarkLate(worker.InputStep(i), req.Late)
	// If the caller found the first worker late, this worker must not go on waiting for it either.
	r.MarkLate(worker.Step{Name: "keep", Index: i}, req.Late && order[0] != r.Self)
	table, err := r.Replies(shape, i).Wait(ctx)
	if err != nil {
		return nil, err
	}
	return r.Lend(req, r.Lasting, table)
}

// NewTable implements worker.RoundStore.
func (r *round) NewTable(i int) (table []byte, where func(k int) []byte, err error) {
	index, err := r.index(i).Wait(r.Ctx)
	if err != nil {
		return nil, nil, err
	}
	table = arena.Make[byte](r.Lasting, index.TableSize())
	return table, func(k int) []byte { return index.BeginRow(table, k) }, nil
}

// serveKeep fetches a shard's reply table and its page of the board, and syncs both to
// this worker's disk. It then answers with the page's digest.
func (s *store) serveKeep(ctx context.Context, req rpc.Request, args api.ShardArgs) ([]byte, error) {
	mixing, _, err := s.Admit(ctx, worker.StoreReplies, api.CellArgs{Round: args.Round, Shard: args.Shard})
	if err != nil {
		return nil, err
	}
	r := mixing.Store.(*round)

	s.witness.noteStoring(args.Round)
	step := worker.Step{Name: "keep", Index: args.Shard}
	r.MarkLate(step, req.Late)
	r.MarkLate(worker.Step{Name: "page", Index: step.Index}, req.Late)
	kept := worker.Once(r.Round, step, func() ([]byte, error) {
		page := r.storePage(step.Index)
		if err := r.storeTable(step.Index, r.Late(step)); err != nil {
			return nil, err
		}
		return page.Wait(r.Ctx)
	})
	return kept.Wait(ctx)
}

// storeTable fetches shard i's table, and writes it while it arrives.
func (r *round) storeTable(i int, late <-chan struct{}) error {
	if !r.Lasting.Hold() {
		return rpc.ErrGone
	}
	defer r.Lasting.Release()

	arrival := worker.NewArrival()
	fetch := sync.OnceValues(func() ([]byte, error) { return r.fetchTable(i, arrival, late) })
	go fetch()
	return writeArriving(r.store.Disk, durable.Name(RepliesFile, r.Number, i), arrival.Prefixes(r.Ctx), fetch)
}

// fetchTable gets shard i's table, and lets the gateways prefetch from it.
func (r *round) fetchTable(i int, arrival *worker.Arrival, late <-chan struct{}) (table []byte, err error) {
	order, err := r.ShardOrder(i)
	if err == nil {
		call := r.store.tableCall(api.Table, r.Number, i)
		call.Memory = worker.ReceiveInto(r.Lasting)
		call.Arriving = arrival.Grow
		table, err = r.Client.First(r.Ctx, rpc.Hedge{Calls: call.Each(order), Late: late, Cost: r.BackupCost(1)})
	}
	arrival.Finish(table)
	if err != nil {
		return nil, err
	}

	r.MarkLate(worker.Step{Name: "page", Index: i}, true) // its path is shorter, so it should have come by now
	fetched := r.table(i)
	if fetched.Table, err = intake.NewTable(table); err != nil {
		return nil, err
	}
	close(fetched.ready)
	return table, nil
}

var errOtherAnswer = errors.New("another answer finished first")

// writeArriving stores the result of whole as a checked file, and always waits for that result. It writes
// the prefixes meanwhile, and starts again if they turn out to be of something else.
func writeArriving(disk durable.Folder, name string, prefixes iter.Seq[[]byte], whole func() ([]byte, error)) error {
	next, stop := iter.Pull(prefixes)
	defer stop()
	prefix, ok := next() // a crash during the long wait for it leaves no file

	err := disk.Stream(name, func(file io.Writer) error {
		var written []byte
		extend := func(prefix []byte) error {
			more, extends := bytes.CutPrefix(prefix, written)
			if !extends {
				return errOtherAnswer
			}
			written = prefix
			_, err := file.Write(more)
			return err
		}
		for ; ok; prefix, ok = next() {
			if err := extend(prefix); err != nil {
				return err
			}
		}

		content, err := whole()
		if err == nil {
			err = extend(content)
		}
		if err == nil {
			_, err = file.Write(durable.Sums(name, content))
		}
		return err
	})

	switch content, failed := whole(); {
	case failed != nil:
		return failed
	case errors.Is(err, errOtherAnswer):
		return durable.WriteChecked(disk, name, content)
	default:
		return err
	}
}

func (s *store) tableCall(endpoint api.Endpoint[api.ShardArgs], round uint64, i int) rpc.Call {
	limit := s.Net.At(round).ShardLimit(1) * intake.RowSize
	if s.Net.Forgot(round) { // its own edition may have allowed more
		limit = max(limit, maxOldTable)
	}
	return endpoint.CallUpTo(limit, api.ShardArgs{Round: round, Shard: i}, nil)
}

// A fetchedTable is a reply table in memory, of a round that may not have committed yet.
type fetchedTable struct {
	*intake.Table
	ready chan struct{} // closed once Table is set
}

func (r *round) table(shard int) *fetchedTable {
	t, _ := r.tables.LoadOrStore(shard, &fetchedTable{ready: make(chan struct{})})
	return t.(*fetchedTable)
}

// lookUpInMemory reports false unless this process has fetched the table, and still has it in memory.
func (r *round) lookUpInMemory(req rpc.Request, shard int) (answers []byte, ok bool, err error) {
	if shard >= r.Edition.Positions[0].Shards || !r.Lasting.Hold() {
		return nil, false, nil
	}
	defer r.Lasting.Release()

	t := r.table(shard)
	select {
	case <-t.ready:
		memory := r.Pool.NewArena()
		req.AfterAnswer(memory.Release)
		answers, err = t.Lookup(memory, req.Body)
		return answers, true, err
	default:
		return nil, false, nil
	}
}

// servePrefetch is serveLookup for a round that is still running. It waits until a replica
// has had this worker store the table, and starts no work itself. A table is a function of
// the logged records, so it is the one that will be stored if the round commits. The gateway
// must send none of it before then.
func (s *store) servePrefetch(ctx context.Context, req rpc.Request, args api.ShardArgs) ([]byte, error) {
	r, err := s.round(args.Round)
	if err != nil {
		return nil, err
	}
	if args.Shard >= r.Edition.Positions[0].Shards {
		return nil, rpc.ErrBadRequest
	}

	select {
	case <-r.table(args.Shard).ready:
		if answers, ok, err := r.lookUpInMemory(req, args.Shard); ok {
			return answers, err
		}
		return nil, rpc.ErrMissing
	case <-r.Ctx.Done():
		return nil, rpc.ErrMissing
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// serveLookup finds replies by their onions' IDs. A table is either right or missing, so a
// worker with an old, empty or damaged disk never wrongly reports an onion as absent.
// The error is rpc.ErrGone if no other worker has the table either.
func (s *store) serveLookup(ctx context.Context, req rpc.Request, args api.ShardArgs) (answers []byte, err error) {
	if r, err := s.round(args.Round); err == nil {
		if answers, ok, err := r.lookUpInMemory(req, args.Shard); ok {
			return answers, err
		}
	}

	name := durable.Name(RepliesFile, args.Round, args.Shard)
	ids := slices.Clone(req.Body) // a read that hangs outlasts the request
	lookUp := func() ([]byte, error) {
		answers, err := lookUpOnDisk(s.Disk, name, ids)
		return s.stored(args.Round, answers, err)
	}
	if s.commits.Load().IsCold(s.Net, args.Round, s.Clock.Now()) {
		answers, err = s.lookUpCold(ctx, name, lookUp)
	} else {
		answers, err = s.lookups.read(name, s.hungAfter(), lookUp)
	}

	if errors.Is(err, rpc.ErrMissing) && s.lost.has(name) {
		return nil, rpc.ErrGone
	}
	return answers, err
}

// lookUpCold waits for a turn to read the named file. A read that hangs gives up its turn after a period.
func (s *store) lookUpCold(ctx context.Context, name string, lookUp func() ([]byte, error)) ([]byte, error) {
	select {
	case s.coldReads <- struct{}{}:
		defer func() { <-s.coldReads }()
		return s.copies.read(name, s.Net.Period, lookUp)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func lookUpOnDisk(disk durable.Folder, name string, ids []byte) ([]byte, error) {
	file, err := durable.OpenChecked(disk, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()

	// A table is written past the page cache. So many IDs would read much of it, one block at a time.
	if file.Size() > 1<<20 && int64(len(ids)/intake.IDSize) > file.Size()/(64<<10) {
		durable.Preload(disk, name)
	}
	return intake.Lookup(file, file.Size(), ids)
}

func (s *store) serveStoredTable(_ context.Context, _ rpc.Request, args api.ShardArgs) ([]byte, error) {
	name := durable.Name(RepliesFile, args.Round, args.Shard)
	return s.copies.read(name, s.Net.Period, func() ([]byte, error) {
		table, err := durable.ReadChecked(s.Disk, name)
		return s.stored(args.Round, table, err)
	})
}
