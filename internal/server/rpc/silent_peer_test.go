package rpc

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

// Two workers have about 50 calls open to each other. If one is paused, its kernel still completes
// connections. The other must not open one for each call: each costs it a key exchange, and the paused
// worker has to work through them all when it resumes.
func TestASilentPeerIsNotDialledForEveryCall(t *testing.T) {
	effort.SkipUnlessFull(t)
	const calls, most = 50, 10
	paused := nt.Must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	defer paused.Close()

	n, founders := nt.Found()
	self := netconf.ID{Position: 1, Role: netconf.Worker}
	peer := netconf.ID{Position: 1, Role: netconf.Worker, Index: 1}
	issuer := nt.Must(founders.Authorities[0].Delegate(time.Now(), time.Hour))
	c := Connect(&config.Node{
		File: config.File{Routes: map[string]string{peer.String(): paused.Addr().String()}},
		ID:   self, Net: n, TLS: nt.Must(issuer.Issue(self, time.Now(), time.Hour)),
	})

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var waiting sync.WaitGroup
	for range calls {
		waiting.Go(func() { c.Do(ctx, Call{To: peer, Path: PingPath}) })
	}
	waiting.Wait()

	opened := 0
	for paused.SetDeadline(time.Now().Add(time.Second)); ; opened++ {
		conn, err := paused.Accept()
		if err != nil {
			break
		}
		defer conn.Close()
	}
	if opened > most {
		t.Errorf("%d calls opened %d connections to a peer that had answered none", calls, opened)
	}
}
