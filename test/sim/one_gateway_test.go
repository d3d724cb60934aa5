package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Promises P77 and P80: one gateway is enough to tell a client that a round did not include its onion.
// Round 1 has another client's onion, and round 2 is empty.
func TestOneGatewayEndsEveryWait(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{2, 2, 2}})
		defer w.finish(t, cancel)
		w.sendOne(ctx, 1, true)
		w.stopAllGatewaysButOne()

		claim := func(when string, round uint64, id onion.ID) {
			asking, stop := context.WithTimeout(ctx, 3*period)
			defer stop()
			told := make(chan struct{})
			for _, datagrams := range []bool{false, true} {
				go func() {
					c := w.newSession(session.Config{}, datagrams)
					w.running.Go(func() { c.Run(asking) })
					outcome, _ := c.Claim(asking, round, 1, id, nil)
					wantStatus(t, fmt.Sprintf("%s, with datagrams %v", when, datagrams), outcome.Status, wire.NotIncluded)
					told <- struct{}{}
				}()
			}
			<-told
			<-told
		}
		claim("before the round ends", 1, onion.ID{1})
		claim("an empty round", 2, onion.ID{2})

		time.Sleep(time.Until(w.net.Expiry(4)))
		w.commitOnions(ctx, 1)
		claim("the zero ID", 1, onion.ID{})
		claim("an old round", 1, onion.ID{3})
		claim("an old empty round", 2, onion.ID{4})
	})
}

func (w *world) stopAllGatewaysButOne() {
	w.change(func() {
		for _, id := range w.net.All(1, netconf.Gateway)[1:] {
			w.stop(w.nodes[id])
		}
	})
}

func TestOneGatewayEndsTheWaitForALostReply(t *testing.T) {
	wipeAll := func(w *world, keepers [2]*node) {
		for _, n := range keepers {
			w.stop(n)
			clear(n.files)
			w.start(n)
		}
		w.loseThirdCopy(keepers)
	}
	afterUnfetchedCommit(t, 0, wipeAll, func(_ context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.stopAllGatewaysButOne()
		time.Sleep(2 * period)
		wantStatus(t, "after all three disks were lost", w.claimAnew(1, client.parcel), wire.Expired)
	})
}

func TestOneGatewayEndsTheWaitForARoundOfALostLedger(t *testing.T) {
	afterUnfetchedCommit(t, 0, func(*world, [2]*node) {}, func(_ context.Context, t *testing.T, w *world, _ [2]*node, client *sender) {
		w.position1(netconf.Replica, w.stop)
		w.replaceLedger()
		w.position1(netconf.Replica, w.start)
		time.Sleep(8 * period)
		w.position1(netconf.Gateway, w.stop)
		w.position1(netconf.Gateway, w.start)
		w.stopAllGatewaysButOne()
		wantStatus(t, "after the ledger was replaced", w.claimAnew(1, client.parcel), wire.Expired)
	})
}
