package worker

import (
	"fmt"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A failed zone in each position must cost no handshake on a long link, and must leave each link test a worker to call.
func TestAWorkerHasFewNeighboursAndAllThatItsPiecesNeed(t *testing.T) {
	for _, sizes := range [][]int{{100, 100, 100}, {40, 70, 50}} {
		e := new(netconf.Edition)
		for _, size := range sizes {
			position := netconf.Position{Shards: size}
			for k := range size {
				position.Workers = append(position.Workers, netconf.Node{Address: fmt.Sprintf("machine%d:1", k), Zone: fmt.Sprint("zone", k%3)})
			}
			e.Positions = append(e.Positions, position)
		}

		own := e.Orders(2, nil)
		for other, pieces := range map[int]int{1: sizes[1], 3: sizes[2]} {
			for piece, theirs := range e.Orders(other, nil)[:pieces] {
				for _, self := range own[piece][:2] {
					got := chooseNeighbours(e, self, other)
					if len(got) > 16 || !e.SpansZones(got) || !slices.Contains(got, theirs[0]) || !slices.Contains(got, theirs[1]) {
						t.Fatalf("sizes %v: %v needs %v, and its neighbours are %v", sizes, self, theirs[:2], got)
					}
				}
			}
		}
	}
}
