package sim

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// withAKnockOnEveryGateway runs a test once every gateway has copied round 1's board.
func withAKnockOnEveryGateway(t *testing.T, name string, test func(w *world, wantKnock func(within time.Duration))) {
	serversCase(t, name, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, schedule{seed: 1, machines: [3]int{3, 3, 3}, shards: [3]int{3, 2, 2}})
		defer w.finish(t, cancel)
		_, knock, _ := serversUpload(w, true)
		w.sleepUntil(2*period + period/3)

		test(w, func(within time.Duration) {
			reading, stop := context.WithTimeout(ctx, within)
			defer stop()
			desk := w.newReader()
			boxes, err := sleep.Retry(reading, time.Second, func() ([]byte, error) { return desk.Read(reading, 1) }, fetch.ErrExpired)
			if !bytes.Contains(boxes, knock[:]) {
				t.Errorf("a desk did not get the knock: %v", err)
			}
		})
	})
}

// Only two gateways may have an old board, and desks cannot ask the workers. So a gateway
// must copy a board again if its file has a lasting read error.
func TestAGatewayCopiesAnUnreadableBoardAgain(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, restart := range []bool{false, true} {
		withAKnockOnEveryGateway(t, fmt.Sprint("restart ", restart), func(w *world, wantKnock func(time.Duration)) {
			for k := range 3 {
				w.breakReads(serversNode(w, netconf.Gateway, k), restart)
			}
			wantKnock(4 * period)
		})
	}
}

// The workers have lost a board, so the gateways have the last copies. They restart, and cannot read
// their files for a while. They must neither delete those nor tell a desk that the board has expired.
func TestAPassingReadErrorCostsAGatewayNoBoard(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, deskWaits := range []bool{false, true} {
		withAKnockOnEveryGateway(t, fmt.Sprint("the desk waits ", deskWaits), func(w *world, wantKnock func(time.Duration)) {
			w.position1(netconf.Worker, func(n *node) {
				w.stop(n)
				clear(n.files)
				w.start(n)
			})
			for k := range 3 {
				w.breakReads(serversNode(w, netconf.Gateway, k), true)
			}
			time.AfterFunc(2*period, func() { w.position1(netconf.Gateway, func(n *node) { n.unreadable = nil }) })

			if deskWaits {
				time.Sleep(4 * period)
			}
			wantKnock(5 * period)
			time.Sleep(2 * period)
		})
	}
}
