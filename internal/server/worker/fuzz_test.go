package worker_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/mix/mixtest"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// A lone worker plays every worker of its position in round 1. Its replicas are
// sound, and its neighbours in the chain answer with the fuzzer's piece.
type lone struct {
	*worker.Worker
	piece []byte
	keys  [32]byte // the hash that other positions must send

	mu      sync.Mutex
	records map[string][]byte // by path
}

func newLone(n *netconf.Network, position int, folder durable.Folder, piece []byte) *lone {
	secret, keys := nt.Must(mix.NewSecret(n.Newest().Distribution, rand.NewChaCha8([32]byte{}))), nt.Keys(n, 1)
	keys.Offers[position-1].Key = secret.PublicKey()
	l := &lone{piece: piece, keys: keys.Hash(), records: map[string][]byte{
		"/plan/1":         record.Plan.Encode(record.Planned{Format: mix.Format, Edition: n.At(1).Digest, Secret: secret.Hash()}),
		"/keys/1":         record.Keys.Encode(keys),
		"/roster/1":       record.Roster.Encode(nil),
		"/early/1":        record.Early.Encode(nil),
		"/secret/1":       secret[:],
		"/reassignment/1": record.Reassignment.Encode(record.Reserve{}),
		"/intake/1":       record.Intake.Encode(nt.Must(record.NewAssignment(n.At(1), []record.IntakeReplica{{Worker: 0}, {Worker: 1}}))),
	}}
	// Each shard of position 1 is empty. Elsewhere the shards are what the neighbour answers.
	var input mix.Input
	for i := range 2 {
		shard := slices.Repeat(mix.Manifest{mix.SourceOf(nil, onion.Size)}, netconf.LogsPerShard)
		if position > 1 {
			onions := l.output(position, i)[mix.OutputHeaderSize:]
			shard = mix.Manifest{mix.SourceOf(onions, onion.SizeAt(position))}
		}
		input.Shards = append(input.Shards, shard)
	}
	l.records["/input/1"] = record.Input.Encode(input)

	l.Worker = worker.New(worker.Config{
		Net: n, Self: netconf.ID{Position: position, Role: netconf.Worker}, Client: rpc.NewClient(rpctest.Peers(l.answer)),
		OpenStore: entry.Config{Disk: folder}.Open, Log: slog.New(slog.DiscardHandler),
	})
	return l
}

// output is the previous position's answer for a shard: the piece, cut into onions and
// put in order, so that the worker goes on to mix them.
func (l *lone) output(position, shard int) []byte {
	var upstream mixtest.Upstream
	onions := slices.Collect(slices.Chunk(l.piece, onion.SizeAt(position)))
	return upstream.Output(upstream.Arrange(onions, 2)[shard])
}

func (l *lone) answer(ctx context.Context, to netconf.ID, path string, body []byte) []byte {
	switch {
	case path == "/poll":
		return rpctest.Poll()
	case rpctest.Endpoint(path) == "output":
		return l.output(l.Self.Position, int(path[len(path)-1]-'0'))
	case to.Position != l.Self.Position:
		return l.piece
	case to.Role == netconf.Worker:
		return rpctest.Call(ctx, l, l.Self, path, body)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.records[path] == nil && len(body) > 0 {
		l.records[path] = body
	}
	return l.records[path]
}

// call runs the worker for the length of one request.
func (l *lone) call(t *testing.T, from netconf.ID, path string, body []byte) []byte {
	ctx, stop := context.WithDeadline(t.Context(), l.Net.Deadline(1))
	var running sync.WaitGroup
	running.Go(func() { l.Run(ctx) })
	synctest.Wait()
	answer := rpctest.Call(ctx, l, from, path, body)
	stop()
	running.Wait()
	time.Sleep(time.Minute) // hedged calls that lost may still be running
	return answer
}

// A worker that stayed out of the round would give nothing to anyone, and pass FuzzEndpoints.
func TestALoneWorkerHasPiecesToGiveAway(t *testing.T) {
	n, _ := nt.Found()
	bubble.Test(t, func(t *testing.T) {
		next := netconf.ID{Position: 2, Role: netconf.Worker}
		l := newLone(n, 1, durable.Dir(t.TempDir()), nil)
		if len(l.call(t, next, "/output/1/1", l.keys[:])) <= mix.OutputHeaderSize {
			t.Error("it has no output; bring newLone's records up to date")
		}
	})
	bubble.Test(t, func(t *testing.T) {
		previous := netconf.ID{Position: 2, Role: netconf.Worker}
		l := newLone(n, 3, durable.Dir(t.TempDir()), make([]byte, onion.SizeAt(3)))
		shard := mixtest.Upstream{}.ShardOf(l.piece, 2)
		if len(l.call(t, previous, fmt.Sprint("/reply/1/", shard), l.keys[:])) != onion.ReplySizeAt(3) {
			t.Error("it does not answer the previous position's onion; bring newLone's records up to date")
		}
	})
}

// Output goes only to the next position's workers, replies only to the previous
// one's, the board only to the first one's, and nothing else leaves the position.
func FuzzEndpoints(f *testing.F) {
	n, _ := nt.Found()
	for _, call := range [][2]string{
		{"worker1.p1", "/cell/1/1/1"}, {"worker1.p1", "/earlycell/1/1/1"}, {"worker1.p1", "/onions/1/0/0"}, {"worker1.p1", "/kept/1/0"},
		{"replica0.p1", "/freeze/1/0"}, {"replica0.p1", "/keep/1/0"}, {"replica0.p1", "/boot"}, {"worker0.p2", "/output/1/1"},
	} {
		f.Add(uint8(0), call[0], call[1], []byte{}, []byte{})
	}
	f.Add(uint8(0), "gateway0.p1", "/append/1/0", make([]byte, onion.Size), []byte{})
	f.Add(uint8(0), "gateway0.p1", "/lookup/1/0", make([]byte, 16), []byte{})
	f.Add(uint8(0), "worker1.p1", "/copy/1/1/0", make([]byte, onion.Size), []byte{})
	f.Add(uint8(1), "worker0.p3", "/output/1/0", []byte{}, make([]byte, onion.SizeAt(2)))
	f.Add(uint8(1), "replica0.p2", "/received/1/0", []byte{}, make([]byte, onion.SizeAt(2)))
	f.Add(uint8(2), "worker0.p2", "/reply/1/1", []byte{}, make([]byte, onion.SizeAt(3)))
	f.Add(uint8(2), "worker0.p1", "/board/1/1", []byte{}, make([]byte, onion.SizeAt(3)))
	f.Add(uint8(0), "replica0.p1", "/keep/1/1", []byte{}, make([]byte, onion.BoxSize))
	for _, path := range []string{"/leaf/1/0/0", "/page/1/0"} {
		f.Add(uint8(0), "gateway0.p1", path, []byte{}, []byte{})
	}
	folder := durable.Dir(f.TempDir())
	f.Fuzz(func(t *testing.T, index uint8, caller, path string, body, piece []byte) {
		from, _ := netconf.ParseID(caller)
		p := int(index)%onion.Positions + 1
		bubble.Test(t, func(t *testing.T) {
			l := newLone(n, p, folder, piece)
			endpoint := rpctest.Endpoint(path)
			if slices.Contains([]string{"output", "reply", "board"}, endpoint) && len(body) == 0 {
				body = l.keys[:] // the fuzzer would never guess it
			}
			answer := l.call(t, from, path, body)
			neighbour := from.Role == netconf.Worker && (endpoint == "output" && from.Position == p+1 || endpoint == "reply" && from.Position == p-1 ||
				endpoint == "board" && from.Position == 1 && p == 3)
			if answer != nil && from.Position != p && !neighbour {
				t.Errorf("position %d gave %s to %v", p, path, from)
			}
		})
	})
}
