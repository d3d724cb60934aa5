package load

import (
	"net/netip"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
)

func TestGatewaysSeeThePrefixesOfTheWorkload(t *testing.T) {
	n, _ := nt.Found()
	w := workload.Default()
	w.Clients = 1600
	w.Hostile.Flood = 5000 / float64(n.At(1).Capacity)

	for _, sources := range []netip.Prefix{loopbackSources, reservedSources} {
		spec := Spec{Workload: w, To: w.Clients, Sources: sources}
		g := &generator{Spec: spec, numbers: newNumbering(spec, n), prefixes: spec.Prefixes()}
		honest := map[ticket.Prefix]int{}
		flood := map[ticket.Prefix]int{}
		for client := range g.numbers.count() {
			address := g.source(client, 0)
			moved := g.source(client, 1)
			prefix := ticket.PrefixOf(address)
			if !sources.Contains(address) || moved == address || ticket.PrefixOf(moved) != prefix {
				t.Fatalf("client %d has the address %v, and then %v", client, address, moved)
			}

			if client < w.Clients {
				honest[prefix]++
			} else {
				flood[prefix]++
			}
			if honest[prefix] > workload.ClientsPerPrefix || (honest[prefix] > 0 && flood[prefix] > 0) {
				t.Fatalf("the prefix of %v has %d honest clients, and %d of the flood", address, honest[prefix], flood[prefix])
			}
		}
		if len(flood) != w.Hostile.FloodPrefixes {
			t.Errorf("the flood has %d prefixes", len(flood))
		}
	}
}
