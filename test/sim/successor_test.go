package sim

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Promise: replies and boards outlast the loss of one machine at a time. One worker that stores them is lost,
// and an edition removes it. Later the other comes back with an empty disk. No gateway has a copy.
func TestARemovedWorkersCopiesAreMadeAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, kind := range []string{"page", "replies"} {
		t.Run(kind, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				w := newWorld(ctx, schedule{seed: 1, machines: [3]int{4, 3, 3}, shards: [3]int{4, 2, 4}})
				defer w.finish(t, cancel)
				o, knock, outcome := serversUpload(w, true)
				told := <-outcome
				w.sleepUntil(2*period + period/3)

				holders := serversHolders(w, kind, map[string][]byte{"page": knock[:], "replies": told.Reply[:]}[kind])
				w.change(func() { w.stop(holders[0]) })
				w.publish(8, func(d *netconf.Configuration) { d.Positions[0].Workers[holders[0].id.Index] = netconf.Node{} })
				w.each(w.inform)
				w.sleepUntil(10 * period)

				emptied := []*node{holders[1]}
				w.position1(netconf.Gateway, func(n *node) { emptied = append(emptied, n) })
				w.change(func() {
					for _, n := range emptied {
						w.stop(n)
						clear(n.files)
						w.start(n)
					}
				})
				time.Sleep(2 * period)

				asking, stop := context.WithTimeout(ctx, 2*period)
				defer stop()
				if boxes, err := session.NewReader(w.net, w.dial).Read(asking, 1); !bytes.Contains(boxes, knock[:]) {
					t.Errorf("the board lacks the knock: %v", err)
				}
				c := w.newSession(session.Config{}, true)
				w.running.Go(func() { c.Run(ctx) })
				if again, err := c.Claim(asking, 1, o.ID()); again != told {
					t.Errorf("a second claim ended %v, %v", again.Status, err)
				}
			})
		})
	}
}
