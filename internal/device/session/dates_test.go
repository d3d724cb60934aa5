package session_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A certificate's dates say that the clock is wrong only if the server is the gateway. A stranger
// can make a certificate with any dates, and can replay a genuine old one.
func TestOnlyAGatewayCanDisputeTheClockWithItsCertificate(t *testing.T) {
	for _, server := range []string{"the gateway", "another root", "a replay without the key"} {
		for _, offset := range []time.Duration{-10 * 24 * time.Hour, 10 * 24 * time.Hour} {
			bubble.Test(t, func(t *testing.T) {
				n, founders, err := nt.Fresh(gw.Describe(1, time.Now()), time.Now())
				nt.Must(n, err)
				_, strangers, _ := nt.Fresh(gw.Describe(1, time.Now()), time.Now())
				time.Sleep(20 * 24 * time.Hour)

				id := netconf.ID{Position: 1, Role: netconf.Gateway}
				shown := nt.Must(nt.Issue(founders.Authorities[0], id, time.Now().Add(offset), time.Hour))
				forged := nt.Must(nt.Issue(strangers.Authorities[0], id, time.Now().Add(offset), time.Hour))
				switch server {
				case "another root":
					shown = forged
				case "a replay without the key":
					shown.PrivateKey = forged.PrivateKey
				}

				s := session.New(session.Config{Net: n, Dial: session.TLS(n, serving(shown))})
				ctx, cancel := context.WithTimeout(t.Context(), 4*gw.Period)
				defer cancel()
				s.Run(ctx)
				if status := s.Status(); status.State != session.Offline || status.ClockWrong || status.DatesDisagree != (server == "the gateway") {
					t.Errorf("%s, with dates %v from now: %+v", server, offset, status)
				}
			})
		}
	}
}

// serving returns a dial function whose server shows a certificate, and sends nothing.
func serving(certificate tls.Certificate) func(context.Context, string, string) (net.Conn, error) {
	return func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		config := &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{wire.ALPN}, SessionTicketsDisabled: true}
		go func() {
			defer far.Close()
			io.Copy(io.Discard, tls.Server(far, config))
		}()
		return near, nil
	}
}
