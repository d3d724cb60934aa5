package relay

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// An Ending is how a round ended for everyone. Status is Replied if it committed.
type Ending struct {
	Round    uint64
	Status   wire.Status
	storedBy [][2]int
	shardKey record.ShardKey
	empty    bool // it committed with no onion, so no worker need be asked
}

// End waits for a round's outcome. The ledger knows that of any round of the last day. The Status is
// Expired only for an older round, or for one from before the ledger was replaced.
func (r *Relay) End(ctx context.Context, round uint64) (Ending, error) {
	ended, err := replicaclient.Get(ctx, r.Client, record.Outcome, round)
	switch {
	case errors.Is(err, rpc.ErrGone):
		return Ending{Round: round, Status: wire.Expired}, nil
	case err != nil:
		return Ending{}, err
	case !ended.Committed:
		return Ending{Round: round, Status: wire.Aborted}, nil
	default:
		return Ending{round, wire.Replied, ended.ReplyReplicas, ended.ShardKey, ended.Empty}, nil
	}
}

// Shards is the number of shards in a round that committed.
func (e Ending) Shards() int { return len(e.storedBy) }

// StoredBy returns the indexes of the two workers that stored a shard's replies. They are zero unless the round committed.
func (e Ending) StoredBy(shard int) (workers [2]int) {
	if shard < e.Shards() {
		workers = e.storedBy[shard]
	}
	return workers
}

// ShardOf returns a function that gives the shard which has an onion's outcome.
func (e Ending) ShardOf() func(onion.ID) int { return e.shardKey.Chooser(max(e.Shards(), 1)) }

// Answers holds the outcomes of some of the onions that were asked for.
type Answers struct {
	Indexes []int // which onions
	end     Ending
	places  []int32 // where each is in found
	found   []byte  // as intake.Lookup returns it; nil unless the round committed with onions
}

// Outcome returns that of the onion at Indexes[k].
func (a Answers) Outcome(k int) wire.Outcome {
	outcome := wire.Outcome{Round: a.end.Round, Status: a.end.Status}
	if a.end.Status != wire.Replied {
		return outcome
	}
	if a.end.empty {
		outcome.Status = wire.NotIncluded
	} else if found := a.found[int(a.places[k])*intake.AnswerSize:]; found[0] == 1 {
		outcome.Reply = onion.Reply(found[1:])
	} else {
		outcome.Status = wire.NotIncluded
	}
	return outcome
}

// A lookup is one call's worth of onions, which all have one assigned shard.
type lookup struct {
	shard   int
	ids     []byte  // all different
	indexes []int   // the onions that it answers for
	places  []int32 // where the ID of each of those is in ids

	prefetched chan struct{} // nil without a prefetch; closed when that has ended
	found      []byte        // the prefetch's result, or nil
}

func divide(ids []onion.ID, key record.ShardKey, shards int) (lookups []*lookup) {
	byShard := make([][]int, max(shards, 1))
	for shard := range byShard {
		byShard[shard] = make([]int, 0, len(ids)/len(byShard)*9/8)
	}
	shardOf := key.Chooser(len(byShard))
	for i, id := range ids {
		shard := shardOf(id)
		byShard[shard] = append(byShard[shard], i)
	}

	seen := map[onion.ID]int{}
	for shard, all := range byShard {
		clear(seen)
		lookups = append(lookups, lookupsOf(shard, ids, all, seen)...)
	}
	return lookups
}

// lookupsOf asks for each ID once, and puts its copies last. Copies all have one shard, so whoever
// sent them could otherwise aim a whole table's lookups at one worker. seen is empty scratch space.
func lookupsOf(shard int, ids []onion.ID, indexes []int, seen map[onion.ID]int) (lookups []*lookup) {
	answerFor := func(index, number int) *lookup {
		l := lookups[number/intake.MaxLookup]
		l.indexes = append(l.indexes, index)
		l.places = append(l.places, int32(number%intake.MaxLookup))
		return l
	}

	var copies []int
	for k, index := range indexes {
		if _, ok := seen[ids[index]]; ok {
			copies = append(copies, index)
			continue
		}

		number := len(seen)
		seen[ids[index]] = number
		if number%intake.MaxLookup == 0 {
			size := min(len(indexes)-k, intake.MaxLookup)
			lookups = append(lookups, &lookup{shard: shard, ids: make([]byte, 0, size*intake.IDSize), indexes: make([]int, 0, size), places: make([]int32, 0, size)})
		}
		l := answerFor(index, number)
		l.ids = append(l.ids, ids[index][:]...)
	}

	for _, index := range copies {
		answerFor(index, seen[ids[index]])
	}
	return lookups
}

func (l *lookup) call(endpoint api.Endpoint[api.ShardArgs], round uint64) rpc.Call {
	size := len(l.ids) / intake.IDSize * intake.AnswerSize
	call := endpoint.CallUpTo(size, api.ShardArgs{Round: round, Shard: l.shard}, l.ids)
	call.Check = func(found []byte) error {
		if len(found) != size {
			return errors.New("a lookup's answer is too short")
		}
		return nil
	}
	return call
}

// Prefetched is replies that were asked for before their round ended. Only Answer can
// read them, and it needs the round's Ending, so no reply can leave before the commit.
type Prefetched struct {
	round    uint64
	shardKey record.ShardKey
	shards   int
	lookups  []*lookup
}

// Prefetch starts to fetch replies, and returns at once. The workers answer as soon as they
// have synced them, so the transfer overlaps the slower shards and the commit. It may
// return nil.
func (r *Relay) Prefetch(ctx context.Context, round uint64, ids []onion.ID) *Prefetched {
	r.mu.Lock()
	open := r.intakes[round%2]
	r.mu.Unlock()
	if open.round != round {
		return nil
	}

	p := &Prefetched{round, open.ShardKey, open.Shards(), divide(ids, open.ShardKey, open.Shards())}
	for _, l := range p.lookups {
		// The first worker makes the table and sends it to the second. Asking the second
		// keeps these transfers from competing with that one, which the commit waits for.
		first := open.Logs[l.shard]
		calls := l.call(api.Prefetch, round).Each(record.Workers(first[1].Worker, first[0].Worker))
		l.prefetched = make(chan struct{})
		go func() {
			defer close(l.prefetched)
			l.found, _ = r.client.First(ctx, rpc.Hedge{Calls: calls, Once: true})
		}()
	}
	return p
}

// Outcomes waits for a round's end, and then calls tell once for each onion. It is End
// and Answer in one.
func (r *Relay) Outcomes(ctx context.Context, round uint64, ids []onion.ID, tell func(int, wire.Outcome)) error {
	end, err := r.End(ctx, round)
	if err != nil {
		return err
	}
	return r.Answer(ctx, end, ids, nil, func(answers Answers) {
		for k, index := range answers.Indexes {
			tell(index, answers.Outcome(k))
		}
	})
}

// Answer fetches the outcomes of onions, each from its assigned shard. It calls tell with
// some of them at a time, as they arrive and from several goroutines. Unless it fails, it
// tells each once. early is the result of Prefetch for the same onions, or nil. If every copy of an onion's
// table is lost, its outcome is Expired, which says only that the outcome can no longer be known.
func (r *Relay) Answer(ctx context.Context, end Ending, ids []onion.ID, early *Prefetched, tell func(Answers)) error {
	if end.Status == wire.Replied && end.Shards() == 0 {
		return errors.New("the outcome record names no shard")
	}
	if early == nil || early.round != end.Round || early.shardKey != end.shardKey || early.shards != end.Shards() {
		early = &Prefetched{lookups: divide(ids, end.shardKey, end.Shards())}
	}

	var g errgroup.Group
	for _, l := range early.lookups {
		g.Go(func() (err error) {
			answers := Answers{Indexes: l.indexes, end: end, places: l.places}
			if end.Status == wire.Replied && !end.empty {
				answers.found, err = r.find(ctx, end, l)
			}
			if errors.Is(err, errLost) {
				answers.end.Status = wire.Expired
				err = nil
			}
			if err == nil {
				tell(answers)
			}
			return err
		})
	}
	return g.Wait()
}

// prefetchGrace is how long after the commit a prefetch is still waited for. Its worker may
// have failed, and another may have stored the replies in its place.
const prefetchGrace = 300 * time.Millisecond

// find returns the prefetch's result if that comes in time, and otherwise asks the workers
// that hold the shard.
func (r *Relay) find(ctx context.Context, end Ending, l *lookup) ([]byte, error) {
	if l.prefetched != nil {
		select {
		case <-l.prefetched:
			if l.found != nil {
				return l.found, nil
			}
		case <-time.After(prefetchGrace):
		}
	}

	// A lookup may wait for many rounds, and a removed worker's successor may meanwhile become the only one that answers.
	sources := func() []netconf.ID { return record.Sources(r.net, end.Round, end.storedBy[l.shard]) }
	for {
		asked := sources()
		asking, cancel := context.WithCancel(ctx)
		go func() {
			for sleep.For(asking, r.net.Period/2) && slices.Equal(sources(), asked) {
			}
			cancel()
		}()
		found, err := r.askUnlessLost(asking, l.call(api.Lookup, end.Round).Each(asked))
		changed := asking.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !changed {
			return found, err
		}
	}
}

var errLost = errors.New("every copy of the reply table is lost")

// askUnlessLost returns the first answer to a lookup. A worker answers rpc.ErrGone once it has found that no worker has
// the table. That may be out of date, so the error is errLost only if each of the workers then says that it has no copy.
func (r *Relay) askUnlessLost(ctx context.Context, calls []rpc.Call) ([]byte, error) {
	mayHaveIt := func(err error) bool { return !errors.Is(err, rpc.ErrGone) && !errors.Is(err, rpc.ErrMissing) }
	for {
		found, err := r.client.First(ctx, rpc.Hedge{Calls: calls, Eager: true, Final: rpc.ErrGone})
		if !errors.Is(err, rpc.ErrGone) {
			return found, err
		}

		bodies, errs := r.client.BroadcastAll(ctx, calls)
		if k := slices.Index(errs, nil); k >= 0 {
			return bodies[k], nil
		}
		if !slices.ContainsFunc(errs, mayHaveIt) {
			return nil, errLost
		}
		if !sleep.For(ctx, time.Second) {
			return nil, ctx.Err()
		}
	}
}
