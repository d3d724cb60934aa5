package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The thief of a gateway has the client's key, and sits on its path. He answers its
// datagrams, and blocks every handshake, since his certificate would not pass for long.
func TestAKeyIsGivenUpIfNoHandshakeRenewsIt(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
	start := n.Deadline(1)
	now := start
	m := core.New(core.Config{Net: n, Seed: 1}, now)
	known := wire.Ticket{Key: ticket.ClientKey{1}}

	var lastDatagram time.Duration
	for sent := 0; now.Sub(start) < 48*time.Hour; {
		a := m.Next(now)
		switch {
		case a.Kind == core.Wait:
			now = a.Until
		case a.Kind == core.Dial && now.Equal(start):
			m.Connected(now)
			m.Receive(now, &core.Source{Stream: true}, known)
		case a.Kind == core.Dial:
			m.Disconnected(now, 0)
		case a.Kind == core.Send:
			sent++
			lastDatagram = now.Sub(start)
			id := ticket.RequestID{byte(sent), byte(sent >> 8)}
			m.AppendRequest(nil, a, id)
			_, from, _ := m.Open(now, ticket.AppendResponse(nil, &known.Key, a.Gateway, id, wire.Append(nil, known)))
			m.Receive(now, &from, known)
		}
	}
	if lastDatagram == 0 || lastDatagram > 8*time.Hour {
		t.Errorf("the client last used its key %v after its only handshake", lastDatagram)
	}
}
