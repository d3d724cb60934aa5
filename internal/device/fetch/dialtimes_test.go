package fetch_test

import (
	"context"
	"net"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

func TestAReaderBehindASlowProxyCatchesUp(t *testing.T) {
	for _, delay := range []time.Duration{22 * time.Second, 30 * time.Second, 55 * time.Second} {
		bubble.Test(t, func(t *testing.T) {
			const boards = 40
			th := newTheft(2)
			time.Sleep(boards * gw.Period)
			reader := newReader(th.net, func(ctx context.Context, gateway int) (net.Conn, error) {
				if !sleep.For(ctx, delay) {
					return nil, ctx.Err()
				}
				return th.serve(honest(gateway)), nil
			})

			began := time.Now()
			for round := range uint64(boards) {
				if _, err := reader.Read(t.Context(), round+1); err != nil {
					t.Fatalf("with dials of %v: %v", delay, err)
				}
			}
			if took := time.Since(began); took > 3*time.Minute {
				t.Errorf("with dials of %v, it took %v", delay, took)
			}
			time.Sleep(3 * gw.Period)
		})
	}
}
