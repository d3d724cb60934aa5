package worker

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/arena"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"golang.org/x/sync/errgroup"
)

// These are the steps of a round, for shard i and bucket j. Each is a method of Round that
// runs once and returns a Future.
//
//	step      what it needs                             what it yields
//	received  the previous position's output i          input shard i, and its digest
//	peeled    input shard i, the input record           a cell for each bucket
//	gathered  a cell from each shard                    output j
//	returned  gathered j, the next position's replies   a back cell for each shard
//	Replies   peeled i, a back cell from each bucket    the replies to shard i
//
// At position 1, the input comes from the entry store and not from received, and most of it may be
// scattered before the deadline (early.go). At positions 1 and 2, Replies has the replies record logged
// before it yields anything.
//
// Each step makes its calls before it waits for anything else. So when a worker dies, the
// callers that are already waiting for its replies turn to its backup worker at once. That
// worker has then peeled the shard again by the time the replies arrive.

// shape returns the round's public sizes, from the keys record. Every piece waits for it. It
// fails if this worker might compute different bytes from the other workers, which keeps the
// worker out of the round.
func (r *Round) shape() *Future[mix.Shape] {
	return Once(r, Step{Name: "shape"}, func() (mix.Shape, error) {
		plan, err := Fetch(r, record.Plan).Wait(r.Ctx)
		switch {
		case err != nil:
			return mix.Shape{}, err
		case plan.Format != mix.Format:
			return mix.Shape{}, fmt.Errorf("the round has format %d, and this program replays only %d", plan.Format, mix.Format)
		}
		if err := plan.Under(r.Edition); err != nil {
			return mix.Shape{}, err
		}
		keys, err := r.keys().Wait(r.Ctx)
		if err != nil {
			return mix.Shape{}, err
		}
		return mix.NewShape(r.Self.Position, keys, r.Edition.Distribution), nil
	})
}

// Fetch gets one of the round's records from the replicas.
func Fetch[T any](r *Round, kind record.Kind[T]) *Future[T] {
	return Once(r, Step{Name: string(kind) + " record"}, func() (T, error) {
		return replicaclient.Get(r.Ctx, r.Records, kind, r.Number)
	})
}

func (r *Round) keys() *Future[onion.KeySet]     { return Fetch(r, record.Keys) }
func (r *Round) inputRecord() *Future[mix.Input] { return Fetch(r, record.Input) }

// mixer fetches the round secret from the replicas, and returns the mix.Round made from it.
func (r *Round) mixer() *Future[*mix.Round] {
	return Mixing(r, Step{Name: "secret"}, func() (*mix.Round, error) {
		if _, err := r.shape().Wait(r.Ctx); err != nil {
			return nil, err
		}
		plan, err := Fetch(r, record.Plan).Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		keys, err := r.keys().Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		secret, err := r.Records.Secret(r.Ctx, r.Number, plan.Secret)
		if err != nil {
			return nil, err
		}
		defer clear(secret[:])
		mixer, err := mix.NewRound(r.Self.Position, keys, secret, r.Edition.Distribution)
		if err == nil {
			mixer.Memory = r.Memory
			r.AtEnd(mixer.Erase)
		}
		return mixer, err
	})
}

// received fetches an input shard from the previous position, and describes it for
// the input record. The onions themselves go to r.arrival(i), from which peelInput reads them.
func (r *Round) received(shape mix.Shape, i int) *Future[record.ReceivedShard] {
	s := InputStep(i)
	return Mixing(r, s, func() (record.ReceivedShard, error) {
		if err := r.Clock.SleepUntil(r.Ctx, r.Net.Start(r.Number)); err != nil {
			return record.ReceivedShard{}, err
		}

		limit := mix.OutputHeaderSize + r.Edition.ShardLimit(shape.Position)*onion.SizeAt(shape.Position)
		call := api.Output.CallUpTo(limit, api.BucketArgs{Round: r.Number, Bucket: i}, nil)
		call.Arriving = r.arrival(i).Grow
		call.Memory = ReceiveInto(r.arrival(i).memory)
		call.Check = func(output []byte) error { return r.checkOutput(shape, i, output) }
		output, err := r.AskPosition(shape.Position-1, i, call, r.Late(s))
		r.arrival(i).Finish(output)
		if err != nil {
			return record.ReceivedShard{}, err
		}

		key, onions, _ := shape.SplitOutput(output) // checkOutput has tried it
		return record.ReceivedShard{Source: r.arrival(i).digester.SourceOf(onions, onion.SizeAt(shape.Position)), UpstreamKey: key}, nil
	})
}

// checkOutput rejects an answer that is malformed, or already known to differ from
// the input record, so that the worker goes on asking for the right one. It is not
// what protects the shuffle: that is Scatter, which always needs the record.
func (r *Round) checkOutput(shape mix.Shape, i int, output []byte) error {
	_, onions, err := shape.SplitOutput(output)
	if err != nil {
		return err
	}
	logged, known := r.inputRecord().Known()
	if known && mix.SourceOf(onions, onion.SizeAt(shape.Position)) != logged.Shards[i][0] {
		r.Log.Warn("refused a changed batch", "round", r.Number, "shard", i)
		return mix.ErrChanged
	}
	return nil
}

func (r *Round) arrival(i int) *incoming {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.arrivals[i] == nil {
		memory := r.Pool.NewArena()
		r.arrivals[i] = &incoming{Arrival: NewArrival(), memory: memory, free: sync.OnceFunc(memory.Release)}
		r.erasers = append(r.erasers, r.arrivals[i].free)
	}
	return r.arrivals[i]
}

// peeled decrypts input shard i, adds its noise, and scatters it into cells once the input
// record is logged.
func (r *Round) peeled(i int) *Future[*mix.Peeled] {
	return jittered(r, Step{Name: "peel", Index: i}, func() (*mix.Peeled, error) {
		mixer, err := r.mixer().Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		shard, input, err := r.peelInput(mixer, i)
		if shard != nil {
			defer r.mixing.Go(shard.Erase) // the cells need not wait for it
		}
		if err != nil {
			return nil, err
		}
		logged, err := r.inputRecord().Wait(r.Ctx)
		if err != nil {
			return nil, err
		}

		peeled, err := shard.Scatter(input, logged)
		if err != nil {
			return nil, err
		}
		r.AtEnd(peeled.Erase)
		return peeled, nil
	})
}

// peelInput makes a shard's noise, and decrypts its input as that arrives. The caller
// must erase the shard if there is one, even after an error.
func (r *Round) peelInput(mixer *mix.Round, i int) (shard *mix.Shard, input []byte, err error) {
	if r.Self.Position == 1 {
		shard, input, err = r.peelUploads(i)
	} else {
		received := r.received(mixer.Shape, i)
		if shard, err = r.noise(i).Take(r.Ctx); err != nil {
			return nil, nil, err
		}
		shard.Digester = &r.arrival(i).digester
		shard.AfterInput = r.arrival(i).free
		input = r.arrival(i).peel(r.Ctx, shard, onion.SizeAt(r.Self.Position))
		_, err = received.Wait(r.Ctx)
		err = cmp.Or(err, r.Ctx.Err())
	}
	if err == nil {
		r.noteShard(i)
	}
	return shard, input, err
}

// BackupCost is what it costs one of a position's backup workers to compute a piece.
func (r *Round) BackupCost(position int) rpc.Cost {
	return rpc.CostOfShard(r.Net, r.Number, position, r.shardFetch())
}

// pullAll gets one piece from each of n shards or buckets. request returns the hedged request for one.
func (r *Round) pullAll(into *arena.Arena, n int, request func(k int) (rpc.Hedge, error)) ([][]byte, error) {
	hedges := make([]rpc.Hedge, n)
	for k := range hedges {
		var err error
		if hedges[k], err = request(k); err != nil {
			return nil, err
		}
		hedges[k].Cost = r.BackupCost(r.Self.Position)
		memory := receiveCellsInto(into)
		for c := range hedges[k].Calls {
			hedges[k].Calls[c].Memory = memory
		}
	}
	answers, err := r.Client.HedgeGroup(r.Ctx, hedges)
	if err != nil {
		return nil, err
	}
	pieces := make([][]byte, n)
	for k := range pieces {
		pieces[k] = answers[k][0].Body
	}
	return pieces, nil
}

// cellRequest asks shard i for its cell, or its early cell, for bucket j.
func (r *Round) cellRequest(endpoint api.Endpoint[api.CellArgs], shape mix.Shape, i, j int) (rpc.Hedge, error) {
	order, err := r.ShardOrder(i)
	limit := shape.CellSize(r.Edition.ShardLimit(shape.Position))
	call := endpoint.CallUpTo(limit, api.CellArgs{Round: r.Number, Shard: i, Bucket: j}, nil)
	request := rpc.Hedge{Calls: call.Each(order)}
	if shape.Position == 1 {
		request.Due = r.inputRecord().Done // early cells are not overdue before that either
	}
	return request, err
}

// gathered fetches bucket j's cell from every shard, and sorts their onions by tag. At the last
// position, the jitter of the step returned hides this step's duration too. So nothing from this
// step may be served there until returned has ended.
func (r *Round) gathered(shape mix.Shape, j int) *Future[*mix.Bucket] {
	return Mixing(r, Step{Name: "gather", Index: j}, func() (*mix.Bucket, error) {
		pending := r.mixer()
		fetched := r.Pool.NewArena()
		defer r.mixing.Go(fetched.Release)
		var early, cells [][]byte
		var g errgroup.Group
		g.Go(func() (err error) {
			early, err = r.pullEarlyCells(shape, j, fetched)
			return err
		})
		g.Go(func() (err error) {
			cells, err = r.pullAll(fetched, shape.Shards, func(i int) (rpc.Hedge, error) { return r.cellRequest(api.Cell, shape, i, j) })
			return err
		})
		if err := g.Wait(); err != nil {
			return nil, err
		}

		input, err := r.inputRecord().Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		mixer, err := pending.Wait(r.Ctx)
		if err != nil {
			return nil, err
		}

		bucket, err := mixer.Gather(append(early, cells...), input)
		if err == nil {
			r.AtEnd(bucket.Erase)
		}
		return bucket, err
	})
}

// returned divides the replies to bucket j into one back cell for each shard. It fetches
// them from the next position, except at the last, where gathered has made them.
func (r *Round) returned(shape mix.Shape, j int) *Future[[][]byte] {
	s := Step{Name: "return", Index: j}
	return jittered(r, s, func() (_ [][]byte, err error) {
		gathered := r.gathered(shape, j)
		fetched := r.Pool.NewArena()
		defer r.mixing.Go(fetched.Release)
		var replies []byte
		var digester mix.Digester
		if !shape.Last() {
			if replies, err = r.fetchReplies(j, fetched, &digester, r.Late(s)); err != nil {
				return nil, err
			}
		}

		bucket, err := gathered.Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		defer bucket.Erase()
		bucket.Digester = &digester
		return bucket.Return(replies)
	})
}

// fetchReplies gets the next position's replies to bucket j, and hashes them as they arrive.
func (r *Round) fetchReplies(j int, into *arena.Arena, digester *mix.Digester, late <-chan struct{}) ([]byte, error) {
	arrival := NewArrival()
	var hashing sync.WaitGroup
	defer hashing.Wait()
	defer arrival.Finish(nil) // Return hashes the rest while it works
	hashing.Go(func() {
		for prefix := range arrival.Prefixes(r.Ctx) {
			digester.Advance(prefix)
		}
	})

	next := r.Self.Position + 1
	limit := r.Edition.ShardLimit(next) * onion.ReplySizeAt(next)
	call := api.Reply.CallUpTo(limit, api.ShardArgs{Round: r.Number, Shard: j}, nil)
	call.Memory = ReceiveInto(into)
	call.Arriving = arrival.Grow
	return r.AskPosition(next, j, call, late)
}

// backCells fetches shard i's back cell from every bucket.
func (r *Round) backCells(shape mix.Shape, i int, into *arena.Arena) ([][]byte, error) {
	return r.pullAll(into, shape.Buckets, func(j int) (rpc.Hedge, error) {
		limit := shape.BackCellLimit(r.Edition.ShardLimit(shape.Position))
		call := api.Back.CallUpTo(limit, api.CellArgs{Round: r.Number, Shard: i, Bucket: j}, nil)
		order, err := r.order(r.Self.Position, j)
		return rpc.Hedge{Calls: call.Each(order)}, err
	})
}

// Replies returns the replies to an input shard, in the order of its onions. At position 1 it returns their table.
func (r *Round) Replies(shape mix.Shape, i int) *Future[[]byte] {
	return Mixing(r, Step{Name: "reply", Index: i}, func() ([]byte, error) {
		if shape.Last() {
			seal, err := r.answered(shape, i).Wait(r.Ctx)
			if err != nil {
				return nil, err
			}
			return seal(), nil
		}

		pending := r.peeled(i)
		fetched := r.Pool.NewArena()
		defer r.mixing.Go(fetched.Release)
		back, err := r.backCells(shape, i, fetched)
		if err != nil {
			return nil, err
		}
		proposal, err := mix.Sources(back)
		if err != nil {
			return nil, err
		}
		replies, err := replicaclient.Propose(r.Ctx, r.Records, record.Replies, r.Number, proposal)
		if err != nil {
			return nil, err
		}

		peeled, err := pending.Wait(r.Ctx)
		if err != nil {
			return nil, err
		}
		defer peeled.Erase()
		if r.Store == nil {
			return peeled.Replies(back, replies)
		}
		table, where, err := r.Store.NewTable(i)
		if err != nil {
			return nil, err
		}
		return table, peeled.RepliesInto(where, back, replies)
	})
}

// answered puts the last position's answers in the order of shard i. It returns the function that seals them.
// That keeps all cores busy, which a neighbour can notice, so it must come after the jitter.
func (r *Round) answered(shape mix.Shape, i int) *Future[func() []byte] {
	return jittered(r, Step{Name: "answer", Index: i}, func() (func() []byte, error) {
		pending := r.peeled(i)
		fetched := r.Pool.NewArena()
		defer r.mixing.Go(fetched.Release)
		back, err := r.backCells(shape, i, fetched)
		if err != nil {
			return nil, err
		}
		peeled, err := pending.Wait(r.Ctx)
		if err != nil {
			return nil, err
		}

		seal, err := peeled.Answer(back)
		return func() []byte {
			defer peeled.Erase()
			return seal()
		}, err
	})
}
