package mirror

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/board"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Promise: no edition deletes a board sooner. A gateway may remove only the boards whose home it is not.
func TestAGatewayStaysABoardsHomeAfterAnEdition(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		gateways := func(count int) (nodes []netconf.Node) {
			for k := range count {
				nodes = append(nodes, netconf.Node{Address: fmt.Sprintf("gateway%d.example.org:443", k)})
			}
			return nodes
		}
		n, founders := nt.Found(func(d *netconf.Configuration) { d.Positions[0].Gateways = gateways(4) })
		next := n.Newest().Next(30, time.Now())
		next.Positions[0].Gateways = gateways(5)
		nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))
		time.Sleep(time.Until(n.Deadline(60)))

		self := netconf.ID{Position: 1, Role: netconf.Gateway}
		m := New(Config{Net: n, Self: self})
		for round := uint64(1); round < 60; round++ {
			homes := slices.Concat(board.Homes(n.At(round), round), board.Homes(n.Current(), round))
			if got := m.isHome(round); got != slices.Contains(homes, self) {
				t.Errorf("the homes of round %d have been %v, and isHome is %v", round, homes, got)
			}
		}
	})
}

// Promise P80: the loss of a zone costs no board. Readers get boards only from gateways,
// and a flood or a full disk removes every copy that its gateway may do without.
func TestGatewaysInTwoZonesKeepEachBoard(t *testing.T) {
	for _, zones := range []string{"aab", "abca", "aabbcc", "abcabc"} {
		n, _ := nt.Found(func(d *netconf.Configuration) {
			p := &d.Positions[0]
			for _, nodes := range [][]netconf.Node{p.Replicas, p.Workers} {
				for k := range nodes {
					nodes[k].Zone = string(rune('a' + k%3))
				}
			}
			p.Gateways = nil
			for k, zone := range zones {
				p.Gateways = append(p.Gateways, netconf.Node{Address: fmt.Sprintf("gateway%d.example.org:443", k), Zone: string(zone)})
			}
		})

		for round := uint64(1); round <= 24; round++ {
			kept := map[rune]bool{}
			for k, zone := range zones {
				if New(Config{Net: n, Self: netconf.ID{Position: 1, Role: netconf.Gateway, Index: k}}).isHome(round) {
					kept[zone] = true
				}
			}
			if len(kept) != 2 {
				t.Errorf("with gateways in the zones %s, the board of round %d is kept in %d zones", zones, round, len(kept))
			}
		}
	}
}
