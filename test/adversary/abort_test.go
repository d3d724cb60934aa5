//go:build cluster

package adversary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A stage is the point at which the adversary makes a round abort.
type stage int

const (
	noOffer stage = iota
	noSignature
	shardMissing
	shardsDiffer // every worker that asks gets a batch of its own
	replyMissing
	finished
)

func (s stage) String() string {
	return [...]string{"no offer", "no signature", "a shard missing", "shards that differ", "a reply missing", "finished"}[s]
}

var stages = map[int][]stage{
	1: {noOffer, noSignature, replyMissing, finished},
	2: {noOffer, shardMissing, shardsDiffer, replyMissing, finished},
	3: {noOffer, shardMissing, shardsDiffer, finished},
}

// The adversary blocks everyone but two users, and makes a round abort at each stage.
// Any output must contain all of the noise, and afterwards no trace of the secret may
// remain.
func TestAbortAtEachStageThenSeizeTheDisks(t *testing.T) {
	eachHonest(t, func(t *testing.T, honest int) {
		b := newFixture(t, honest, 5*time.Second, 0)
		b.start()
		var last atomic.Uint64
		next := func() *round {
			for {
				was := last.Load()
				if n := max(was, b.Net.RoundAt(time.Now())) + 1; last.CompareAndSwap(was, n) {
					return b.round(n)
				}
			}
		}
		var wg sync.WaitGroup
		for _, s := range stages[honest] {
			wg.Go(func() { b.reach(s.String(), next, func(r *round) error { return r.dieAt(s) }) })
		}
		wg.Wait()
		if !t.Failed() {
			b.reach("a replica down", next, (*round).endWithoutAReplica)
		}
	})
}

// reach runs rounds until one gets as far as the attack. On a busy machine a short
// round may end sooner, which proves nothing. A broken promise fails the test in any
// round.
func (b *fixture) reach(what string, next func() *round, play func(*round) error) {
	for limit := time.Now().Add(4 * time.Minute); !b.t.Failed(); {
		r := next()
		err := play(r)
		if err == nil {
			return
		}
		if b.t.Logf("round %d ended before %q: %v", r.number, what, err); time.Now().After(limit) {
			b.t.Errorf("no round got as far as %q", what)
		}
	}
}

func (r *round) dieAt(s stage) error {
	secrets, err := r.findShares()
	if err != nil {
		return err
	}
	inputs, err := r.playUntil(s)
	<-r.ctx.Done()
	r.checkErased(secrets, r.Position(r.honest))
	r.checkGone()
	if r.honest == 1 && err == nil {
		if inputs == nil {
			inputs = []inputOnion{{sealed: random(onion.Size)}}
		}
		for _, o := range r.outcomes(inputs) {
			if s == finished && o.Status == wire.Aborted {
				return errors.New("it did not commit in time")
			} else if s != finished && o.Status != wire.Aborted {
				r.t.Errorf("with %v, a client was told %v", s, o.Status)
			}
		}
	}
	return err
}

func (r *round) playUntil(s stage) ([]inputOnion, error) {
	if s == noOffer {
		r.tell("output", func(question) []byte { return upstream.Output(nil) })
		return nil, r.checkSilent(s, r.forward())
	}
	if err := r.agree(r.anyKey); err != nil {
		return nil, err
	}
	if s == noSignature {
		return nil, r.checkSilent(s, r.forward())
	}
	r.tell("signature", r.sign(r.keys))
	alice, bob := r.couple()
	inputs := []inputOnion{r.wrap(r.route, alice, bob), r.wrap(r.route, bob, alice)}
	batch := r.deal(inputs)
	switch s {
	case shardMissing:
		return inputs, r.withhold(s, "output", outputs(batch), r.forward())
	case shardsDiffer:
		return inputs, r.equivocate(batch)
	}
	if err := r.feed(batch); err != nil {
		return nil, err
	}
	out, err := r.take(r.forward())
	if err != nil {
		return nil, err
	}
	if r.honest < onion.Positions {
		v := r.peel(out)
		if r.count(v); s == replyMissing {
			return inputs, r.withhold(s, "reply", pieces(r.replies(v)), r.back())
		}
		r.tell("reply", pieces(r.replies(v)))
		if r.honest == 1 { // its tables are served only until it commits
			return inputs, nil
		}
		if out, err = r.take(r.back()); err != nil {
			return nil, err
		}
	}
	r.checkReplies(inputs, out)
	return inputs, nil
}

// checkSilent asks for every piece until the cutoff, and requires that none is served.
func (r *round) checkSilent(s stage, e exit) error {
	if !sleep.For(r.ctx, time.Until(r.Net.Start(r.number))) {
		return r.ctx.Err()
	}
	if n := r.askAll(r.ctx, e, r.all(netconf.Worker)); n > 0 {
		r.t.Errorf("with %v, %d %s pieces left the position", s, n, e.route)
	}
	return nil
}

// withhold supplies every shard but the last. Any output would then lack that shard's
// noise, and any reply would show who was answered from the other shards.
func (r *round) withhold(s stage, route string, all responder, e exit) error {
	var taken [shards - 1]atomic.Bool
	r.tell(route, func(q question) []byte {
		if q.shard() == len(taken) {
			return nil
		}
		taken[q.shard()].Store(true)
		return all(q)
	})
	err := r.checkSilent(s, e)
	for i := range taken {
		if !taken[i].Load() {
			return errors.New("a shard was never asked for")
		}
	}
	return err
}

// equivocate answers each call for a shard with one more unrelated onion in it, before
// any record is logged. At most one version of each piece may leave the position.
func (r *round) equivocate(batch [][]byte) error {
	var versions atomic.Int64
	r.tell("output", func(q question) []byte {
		versions.Add(1)
		unrelated, _ := r.couple()
		extra := upstream.Draw(q.shard(), shards, func() []byte { return r.wrap(r.route, unrelated, nil).sealed })
		onions := slices.Collect(slices.Chunk(batch[q.shard()], len(extra)))
		return upstream.Output(slices.Concat(upstream.Sort(append(onions, extra))...))
	})
	sleep.For(r.ctx, time.Until(r.Net.Start(r.number)))
	var wg sync.WaitGroup
	for _, e := range []exit{r.forward(), r.back()} { // asking for replies makes a backup worker fetch the shard
		wg.Go(func() { r.askAll(r.ctx, e, r.all(netconf.Worker)) })
	}
	if wg.Wait(); versions.Load() <= shards {
		return errors.New("no shard was asked for twice")
	}
	return nil
}

// checkGone checks that an ended round's secret and pieces are served to nobody.
func (r *round) checkGone() {
	ctx, cancel := context.WithTimeout(r.t.Context(), erasureLimit)
	defer cancel()
	gone := func(client *rpc.Client, call rpc.Call) {
		var err error
		if !poll(ctx, 200*time.Millisecond, func() bool {
			_, err = client.Do(ctx, call)
			return errors.Is(err, rpc.ErrGone)
		}) {
			r.t.Errorf("%v still has %s after the cutoff: %v", call.To, call.Path, err)
		}
	}
	for _, id := range r.all(netconf.Replica) {
		gone(r.insider(netconf.Worker), rpc.Call{To: id, Path: fmt.Sprint("/secret/", r.number), Limit: limit})
	}
	for _, id := range r.all(netconf.Worker) {
		gone(r.insider(netconf.Worker), rpc.Call{To: id, Path: r.path("cell", id.Index) + "/0", Limit: limit})
	}
}
