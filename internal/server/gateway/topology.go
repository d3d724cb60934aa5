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
	// share is each gateway's part of the capacity. A drained gateway still takes
	// uploads, so it has one too.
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
	listed := 0
	for _, node := range nodes {
		if node.Address != "" {
			listed++
		}
	}
	t := &topology{edition: e, share: max(e.Capacity/max(listed, 1), 1), backups: map[int][]uint16{}}

	// The gateways of one machine fail together, so a backup is on another if possible.
	serving := e.Serving(1, netconf.Gateway)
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
