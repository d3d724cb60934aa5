package worker

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/noise"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/sleep"
)

// The steps of a round, each with what it pulls and what it serves:
//
//	input i     upstream's output i, or the intake logs of shard i  → its digest, to the replicas
//	peeled i    input i, the input record                           → cells (i, ·)
//	gathered j  cells (·, j)                                        → output j
//	returned j  gathered j, downstream's replies j                  → back cells (·, j)
//	replies i   peeled i, back cells (i, ·); logs that record       → replies i
//
// Each step posts its calls before it waits for anything else. So when a worker
// dies, those waiting on it for the way back turn to its stand-in at once, and
// the stand-in has peeled again by the time the replies arrive.

// shape is the public sizes, from the keys record. Every piece waits for it, so
// here a worker stays out of a round whose bytes it might not replay.
func (r *round) shape() *future[mix.Shape] {
	return once(r, step{name: "shape"}, func() (mix.Shape, error) {
		plan, err := fetch(r, record.Plan).wait(r.ctx)
		switch {
		case err != nil:
			return mix.Shape{}, err
		case plan.Format != mix.Format:
			return mix.Shape{}, fmt.Errorf("the round has format %d, and this program replays only %d", plan.Format, mix.Format)
		}
		if err := plan.Under(r.edition); err != nil {
			return mix.Shape{}, err
		}
		keys, err := r.keys().wait(r.ctx)
		if err != nil {
			return mix.Shape{}, err
		}
		return mix.NewShape(r.Self.Position, keys, r.edition.Law), nil
	})
}

func fetch[T any](r *round, kind record.Kind[T]) *future[T] {
	return once(r, step{name: string(kind) + " record"}, func() (T, error) {
		return replicaclient.Get(r.ctx, r.replicas, kind, r.number)
	})
}

func (r *round) keys() *future[onion.KeySet] { return fetch(r, record.Keys) }
func (r *round) logged() *future[mix.Input]  { return fetch(r, record.Input) }

// mixer is the round's secret keys.
func (r *round) mixer() *future[*mix.Round] {
	return once(r, step{name: "secret"}, func() (*mix.Round, error) {
		if _, err := r.shape().wait(r.ctx); err != nil {
			return nil, err
		}
		plan, err := fetch(r, record.Plan).wait(r.ctx)
		if err != nil {
			return nil, err
		}
		keys, err := r.keys().wait(r.ctx)
		if err != nil {
			return nil, err
		}
		secret, err := r.replicas.Secret(r.ctx, r.number, plan.Secret)
		if err != nil {
			return nil, err
		}
		defer clear(secret[:])
		mixer, err := mix.NewRound(r.Self.Position, keys, secret, r.edition.Law)
		if err == nil {
			r.eraseAtEnd(mixer.Erase)
		}
		return mixer, err
	})
}

func (r *round) shardOrder(i int) ([]netconf.ID, error) {
	if r.Self.Position > 1 {
		return r.edition.Order(r.Self.Position, i), nil
	}
	assignment, err := fetch(r, record.Intake).wait(r.ctx)
	if err != nil {
		return nil, err
	}
	return assignment.Order(r.edition, i), nil
}

// received fetches an input shard from the previous position, and describes it for
// the input record. The onions go to the shard's arrival.
func (r *round) received(shape mix.Shape, i int) *future[record.ReceivedShard] {
	s := step{"input", i}
	return once(r, s, func() (record.ReceivedShard, error) {
		if err := r.clock.SleepUntil(r.ctx, r.Net.Start(r.number)); err != nil {
			return record.ReceivedShard{}, err
		}

		call := rpc.Call{
			Path:     fmt.Sprintf("/output/%d/%d", r.number, i),
			Lane:     fmt.Sprint("output ", i),
			Limit:    mix.OutputHeaderSize + r.edition.ShardLimit(shape.Position)*onion.SizeAt(shape.Position),
			Arriving: r.arrival(i).grow,
			Check:    func(output []byte) error { return r.checkOutput(shape, i, output) },
		}
		output, err := r.askPosition(shape.Position-1, i, call, r.overdue(s))
		if err != nil {
			return record.ReceivedShard{}, err
		}

		key, onions, _ := shape.SplitOutput(output) // checkOutput has tried it
		r.arrival(i).finish(onions)
		return record.ReceivedShard{Source: mix.SourceOf(onions, onion.SizeAt(shape.Position)), UpstreamKey: key}, nil
	})
}

// checkOutput rejects an answer that is malformed, or already known to differ from
// the input record, so that the worker goes on asking for the right one. It is not
// what protects the shuffle: that is Scatter, which always needs the record.
func (r *round) checkOutput(shape mix.Shape, i int, output []byte) error {
	_, onions, err := shape.SplitOutput(output)
	if err != nil {
		return err
	}
	logged, known := r.logged().known()
	if known && mix.SourceOf(onions, onion.SizeAt(shape.Position)) != logged.Shards[i][0] {
		r.Log.Warn("refused a changed batch", "round", r.number, "shard", i)
		return mix.ErrChanged
	}
	return nil
}

func (r *round) arrival(i int) *arrival {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.arrivals[i] == nil {
		r.arrivals[i] = &arrival{grown: make(chan struct{}, 1)}
	}
	return r.arrivals[i]
}

func (r *round) peeled(i int) *future[*mix.Peeled] {
	return once(r, step{"peel", i}, func() (*mix.Peeled, error) {
		mixer, err := r.mixer().wait(r.ctx)
		if err != nil {
			return nil, err
		}
		shard, input, spent, err := r.peelInput(mixer, i)
		defer shard.Erase()
		if err != nil {
			return nil, err
		}
		logged, err := r.logged().wait(r.ctx)
		if err != nil {
			return nil, err
		}

		start := time.Now()
		peeled, err := shard.Scatter(input, logged)
		if err != nil {
			return nil, err
		}
		// lastPeel sets timers that the network can read, so it leaves out the last
		// position's scatter, which dawdle hides.
		if !mixer.Last() {
			spent += time.Since(start)
		}
		r.lastPeel.Store(int64(spent))
		r.eraseAtEnd(peeled.Erase)
		if mixer.Last() {
			return peeled, r.dawdle()
		}
		return peeled, nil
	})
}

// peelInput makes a shard's noise, and opens its input as that arrives. It also
// returns how long the opening took after the deadline. The caller must erase the
// shard, even after an error.
func (r *round) peelInput(mixer *mix.Round, i int) (shard *mix.Shard, input []byte, spent time.Duration, err error) {
	if r.Self.Position == 1 {
		sealed := r.sealedOnions(i)
		shard = mixer.NewShard(i)
		r.peelDuringIntake(shard, i, sealed.done)
		input, err = sealed.wait(r.ctx)
	} else {
		received := r.received(mixer.Shape, i)
		shard = mixer.NewShard(i)
		input, spent = r.arrival(i).peel(shard, onion.SizeAt(r.Self.Position), received.done)
		_, err = received.wait(r.ctx)
	}
	if err == nil {
		r.noteShard(i)
	}
	return shard, input, spent, err
}

// dawdle blurs how long the last position took to scatter. Two onions that share
// a mailbox change that by some 30 ns, the previous position chooses which share
// a shard, and no noise covers it. The delay has the noise's own law. Timers wake
// in whole milliseconds, which would keep the fraction, so some of it is work.
func (r *round) dawdle() error {
	pause, err := noise.Dice(rand.Reader, int(80*time.Millisecond))
	if err != nil {
		return err
	}
	work, err := noise.Dice(rand.Reader, 40_000)
	var sum [sha256.Size]byte
	for range work {
		sum = sha256.Sum256(sum[:])
	}
	sleep.For(r.ctx, time.Duration(pause))
	return err
}

// pullAll gets one piece from each of n shards or buckets.
func (r *round) pullAll(n int, patience time.Duration, calls func(k int) ([]rpc.Call, error)) ([][]byte, error) {
	races := make([]rpc.Race, n)
	for k := range races {
		var err error
		if races[k].Calls, err = calls(k); err != nil {
			return nil, err
		}
		races[k].Patience = patience
	}
	answers, err := r.Client.Siblings(r.ctx, races)
	if err != nil {
		return nil, err
	}
	pieces := make([][]byte, n)
	for k := range pieces {
		pieces[k] = answers[k][0].Body
	}
	return pieces, nil
}

func (r *round) gathered(shape mix.Shape, j int) *future[*mix.Bucket] {
	return once(r, step{"gather", j}, func() (*mix.Bucket, error) {
		pending := r.mixer()
		// Healthy workers finish peeling further apart the longer it takes.
		patience := rpc.Patience + min(time.Duration(r.lastPeel.Load())/2, r.Net.Period/20)
		cells, err := r.pullAll(shape.Shards, patience, func(i int) ([]rpc.Call, error) {
			order, err := r.shardOrder(i)
			call := rpc.Call{Path: fmt.Sprintf("/cell/%d/%d/%d", r.number, i, j), Limit: shape.CellSize(r.edition.ShardLimit(shape.Position))}
			return call.Each(order), err
		})
		if err != nil {
			return nil, err
		}
		input, err := r.logged().wait(r.ctx)
		if err != nil {
			return nil, err
		}
		mixer, err := pending.wait(r.ctx)
		if err != nil {
			return nil, err
		}

		bucket, err := mixer.Gather(cells, input)
		if err == nil {
			r.eraseAtEnd(bucket.Erase)
		}
		return bucket, err
	})
}

func (r *round) returned(shape mix.Shape, j int) *future[[][]byte] {
	s := step{"return", j}
	return once(r, s, func() (_ [][]byte, err error) {
		gathered := r.gathered(shape, j)
		var replies []byte
		if next := r.Self.Position + 1; !shape.Last() {
			call := rpc.Call{
				Path:  fmt.Sprintf("/reply/%d/%d", r.number, j),
				Lane:  fmt.Sprint("reply ", j),
				Limit: r.edition.ShardLimit(next) * onion.ReplySizeAt(next),
			}
			replies, err = r.askPosition(next, j, call, r.overdue(s))
			if err != nil {
				return nil, err
			}
		}
		bucket, err := gathered.wait(r.ctx)
		if err != nil {
			return nil, err
		}
		return bucket.Return(replies)
	})
}

func (r *round) replies(shape mix.Shape, i int) *future[[]byte] {
	return once(r, step{"reply", i}, func() ([]byte, error) {
		pending := r.peeled(i)
		back, err := r.pullAll(shape.Buckets, rpc.Patience, func(j int) ([]rpc.Call, error) {
			call := rpc.Call{Path: fmt.Sprintf("/back/%d/%d/%d", r.number, i, j), Limit: shape.BackCellSize(r.edition.ShardLimit(shape.Position))}
			return call.Each(r.edition.Order(r.Self.Position, j)), nil
		})
		if err != nil {
			return nil, err
		}
		var replies mix.Manifest
		if !shape.Last() {
			proposal, err := mix.Sources(back)
			if err != nil {
				return nil, err
			}
			replies, err = replicaclient.Propose(r.ctx, r.replicas, record.Replies, r.number, proposal)
			if err != nil {
				return nil, err
			}
		}
		peeled, err := pending.wait(r.ctx)
		if err != nil {
			return nil, err
		}
		return peeled.Replies(back, replies)
	})
}

// serveReceived tells a replica what this worker has received as an input shard.
func (r *round) serveReceived(ctx context.Context, shape mix.Shape, req rpc.Request) ([]byte, error) {
	r.hurry(step{"input", req.I}, req.Late)
	r.peeled(req.I) // a backup worker will be asked for the cells next
	shard, err := r.received(shape, req.I).wait(ctx)
	if err != nil {
		return nil, err
	}
	return json.Marshal(shard)
}

func (r *round) serveCell(ctx context.Context, _ mix.Shape, req rpc.Request) ([]byte, error) {
	r.hurry(step{"input", req.I}, req.Late)
	peeled, err := r.peeled(req.I).wait(ctx)
	if err != nil {
		return nil, err
	}
	return peeled.Cells[req.J], nil
}

func (r *round) serveOutput(ctx context.Context, shape mix.Shape, req rpc.Request) ([]byte, error) {
	bucket, err := r.gathered(shape, req.J).wait(ctx)
	if err != nil {
		return nil, err
	}
	return bucket.Output, nil
}

func (r *round) serveBackCell(ctx context.Context, shape mix.Shape, req rpc.Request) ([]byte, error) {
	r.hurry(step{"return", req.J}, req.Late)
	back, err := r.returned(shape, req.J).wait(ctx)
	if err != nil {
		return nil, err
	}
	return back[req.I], nil
}

func (r *round) serveReplies(ctx context.Context, shape mix.Shape, req rpc.Request) ([]byte, error) {
	r.hurry(step{"input", req.I}, req.Late)
	return r.replies(shape, req.I).wait(ctx)
}
