package survey

import (
	"crypto/tls"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/config"
)

// In a stall, a gateway may still announce a round that is not the open one.
func TestAGatewayHasKeysOnlyIfItAnnouncesTheOpenRound(t *testing.T) {
	listener := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	n, founders := nt.Found(func(d *netconf.Configuration) {
		d.Period = time.Hour
		d.Genesis = time.Now().Add(-90 * time.Minute).UTC()
		d.Positions[0].Gateways[0].Address = listener.Addr().String()
	})
	id := netconf.ID{Position: 1, Role: netconf.Gateway}
	issuer := nt.Must(founders.Authorities[0].Delegate(time.Now(), time.Hour))
	secure := &tls.Config{Certificates: []tls.Certificate{nt.Must(issuer.Issue(id, time.Now(), time.Hour))}, NextProtos: []string{wire.ALPN}}

	for round, want := range map[uint64]bool{1: false, 2: true, 3: false} {
		go func() {
			conn := tls.Server(nt.Must(listener.Accept()), secure)
			defer conn.Close()
			var f wire.Announce
			f.Keys.Round = round
			conn.Write(wire.Append(nil, f))
		}()
		if got, err := tryGateway(t.Context(), &config.Node{Net: n}, id); err != nil || got.Keys != want {
			t.Errorf("it announces round %d in round 2: got %+v, %v", round, got, err)
		}
	}
}

func TestAGatewayThatSaysThatItCannotWorkIsNotReady(t *testing.T) {
	fine := wire.Refused{Reason: wire.Early}
	cutOff := wire.Waiting{State: wire.CutOff}
	for _, c := range []struct {
		poll, fetch wire.Frame
		want        string
	}{
		{wire.Announce{}, fine, ""},
		{wire.Waiting{State: wire.Busy}, fine, ""},
		{cutOff, fine, "an answer from a worker"},
		{wire.Announce{}, cutOff, "a data folder that takes writes"},
	} {
		listener, socket := listenOnBoth(t)
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Period = time.Hour
			d.Genesis = time.Now().Add(-30 * time.Minute).UTC()
			d.Positions[0].Gateways[0].Address = listener.Addr().String()
		})
		id := netconf.ID{Position: 1, Role: netconf.Gateway}
		issuer := nt.Must(founders.Authorities[0].Delegate(time.Now(), time.Hour))
		secure := &tls.Config{Certificates: []tls.Certificate{nt.Must(issuer.Issue(id, time.Now(), time.Hour))}, NextProtos: []string{wire.ALPN}}

		// All the answers are ready in advance, so that none can be late.
		var given wire.Ticket
		go func() {
			conn := tls.Server(nt.Must(listener.Accept()), secure)
			defer conn.Close()
			var keys wire.Announce
			keys.Keys.Round = 1
			conn.Write(slices.Concat(wire.Append(nil, given), wire.Append(nil, keys), wire.Append(nil, c.fetch)))
			io.Copy(io.Discard, conn)
		}()
		go func() {
			if _, from, err := socket.ReadFrom(make([]byte, ticket.MaxSize)); err == nil {
				socket.WriteTo(ticket.AppendResponse(nil, &given.Key, 0, ticket.RequestID{}, wire.Append(nil, c.poll)), from)
			}
		}()

		if got, err := tryGateway(t.Context(), &config.Node{Net: n}, id); err != nil || got.report().Waiting != c.want {
			t.Errorf("got %+v and %v, want it to wait for %q", got, err, c.want)
		}
	}
}

// listenOnBoth finds a port that is free for both TCP and UDP.
func listenOnBoth(t *testing.T) (net.Listener, net.PacketConn) {
	for range 100 {
		listener := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		t.Cleanup(func() { listener.Close() })
		if socket, err := net.ListenPacket("udp", listener.Addr().String()); err == nil {
			t.Cleanup(func() { socket.Close() })
			return listener, socket
		}
	}
	t.Fatal("no port is free")
	return nil, nil
}
