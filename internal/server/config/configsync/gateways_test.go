package configsync

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A stale node takes nothing from a gateway but a signed edition, and stays stale even then.
// It shows the gateway no certificate, so it does not matter that its own has expired.
func TestAStaleNodeTakesOnlyASignedEditionFromAGateway(t *testing.T) {
	w := newWorld(t)
	id := netconf.ID{Position: 1, Role: netconf.Gateway}
	cert := nt.Must(nt.Issue(w.founders.Authorities[0], id, time.Now(), time.Hour))

	next := w.net.Newest().Next(w.net.RoundAt(time.Now())+100, time.Now())
	next.Positions[1].Replicas[0].Address = "127.0.0.1:1"
	genuine := nt.Sign(next, w.founders)
	forged := genuine
	forged.Capacity++
	foreign, _ := nt.Found()
	pack := func(text []byte) []byte { return nt.Must(wire.Pack(uint64(next.Edition), text)) }

	for name, greeting := range map[string][]byte{
		"genuine":         pack(nt.Must(genuine.Marshal())),
		"forged":          pack(nt.Must(forged.Marshal())),
		"another network": pack(foreign.Text()),
		"endless":         bytes.Repeat(wire.Append(nil, wire.Edition{Number: 9, Left: 1}), wire.MaxSlices+1),
	} {
		l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer l.Close()
		go func() {
			raw, err := l.Accept()
			if err != nil {
				return
			}
			defer raw.Close()
			conn := tls.Server(raw, &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{wire.ALPN}, ClientAuth: tls.RequestClientCert})
			conn.Write(greeting)
			if n, _ := conn.Read(make([]byte, 1)); n > 0 || len(conn.ConnectionState().PeerCertificates) > 0 {
				panic("the node sent the gateway something")
			}
		}()

		node := w.enrol("worker0.p2")
		node.Routes = map[string]string{id.String(): l.Addr().String()}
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
		cert := nt.Must(nt.Issue(w.founders.Authorities[0], id, time.Now(), time.Hour))
		l := nt.Must(tls.Listen("tcp", "127.0.0.1:0", &tls.Config{Certificates: []tls.Certificate{cert}, NextProtos: []string{wire.ALPN}}))
		defer l.Close()
		node.Routes[id.String()] = l.Addr().String()
		go func() {
			for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
				conn.Write(nt.Must(wire.Pack(uint64(next.Edition), nt.Must(signed.Marshal()))))
				conn.Close()
			}
		}()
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
