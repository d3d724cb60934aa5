package rpc

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestEachNewConnectionIsWarmedOnce(t *testing.T) {
	var transfers atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == PingPath {
			w.WriteHeader(http.StatusNoContent)
			return
		}
		transfers.Add(1)
	}))
	defer server.Close()
	transport := &http.Transport{DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", server.Listener.Addr().String())
	}}
	client := NewClient(transport)
	call := Call{To: netconf.ID{Position: 2, Role: netconf.Worker}, Path: "/long", Dedicated: "a"}

	for connections := int64(1); connections <= 2; connections++ {
		for range 3 {
			client.Warm(t.Context(), call)
		}
		if got := transfers.Load(); got != connections {
			t.Errorf("%d transfers on %d connections", got, connections)
		}
		transport.CloseIdleConnections()
	}
}
