package gateway

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// An observer sees the order. If it followed from the 64-bit serials, a search could find one, and link that client's addresses.
func TestTheOrderOfOutcomesDependsOnNoSerial(t *testing.T) {
	claims := make([]wire.Request, 100)
	for k := range claims {
		var o onion.Onion
		o[0] = byte(k)
		claims[k] = wire.Request{Kind: wire.Claim, Round: 1, ID: o.ID(0)}
	}

	var orders [2][]onion.ID
	for run := range orders {
		withBench(t, func(b *bench) {
			for _, claim := range claims {
				d, _ := b.datagramOf(claim) // under a new serial
				b.handleDatagrams(b.in, []Datagram{d})
			}
			r := b.round(1)
			for _, p := range r.pack(r.table, nil) {
				for _, row := range p.rows {
					orders[run] = append(orders[run], row.id)
				}
			}
		})
	}

	if len(orders[0]) != len(claims) || !slices.Equal(orders[0], orders[1]) {
		t.Errorf("the same %d onions are answered in another order under other serials", len(orders[0]))
	}
	if slices.EqualFunc(orders[0], claims, func(id onion.ID, claim wire.Request) bool { return id == claim.ID }) {
		t.Error("the outcomes are in the order of arrival")
	}
}
