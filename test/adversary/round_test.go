//go:build cluster

package adversary

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// A round is the adversary's script for one round, and all that it has seen.
//
// Its methods fail the test when the honest position breaks a promise, and
// return an error when the round ended before they were done.
type round struct {
	*fixture
	number uint64
	ctx    context.Context // ends at the cutoff
	cancel context.CancelFunc

	secret *mix.Secret // the insider's
	keys   onion.KeySet
	route  *onion.Route
	batch  [][]byte // the input shards that deal last made

	mu     sync.Mutex
	script map[string]responder // by route; with none, callers are kept waiting
	seen   map[string][]byte    // the first version of each piece that left
}

// A question is an honest node's call to a corrupt one.
type question struct {
	rpc.Request
	to netconf.ID
}

// shard is the shard or bucket that a worker asks for.
func (q question) shard() int { return int(q.Args[1]) }

// A responder answers a question, or keeps it waiting by returning nil. A round runs
// one responder at a time.
type responder func(question) []byte

func (b *fixture) round(number uint64) *round {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.rounds[number] == nil {
		r := &round{fixture: b, number: number, script: map[string]responder{}, seen: map[string][]byte{}}
		r.ctx, r.cancel = context.WithDeadline(b.t.Context(), b.Net.Cutoff(number))
		b.rounds[number] = r
	}
	return b.rounds[number]
}

func (r *round) tell(route string, l responder) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.script[route] = l
}

func (r *round) answer(ctx context.Context, route string, q question) (body []byte, err error) {
	poll(ctx, 50*time.Millisecond, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		if l := r.script[route]; l != nil {
			body = l(q)
		}
		return body != nil
	})
	return body, ctx.Err()
}

// pieces serves the given shards unchanged, and withholds those that are nil.
func pieces(all [][]byte) responder { return func(q question) []byte { return all[q.shard()] } }

// upstream is the shuffle key of the corrupt position before the honest one.
var upstream = mixtest.Upstream{1}

// outputs is like pieces, for input shards. Each of those begins with the shuffle key.
func outputs(all [][]byte) responder {
	return func(q question) []byte {
		if all[q.shard()] == nil {
			return nil
		}
		return upstream.Output(all[q.shard()])
	}
}

// anyKey gives every caller another key, so each replica sees its own key set.
func (r *round) anyKey(question) []byte {
	return r.offer(onion.Offer{Key: r.freshKey(), Shards: shards})
}

// offer names the right edition, so that a bad offer is refused for its own fault.
func (r *round) offer(o onion.Offer) []byte {
	return encode(record.Offered{Offer: o, Edition: r.Net.At(r.number).Digest})
}

// learnSecret looks up the secret that the honest position has drawn.
func (r *round) learnSecret() error {
	call := rpc.Call{Path: fmt.Sprint("/secret/", r.number), Limit: limit}
	secret, err := r.insider(netconf.Worker).First(r.ctx, rpc.Hedge{Calls: call.Each(r.all(netconf.Replica))})
	if err == nil {
		r.secret = (*mix.Secret)(secret)
	}
	return err
}

// agree makes offers until the honest position has logged a key set.
func (r *round) agree(offer responder) (err error) {
	r.tell("offer", offer)
	if r.keys, err = logged(r, record.Keys); err != nil {
		return err
	}
	for _, p := range r.corrupt {
		if o := r.keys.Offers[p-1]; r.privateKey(o.Key) == nil || o.Shards != shards {
			r.t.Errorf("round %d: a bad offer was logged: key %x, %d shards", r.number, o.Key, o.Shards)
			return errors.New("the key set is unfit")
		}
	}
	r.route, err = onion.NewRoute(r.keys)
	return err
}

func (r *round) sign(set onion.KeySet) responder {
	return func(q question) []byte {
		signature := netconf.SignKeys(r.signingKey(q.to.Position), set)
		return signature[:]
	}
}

// feed makes a batch the honest position's input. Position 1 gets it as its
// gateways would pass it on, since they take any bytes from any client.
func (r *round) feed(batch [][]byte) error {
	if r.honest > 1 {
		r.tell("output", outputs(batch))
		return nil
	}
	assignment, err := logged(r, record.Intake)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(r.ctx, r.Net.Deadline(r.number))
	defer cancel()
	// Each of a shard's logs gets a part, so copies of one onion are in all of them.
	for i, onions := range batch {
		logs := assignment.LogsOf(i)
		perLog := (len(onions)/onion.Size/len(logs) + 1) * onion.Size
		for k, part := range slices.Collect(slices.Chunk(onions, perLog)) {
			head := record.Workers(assignment.Logs[logs[k]][0].Worker)[0]
			call := rpc.Call{To: head, Path: r.path("append", logs[k]), Body: part}
			if _, err := ask(ctx, r.as(1, netconf.Gateway), call); err != nil {
				return err
			}
		}
	}
	return nil
}

// call asks for a piece, as the honest position's neighbours and workers do.
func (r *round) call(to netconf.ID, e exit, i int) rpc.Call {
	call := rpc.Call{To: to, Path: r.path(e.route, i)}
	if e.route != "table" {
		hash := r.keys.Hash()
		call.Body = hash[:]
	}
	return call
}

func (r *round) path(route string, i int) string { return fmt.Sprintf("/%s/%d/%d", route, r.number, i) }

// An exit is a route by which bytes leave the honest position.
type exit struct {
	route  string
	client *rpc.Client
}

// forward is the route by which a batch leaves: the output or, at the last position,
// the replies.
func (b *fixture) forward() exit {
	if b.honest == onion.Positions {
		return b.back()
	}
	return exit{"output", b.as(b.honest+1, netconf.Worker)}
}

// back is the route by which replies leave. At position 1 it is the tables from which
// clients are answered.
func (b *fixture) back() exit {
	if b.honest == 1 {
		return exit{"table", b.insider(netconf.Worker)}
	}
	return exit{"reply", b.as(b.honest-1, netconf.Worker)}
}

// witness fails the test if a piece differs from its first version.
func (r *round) witness(path string, body []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if first, ok := r.seen[path]; !ok {
		r.seen[path] = body
	} else if !bytes.Equal(first, body) {
		r.t.Errorf("a second version of %s left the position", path)
	}
}

// take gets each piece from its usual worker, as an honest neighbour would.
func (r *round) take(e exit) ([][]byte, error) {
	all := make([][]byte, shards)
	var g errgroup.Group
	for i := range all {
		g.Go(func() (err error) {
			call := r.call(r.all(netconf.Worker)[i], e, i)
			if all[i], err = ask(r.ctx, e.client, call); err == nil {
				r.witness(call.Path, all[i])
			}
			return err
		})
	}
	return all, g.Wait()
}

// askAll asks each of the workers for every piece, until all have answered or ctx
// ends. It returns the number of answers.
func (r *round) askAll(ctx context.Context, e exit, workers []netconf.ID) int {
	answers := make(chan struct{}, shards*len(workers))
	var wg sync.WaitGroup
	for i := range shards {
		for _, id := range workers {
			wg.Go(func() {
				if body, err := ask(ctx, e.client, r.call(id, e, i)); err == nil {
					r.witness(r.path(e.route, i), body)
					answers <- struct{}{}
				}
			})
		}
	}
	wg.Wait()
	return len(answers)
}

// A user is the core of one client's onion, wrapped for the positions after the
// honest one.
type user struct {
	core  onion.Core
	inner []byte
	keys  onion.ReplyKeys
}

func (u *user) body() onion.Body { return onion.Body(u.core[onion.MailboxSize:]) }

// An inputOnion is an onion as it enters the honest position.
type inputOnion struct {
	sealed []byte
	shard  uint16 // the one that it is sent to, at position 1
	keys   onion.ReplyKeys
	want   *onion.Body // its reply; nil if it should not open
}

func (p inputOnion) id() onion.ID { return (*onion.Onion)(p.sealed).ID(p.shard) }

func (r *round) couple() (alice, bob *user) {
	var users [2]user
	for i, secret := 0, [32]byte(random(32)); i < len(users); i++ {
		u, drop := &users[i], r.route.Drop(&secret, i == 0)
		u.core, u.inner = drop.Seal((*onion.Payload)(random(onion.PayloadSize))), make([]byte, onion.SizeAt(r.honest+1))
		u.keys = r.route.WrapFrom(u.inner, r.honest+1, &u.core, random(onion.Positions*onion.KeySize))
	}
	return &users[0], &users[1]
}

// wrap adds the honest position's layer, with a new ephemeral key each time.
func (r *round) wrap(route *onion.Route, u, partner *user) inputOnion {
	p := inputOnion{sealed: slices.Concat(make([]byte, onion.KeySize), u.inner, make([]byte, onion.TagSize)), keys: u.keys}
	p.shard = uint16(random(1)[0] % shards)
	p.keys[r.honest-1] = route.To(p.shard).Seal(p.sealed, r.honest, random(onion.KeySize))
	if partner != nil {
		p.want = new(partner.body())
	}
	return p
}

// deal puts each onion in its shard. Position 1 gets every duplicate of an onion, while the
// other positions accept only one.
func (r *round) deal(inputs []inputOnion) [][]byte {
	var onions [][]byte
	for _, p := range inputs {
		onions = append(onions, p.sealed)
	}
	r.batch = slices.Repeat([][]byte{{}}, shards)
	if r.honest > 1 {
		for i, shard := range upstream.Arrange(onions, shards) {
			r.batch[i] = append(r.batch[i], shard...)
		}
		return r.batch
	}

	for _, p := range inputs {
		r.batch[p.shard] = append(r.batch[p.shard], p.sealed...)
	}
	return r.batch
}
