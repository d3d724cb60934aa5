package netconf_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The intake logs are sized by MaxUploads, so old gateways may only get what the new ones give up.
func TestConnectionQuotasCarryTheOldGatewaysClientsWithinMaxUploads(t *testing.T) {
	const capacity, from = 1000, 20
	gateways := func(count int) (nodes []netconf.Node) {
		for k := range count {
			nodes = append(nodes, netconf.Node{Address: fmt.Sprintf("gateway%d.example.org:443", k)})
		}
		return nodes
	}
	for _, counts := range [][2]int{{1, 2}, {1, 30}, {2, 4}, {2, 10}, {3, 40}, {7, 16}} {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Capacity = capacity
			d.Positions[0].Gateways = gateways(counts[0])
		})
		next := n.Newest().Next(from, time.Now())
		next.Positions[0].Gateways = gateways(counts[1])
		nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))

		for round := uint64(1); round <= from+netconf.SettleRounds; round++ {
			e := n.At(round)
			quota, sum := e.GatewayQuota(), 0
			settling := round >= from && round < from+netconf.SettleRounds && counts[1] > 2*counts[0]
			for g := range e.Nodes(1, netconf.Gateway) {
				got := n.ConnectionQuota(round, g)
				sum += got + 2*quota
				tooFew := g < counts[0] && got+quota < capacity/counts[0]
				if got < 0 || (settling && tooFew) || (!settling && got != quota) {
					t.Errorf("%v: gateway %d has %d in round %d, where a quota is %d", counts, g, got, round, quota)
				}
			}
			if sum > e.MaxUploads() {
				t.Errorf("%v: round %d admits %d uploads, of at most %d", counts, round, sum, e.MaxUploads())
			}
		}
	}
}

func TestTheQuotasAddUpToTheCapacityWithoutAnyOneZone(t *testing.T) {
	const capacity = 9000
	for zones, want := range map[string]int{
		"-":         capacity,
		"----":      capacity / 3, // no zone is named
		"aaabbbccc": capacity / 6,
		"abaacabac": capacity / 4,
		"aa---":     capacity / 3,
		"aaAAbbcc":  capacity / 4, // those in upper case are drained
		"aaaaaaaab": capacity / 3, // the loss of zone a is not allowed for
	} {
		n, _ := nt.Found(func(d *netconf.Configuration) {
			d.Capacity = capacity
			d.Positions[0].Gateways = nil
			for k, zone := range zones {
				d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{
					Address: fmt.Sprintf("gateway%d:443", k), Zone: strings.Trim(strings.ToLower(string(zone)), "-"), Drained: unicode.IsUpper(zone),
				})
			}
		})
		if got := n.Newest().GatewayQuota(); got != want {
			t.Errorf("gateways in the zones %s have a quota of %d, want %d", zones, got, want)
		}
	}
}
