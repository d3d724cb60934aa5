package survey

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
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
