package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// An impaired worker's pieces are computed twice. So a fault that is not one worker's own must not
// make workers say that they are impaired, least of all in an overload.
func TestNoWorkerBlamesItselfForAnothersFault(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, fault := range map[string]func(*world, *node){
		"every machine is slow": func(_ *world, n *node) { n.slow++ },
		"every replica is down": func(w *world, n *node) {
			if n.id.Role == netconf.Replica {
				w.stop(n)
			}
		},
		"all but two workers are silent": func(_ *world, n *node) {
			if n.id.Role == netconf.Worker && n.id.Index > 1 {
				n.paused++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{5, 5, 5}, shards: [3]int{5, 5, 5}})
				w.sendOne(ctx, 1, true)
				w.sleepUntil(period - 5*time.Second)
				w.each(func(n *node) { fault(w, n) })
				w.sleepUntil(3 * period)

				w.do(func() {
					for _, line := range w.trace {
						_, who, _ := strings.Cut(line, "node=")
						who, _, _ = strings.Cut(who, " ")
						if strings.Contains(line, "cannot do its work") && w.nodes[w.hosts[who]].paused == 0 {
							t.Error(line)
						}
					}
				})
				cancel()
				w.running.Wait()
				time.Sleep(period)
			})
		})
	}
}

// A corrupt position 2 pings its neighbours' workers all the time, sends them bulletins, and either answers
// their pings with "impaired" or answers nothing. That must not make any of them say that it is impaired.
func TestACorruptNeighbourMakesNoWorkerImpaired(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, silent := range []bool{false, true} {
		serversCase(t, fmt.Sprint("silent ", silent), func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 3, 3}})
			var attacker *rpc.Client
			w.each(func(n *node) {
				if n.id.Position != 2 || n.id.Role != netconf.Worker {
					return
				}
				attacker = rpc.NewClient(n.process)
				honest := n.process.handler
				n.process.handler = http.HandlerFunc(func(answer http.ResponseWriter, req *http.Request) {
					switch {
					case silent:
						<-req.Context().Done()
					case req.URL.Path == rpc.PingPath:
						answer.WriteHeader(int(rpc.ErrImpaired))
					default:
						honest.ServeHTTP(answer, req)
					}
				})
			})

			client := w.sendOne(ctx, 1, true)
			for time.Now().Before(w.net.Cutoff(1)) {
				for _, id := range slices.Concat(w.net.All(1, netconf.Worker), w.net.All(3, netconf.Worker)) {
					if _, err := attacker.Do(ctx, rpc.Call{To: id, Path: rpc.PingPath}); err != nil {
						t.Errorf("%v answered a ping with %v", id, err)
					}
					if _, err := attacker.Do(ctx, api.Check.Call(api.None{}, bytes.Repeat([]byte{api.CannotWork}, 3)).At(id)); !errors.Is(err, rpc.ErrForbidden) {
						t.Errorf("%v answered another position's bulletin with %v", id, err)
					}
				}
			}
			if got := <-client.outcome; !silent {
				wantStatus(t, "with a position whose workers are all suspected", got, wire.Replied)
			}
			cancel()
			w.running.Wait()
			time.Sleep(period)
		})
	}
}
