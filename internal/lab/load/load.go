// Package load plays a share of a workload's clients with real onions, and
// records what each of them sends and gets. It judges nothing.
//
// It keeps its schedule whatever the servers do. Each round is a pipeline:
//
//  1. Wait for the last round's replies, so as not to take processors from the
//     servers while they are timed; but no longer than the schedule allows.
//  2. Builders, in parallel, wrap a chunk of onions at a time, earliest first.
//  3. A goroutine for each chunk sleeps until it is due, and sends it.
//  4. Outcomes are stamped as they arrive, and opened at a later step 1.
package load

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/onion"
)

// A Spec is all that a generator is told. Generators with the same Workload and
// First, and a range of clients each, make up a run from any number of hosts.
type Spec struct {
	Workload workload.Workload
	Network  string // the description's file
	Gateway  string // the node file of the gateway to play, if the workload is direct
	Records  string // the folder of the record; none is kept if empty

	From, To int           // the clients, To excluded
	First    uint64        // the first round, warm-up included
	Connect  time.Duration // the time over which connections are opened
	Builders int           // processors to build onions on
}

// Last is the run's last round.
func (s Spec) Last() uint64 { return s.First + uint64(s.Workload.Warmup+s.Workload.Rounds) - 1 }

// Progress is one generator's glance at a round. It is for people to watch;
// only the record counts.
type Progress struct {
	Round                  uint64
	Sent, Replied, Aborted int
	Latency                time.Duration // of the last outcome
}

// A road takes onions to the chain, and tells the recorder what happens.
type road interface {
	run(ctx context.Context)
	// route waits for a round's keys, until ctx ends.
	route(ctx context.Context, round uint64) (*onion.Route, error)
	// send takes the onions of clients, which it numbers from 0.
	send(ctx context.Context, round uint64, clients []int, onions []onion.Onion)
	// collect follows the return of every send that was due in time. When it
	// returns, their outcomes are in or ctx has ended.
	collect(ctx context.Context, round uint64)
}

// tick is the grain of the upload schedule.
const tick = 25 * time.Millisecond

type generator struct {
	Spec
	net      *network.Network
	road     road
	recorder *recorder
	maxChunk int
}

// Run plays every round of the spec, or stops early with ctx. It calls progress
// once a round, from any goroutine.
func Run(ctx context.Context, spec Spec, progress func(Progress)) error {
	n, err := network.Load(spec.Network)
	if err != nil {
		return err
	}
	g := &generator{Spec: spec, net: n, recorder: newRecorder(spec, n), maxChunk: 64}
	if spec.Workload.Direct {
		g.road, err = newDirect(g)
	} else {
		g.road = newCrowd(g)
	}
	if err != nil {
		return err
	}
	run, stop := context.WithCancel(ctx)
	var road, rounds sync.WaitGroup
	road.Go(func() { g.road.run(run) })

	town := workload.NewTown(spec.Workload.Seed, spec.Workload.Clients)
	for round := spec.First; round <= spec.Last() && run.Err() == nil; round++ {
		g.recorder.flush()
		traffic := g.traffic(round)
		parts := town.Next(traffic)[spec.From:spec.To]
		quiet, settle := context.WithDeadline(run, g.at(round+1, min(g.traffic(round+1).Timing.From, -0.5)-0.1))
		rounds.Go(func() {
			g.play(run, round, traffic.Timing, parts)
			if p := g.recorder.settle(round); ctx.Err() == nil {
				progress(p)
			}
			// Other generators' replies may still be on their way.
			sleep(quiet, later(time.Now(), n.Deadline(round)).Add(n.Period/20))
			settle()
		})
		<-quiet.Done()
	}
	// Stay for a whole last period, so that the servers' costs are those of a
	// steady round, and an outcome sent twice is still seen.
	sleep(run, n.Prepare(spec.Last()+1).Add(time.Second/4))
	giveUp := time.AfterFunc(max(2*n.Period, 10*time.Second), stop)
	rounds.Wait()
	giveUp.Stop()
	stop()
	road.Wait()
	if err := g.recorder.close(); err != nil {
		return err
	}
	return ctx.Err()
}

func (g *generator) traffic(round uint64) workload.Traffic {
	return g.Workload.At(int(round-g.First) - g.Workload.Warmup + 1)
}

// at is a time given in periods from a round's deadline.
func (g *generator) at(round uint64, periods float64) time.Time {
	return g.net.Deadline(round).Add(time.Duration(periods * float64(g.net.Period)))
}

// play returns when each of the round's onions has had its answer.
func (g *generator) play(ctx context.Context, round uint64, timing workload.Timing, parts []workload.Part) {
	open, cancel := context.WithDeadline(ctx, g.net.Deadline(round))
	defer cancel()
	route, err := g.road.route(open, round)
	if err != nil {
		return // the record shows a round in which nobody could send
	}
	keys := g.recorder.begin(round)
	from := g.at(round, timing.From)
	window := g.at(round, timing.To).Sub(from)
	size := min(len(parts)/int(window/tick+1)+1, g.maxChunk)

	var next atomic.Int64
	var wg, late sync.WaitGroup
	for range max(g.Builders, 1) {
		wg.Go(func() {
			for ctx.Err() == nil {
				start := int(next.Add(int64(size))) - size
				if start >= len(parts) {
					return
				}
				due := from.Add(time.Duration(float64(window) * float64(start) / float64(len(parts))))
				clients, onions := g.build(route, parts[:min(start+size, len(parts))], start, due, keys)
				senders := &wg
				if !due.Before(g.net.Deadline(round)) {
					senders = &late
				}
				senders.Go(func() {
					if sleep(ctx, due); len(clients) > 0 {
						g.road.send(ctx, round, clients, onions)
					}
				})
			}
		})
	}
	wg.Wait()
	g.road.collect(ctx, round)
	late.Wait()
}

// build wraps the onions of the clients from start on, and saves their reply keys.
func (g *generator) build(route *onion.Route, parts []workload.Part, start int, due time.Time, keys []onion.ReplyKeys) ([]int, []onion.Onion) {
	clients, onions := make([]int, 0, len(parts)-start), make([]onion.Onion, 0, len(parts)-start)
	for c := start; c < len(parts); c++ {
		if parts[c].Act == workload.Silent {
			continue
		}
		core := g.core(route, parts[c])
		o, k, _ := route.Wrap(&core, rand.Reader) // which never fails
		clients, onions, keys[c] = append(clients, c), append(onions, o), k
		g.recorder.built(route.Round(), c, due, &core)
	}
	return clients, onions
}

// core holds fresh random bytes every time. The seed gives only the pairs'
// secrets, from which mailboxes derive as a messenger's do.
func (g *generator) core(route *onion.Route, part workload.Part) (core onion.Core) {
	rand.Read(core[:])
	if part.Act == workload.Idle {
		return core
	}
	// The crowd shares conversation 0, which no pair has.
	secret := sha256.Sum256(fmt.Append(nil, g.Workload.Seed, part.Conversation))
	drop := route.Drop(&secret, part.Act == workload.Call)
	return drop.Seal((*onion.Payload)(core[:]))
}

func sleep(ctx context.Context, until time.Time) {
	timer := time.NewTimer(time.Until(until))
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
