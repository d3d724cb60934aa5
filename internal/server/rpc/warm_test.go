package rpc

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestEachNewConnectionIsWarmedOnce(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		var transfers atomic.Int64
		p.mux.Handle("/long", 0, func(context.Context, Request) ([]byte, error) {
			transfers.Add(1)
			return nil, nil
		}, Group{1, netconf.Worker})

		for connections := int64(1); connections <= 2; connections++ {
			for range 3 {
				p.Warm(t.Context(), Call{To: worker0, Path: "/long", Bulk: true})
			}
			if got := transfers.Load(); got != connections {
				t.Errorf("%d transfers on %d connections", got, connections)
			}
			p.wantHandshakes(connections)
			p.pool.close()
			time.Sleep(time.Second)
		}
	})
}
