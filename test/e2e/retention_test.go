//go:build cluster

package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mrand "math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
)

// Promise: a reply is kept for a day of commits, whatever happens to the servers meanwhile. A client leaves as soon as
// its onion is accepted, and stays away for 200 commits that all have onions. Every worker restarts, one of the reply's
// two workers loses its disk, and the gateways are overloaded. A stranger invents Claims for all the past rounds
// throughout. At the end the reply's other worker dies, so only the repaired copy is left.
func TestAReplyIsKeptForADay(t *testing.T) {
	effort.SkipUnlessFull(t)
	// Only a gateway with a quota of some size ever counts as overloaded.
	b := &fixture{Cluster: testnet.New(t, cluster.Config{Period: time.Second, Noise: 100, Clients: 4000}), t: t}
	for _, id := range b.Net.All(1, netconf.Gateway) {
		b.Node(id).File.Profile = nt.Must(b.SpareAddress())
	}
	b.must(b.Start(t.Context()))
	left, isPartners, keepers := b.leaveAReplyUnclaimed()

	var tasks sync.WaitGroup
	ctx, stop := context.WithTimeout(t.Context(), 8*time.Minute)
	defer tasks.Wait()
	defer stop()
	var commits, invented atomic.Int64
	tasks.Go(func() { b.uploadInEveryRound(ctx, &commits) })
	for range 8 {
		tasks.Go(func() { b.inventClaims(ctx, &invented) })
	}

	// until returns the median of the gateways' memory while it waited.
	until := func(commit int64) int64 {
		var memory []int64
		for len(memory) == 0 || commits.Load() < commit {
			if !sleep.For(ctx, time.Second) {
				t.Fatalf("only %d rounds have committed with an onion", commits.Load())
			}
			memory = append(memory, b.gatewaysLiveHeap())
		}
		slices.Sort(memory)
		return memory[len(memory)/2]
	}

	b.overloadGateways(20 * b.Net.Period)
	until(50)
	early := until(80)
	for _, worker := range b.Net.All(1, netconf.Worker) {
		b.Node(worker).Kill()
		b.must(b.Node(worker).Start())
		until(commits.Load() + 8)
	}
	keepers[0].Kill()
	b.must(os.RemoveAll(keepers[0].Data()))
	b.must(os.Mkdir(keepers[0].Data(), 0o700))
	b.must(keepers[0].Start())
	until(130)
	b.overloadGateways(20 * b.Net.Period)
	until(170)
	late := until(200)

	keepers[1].Kill()
	claiming, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	outcome, err := left.claim(claiming, b.sessionUntil(claiming, session.Config{}))
	if err != nil || outcome.Status != wire.Replied || !isPartners(outcome.Reply) {
		t.Errorf("the Claim ended %v with the error %v, or its reply is not the partner's payload", outcome.Status, err)
	}

	t.Logf("%d invented Claims were answered; the gateways' memory went from %d to %d kB", invented.Load(), early>>10, late>>10)
	if invented.Load() < 1000 || late > early*5/4 {
		t.Error("too few Claims were answered, or the memory grew by over a quarter")
	}
}

// gatewaysLiveHeap is what the gateways' heaps hold after a garbage collection. Their resident
// memory would depend more on when the collector last ran.
func (b *fixture) gatewaysLiveHeap() (total int64) {
	for _, id := range b.Net.All(1, netconf.Gateway) {
		answer := nt.Must(http.Get("http://" + b.Node(id).File.Profile + "/debug/pprof/heap?gc=1&debug=1"))
		_, stats, _ := bytes.Cut(nt.Must(io.ReadAll(answer.Body)), []byte("# HeapAlloc = "))
		answer.Body.Close()

		var live int64
		nt.Must(fmt.Sscan(string(stats), &live))
		total += live
	}
	return total
}

// sessionUntil starts a client that lasts until ctx ends.
func (b *fixture) sessionUntil(ctx context.Context, cfg session.Config) *session.Session {
	cfg.Net = b.Net
	cfg.Dial = session.TLS(b.Net, new(net.Dialer).DialContext)
	cfg.Gateway = -1
	s := session.New(cfg)
	go s.Run(ctx)
	return s
}

// leaveAReplyUnclaimed makes the round under test the first one that accepts both partners' onions and commits.
// The promise covers only such a round, and one slow sync aborts a round of a second.
func (b *fixture) leaveAReplyUnclaimed() (left *wrapped, isPartners func(onion.Reply) bool, keepers []*cluster.Node) {
	b.within(2*time.Minute, "a round commits with both onions", func() bool {
		var err error
		if left, isPartners, err = b.leaveOnceAccepted(); err == nil {
			keepers, err = b.keepersOf(left.shard)
		}
		if err != nil {
			b.t.Logf("round %d: %v", b.round, err)
		}
		return err == nil
	})
	return left, isPartners, keepers
}

// leaveOnceAccepted has two partners upload in the round under test, and the second leaves before it has an outcome.
// It returns that one's onion, and a function that reports whether a reply holds its partner's payload.
func (b *fixture) leaveOnceAccepted() (left *wrapped, isPartners func(onion.Reply) bool, err error) {
	b.round = b.Net.RoundAt(time.Now()) + 5
	time.Sleep(time.Until(b.Net.Opens(b.round).Add(-b.Net.Period / 2)))
	ctx, leave := context.WithDeadline(b.t.Context(), b.Net.Deadline(b.round))
	defer leave()

	var secret [32]byte
	var payloads [2]onion.Payload
	rand.Read(secret[:])
	for side := range payloads {
		rand.Read(payloads[side][:])
		accepted := make(chan struct{})
		noteAccepted := sync.OnceFunc(func() { close(accepted) })
		s := b.sessionUntil(ctx, session.Config{Received: func(e *core.Event) {
			if !e.IsOutcome && e.Welcome.Status == wire.Accepted {
				noteAccepted()
			}
		}})

		route, err := s.Route(ctx, b.round)
		if err != nil {
			return nil, nil, fmt.Errorf("get its keys: %w", err)
		}
		drop := route.Drop(&secret, side == 0)
		left = wrap(s, route, drop.Seal(&payloads[side]))
		time.Sleep(time.Until(b.Net.Opens(b.round).Add(b.Net.Period / 10)))
		go left.deliver(ctx, s)
		select {
		case <-accepted:
		case <-ctx.Done():
			return nil, nil, errors.New("an onion was not accepted by its deadline")
		}

		isPartners = func(reply onion.Reply) bool {
			body, _ := left.keys.Open(reply)
			got, _ := drop.Open(body)
			return got == payloads[1-side]
		}
	}
	return left, isPartners, nil
}

// keepersOf returns the two workers that stored a shard's replies in the round under test.
func (b *fixture) keepersOf(shard uint16) (keepers []*cluster.Node, err error) {
	client := nt.Must(b.Connect(netconf.ID{Position: 1, Role: netconf.Worker}))
	ended := nt.Must(replicaclient.Get(b.t.Context(), replicaclient.New(b.Net, 1, client), record.Outcome, b.round))
	if !ended.Committed {
		return nil, errors.New("it aborted")
	}
	for _, worker := range record.Workers(ended.ReplyReplicas[shard][:]...) {
		keepers = append(keepers, b.Node(worker))
	}
	return keepers, nil
}

// uploadInEveryRound counts the rounds that committed with its onion.
func (b *fixture) uploadInEveryRound(ctx context.Context, commits *atomic.Int64) {
	var uploads sync.WaitGroup
	defer uploads.Wait()
	s := b.sessionUntil(ctx, session.Config{})
	for round := b.Net.RoundAt(time.Now()) + 1; sleep.For(ctx, time.Until(b.Net.Opens(round).Add(b.Net.Period/4))); round++ {
		uploads.Go(func() {
			ctx, cancel := context.WithDeadline(ctx, b.Net.Deadline(round+8))
			defer cancel()
			route, err := s.Route(ctx, round)
			if err != nil {
				return
			}
			var random onion.Core
			rand.Read(random[:])
			if outcome, _ := wrap(s, route, random).deliver(ctx, s); outcome.Status == wire.Replied {
				commits.Add(1)
			}
		})
	}
}

// inventClaims counts the answers to its Claims, none of which may say that a round has expired.
func (b *fixture) inventClaims(ctx context.Context, answered *atomic.Int64) {
	s := b.sessionUntil(ctx, session.Config{})
	for sleep.For(ctx, b.Net.Period/4) {
		var id onion.ID
		rand.Read(id[:])
		round := b.round + mrand.Uint64N(b.Net.RoundAt(time.Now())-b.round)

		claiming, cancel := context.WithTimeout(ctx, 5*b.Net.Period)
		outcome, err := s.Claim(claiming, round, uint16(mrand.N(b.Net.At(round).Positions[0].Shards)), id, new(onion.ReplyKey))
		cancel()
		if err != nil {
			continue
		}
		answered.Add(1)
		if outcome.Status != wire.NotIncluded && outcome.Status != wire.Aborted {
			b.t.Errorf("an invented Claim for round %d ended %v", round, outcome.Status)
		}
	}
}

// overloadGateways floods the gateways with datagrams, while it lets them run for only 4% of the time.
func (b *fixture) overloadGateways(d time.Duration) {
	ctx, cancel := context.WithTimeout(b.t.Context(), d)
	defer cancel()
	var tasks sync.WaitGroup
	for _, id := range b.Net.All(1, netconf.Gateway) {
		gateway := b.Node(id)
		conn := nt.Must(net.Dial("udp", gateway.Address))
		tasks.Go(func() {
			defer conn.Close()
			junk := make([]byte, wire.ShortDatagram)
			for ctx.Err() == nil {
				conn.Write(junk)
			}
		})
		tasks.Go(func() {
			for sleep.For(ctx, 20*time.Millisecond) {
				gateway.Pause()
				time.Sleep(480 * time.Millisecond)
				gateway.Resume()
			}
			if !bytes.Contains(nt.Must(os.ReadFile(gateway.Log())), []byte("short of processor time")) {
				b.t.Errorf("%v was not overloaded", id)
			}
		})
	}
	tasks.Wait()
}
