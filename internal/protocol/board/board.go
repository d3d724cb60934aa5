// Package board defines the layout of a round's board.
//
// A board is every knock's box, in order of the last position's tags. Each of that position's
// buckets makes one part. Each shard of position 1 has one page, which is a run of parts and
// is stored by the two workers that store the shard's replies. Readers get a page in
// fixed-size chunks, called leaves. Sizes are public, since anyone can read the board.
// Position 1 signs a Summary of each board, against which readers check every page.
package board

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// A leaf is LeafBoxes boxes, except that a page's last leaf has fewer or none.
const (
	LeafBoxes = 1024
	LeafSize  = LeafBoxes * onion.BoxSize
)

// Recent is how many of the latest closed rounds keep their boards on every
// gateway, however little disk space is left.
const Recent = 2

// Pages is how many pages each board has.
func Pages(e *netconf.Edition) int { return e.Positions[0].Shards }

func parts(e *netconf.Edition) int { return e.Positions[onion.Positions-1].Shards }

// Every gateway fetches every page that has parts, so a wide position puts them into only some of its pages:
// minFilledPages, or one for each uploadsPerPage of its capacity. That bounds a page in a flood of knocks.
const (
	minFilledPages = 10
	uploadsPerPage = 100_000
)

// Parts is the range of parts that make a page. It may be empty.
func Parts(e *netconf.Edition, page int) (from, to int) {
	filled := min(Pages(e), max(minFilledPages, e.Capacity/uploadsPerPage))
	return min(page, filled) * parts(e) / filled, min(page+1, filled) * parts(e) / filled
}

// maxBoxes is the size of the board if all that intake can take is knocks.
func maxBoxes(e *netconf.Edition) int {
	return Pages(e)*e.ShardLimit(1) + onion.Positions*e.Distribution.K
}

// PartLimit is the most bytes in a part. If all that intake can take is knocks,
// that is still 32 standard deviations above the mean, and nobody can aim at a part.
func PartLimit(e *netconf.Edition) int {
	total := maxBoxes(e)
	return min(total, total/parts(e)*5/4+1026) * onion.BoxSize
}

// PageLimit is the most bytes in a page.
func PageLimit(e *netconf.Edition, page int) int {
	from, to := Parts(e, page)
	return (to - from) * PartLimit(e)
}

// Homes lists two gateways that keep a round's board until it lapses. Those that are not its Keepers keep it
// only while they have room, so that together they can hold a flood of knocks that is many
// times too large for one. The edition is the current one, not the round's.
func Homes(current *netconf.Edition, round uint64) []netconf.ID {
	gateways := current.Serving(1, netconf.Gateway)
	if len(gateways) <= 2 {
		return gateways
	}

	first := int(round % uint64(len(gateways)))
	return []netconf.ID{gateways[first], gateways[(first+1)%len(gateways)]}
}

// Keepers lists the gateways that keep a round's board until it lapses. They are its homes and, if
// those share a zone, a deputy in another. Readers could otherwise not get it while that zone is down.
func Keepers(current *netconf.Edition, round uint64) []netconf.ID {
	homes := Homes(current, round)
	deputies := Deputies(current, round)
	if len(deputies) == 0 {
		return homes
	}

	turn := round / uint64(len(current.Serving(1, netconf.Gateway)))
	return append(homes, deputies[turn%uint64(len(deputies))])
}

// Deputies lists the gateways that take turns to keep the boards of a round's homes. Homes in two zones have none.
func Deputies(current *netconf.Edition, round uint64) []netconf.ID {
	homes := Homes(current, round)
	if len(homes) < 2 || current.Zone(homes[0]) != current.Zone(homes[1]) {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(current.Serving(1, netconf.Gateway)), func(id netconf.ID) bool {
		return current.Zone(id) == current.Zone(homes[0])
	})
}
