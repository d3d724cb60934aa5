package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// An eagerListener always has a connection.
type eagerListener struct{ net.Listener }

func (eagerListener) Accept() (net.Conn, error) { return nil, nil }

func TestOnlyAnOverloadedGatewayAcceptsSlowly(t *testing.T) {
	withBench(t, func(b *bench) {
		l := &sparingListener{Listener: eagerListener{}, gateway: b.Gateway}
		r := reporter{Gateway: b.Gateway}
		for _, c := range []struct {
			share uint8
			want  time.Duration
		}{{wire.Everybody, 0}, {100, 4 * time.Second}, {wire.Everybody, 0}} {
			r.report(c.share, 0.1)
			began := time.Now()
			for range 100 {
				l.Accept()
			}
			if took := time.Since(began).Round(time.Millisecond); took != c.want {
				t.Errorf("with the share %d, 100 connections took %v, want %v", c.share, took, c.want)
			}
		}
	})
}
