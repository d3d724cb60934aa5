package gateway

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	mathrand "math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/keyring/keyringtest"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A bench is a gateway whose steps the test takes by hand. Its position never answers.
type bench struct {
	*Gateway
	Socket
	in     *inbox
	issuer *ticket.Issuer
	stop   func()
	sent   int
	last   []byte
}

func (b *bench) WriteBatch(datagrams []Datagram) {
	b.sent += len(datagrams)
	b.last = append(b.last[:0], datagrams[len(datagrams)-1].Data...)
}

func newBench(ctx context.Context) *bench {
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Genesis = time.Now()
		d.Period = 30 * time.Second
		d.Capacity = 10_000_000
	})
	silent := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return nil })
	self := netconf.ID{Position: 1, Role: netconf.Gateway}
	ctx, cancel := context.WithCancel(ctx)

	b := new(bench)
	b.Gateway = newGateway(ctx, Config{Net: n, Self: self, Relay: relay.New(n, self, rpc.NewClient(silent)), Sockets: []Socket{b}, Log: slog.New(slog.DiscardHandler)})
	b.keys.Update([]api.TicketKey{keyringtest.Key(n, founders, 1, 1)}, n.Enforced(1))
	b.announced.Store(&announcements{1: {round: 1}, 2: {round: 2}})
	b.in = newInbox(b.Gateway)
	b.issuer = b.keys.Newest().Issuer(rand.Reader)
	b.stop = func() {
		cancel()
		b.tasks.Wait()
	}
	return b
}

func withBench(t *testing.T, test func(*bench)) {
	bubble.Test(t, func(t *testing.T) {
		b := newBench(t.Context())
		defer time.Sleep(time.Minute) // hedged calls that lost are still finishing
		defer b.stop()
		test(b)
	})
}

// datagram returns a request of a new client, for a random onion.
func (b *bench) datagram(r wire.Request) (Datagram, wire.Exchange) {
	r.Onion = new(onion.Onion)
	rand.Read(r.Onion[:])
	rand.Read(r.ID[:])
	return b.datagramOf(r)
}

func (b *bench) datagramOf(r wire.Request) (Datagram, wire.Exchange) {
	var c [1]ticket.Credential
	b.issuer.Issue(c[:], []ticket.State{{Serial: ticket.Serial(mathrand.Uint64()), Prefix: ticket.Prefix(mathrand.Uint32()), Handshake: 1}})

	sealer := wire.Sealer{Random: rand.Reader}
	x := wire.Exchange{Key: c[0].Key, Nonce: sealer.NewNonce()}
	message := sealer.Request(make([]byte, wire.LongDatagram4), &x, &c[0].Ticket, &r)
	sealer.Flush()
	from := netip.MustParseAddrPort("192.0.2.1:1")
	return Datagram{Peer: from, Data: wire.Pad(message, from.Addr())}, x
}

func (b *bench) datagrams(n int, kind wire.Kind) (all []Datagram) {
	for range n {
		d, _ := b.datagram(wire.Request{Kind: kind, Round: 1})
		all = append(all, d)
	}
	return all
}

// serve takes clients through round 1: their uploads, as many hedged claims, the Answers and both Outcomes.
func (b *bench) serve(requests []Datagram) {
	for some := range slices.Chunk(requests, batchSize) {
		b.handleDatagrams(b.in, some)
	}
	r := b.round(1)
	var uploads batch
	for k := range int32(len(requests) / 2) {
		uploads.chains = append(uploads.chains, r.packed+k)
	}
	r.advance(&uploads, accepted, wire.Accepted)
	for _, p := range r.pack(r.table, nil) {
		b.sendMany(firstCopy, p.rows, func(out *outbox, k int) { out.outcome(&p.rows[k].requester, &wire.Outcome{Status: wire.Replied}) })
	}
}

// What is allocated belongs to a batch, a parcel or a chunk, of which each serves hundreds of clients.
func TestRequestsAllocateNothing(t *testing.T) {
	const clients = 4096
	if bubble.Racing {
		t.Skip("the race detector makes sync.Pool drop buffers at random")
	}
	withBench(t, func(b *bench) {
		requests := slices.Concat(b.datagrams(clients, wire.Upload), b.datagrams(clients, wire.Claim))
		others := b.datagrams(clients, wire.Keys)
		for k := range others[:clients/2] {
			others[k].Data = wire.KeyQuery{}.Append(nil)
		}

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		b.serve(requests)
		for some := range slices.Chunk(others, batchSize) {
			b.handleDatagrams(b.in, some)
		}
		runtime.ReadMemStats(&after)
		if n := after.Mallocs - before.Mallocs; n > clients/2 || b.sent != 4*clients {
			t.Errorf("%d requests cost %d allocations, and got %d responses", 3*clients, n, b.sent)
		}
	})
}

// BenchmarkClient is all that a datagram client costs in a round, but for system calls and calls to workers.
func BenchmarkClient(b *testing.B) {
	const clients = 1 << 15
	for done := 0; done < b.N; done += clients {
		b.StopTimer()
		g := newBench(b.Context())
		n := min(clients, b.N-done)
		requests := slices.Concat(g.datagrams(n, wire.Upload), g.datagrams(n, wire.Claim))
		clear(g.budget.fullAt)
		b.StartTimer()
		g.serve(requests)
		b.StopTimer()
		g.stop()
	}
}

// A gateway reads an upload just before the deadline, and next runs after it. A TLS client that was
// told to go elsewhere would give up the connection on which it must claim the outcome.
func TestAStopAcrossTheDeadlineSendsNoClientElsewhere(t *testing.T) {
	for _, stop := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		for _, readsClockFirst := range []bool{false, true} {
			withBench(t, func(b *bench) {
				time.Sleep(time.Until(b.Net.Deadline(1).Add(-time.Millisecond)))
				d, x := b.datagram(wire.Request{Kind: wire.Upload, Round: 1})
				b.in.begin()
				time.Sleep(stop)
				if !readsClockFirst {
					b.in.begin()
				}
				b.in.add(d.Data[:wire.LongSize], peerOf(&d), 0, nil, false)
				b.in.run()

				a, _ := x.OpenAnswer(b.last)
				if admitted := b.admitted.Load() == 1; admitted != readsClockFirst || admitted == (a.Status == wire.OtherRound) {
					t.Errorf("after a stop of %v, the upload got %v, and was admitted: %v", stop, a.Status, admitted)
				}
			})
		}
	}
}

// After a long stall, every client claims its reply while the gateway fetches the list of commits. The list
// may arrive in the middle of a claim: after the gateway has found the round old, and before it answers.
func TestAListOfCommitsThatArrivesDuringAClaimExpiresNoReply(t *testing.T) {
	withBench(t, func(b *bench) {
		time.Sleep(time.Until(b.Net.Deadline(40)))
		if !b.isCold(1, time.Now()) {
			t.Fatal("without a list, the round does not count as old")
		}

		b.committed.Store(&record.Commits{From: 1, Below: 40, Rounds: []uint64{1}})
		b.in.handleColdClaim(&request{Request: wire.Request{Kind: wire.Claim, Round: 1}})
		if queued := b.cold.claims.takeOldest(sparse, 1); b.in.out.n > 0 || len(queued) == 0 {
			t.Error("the claim for a reply that is kept was not looked up")
		}
	})
}

func TestMemoryIsErasedBeforeItIsUsedAgain(t *testing.T) {
	p := pile[onion.Onion]{from: new(chunks[onion.Onion])}
	full := onion.Onion(bytes.Repeat([]byte{1}, onion.Size))
	for range 2*chunkLen + 3 {
		p.add(&full)
	}
	used := p.chunks
	batch := p.from.get()

	p.release()
	p.from.put(append(batch[:0], full, full))
	for _, chunk := range append(used, batch) {
		if *chunk != [chunkLen]onion.Onion{} {
			t.Fatal("a chunk still holds onions")
		}
	}
}

// Two prefixes send Hellos without end, and another sends one.
func TestAFloodOfHellosDelaysAnotherPrefixByOneTurnEach(t *testing.T) {
	q := newHelloQueue()
	from := func(prefix byte) peer { return peer{ip: netip.AddrFrom4([4]byte{10, 0, prefix, 1}).As16()} }
	var hello wire.Hello
	for k := range 2 * maxHellos {
		rand.Read(hello[:8])
		q.add(&hello, from(byte(k%2)))
	}
	flood := len(q.waiting)

	rand.Read(hello[:8])
	q.add(&hello, from(9))
	q.add(&hello, from(9))
	if flood >= maxHellos || len(q.waiting) != flood+1 {
		t.Fatalf("the queue held %d Hellos, and then %d", flood, len(q.waiting))
	}
	q.take()
	q.take()
	if h := q.take(); h.from != from(9) || h.hello != hello {
		t.Error("the third Hello is the flood's")
	}

	for q.take() != nil {
	}
	if len(q.lanes)+len(q.waiting) > 0 {
		t.Error("an empty queue remembers its prefixes")
	}
}
