package replica

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/overload"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A trouble is what happens in each of some rounds that never commit.
type trouble struct {
	silent  func(from, to netconf.ID) bool // which calls get no answer
	stalled int                            // the position whose ledger has no majority
	noInput bool
	workers int // added to each position's two
	// The trouble lasts from and until these parts of the period after each deadline. An until of zero is the round's end.
	from, until float64
	delay       time.Duration // of every call
	linkTests   byte          // the result of those that are answered, if it is not api.Passing
}

func down(position int, roles ...netconf.Role) func(_, to netconf.ID) bool {
	return func(_, to netconf.ID) bool { return to.Position == position && (roles == nil || to.Role == roles[0]) }
}

// allBut silences a position's workers, except for the first few.
func allBut(left, position int) func(_, to netconf.ID) bool {
	return func(_, to netconf.ID) bool {
		return to.Position == position && to.Role == netconf.Worker && to.Index >= left
	}
}

func cut(a, b int) func(from, to netconf.ID) bool {
	return func(from, to netconf.ID) bool { return from.Position == a && to.Position == b }
}

// An abortingLedger logs each round's input, if it has one, and no outcome.
type abortingLedger struct {
	Ledger
	input   []byte
	healthy func() bool
}

func (l abortingLedger) Healthy() bool { return l.healthy() }

func (l abortingLedger) Wait(ctx context.Context, _ uint64, kind string) ([]byte, error) {
	if kind == string(record.Input) && l.input != nil {
		return l.input, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

// vitals are a worker's. Its test of a link passes if any worker of that position answers it.
func (tr trouble) vitals(n *netconf.Network, worker netconf.ID, active bool) []byte {
	var v api.Vitals
	answers := func(peer netconf.ID) bool {
		return peer != worker && (!active || tr.silent == nil || !tr.silent(worker, peer))
	}
	for p := 1; p <= 3; p++ {
		v[p] = api.Failing
		if slices.ContainsFunc(n.All(p, netconf.Worker), answers) {
			v[p] = cmp.Or(tr.linkTests, api.Passing)
		}
	}
	return v[:]
}

// replicas returns every replica of a network that has the trouble.
func (tr trouble) replicas(t *testing.T, n *netconf.Network, uploads int) map[netconf.ID]*Replica {
	active := func() bool {
		part := float64(time.Since(n.Genesis)%n.Period) / float64(n.Period)
		return part >= tr.from && (tr.until == 0 || part < tr.until)
	}

	replicas := map[netconf.ID]*Replica{}
	peersOf := func(self netconf.ID) rpctest.Peers {
		return func(ctx context.Context, to netconf.ID, path string, body []byte) []byte {
			if path == "/poll" {
				return rpctest.Poll()
			}
			time.Sleep(tr.delay)
			for tr.silent != nil && tr.silent(self, to) && active() && ctx.Err() == nil {
				time.Sleep(100 * time.Millisecond)
			}
			if ctx.Err() != nil {
				return nil
			}
			if path == api.Check.Pattern {
				return tr.vitals(n, to, active())
			}
			if to.Role == netconf.Worker {
				return []byte{}
			}
			return rpctest.Call(ctx, replicas[to], self, path, body)
		}
	}

	for p := 1; p <= 3; p++ {
		ledger := abortingLedger{healthy: func() bool { return tr.stalled != p || !active() }}
		if !tr.noInput {
			ledger.input = record.Input.Encode(mix.Input{Shards: []mix.Manifest{{{Len: uploads}}}})
		}
		for _, id := range n.All(p, netconf.Replica) {
			replicas[id] = New(Config{
				Net: n, Self: id, Client: rpc.NewClient(peersOf(id)), Ledger: ledger,
				Disk: durable.Dir(t.TempDir()), Wall: time.Now, Log: slog.New(slog.DiscardHandler),
			})
		}
	}
	return replicas
}

const (
	busyUploads  = 1500
	heavyUploads = 8_000_000
)

// lowestShare plays five rounds that abort, at a replica that has just started, and gives what it finds to a gateway's controller.
// Their uploads fill the network's capacity. If those are few, the gateway's link is full, since nobody would be shed otherwise.
func (tr trouble) lowestShare(t *testing.T, uploads int) (lowest float64) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Period = 30 * time.Second
			d.Capacity = uploads
			for i := range d.Positions {
				for k := range tr.workers {
					d.Positions[i].Workers = append(d.Positions[i].Workers, netconf.Node{Address: fmt.Sprintf("more%d.p%d:7000", k, i)})
				}
			}
		})
		r := tr.replicas(t, n, uploads)[netconf.ID{Position: 1, Role: netconf.Replica}]

		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { r.poll(ctx) })
		running.Go(func() { r.clock.EachRound(ctx, n.Deadline, r.timeRound) })

		var controller overload.Controller
		lowest = 1
		for round := uint64(1); round <= 5; round++ {
			time.Sleep(time.Until(n.Cutoff(round).Add(time.Second)))
			seen := overload.Round{Share: 1, Taken: uploads, Confirmed: uploads, LinkFull: uploads == busyUploads}
			if mixed := r.mixed.Load(); mixed != nil && mixed.Round == round {
				load := float64(mixed.Uploads) / float64(uploads)
				seen.Before = overload.Mixing{Commit: mixed.Latency, Finish: mixed.Latency, Load: load, Heavy: uploads == heavyUploads}
			}
			controller = controller.Next(seen).Overdue()
			lowest = min(lowest, controller.Share())
		}

		cancel()
		running.Wait()
		time.Sleep(n.Period) // for the calls that were abandoned
	})
	return lowest
}

// P83: without overload nobody is shed.
func TestAnOutageShedsNobody(t *testing.T) {
	for name, tr := range map[string]trouble{
		"position 2":                   {silent: down(2)},
		"position 3":                   {silent: down(3)},
		"position 1's workers":         {silent: down(1, netconf.Worker)},
		"position 2's workers":         {silent: down(2, netconf.Worker)},
		"position 3's workers":         {silent: down(3, netconf.Worker)},
		"8 of position 3's 9 workers":  {silent: allBut(1, 3), workers: 7},
		"7 of position 2's 10 workers": {silent: allBut(3, 2), workers: 8},
		"position 1's ledger":          {stalled: 1},
		"position 2's ledger":          {stalled: 2},
		"position 3's ledger":          {stalled: 3},
		"the links from 1 to 2":        {silent: cut(1, 2)},
		"the links from 1 to 3":        {silent: cut(1, 3)},
		"the links from 2 to 3":        {silent: cut(2, 3)},
		"the first half of a round":    {silent: down(3, netconf.Worker), until: 0.45},
		"the second half of a round":   {silent: down(3, netconf.Worker), from: 0.5},
		"a round that has no input":    {noInput: true},
	} {
		for _, uploads := range []int{busyUploads, heavyUploads} {
			if share := tr.lowestShare(t, uploads); share < 1 {
				t.Errorf("%s, with %d uploads: the share fell to %.2f", name, uploads, share)
			}
		}
	}
}

// Only the workers' port is closed, so every replica answers, and so do its own workers.
func TestACutBetweenTwoPositionsWorkersShedsNobody(t *testing.T) {
	for _, link := range [][2]int{{1, 2}, {1, 3}, {2, 1}, {2, 3}, {3, 2}} {
		tr := trouble{silent: func(from, to netconf.ID) bool { return cut(link[0], link[1])(from, to) && to.Role == netconf.Worker }}
		if share := tr.lowestShare(t, heavyUploads); share < 1 {
			t.Errorf("with a cut from position %d to %d, the share fell to %.2f", link[0], link[1], share)
		}
	}
}

func TestAnOverloadIsNotTakenForAnOutage(t *testing.T) {
	for name, tr := range map[string]trouble{
		"no fault":                     {},
		"slow answers":                 {delay: time.Second},
		"narrow links":                 {linkTests: api.Overdue},
		"a machine of each position":   {silent: func(_, to netconf.ID) bool { return to.Index == 0 }},
		"all workers but one, in each": {silent: func(_, to netconf.ID) bool { return to.Role == netconf.Worker && to.Index != 1 }},
		"6 of position 3's 9 workers":  {silent: allBut(3, 3), workers: 7},
		"a short pause":                {silent: down(2), from: 0.2, until: 0.3},
	} {
		for _, uploads := range []int{busyUploads, heavyUploads} {
			if share := tr.lowestShare(t, uploads); share > 2.0/3 {
				t.Errorf("%s, with %d uploads: the share fell only to %.2f", name, uploads, share)
			}
		}
	}
}
