package sim

import (
	"context"
	"crypto/rand"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Promise P37: without a flood, nobody is refused as full.
func TestFullDisksRefuseNobodyAsFull(t *testing.T) {
	effort.SkipUnlessFull(t)
	const round = 4
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		w.position1(netconf.Worker, func(n *node) { n.replyRoom = 1 })
		w.knockAndCount(1, 20)

		// A gateway takes one upload in any case, so two go to the same one.
		time.Sleep(time.Until(w.net.Opens(round).Add(period / 3)))
		for client := range 2 {
			c := w.newSession(session.Config{Received: func(e *core.Event) {
				if a, ok := answerIn(e); ok {
					w.do(func() { w.checkRefusal(client, e.Round, a.Status) })
				}
			}}, false)
			w.running.Go(func() { c.Run(ctx) })
			p := w.wrap(c, nt.Must(c.Route(ctx, round)), &onion.Core{byte(client + 1)}, rand.Reader)
			w.running.Go(func() { p.deliver(ctx, c, round) })
		}
		time.Sleep(time.Until(w.net.Deadline(round + 1)))
	})
}

func TestRefusalsEndWithinTheRoundInWhichTheDisksGetRoom(t *testing.T) {
	effort.SkipUnlessFull(t)
	const round, clients = 3, 20
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		w.position1(netconf.Worker, func(n *node) { n.replyRoom = 1 })
		w.knockAndCount(1, clients)

		time.Sleep(time.Until(w.net.Opens(round).Add(period / 3)))
		w.position1(netconf.Worker, func(n *node) { n.replyRoom = 0 })
		if got := w.knockAndCount(round, clients); got != clients {
			t.Errorf("the round took %d of %d uploads", got, clients)
		}
	})
}
