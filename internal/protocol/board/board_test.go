package board

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

func TestPagesHoldEachPartOnceAndInOrder(t *testing.T) {
	for _, shards := range [][2]int{{1, 1}, {3, 7}, {7, 3}, {60, 60}, {512, 1}, {1, 512}} {
		n, _ := nt.Found(func(d *netconf.Configuration) { d.Positions[0].Shards, d.Positions[2].Shards = shards[0], shards[1] })
		next, room := 0, 0
		for page := range Pages(n.Newest()) {
			from, to := Parts(n.Newest(), page)
			if from != next || to < from {
				t.Fatalf("%v: page %d has parts %d to %d", shards, page, from, to)
			}
			next, room = to, room+PageLimit(n.Newest(), page)
		}
		if next != shards[1] || room < shards[0]*n.Newest().ShardLimit(1)*onion.BoxSize {
			t.Errorf("%v: %d parts, with room for %d bytes", shards, next, room)
		}
	}
}
