//go:build cluster

package adversary

import (
	"bytes"
	"context"
	"flag"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

var edgeControl = flag.Bool("edge-control", false, "behave as honest neighbours do, for comparison")

// The network is the pilot of docs/operating.md, which says that "2 GB for each machine should
// leave a wide margin". Positions 1 and 2 are corrupt. For five rounds they send position 3 the
// largest shards that are allowed, ask one worker for every piece, and do not read its replies.
// That worker must still fit on its machine.
func TestCorruptNeighboursCannotExhaustAPilotsWorker(t *testing.T) {
	const (
		honest, machines, rounds = 3, 5, 5
		memory                   = 2 << 30
	)
	c := testnet.New(t, cluster.Config{
		Period: 30 * time.Second, Noise: 300_000, Clients: 10_000, Machines: machines, ExternalGateways: 1, Lead: 15 * time.Second,
	})
	b := &fixture{
		Cluster: c, t: t, honest: honest, corrupt: []int{1, 2},
		clients: map[netconf.ID]*rpc.Client{}, rounds: map[uint64]*round{}, private: map[onion.PublicKey]*onion.PrivateKey{},
	}
	t.Cleanup(b.tasks.Wait)
	for _, p := range b.corrupt {
		b.signing[p-1] = nt.Must(config.Load(c.Node(netconf.ID{Position: p, Role: netconf.Replica}).Config())).Signing[0]
		for _, n := range c.Position(p) {
			b.play(n)
		}
	}
	b.start()

	perShard := b.Net.At(1).ShardLimit(honest)
	if *edgeControl {
		perShard = 610_000 / machines
	}
	size := onion.SizeAt(honest)
	batch := upstream.Arrange(slices.Collect(slices.Chunk(random(machines*perShard*size), size)), machines)
	for i, shard := range batch {
		batch[i] = upstream.Output(shard[:min(len(shard), perShard*size)])
	}

	first := b.Net.RoundAt(time.Now().Add(15 * time.Second))
	for number := first; number < first+rounds; number++ {
		r := b.round(number)
		r.tell("offer", func(question) []byte { return r.offer(onion.Offer{Key: r.freshKey(), Shards: machines}) })
		r.tell("output", pieces(batch))
	}

	workers := b.all(netconf.Worker)
	previous := &config.Node{Net: b.Net, TLS: nt.Must(b.Identity(netconf.ID{Position: 2, Role: netconf.Worker}))}
	for number := first; number < first+rounds; number++ {
		r := b.round(number)
		var err error
		r.keys, err = logged(r, record.Keys)
		b.must(err)
		sleep.For(r.ctx, time.Until(b.Net.Prepare(number)))

		var asking sync.WaitGroup
		for i := range machines {
			worker := workers[0]
			if *edgeControl {
				worker = workers[i]
			}
			replies, board := r.call(worker, b.back(), i), r.call(worker, exit{route: "board"}, i)
			replies.Limit = 1 << 30
			asking.Go(func() { ask(r.ctx, b.as(1, netconf.Worker), board) })
			if *edgeControl {
				asking.Go(func() { b.back().client.Do(r.ctx, replies) })
				continue
			}

			conn, err := rpc.Dial(r.ctx, previous, worker, b.Node(worker).Address)
			b.must(err)
			t.Cleanup(func() { conn.Close() })

			transport := multiplex.NewTransport(func(context.Context) (net.Conn, error) { return slowReader{conn}, nil })
			go transport.RoundTrip(nt.Must(http.NewRequest("POST", "http://worker"+replies.Path, bytes.NewReader(replies.Body))))
		}
		asking.Wait()
		t.Logf("after round %d, %v has used %d MiB", number, workers[0], b.Node(workers[0]).Usage().PeakRSS>>20)
	}

	sleep.For(t.Context(), 5*time.Second)
	for _, id := range workers {
		peak := b.Node(id).Usage().PeakRSS
		t.Logf("%v: %d MiB, with %d onions in each shard", id, peak>>20, perShard)
		if peak > memory {
			t.Errorf("%v used %d MiB, and its machine has %d", id, peak>>20, memory>>20)
		}
	}
}

// A slowReader takes just enough that the server keeps the connection, which is a small part of an answer in a round.
type slowReader struct{ net.Conn }

func (r slowReader) Read(b []byte) (int, error) {
	const bytesPerSecond = 200_000
	n, err := r.Conn.Read(b)
	time.Sleep(time.Duration(n) * time.Second / bytesPerSecond)
	return n, err
}
