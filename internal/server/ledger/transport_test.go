package ledger

import (
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: a steady round makes no handshake between servers.
func TestEtcdsPollsOfAPeerShareOneConnection(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newCluster(t)
	c.init(0, c.all...)
	c.start(c.all...)
	c.joined(c.all...)
	peers := c.node(0).dialPeers()
	defer peers.CloseIdleConnections()

	var mu sync.Mutex
	used := map[net.Conn]bool{}
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		mu.Lock()
		defer mu.Unlock()
		used[info.Conn] = true
	}})

	var polls sync.WaitGroup
	for _, path := range []string{"/raft/probing", "/raft/probing", "/version"} {
		polls.Go(func() {
			resp, err := peers.RoundTrip(nt.Must(http.NewRequestWithContext(ctx, http.MethodGet, "http://"+placeholderAddress(1)+path, nil)))
			if err != nil {
				t.Error(err)
				return
			}
			io.Copy(io.Discard, resp.Body)
			resp.Body.Close()
		})
	}
	polls.Wait()
	if len(used) != 1 {
		t.Errorf("three polls at once used %d connections", len(used))
	}
}
