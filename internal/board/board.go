// Package board lays out a round's board, and keeps boards on a worker's disk.
//
// A board is every knock's box, in order of the last position's tags. Each of that
// position's buckets makes one part. Each shard of position 1 has one page, a run
// of parts, which the shard's two keepers sync beside its replies. Readers get a
// page leaf by leaf. Sizes are public: whoever reads the board can count it.
package board

import (
	"context"

	"golang.org/x/time/rate"

	"github.com/harborline/deaddrop/internal/network"
	"github.com/harborline/deaddrop/internal/onion"
)

// A leaf is LeafBoxes boxes, but for a page's last, which has fewer or none.
const (
	LeafBoxes = 1024
	LeafSize  = LeafBoxes * onion.BoxSize
)

// Pages is how many pages each board has.
func Pages(e *network.Edition) int { return e.Positions[0].Shards }

func parts(e *network.Edition) int { return e.Positions[onion.Positions-1].Shards }

// Parts is the range of parts that make a page. It may be empty.
func Parts(e *network.Edition, page int) (from, to int) {
	return page * parts(e) / Pages(e), (page + 1) * parts(e) / Pages(e)
}

// PartLimit is the most bytes in a part. If all that intake can take is knocks,
// that is still 32 standard deviations above the mean, and nobody can aim at a part.
func PartLimit(e *network.Edition) int {
	total := Pages(e)*e.ShardLimit(1) + onion.Positions*e.Law.K
	return min(total, total/parts(e)*5/4+1026) * onion.BoxSize
}

// PageLimit is the most bytes in a page.
func PageLimit(e *network.Edition, page int) int {
	from, to := Parts(e, page)
	return (to - from) * PartLimit(e)
}

// A Pace bounds what all readers together cost one node, so that they leave its
// processor, disk and link to the rounds. Callers take turns in order of arrival.
type Pace struct{ limiter *rate.Limiter }

const (
	bytesPerSecond = 16 << 20
	callCost       = 16 << 10 // in bytes; so at most 1,024 calls a second
)

// NewPace returns the pace of one node.
func NewPace() Pace { return Pace{rate.NewLimiter(bytesPerSecond, LeafSize+callCost)} }

// Wait charges for one call that moves at most LeafSize bytes.
func (p Pace) Wait(ctx context.Context, bytes int) error {
	return p.limiter.WaitN(ctx, callCost+bytes)
}
