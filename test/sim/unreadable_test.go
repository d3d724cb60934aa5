package sim

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/entry"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// breakReads makes every read of a node's present files fail from now on. New files are not affected.
func (w *world) breakReads(n *node, restart bool) {
	w.change(func() {
		n.unreadable = map[string]bool{}
		for name := range n.files {
			n.unreadable[name] = true
		}
		if restart {
			w.stop(n)
			w.start(n)
		}
	})
}

// No file on one machine can be read any more. Clients and desks must get their answers from the other copies.
func TestOneUnreadableDiskCostsNoReplyAndNoBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	for machine := range 3 {
		for _, restart := range []bool{false, true} {
			serversCase(t, fmt.Sprint("machine ", machine, " restart ", restart), func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
				defer w.finish(t, cancel)
				o, knock, outcome := serversUpload(w, true)
				want := <-outcome
				w.sleepUntil(2*period + period/3)
				for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway} {
					w.breakReads(serversNode(w, role, machine), restart)
				}

				for range 6 { // each chooses a gateway at random
					if got := serversClaim(w, 1, o); got != want {
						t.Errorf("the client was told %v, and the reply is right: %v", got.Status, got.Reply == want.Reply)
					}
					reading, stop := context.WithTimeout(ctx, period)
					boxes, err := w.newReader().Read(reading, 1)
					stop()
					if !bytes.Contains(boxes, knock[:]) {
						t.Errorf("a desk did not get the knock: %v", err)
					}
				}
				wantStatus(t, "a later round", <-w.sendOne(ctx, w.net.RoundAt(time.Now())+1, true).outcome, wire.Replied)
			})
		}
	}
}

// One copy of a page cannot be read any more. Three periods later the machine with the other copy comes back
// with an empty disk. The first worker must have made a new copy by then, and left the old file alone.
func TestAnUnreadablePageIsCopiedAgainBeforeTheOtherCopyIsLost(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, restart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", restart), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
				defer w.finish(t, cancel)
				o, knock, _ := serversUpload(w, true)
				w.sleepUntil(2*period + period/3)

				holders := serversHolders(w, "page", knock[:])
				w.breakReads(holders[0], restart)
				old := map[string][]byte{}
				w.do(func() {
					for name := range holders[0].unreadable {
						old[name] = holders[0].files[name]
					}
				})
				time.Sleep(3 * period)
				delete(old, entry.ProbeFile) // it is written in each round, and never read
				w.do(func() {
					for name, data := range old {
						if now := holders[0].files[name]; len(now) > 0 && len(data) > 0 && &now[0] != &data[0] {
							t.Errorf("%s was overwritten after a read error", name)
						}
					}
				})

				w.change(func() {
					w.stop(holders[1])
					clear(holders[1].files)
					w.start(holders[1])
				})
				time.Sleep(period)
				for _, n := range holders {
					var k *worker.Worker
					if w.do(func() { k = n.process.handler.(*worker.Worker) }); !k.CaughtUp() {
						t.Errorf("%v does not become ready", n.id)
					}
				}
				w.wipeGateways()
				if got := serversClaim(w, 1, o); got.Status != wire.Replied {
					t.Errorf("the client was told %v", got.Status)
				}
				reading, stop := context.WithTimeout(ctx, 2*period)
				defer stop()
				if boxes, err := w.newReader().Read(reading, 1); !bytes.Contains(boxes, knock[:]) {
					t.Errorf("the knock is lost: %v", err)
				}
			})
		})
	}
}
