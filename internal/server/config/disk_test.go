package config_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/entry/intake"
)

func TestAWorkersDiskIsSizedForAFloodAndItsAftermath(t *testing.T) {
	for _, capacity := range []int{1000, 2_000_000} {
		for _, retention := range []time.Duration{0, time.Hour} {
			n, _ := nt.Found(func(d *netconf.Configuration) {
				d.Capacity = capacity
				d.Retention = retention
			})
			node := &config.Node{Net: n, ID: netconf.ID{Position: 1, Role: netconf.Worker}}
			e := n.Newest()
			workers := int64(len(e.Serving(1, netconf.Worker)))
			flooded := 2 * int64(e.MaxUploads()) * int64(intake.RowSize+onion.BoxSize) / workers
			empty := 2 * int64(e.Positions[0].Shards) * 2 * 4096 / workers // a table and a page
			rounds := int64(e.CommitsKept())

			need := node.DiskNeeded()
			refusal := node.UploadReserve(need)
			if need-rounds*flooded < node.DiskReserve() {
				t.Errorf("capacity %d, retention %v: a flood leaves less than the reserve of a disk of %d bytes", capacity, retention, need)
			}
			if node.DiskReserve()-refusal < 60*flooded {
				t.Errorf("capacity %d, retention %v: the warning comes under 60 flooded rounds before the refusal", capacity, retention)
			}
			if refusal < 2*flooded+rounds*empty {
				t.Errorf("capacity %d, retention %v: %d bytes do not last until the oldest round has lapsed", capacity, retention, refusal)
			}
			if small := int64(20 << 20); node.UploadReserve(small) > small/4 {
				t.Errorf("capacity %d, retention %v: a small and empty disk would refuse uploads", capacity, retention)
			}
		}
	}
}

// Two of the three gateways share a zone, so the third keeps every board.
func TestAGatewaysDiskIsSizedForTheBoardsThatItKeeps(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Capacity = 2_000_000
		p := &d.Positions[0]
		for _, nodes := range [][]netconf.Node{p.Replicas, p.Workers} {
			for k := range nodes {
				nodes[k].Zone = string(rune('a' + k%3))
			}
		}
		p.Gateways = []netconf.Node{
			{Address: "gateway0.example.org:443", Zone: "a"},
			{Address: "gateway1.example.org:443", Zone: "a"},
			{Address: "gateway2.example.org:443", Zone: "b"},
		}
	})
	e := n.Newest()
	flood := int64(e.CommitsKept()) * int64(e.MaxUploads()) * onion.BoxSize

	for index, kept := range []int64{flood * 2 / 3, flood * 2 / 3, flood} {
		node := &config.Node{Net: n, ID: netconf.ID{Position: 1, Role: netconf.Gateway, Index: index}}
		if need := node.DiskNeeded(); need < kept || need > kept*5/4 {
			t.Errorf("gateway %d keeps %d bytes of a flood, and is said to need %d", index, kept, need)
		}
	}
}

func TestOldBoardsGoBeforeAGatewayWarnsOrRefusesUploads(t *testing.T) {
	for _, capacity := range []int{1000, 2_000_000} {
		var needs []int64
		for _, retention := range []time.Duration{0, time.Hour} {
			n, _ := nt.Found(func(d *netconf.Configuration) {
				d.Capacity = capacity
				d.Retention = retention
			})
			node := &config.Node{Net: n, ID: netconf.ID{Position: 1, Role: netconf.Gateway}}
			need := node.DiskNeeded()
			needs = append(needs, need)

			if node.ArchiveReserve(need) <= node.DiskReserve() {
				t.Errorf("capacity %d: old boards can cause a warning", capacity)
			}
			for room := int64(1 << 20); room < 4*need; room *= 2 {
				if node.ArchiveReserve(room) <= node.UploadReserve(room) || node.ArchiveReserve(room) > room/2 {
					t.Errorf("capacity %d: a disk of %d bytes keeps %d free", capacity, room, node.ArchiveReserve(room))
				}
			}
		}
		if needs[0] != needs[1] {
			t.Errorf("capacity %d: the retention changes a gateway's disk from %d to %d bytes", capacity, needs[0], needs[1])
		}
	}
}

// A machine usually has a gateway and a worker on one disk, and the worker's reserve can be the larger.
func TestOldBoardsGoBeforeAWorkerOnTheSameDiskWarns(t *testing.T) {
	for _, capacity := range []int{1000, 15_000, 2_000_000} {
		n, _ := nt.Found(func(d *netconf.Configuration) {
			d.Capacity = capacity
			d.Positions[0].Shards = 48
		})
		gateway := &config.Node{Net: n, ID: netconf.ID{Position: 1, Role: netconf.Gateway}}
		worker := &config.Node{Net: n, ID: netconf.ID{Position: 1, Role: netconf.Worker}}
		if free := gateway.ArchiveReserve(gateway.DiskNeeded() + worker.DiskNeeded()); free <= worker.DiskReserve() {
			t.Errorf("capacity %d: old boards leave %d bytes free, and the worker wants %d", capacity, free, worker.DiskReserve())
		}
	}
}

func TestAWorkersDiskHoldsItsShardsWhileSparesHoldNone(t *testing.T) {
	for _, shards := range []int{1, 2, 4, 7, 8, 12, 16} {
		e := nt.Zoned("abcabcab", shards)
		held := map[netconf.ID]int64{}
		for _, pair := range e.Pairs(1, shards, nil) {
			held[pair[0]]++
			held[pair[1]]++
		}
		for id, count := range held {
			flood := int64(e.CommitsKept()) * int64(e.MaxUploads()) * int64(intake.RowSize+onion.BoxSize) * count / int64(shards)
			if need := config.DiskNeededIn(e, id); need < flood {
				t.Errorf("%v has %d of %d shards, which take %d bytes, and its disk has %d", id, count, shards, flood, need)
			}
		}
	}
}
