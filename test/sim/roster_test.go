package sim

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// filterWorkers restarts every worker, with its calls going through a filter.
func (w *world) filterWorkers(filter func(p *process, to netconf.ID, req *http.Request) (*http.Response, error)) {
	w.change(func() {
		for position := 1; position <= onion.Positions; position++ {
			for _, id := range w.net.All(position, netconf.Worker) {
				lifecycleRestart(w, id, func(p *process, req *http.Request) (*http.Response, error) {
					return filter(p, nt.Must(netconf.ParseID(req.Host)), req)
				})
			}
		}
	})
}

// Seven neighbours of position 3's 15 workers lose power, in a network that names no zones. From the
// next roster on, nobody may ask them for anything, and no worker may have more than two shards.
func TestNobodyWaitsTwiceForADeadWorker(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 15}, shards: [3]int{3, 3, 15}})
		dead := w.net.All(3, netconf.Worker)[3:10]
		shards := map[netconf.ID][]int{}
		w.filterWorkers(func(p *process, to netconf.ID, req *http.Request) (*http.Response, error) {
			piece, isPiece := pieceIn(req.URL.Path)
			if isPiece && time.Now().After(w.net.Cutoff(1)) && slices.Contains(dead, to) {
				t.Errorf("%v was asked for %s", to, req.URL.Path)
			}
			if strings.HasPrefix(req.URL.Path, "/reply/2/") && to.Position == 3 {
				w.do(func() { shards[to] = append(shards[to], piece) })
			}
			return p.RoundTrip(req)
		})
		w.running.Go(func() { w.inject(fault{what: "power loss", who: dead, at: period + 3*time.Second, until: 3 * period}) })

		wantStatus(t, "round 2", <-w.sendOne(ctx, 2, true).outcome, wire.Replied)
		if took := time.Since(w.net.Deadline(2)); took > 2*time.Second {
			t.Errorf("the round took %v", took)
		}
		w.do(func() {
			for id, own := range shards {
				if len(own) > 2 {
					t.Errorf("%v has the shards %v", id, own)
				}
			}
		})
		w.finish(t, cancel)
	})
}

// Promise: at most five workers of position 3 compute a piece. A corrupt position 2 asks every worker for every
// piece. It does so again after it has cut off some workers and restarted everything, which would make another roster.
func TestRestartsGiveAPieceNoMoreThanFiveWorkers(t *testing.T) {
	effort.SkipUnlessFull(t)
	const workers = 12
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		s := schedule{seed: 1, zones: "abc", machines: [3]int{3, 3, workers}, shards: [3]int{3, 3, 4}}
		w := newWorld(ctx, s)
		all := w.net.All(3, netconf.Worker)
		w.running.Go(func() {
			w.inject(fault{what: "isolate", who: all[:4], at: period + 5*time.Second, until: period + period/2})
		})
		wantStatus(t, "round 2", <-w.sendOne(ctx, 2, true).outcome, wire.Replied)

		var attacker *rpc.Client
		var keys [32]byte
		w.do(func() {
			attacker = rpc.NewClient(w.nodes[lifecycleWorker(2, 0)].process)
			keys = nt.Must(record.Keys.Decode(w.value(3, 2, string(record.Keys)))).Hash()
		})
		served := map[int]map[netconf.ID]bool{}
		askAll := func() {
			for shard := range s.shards[2] {
				_, errs := attacker.BroadcastAll(ctx, api.Reply.CallUpTo(1<<20, api.ShardArgs{Round: 2, Shard: shard}, keys[:]).Each(all))
				if served[shard] == nil {
					served[shard] = map[netconf.ID]bool{}
				}
				for k, err := range errs {
					if err == nil {
						served[shard][all[k]] = true
					}
				}
				if !slices.Contains(errs, nil) {
					t.Errorf("nobody served shard %d", shard)
				}
			}
		}
		askAll()

		now := time.Since(w.net.Genesis)
		w.running.Go(func() { w.inject(fault{what: "isolate", who: all[4:8], at: now, until: now + 5*time.Second}) })
		w.inject(fault{what: "kill", who: slices.Concat(all, w.net.All(3, netconf.Replica)), at: now, until: now + time.Second, disk: "kept"})
		w.sleepUntil(now + 8*time.Second)
		askAll()

		for shard, by := range served {
			if len(by) != 5 {
				t.Errorf("%d workers computed shard %d", len(by), shard)
			}
		}
		w.finish(t, cancel)
	})
}

// Each position is told nonsense, or nothing, about the others' rosters.
func TestAWrongRosterOfAnotherPositionCostsOnlyTime(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, lie := range []string{"[8]", "[-1,3,3,99999999]", "[]", `{"a":`, "silence"} {
		serversCase(t, lie, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, zones: "abc", machines: [3]int{3, 3, 9}, shards: [3]int{3, 3, 9}})
			w.filterWorkers(func(p *process, _ netconf.ID, req *http.Request) (*http.Response, error) {
				switch {
				case routeOf(req.URL.Path) != "working":
					return p.RoundTrip(req)
				case lie == "silence":
					<-req.Context().Done()
					return nil, req.Context().Err()
				default:
					return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(lie)), Body: io.NopCloser(strings.NewReader(lie))}, nil
				}
			})
			wantStatus(t, "round 1", <-w.sendOne(ctx, 1, true).outcome, wire.Replied)
			w.finish(t, cancel)
		})
	}
}

// In a calm round a worker pings only the few that it backs up or copies uploads to. The replicas vouch for the rest.
func TestWorkersDoNotPingAllTheirPeers(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{10, 10, 10}, shards: [3]int{10, 10, 10}})
		pinged := map[netconf.ID][]netconf.ID{}
		w.filterWorkers(func(p *process, to netconf.ID, req *http.Request) (*http.Response, error) {
			w.do(func() {
				if req.URL.Path == rpc.PingPath && to.Position == p.id.Position && !slices.Contains(pinged[p.id], to) {
					pinged[p.id] = append(pinged[p.id], to)
				}
			})
			return p.RoundTrip(req)
		})
		wantStatus(t, "round 1", <-w.sendOne(ctx, 1, true).outcome, wire.Replied)
		w.finish(t, cancel)

		for id, peers := range pinged {
			if len(peers) > 2 {
				t.Errorf("%v pinged %v", id, peers)
			}
		}
	})
}
