package streams_test

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/streams"
)

func TestAGatewayShowsClientsNoExpiredCertificate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders, err := nt.Fresh(gw.Describe(1, time.Now()), time.Now())
		if err != nil {
			t.Fatal(err)
		}
		id := netconf.ID{Position: 1, Role: netconf.Gateway}
		cert := nt.Must(nt.Issue(founders.Authorities[0], id, time.Now(), time.Hour))
		server := streams.TLS(cert)
		server.Certificates = nil
		server.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &cert, nil }
		server = streams.WithholdExpired(server)

		handshake := func(protocols ...string) (blamesClock bool, err error) {
			near, far := net.Pipe()
			defer near.Close()
			go tls.Server(far, server).Handshake()
			config := n.DialTLS(id)
			config.NextProtos = protocols
			_, err = connlimit.DatedClient(context.Background(), near, config)
			_, blamesClock = errors.AsType[*connlimit.DatesError](err)
			return blamesClock, err
		}

		if _, err := handshake(wire.ALPN); err != nil {
			t.Errorf("with a valid certificate: %v", err)
		}
		time.Sleep(2 * time.Hour)
		if blamesClock, err := handshake(wire.ALPN); blamesClock || err == nil {
			t.Errorf("a client gets the error %v", err)
		}
		if shown, err := handshake(wire.ALPN, wire.InspectALPN); !shown {
			t.Errorf("an operator gets the error %v", err)
		}
	})
}
