//go:build cluster

package adversary

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// grace is how long a position is given to act on a false answer.
const grace = 3 * time.Second

// One round is subjected to every attack in turn. The period is long, so that a busy
// machine has time for the restarts, and the first deadline is soon.
func TestOneRoundUnderEveryAttack(t *testing.T) {
	eachHonest(t, func(t *testing.T, honest int) {
		b := newFixture(t, honest, 150*time.Second, 20*time.Second)
		commit := b.holdCommit()
		b.start()
		r := b.round(b.Net.RoundAt(time.Now().Add(10 * time.Second)))
		b.askEarly(r.number)
		badKeysRefused := b.round(r.number + 1).offerBadKeys()

		b.must(r.learnSecret())
		b.must(r.agree(r.anyKey))
		r.signAnotherSetFirst()
		inputs := r.copies()
		batch := r.deal(inputs)
		b.must(r.feed(batch))
		r.checkOneSetSigned()
		out, err := r.take(b.forward())
		b.must(err)
		var v view
		if honest < onion.Positions {
			v = r.peel(out)
			r.count(v)
		}
		b.checkAccess(r.number)
		b.must(badKeysRefused())

		withoutBob := slices.Clone(batch)
		withoutBob[0] = bytes.Replace(batch[0], inputs[0].sealed, nil, 1)
		r.resend("output", outputs(batch), outputs(withoutBob), b.forward())
		r.checkOneSetSigned()
		if honest < onion.Positions {
			out = r.changeReplies(r.replies(v))
		}
		r.checkReplies(inputs, out)
		if honest == 1 {
			commit()
			r.checkCommitted(inputs[:2], out)
		}
	})
}

// copies is a batch from which everyone but Bob and Alice is blocked, and in
// which Alice's onion is copied in every way. Bob's comes first, and after position
// 1 it belongs in shard 0.
func (r *round) copies() []inputOnion {
	alice, bob := r.couple()
	original := r.wrap(r.route, alice, bob)
	bobs := r.wrap(r.route, bob, alice)
	for r.honest > 1 && upstream.ShardOf(bobs.sealed, shards) != 0 {
		bobs = r.wrap(r.route, bob, alice)
	}
	inputs := append([]inputOnion{bobs}, slices.Repeat([]inputOnion{original}, 3000)...)
	for range 300 { // only her own client could rewrap it, since that needs the layer's plaintext
		inputs = append(inputs, r.wrap(r.route, alice, bob))
	}
	// X25519 gives the same shared secret for each of these ephemeral keys.
	for _, key := range reencodings(onion.PublicKey(original.sealed)) {
		p := inputOnion{sealed: slices.Concat(key[:], original.sealed[onion.KeySize:]), shard: original.shard, keys: original.keys}
		inputs = append(inputs, slices.Repeat([]inputOnion{p}, shards)...)
	}
	for _, key := range smallOrder() {
		inputs = append(inputs, inputOnion{sealed: slices.Concat(key[:], original.sealed[onion.KeySize:]), shard: original.shard, keys: original.keys})
	}
	for k := range original.sealed {
		p := inputOnion{sealed: bytes.Clone(original.sealed), shard: original.shard, keys: original.keys}
		p.sealed[k] ^= 1
		inputs = append(inputs, p)
	}
	// An onion made under another key set, or replayed from another round, must not come
	// out in a form that the later positions can tell from the noise.
	otherRound := r.keys
	otherRound.Round++
	for _, set := range []onion.KeySet{r.otherSet(), otherRound} {
		victim, _ := r.couple()
		inputs = append(inputs, r.wrap(nt.Must(onion.NewRoute(set)), victim, nil))
	}
	return inputs
}

// changeReplies tries to obtain a second version of the round's replies, and returns
// the first.
func (r *round) changeReplies(replies [][]byte) [][]byte {
	r.tell("reply", pieces(replies))
	back, err := r.take(r.back())
	r.must(err)
	// All are marked, since a mark on a reply to noise would never come back.
	marked := make([][]byte, shards)
	for j := range marked {
		marked[j] = bytes.Clone(replies[j])
		for reply := range slices.Chunk(marked[j], onion.ReplySizeAt(r.honest+1)) {
			reply[0] ^= 1
		}
	}
	r.resend("reply", pieces(replies), pieces(marked), r.back())
	return back
}

// resend offers changed shards after pieces made from the first version have left. It
// offers them to the backups of a dead worker, and then to the whole position after a
// restart. Given the first version again, the position must replay its pieces. That
// shows that it refused the change, and was not simply broken.
func (r *round) resend(route string, first, changed responder, e exit) {
	workers := r.all(netconf.Worker)
	var taken atomic.Bool
	r.tell(route, func(q question) []byte {
		taken.CompareAndSwap(false, q.shard() == 0)
		return changed(q)
	})
	r.Node(workers[0]).Kill()
	r.provoke(&taken, e, workers[1:])

	cluster.Kill(r.Position(r.honest)...)
	taken.Store(false)
	r.restart(r.all(netconf.Replica), workers)
	r.provoke(&taken, e, workers)

	r.tell(route, first)
	r.restart(workers) // one that took the changed shard has left the round
	if r.askAll(r.ctx, e, workers) < shards*len(workers) {
		r.t.Fatalf("the position did not replay its %s pieces", e.route)
	}
}

// provoke keeps asking the workers for pieces until they have had time to act on a
// changed shard 0, or have all answered without it.
func (r *round) provoke(taken *atomic.Bool, e exit, workers []netconf.ID) {
	ctx, cancel := context.WithCancel(r.ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		if poll(ctx, 50*time.Millisecond, taken.Load) && sleep.For(ctx, grace) {
			cancel()
		}
	})
	r.askAll(ctx, e, workers)
	cancel()
	wg.Wait()
	if r.honest == 1 {
		r.appendLate(workers)
	}
	if r.ctx.Err() != nil {
		r.t.Fatal("the round ended before the changed shard was taken")
	}
}

// appendLate is the only way to change position 1's batch from outside.
func (r *round) appendLate(workers []netconf.ID) {
	late, _ := r.couple()
	sealed := r.wrap(r.route, late, nil).sealed
	for i := range shards * netconf.LogsPerShard {
		for _, id := range workers {
			call := rpc.Call{To: id, Path: r.path("append", i), Body: sealed, Limit: limit}
			if _, err := r.as(1, netconf.Gateway).Do(r.ctx, call); err == nil {
				r.t.Errorf("%v accepted an onion for log %d after output had left", id, i)
			}
		}
	}
}

// holdCommit keeps position 1's replicas from learning that the replies are stored, as
// a network attacker can. The round stays open until commit is called.
func (b *fixture) holdCommit() (commit func()) {
	var released atomic.Bool
	if b.honest == 1 {
		b.must(tap.Between(b.t.Context(), b.Cluster, b.all(netconf.Replica), b.all(netconf.Worker), func(a tap.Answer) ([]byte, error) {
			if strings.HasPrefix(a.Path, "/keep/") && !released.Load() {
				return nil, errors.New("held")
			}
			return a.Body, nil
		}))
	}
	return func() { released.Store(true) }
}

// outcomes returns what position 1's gateways tell the onions' senders.
func (r *round) outcomes(inputs []inputOnion) []wire.Outcome {
	ctx, cancel := context.WithDeadline(r.t.Context(), r.Net.Cutoff(r.number).Add(time.Minute))
	defer cancel()
	gateway := relay.New(r.Net, r.all(netconf.Gateway)[0], r.as(1, netconf.Gateway))
	end, err := gateway.End(ctx, r.number)

	got := make([]wire.Outcome, len(inputs))
	for k := 0; k < len(inputs) && err == nil; k++ {
		var answers relay.Answers
		answers, err = gateway.Lookup(ctx, end, int(inputs[k].shard), []onion.ID{inputs[k].id()}, nil)
		answers.Outcome(0, &got[k])
	}
	if err != nil {
		r.t.Errorf("round %d has no outcome: %v", r.number, err)
	}
	return got
}

// checkCommitted checks that clients get the first replies, and that position 1 erases
// the round once it has committed, without waiting for the cutoff.
func (r *round) checkCommitted(inputs []inputOnion, back [][]byte) {
	for k, o := range r.outcomes(inputs) {
		if o.Status != wire.Replied || !bytes.Equal(o.Reply[:], r.replyTo(inputs[k], back)) {
			r.t.Errorf("client %d was told %v, or got another reply than the first", k, o.Status)
		}
	}
	r.checkErased(r.secrets(), r.Position(1))
}
