package sim

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// cutOffWorkers returns the workers that have logged that they are cut off from another position.
func cutOffWorkers(w *world) (workers []netconf.ID) {
	w.do(func() {
		for _, line := range w.trace {
			_, who, _ := strings.Cut(line, "node=")
			who, _, _ = strings.Cut(who, " ")
			if strings.Contains(line, "it needs its link to another position") {
				workers = append(workers, w.hosts[who])
			}
		}
	})
	return workers
}

// One worker of each position loses its calls to the other positions, or only their large answers. Whenever
// that begins, a round takes at most 5 s longer, and the next one hardly longer. Once the links work
// again, the three workers compute their own pieces.
func TestWorkersThatAreCutOffFromOtherPositionsAreReplacedUntilTheyRecover(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, fault := range []struct {
		onlyLarge bool
		begins    time.Duration // from the deadline
	}{{false, -5 * time.Second}, {false, 0}, {false, 500 * time.Millisecond}, {true, -5 * time.Second}, {true, 0}} {
		t.Run(fmt.Sprint("only large ", fault.onlyLarge, " from ", fault.begins), func(t *testing.T) {
			var shut atomic.Bool
			var backups atomic.Int64
			filter := func(p *process, req *http.Request) (*http.Response, error) {
				to := nt.Must(netconf.ParseID(req.Host))
				if piece, isPiece := pieceIn(req.URL.Path); isPiece && piece != to.Index {
					backups.Add(1)
				}

				resp, err := p.RoundTrip(req)
				foreign := to.Position != p.id.Position
				passes := fault.onlyLarge && err == nil && resp.ContentLength <= 1200
				if shut.Load() && p.id.Index == p.id.Position-1 && foreign && !passes {
					<-req.Context().Done()
					return nil, req.Context().Err()
				}
				return resp, err
			}

			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 5, 5}, shards: [3]int{5, 5, 5}})
				w.change(func() {
					for position := 1; position <= 3; position++ {
						for _, id := range w.net.All(position, netconf.Worker) {
							lifecycleRestart(w, id, filter)
						}
					}
				})
				latency := func(round uint64) time.Duration {
					wantStatus(t, fmt.Sprint("round ", round), <-w.sendOne(ctx, round, true).outcome, wire.Replied)
					return time.Since(w.net.Deadline(round)).Round(100 * time.Millisecond)
				}

				healthy := latency(2)
				time.AfterFunc(time.Until(w.net.Deadline(4).Add(fault.begins)), func() { shut.Store(true) })
				first, later := latency(4), latency(6)
				t.Logf("no fault %v, the first round %v, a later one %v", healthy, first, later)
				if first > healthy+5*time.Second || later > healthy+time.Second {
					t.Error("that is too slow")
				}
				for _, id := range cutOffWorkers(w) {
					if id.Index != id.Position-1 {
						t.Errorf("%v called itself cut off", id)
					}
				}

				shut.Store(false)
				time.Sleep(period / 2)
				before := backups.Load()
				latency(8)
				if after := backups.Load(); before == 0 || after != before {
					t.Errorf("backup workers were asked for %d pieces during the fault, and %d after it", before, after-before)
				}
				w.finish(t, cancel)
			})
		})
	}
}

// A worker that is cut off has its pieces begun again by others. That would not help if the fault
// is the other position's, and would add to an overload.
func TestNoWorkerCallsItselfCutOffForAnotherPositionsFault(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, fault := range map[string]func(*node){
		"every machine is slow": func(n *node) { n.slow++ },
		"position 2 is silent": func(n *node) {
			if n.id.Position == 2 {
				n.paused++
			}
		},
		"three workers of position 2 are silent": func(n *node) {
			if n.id.Position == 2 && n.id.Role == netconf.Worker && n.id.Index < 3 {
				n.paused++
			}
		},
	} {
		for _, begins := range []time.Duration{-5 * time.Second, -1500 * time.Millisecond, 0} {
			t.Run(fmt.Sprint(name, " from ", begins), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					ctx, cancel := context.WithCancel(t.Context())
					w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 5, 5}, shards: [3]int{5, 5, 5}})
					w.sendOne(ctx, 1, true)
					w.sleepUntil(period + begins)
					w.each(fault)
					w.sleepUntil(5 * period / 2)

					for _, id := range cutOffWorkers(w) {
						t.Errorf("%v called itself cut off", id)
					}
					cancel()
					w.running.Wait()
					time.Sleep(period)
				})
			})
		}
	}
}

// The corrupt positions 2 and 3 ignore the tests of some of position 1's workers. Those must keep their intake logs
// and take uploads. If they are the majority, they must also answer pings as healthy workers, and lose none of their pieces.
func TestCorruptNeighboursThatFailTheLinkTestMoveNoUpload(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, victims := range []int{2, 4} {
		serversCase(t, fmt.Sprint(victims, " of 5"), func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 5, 5}, shards: [3]int{5, 5, 5}})
			areMajority := victims > 2
			var pinger, gateway *rpc.Client
			w.change(func() {
				for index := 1; index <= victims; index++ {
					lifecycleRestart(w, lifecycleWorker(1, index), func(p *process, req *http.Request) (*http.Response, error) {
						to := nt.Must(netconf.ParseID(req.Host))
						if req.URL.Path == "/linktest" && to.Position != 1 {
							<-req.Context().Done()
							return nil, req.Context().Err()
						}
						if piece, isPiece := pieceIn(req.URL.Path); areMajority && isPiece && piece != to.Index {
							t.Errorf("%v was asked for %s", to, req.URL.Path)
						}
						return p.RoundTrip(req)
					})
				}
				pinger = rpc.NewClient(w.nodes[lifecycleWorker(1, 0)].process)
				gateway = rpc.NewClient(w.nodes[netconf.ID{Position: 1, Role: netconf.Gateway}].process)
			})

			for round := uint64(2); round <= 4; round += 2 {
				client := w.sendOne(ctx, round, true)
				for ; time.Until(w.net.Deadline(round)) > time.Second/4; time.Sleep(time.Second / 4) {
					for _, id := range w.net.All(1, netconf.Worker) {
						if _, err := pinger.Do(ctx, rpc.Call{To: id, Path: rpc.PingPath}); areMajority && err != nil {
							t.Errorf("%v answered a ping with %v", id, err)
						}
						if _, err := gateway.Do(ctx, api.Append.Call(api.LogArgs{Round: round, Log: id.Index}, nil).At(id)); err != nil {
							t.Errorf("%v refused a batch for its usual log: %v", id, err)
						}
					}
				}
				wantStatus(t, fmt.Sprint("round ", round), <-client.outcome, wire.Replied)
			}
			if ejected := cutOffWorkers(w); (len(ejected) == 0) != areMajority {
				t.Errorf("the attack had %v ejected", ejected)
			}
			w.finish(t, cancel)
		})
	}
}

// pieceIn returns the shard or bucket whose worker serves a path, if the path asks for a piece of the mixing.
func pieceIn(path string) (piece int, isPiece bool) {
	place, isPiece := map[string]int{"cell": 3, "earlycell": 3, "output": 3, "board": 3, "back": 4, "reply": 3}[routeOf(path)]
	if !isPiece {
		return 0, false
	}
	return nt.Must(strconv.Atoi(strings.Split(path, "/")[place])), true
}
