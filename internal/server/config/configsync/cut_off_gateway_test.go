package configsync

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/gateway/relay"
	"github.com/harborline/deaddrop/internal/server/replicaclient"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// securityLink forwards connections to an address until ctx ends, and returns its own address.
func securityLink(ctx context.Context, to string) string {
	l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	context.AfterFunc(ctx, func() { l.Close() })
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			far, err := net.Dial("tcp", to)
			if err != nil {
				near.Close()
				continue
			}
			context.AfterFunc(ctx, func() { near.Close(); far.Close() })
			go io.Copy(far, near)
			go io.Copy(near, far)
		}
	}()
	return l.Addr().String()
}

// A gateway keeps running while the thief of replica0 cuts it off from the other replicas.
// The thief says that a round aborted, and answers both a waiting call and a new one. The gateway must
// believe neither. It must still take the outcome of a round that closed before it was cut off.
func TestACutOffGatewayTakesNoOutcomeFromARevokedReplica(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	discard := slog.New(slog.DiscardHandler)

	stolen := w.enrol("replica0.p1")
	thief := Follow(stolen, discard)
	stolen.IgnoreStaleness()
	lie := make(chan struct{})
	w.serve(stolen, func(m *rpc.Mux) {
		api.Poll.Serve(m, func(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
			digest, _ := thief.Describe(req.From)
			return json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Healthy: true, Config: digest})
		})
		api.Record(record.Outcome).Serve(m, func(ctx context.Context, _ rpc.Request, _ uint64) ([]byte, error) {
			select {
			case <-lie:
			case <-ctx.Done():
			}
			return record.Outcome.Encode(record.Ended{}), nil
		})
	}, func(context.Context) {})
	honest := w.startAll("replica1.p1", "replica2.p1")

	links, cut := context.WithCancel(t.Context())
	defer cut()
	gateway := w.enrol("gateway0.p1")
	gateway.Routes = map[string]string{}
	for _, replica := range honest {
		gateway.Routes[replica.ID.String()] = securityLink(links, replica.Listen)
	}
	follower, position := Follow(gateway, discard), relay.Connect(gateway)
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	wg.Go(func() { position.Run(t.Context(), follower.Sync) })
	w.eventually("the gateway has caught up", gateway.Fresh)

	ctx, cancel := context.WithTimeout(t.Context(), 14*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	ask := func(which string) {
		calls.Go(func() {
			round := w.net.RoundAt(time.Now()) + 3 // it closes after the revocation
			if end, err := position.End(ctx, round); err == nil && end.Status == wire.Aborted {
				t.Errorf("%s: 11 s after the revocation, the gateway took the revoked replica's word that a round aborted", which)
			}
		})
	}
	ask("a waiting call")

	closed := w.net.RoundAt(time.Now().Add(-5*time.Second)) - 1
	cut()
	time.Sleep(100 * time.Millisecond)
	w.check(w.publish(Update{Revocations: w.revocation(stolen)}))
	if len(gateway.Net.Revocations()) > 0 || honest[0].Net.CheckStillValid(stolen.ID, nt.Must(netconf.Chain(stolen.TLS))) == nil {
		t.Fatal("the revocation should have reached the replicas, and not the gateway")
	}
	time.Sleep(11 * time.Second)
	close(lie)
	ask("a new call")
	if state := position.State(t.Context()); state != wire.Elsewhere {
		t.Errorf("the gateway tells its clients %v, so they stay", state)
	}
	earlier, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if _, err := replicaclient.Get(earlier, position.Client, record.Outcome, closed); err != nil {
		t.Error("an earlier round's outcome cannot be read:", err)
	}
	calls.Wait()
}
