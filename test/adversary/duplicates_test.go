//go:build cluster

package adversary

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/proxy/tap"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// openRound starts the honest position, and returns a round whose keys are signed.
func (b *fixture) openRound() *round {
	b.start()
	r := b.round(b.Net.RoundAt(time.Now().Add(10 * time.Second)))
	b.must(r.agree(r.anyKey))
	r.tell("signature", r.sign(r.keys))
	return r
}

// workersLogged reports whether an honest worker has logged the given text.
func (b *fixture) workersLogged(text string) bool {
	return slices.ContainsFunc(b.all(netconf.Worker), func(id netconf.ID) bool {
		log, _ := os.ReadFile(b.Node(id).Log())
		return bytes.Contains(log, []byte(text))
	})
}

// The adversary tries to put Alice's onion in every shard. Her bucket would then
// take longer to gather than its public length predicts, which shows where she went.
func TestDuplicatesAcrossShardsAreRefused(t *testing.T) {
	eachHonest(t, func(t *testing.T, honest int) {
		b := newFixture(t, honest, 150*time.Second, 25*time.Second)
		b.holdCommit()
		r := b.openRound()
		alice, bob := r.couple()
		if honest == 1 {
			r.copyIntoOtherShards(alice, bob)
			return
		}

		hers := r.wrap(r.route, alice, bob).sealed
		b.must(r.feed(slices.Repeat([][]byte{hers}, shards)))
		ctx, cancel := context.WithCancel(r.ctx)
		var wg sync.WaitGroup
		wg.Go(func() {
			defer cancel()
			if poll(ctx, 50*time.Millisecond, func() bool { return b.workersLogged(mix.ErrUnsorted.Error()) }) {
				sleep.For(ctx, grace)
			}
		})
		if n := r.askAll(ctx, b.forward(), b.all(netconf.Worker)); n > 0 {
			t.Errorf("%d pieces were made from an input with her onion in every shard", n)
		}
		cancel()
		wg.Wait()
		if !b.workersLogged(mix.ErrUnsorted.Error()) {
			t.Error("no worker said why it refused the input")
		}
	})
}

// copyIntoOtherShards plays a gateway, which can append any onion to any shard. Alice's is in all of them, and
// Carol's in all but its own. No copy may open, so Carol must be missing from the output, and none may take Alice's reply.
func (r *round) copyIntoOtherShards(alice, bob *user) {
	carol, _ := r.couple()
	inputs := []inputOnion{r.wrap(r.route, alice, bob), r.wrap(r.route, bob, alice)}
	for _, original := range []inputOnion{inputs[0], r.wrap(r.route, carol, nil)} {
		for step := uint16(1); step < shards; step++ {
			inputs = append(inputs, inputOnion{sealed: original.sealed, shard: (original.shard + step) % shards, keys: original.keys})
		}
	}

	r.must(r.learnSecret())
	r.must(r.feed(r.deal(inputs)))
	output, err := r.take(r.forward())
	r.must(err)
	v := r.peel(output)
	r.count(v)

	r.tell("reply", pieces(r.replies(v)))
	tables, err := r.take(r.back())
	r.must(err)
	r.checkReplies(inputs, tables)
}

// A corrupt position 1 reads position 2's output, and so knows which of its own
// onions share a bucket. It then keeps the input record from the workers, and offers
// them two other shards: one that overflows a cell and one that does not. If the two
// could be told apart, adding Alice to a cell that is just full would find her bucket.
func TestAnUnloggedInputGivesNoSecondLookAtTheShuffle(t *testing.T) {
	t.Parallel()
	const honest, perShard = 2, 400
	b := newFixture(t, honest, 150*time.Second, 25*time.Second)
	var cutOff atomic.Bool
	b.must(tap.Between(t.Context(), b.Cluster, b.all(netconf.Worker), b.all(netconf.Replica), func(a tap.Answer) ([]byte, error) {
		if cutOff.Load() && strings.HasPrefix(a.Path, "/input/") {
			return nil, errors.New("held")
		}
		return a.Body, nil
	}))
	r := b.openRound()

	var inputs []inputOnion
	for range 2 * perShard * shards {
		inputs = append(inputs, r.wrap(r.route, &user{inner: random(onion.SizeAt(honest + 1))}, nil))
	}
	b.must(r.feed(r.deal(inputs)))
	output, err := r.take(b.forward())
	b.must(err)

	// Shard 0 is rewrapped from one bucket, and shard 1 evenly from all.
	var offers [2][][]byte
	for k := range perShard {
		for i, bucket := range []int{0, k % shards} {
			inner := output[bucket][mix.OutputHeaderSize+k*onion.SizeAt(honest+1):][:onion.SizeAt(honest+1)]
			offers[i] = append(offers[i], upstream.Draw(i, shards, func() []byte { return r.wrap(r.route, &user{inner: inner}, nil).sealed }))
		}
	}
	if room := mix.NewShape(honest, r.keys, b.Net.Newest().Distribution).Slots(perShard); room >= perShard {
		t.Fatalf("a cell has room for %d onions, so shard 0 would not overflow", room)
	}
	var taken [len(offers)]atomic.Bool
	r.tell("output", func(q question) []byte {
		if q.shard() >= len(offers) {
			return nil
		}
		taken[q.shard()].Store(true)
		return upstream.Output(slices.Concat(upstream.Sort(offers[q.shard()])...))
	})
	cutOff.Store(true)
	b.restart(b.all(netconf.Worker))
	if !poll(r.ctx, 50*time.Millisecond, func() bool { return taken[0].Load() && taken[1].Load() }) {
		t.Fatal("the workers never fetched the offers")
	}

	// The adversary sees every link, so it would see a cell or a refusal leave.
	observe := func(shard int) error {
		ctx, cancel := context.WithTimeout(r.ctx, grace)
		defer cancel()
		call := rpc.Call{To: b.all(netconf.Worker)[shard], Path: r.path("cell", shard) + "/0", Limit: limit}
		_, err := b.insider(netconf.Worker).Do(ctx, call)
		return err
	}
	for shard := range offers {
		if err := observe(shard); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("without the input record, the worker of shard %d did not wait: %v", shard, err)
		}
	}
	cutOff.Store(false)
	for shard := range offers {
		var err error
		poll(r.ctx, 0, func() bool {
			err = observe(shard)
			return !errors.Is(err, context.DeadlineExceeded)
		})
		if !errors.Is(err, rpc.ErrUnavailable) {
			t.Errorf("with the input record, the worker of shard %d did not refuse: %v", shard, err)
		}
	}
	if b.workersLogged(mix.ErrOverflow.Error()) {
		t.Error("a worker's log says that a cell overflowed")
	}
}
