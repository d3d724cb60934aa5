package configsync

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// serveEdition returns the address of a gateway that has a file for its edition.
func serveEdition(t *testing.T, file []byte) string {
	gateway := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != wire.EditionPath || len(r.Header) > 0 {
			t.Errorf("the node asked for %v with the header %v", r.URL, r.Header)
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file))
	}))
	t.Cleanup(gateway.Close)
	return gateway.Listener.Addr().String()
}

// A stale node takes nothing from a gateway but a signed edition, and stays stale even then.
// It makes no handshake, so it does not matter that its own certificate has expired.
func TestAStaleNodeTakesOnlyASignedEditionFromAGateway(t *testing.T) {
	w := newWorld(t)
	id := netconf.ID{Position: 1, Role: netconf.Gateway}

	next := w.net.Newest().Next(w.net.RoundAt(time.Now())+100, time.Now())
	next.Positions[1].Replicas[0].Address = "127.0.0.1:1"
	genuine := nt.Sign(next, w.founders)
	forged := genuine
	forged.Capacity++
	foreign, _ := nt.Found()
	pack := func(text []byte) []byte { return nt.Must(wire.PackEdition(text)) }

	for name, file := range map[string][]byte{
		"genuine":         pack(nt.Must(genuine.Marshal())),
		"forged":          pack(nt.Must(forged.Marshal())),
		"another network": pack(foreign.Text()),
		"too long":        append(pack(nt.Must(genuine.Marshal())), make([]byte, wire.MaxFile)...),
	} {
		node := w.enrol("worker0.p2")
		node.Routes = map[string]string{id.String(): serveEdition(t, file)}
		err := Follow(node, slog.New(slog.DiscardHandler)).askGateway(t.Context(), id)
		adopted := node.Net.Newest().Edition == next.Edition
		if want := name == "genuine"; adopted != want || !node.Stale() {
			t.Errorf("%s: adopted: %v, stale: %v, error: %v", name, adopted, node.Stale(), err)
		}
	}
}

// A node had heard from its replicas, and was then cut off while all of them moved.
func TestARunningNodeThatHasLostItsReplicasAsksAGateway(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newWorld(t)
	next := w.net.Newest().Next(w.net.RoundAt(time.Now())+100, time.Now())
	signed := nt.Sign(next, w.founders)
	node := w.enrol("worker0.p2")
	follower := Follow(node, slog.New(slog.DiscardHandler))
	for _, replica := range w.net.All(2, netconf.Replica) {
		node.RecordSync(replica, time.Now().Add(-time.Hour), false)
	}
	if node.Stale() || node.Fresh() {
		t.Fatal("the node is not cut off")
	}

	node.Routes = map[string]string{}
	for _, id := range w.net.All(1, netconf.Gateway) {
		node.Routes[id.String()] = serveEdition(t, nt.Must(wire.PackEdition(nt.Must(signed.Marshal()))))
	}

	ctx, cancel := context.WithTimeout(t.Context(), 6*gatewayInterval)
	defer cancel()
	go follower.askGateways(ctx)
	for node.Net.Newest().Edition != next.Edition {
		if ctx.Err() != nil {
			t.Fatal("the node never got the edition")
		}
		time.Sleep(100 * time.Millisecond)
	}
}
