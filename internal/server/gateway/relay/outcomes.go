package relay

import (
	"context"
	"errors"
	"slices"
	"time"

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

// MaxLookup is the most IDs for one Lookup or Prefetch.
const MaxLookup = intake.MaxLookup

// An Ending is how a round ended for everyone. Status is Replied if it committed.
type Ending struct {
	Round  uint64
	Status wire.Status
	// Proof and Before are as in wire.Outcome. They are zero if no replica gave a proof in time.
	Proof  netconf.Signature
	Before uint64

	storedBy [][2]int
	shardKey record.ShardKey
	empty    bool // it committed with no onion, so no worker need be asked
}

// End waits for a round's outcome. The Status is Expired if the ledger no longer knows it: for a commit
// after its retention, for an abort after a day, or because it was lost with an earlier ledger.
func (r *Relay) End(ctx context.Context, round uint64) (Ending, error) {
	ended, err := replicaclient.Get(ctx, r.Client, record.Outcome, round)
	switch {
	case errors.Is(err, rpc.ErrGone):
		return r.Denial(ctx, round, wire.Expired), nil
	case err != nil:
		return Ending{}, err
	case !ended.Committed:
		return r.Denial(ctx, round, wire.Aborted), nil
	}
	return Ending{Round: round, Status: wire.Replied, storedBy: ended.ReplyReplicas, shardKey: ended.ShardKey, empty: ended.Empty}, nil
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

// ShardOf returns the shard in which to look for an onion that names one. It is always below max(Shards, 1). If
// the round has no shard of that name, it is one that does not have the ID either.
func (e Ending) ShardOf(named uint16, id onion.ID) int {
	shards := max(e.Shards(), 1)
	if named == onion.ShardByID && e.shardKey != (record.ShardKey{}) {
		return e.shardKey.ShardOf(id, shards)
	}
	return int(named) % shards
}

// Answers holds the outcomes of the onions of one Lookup.
type Answers struct {
	end   Ending
	shard int    // wire.AllShards if end decides for the whole round; the onions may then be of any shards
	found []byte // as intake.Lookup returns it; nil unless the round committed with onions
}

// Outcome sets dst to that of the k'th onion.
func (a *Answers) Outcome(k int, dst *wire.Outcome) {
	*dst = wire.Outcome{Round: a.end.Round, Status: a.end.Status, Proof: a.end.Proof, Before: a.end.Before}
	if a.end.Status != wire.Replied {
		return
	}
	if a.found == nil || a.found[k*intake.AnswerSize] != 1 {
		dst.Status = wire.NotIncluded
		return
	}
	dst.Reply = onion.Reply(a.found[k*intake.AnswerSize+1:])
}

func lookupCall(endpoint api.Endpoint[api.ShardArgs], round uint64, shard int, ids []onion.ID) rpc.Call {
	size := len(ids) * intake.AnswerSize
	// A call that is no longer waited for may still read its body, so that is a copy.
	call := endpoint.CallUpTo(size, api.ShardArgs{Round: round, Shard: shard}, slices.Clone(flatten(ids)))
	call.Check = func(found []byte) error {
		if len(found) != size {
			return errors.New("a lookup's answer is too short")
		}
		return nil
	}
	return call
}

// Prefetched is replies that were asked for before their round ended. Only Lookup can
// read them, and it needs the round's Ending, so no reply can leave before the commit.
type Prefetched struct {
	cancel   context.CancelFunc
	done     chan struct{}
	arriving chan struct{} // signalled by each part of the answer
	found    []byte        // nil if the call failed
}

// Prefetch starts to fetch up to MaxLookup replies from one shard, and returns at once. The workers answer
// as soon as they have synced them, so the transfer overlaps the slower shards and the commit. It may
// return nil.
func (r *Relay) Prefetch(ctx context.Context, round uint64, shard int, ids []onion.ID) *Prefetched {
	open := r.intake(round)
	if open.round != round || shard < 0 || shard >= open.Shards() {
		return nil
	}

	// The first worker makes the table and sends it to the second. Of two that are equally near, asking the second
	// keeps these transfers from competing with that one, which the commit waits for.
	pair := open.Logs[shard]
	workers := r.net.At(round).Nearest(r.self, record.Workers(pair[1].Worker, pair[0].Worker))

	ctx, cancel := context.WithCancel(ctx)
	p := &Prefetched{cancel: cancel, done: make(chan struct{}), arriving: make(chan struct{}, 1)}
	call := lookupCall(api.Prefetch, round, shard, ids)
	call.Arriving = func([]byte) {
		select {
		case p.arriving <- struct{}{}:
		default:
		}
	}
	go func() {
		defer close(p.done)
		p.found, _ = r.client.First(ctx, rpc.Hedge{Calls: call.Each(workers), Once: true})
	}()
	return p
}

// LogOmits reports whether a worker is known to have had no part in a shard's first intake log.
func (r *Relay) LogOmits(round uint64, shard, worker int) bool {
	open := r.intake(round)
	if open.round != round || shard >= open.Shards() {
		return false
	}
	pair := open.Logs[shard]
	return pair[0].Worker != worker && pair[1].Worker != worker
}

// Lookup waits for the outcomes of up to MaxLookup onions of one shard; see Ending.ShardOf. early is the result
// of Prefetch for the same arguments, or nil. If every copy of the shard's table is lost,
// the outcome is Expired, which says only that it can no longer be known.
func (r *Relay) Lookup(ctx context.Context, end Ending, shard int, ids []onion.ID, early *Prefetched) (Answers, error) {
	if end.Status != wire.Replied || end.empty {
		return Answers{end: end, shard: wire.AllShards}, nil
	}
	if shard < 0 || shard >= end.Shards() {
		return Answers{}, errors.New("the outcome record names no such shard")
	}
	if found := early.wait(); len(found) == len(ids)*intake.AnswerSize {
		return Answers{end, shard, found}, nil
	}

	found, err := r.find(ctx, end, shard, lookupCall(api.Lookup, end.Round, shard, ids))
	if errors.Is(err, errLost) {
		return Answers{end: Ending{Round: end.Round, Status: wire.Expired}, shard: shard}, nil
	}
	return Answers{end, shard, found}, err
}

// prefetchGrace is how long a silent prefetch is still waited for after the commit. Its worker may have failed, and another may
// have stored the replies in its place. One that is arriving is waited for, since a second fetch would share its link.
const prefetchGrace = 300 * time.Millisecond

// maxPrefetchWait bounds that, since the other holder may have a far better link.
const maxPrefetchWait = 5 * prefetchGrace

func (p *Prefetched) wait() []byte {
	if p == nil {
		return nil
	}
	defer p.cancel() // a lookup takes its place
	for limit := time.After(maxPrefetchWait); ; {
		select {
		case <-p.done:
			return p.found
		case <-p.arriving:
		case <-time.After(prefetchGrace):
			return nil
		case <-limit:
			return nil
		}
	}
}

// find asks the workers that hold a shard, the nearest first.
func (r *Relay) find(ctx context.Context, end Ending, shard int, call rpc.Call) ([]byte, error) {
	// A lookup may wait for many rounds, and a successor may meanwhile become the only one that answers.
	holders := func() []netconf.ID { return record.Holders(r.net, end.Round, end.storedBy[shard]) }
	sources := func() []rpc.Call { return call.Each(record.Sources(r.net, end.Round, end.storedBy[shard], r.Now())) }
	for {
		asked := holders()
		asking, cancel := context.WithCancel(ctx)
		go func() {
			for sleep.For(asking, r.net.Period/2) && slices.Equal(holders(), asked) {
			}
			cancel()
		}()
		found, err := r.askUnlessLost(asking, call.Each(r.net.Current().Nearest(r.self, asked)), sources)
		changed := asking.Err() != nil && ctx.Err() == nil
		cancel()
		if err == nil || !changed {
			return found, err
		}
	}
}

var errLost = errors.New("every copy of the reply table is lost")

// askUnlessLost returns the first answer to a lookup. A holder that lacks the table fetches it from any source, and answers
// rpc.ErrGone if none has it. That may be out of date, so the error is errLost only if each source then says that it has no copy.
func (r *Relay) askUnlessLost(ctx context.Context, holders []rpc.Call, sources func() []rpc.Call) ([]byte, error) {
	for {
		found, err := r.client.First(ctx, rpc.Hedge{Calls: holders, Eager: true, Final: rpc.ErrGone})
		if !errors.Is(err, rpc.ErrGone) {
			return found, err
		}

		bodies, errs := r.client.BroadcastAll(ctx, sources())
		if k := slices.Index(errs, nil); k >= 0 {
			return bodies[k], nil
		}
		if !slices.ContainsFunc(errs, api.MayHaveReplies) {
			return nil, errLost
		}
		if !sleep.For(ctx, time.Second) {
			return nil, ctx.Err()
		}
	}
}
