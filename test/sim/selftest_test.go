package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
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
