package gateway

import (
	"encoding/binary"
	"net"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A topology is what admission needs to know about the gateways of one edition.
type topology struct {
	edition *netconf.Edition
	// share is the part of the capacity of each gateway that serves.
	share int
	// backups lists, for each gateway that serves, those that may stand in for it.
	backups map[int][]uint16
}

func newTopology(e *netconf.Edition) *topology {
	nodes := e.Nodes(1, netconf.Gateway)
	host := func(gateway int) string {
		name, _, _ := net.SplitHostPort(nodes[gateway].Address)
		return name
	}
	serving := e.Serving(1, netconf.Gateway)
	t := &topology{edition: e, share: max(e.Capacity/max(len(serving), 1), 1), backups: map[int][]uint16{}}

	// The gateways of one machine fail together, so a backup is on another if possible.
	for _, home := range serving {
		var near, far []uint16
		for _, other := range serving {
			switch {
			case other == home:
			case host(other.Index) == host(home.Index):
				near = append(near, uint16(other.Index))
			default:
				far = append(far, uint16(other.Index))
			}
		}
		t.backups[home.Index] = far
		if len(far) == 0 {
			t.backups[home.Index] = near
		}
	}
	return t
}

// drainRounds is how long the last client may take to leave a drained gateway.
const drainRounds = 9

// shareOf lends a drained gateway a share while its clients leave. Taking that from the
// others would shrink their shares just when they need room for those clients.
func (t *topology) shareOf(gateway int, round uint64) int {
	if !t.serves(gateway) && round >= t.edition.From+drainRounds {
		return 0
	}
	return t.share
}

func (t *topology) serves(gateway int) bool {
	_, ok := t.backups[gateway]
	return ok
}

// backup follows from the serial, which the client cannot choose. So the clients of a
// gateway that fails spread evenly over the others.
func (t *topology) backup(c *ticket.Contents) uint16 {
	candidates := t.backups[int(c.Home)]
	if len(candidates) == 0 {
		return wire.NoGateway
	}
	return candidates[binary.BigEndian.Uint64(c.Serial[:])%uint64(len(candidates))]
}

// topology returns that of the open round's edition.
func (g *Gateway) topology() *topology {
	e := g.Net.At(g.Net.RoundAt(g.Relay.Now()))
	t := g.peers.Load()
	if t == nil || t.edition != e {
		t = newTopology(e)
		g.peers.Store(t)
	}
	return t
}
