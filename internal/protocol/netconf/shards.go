package netconf

import "time"

// AdvisedSpares is how many of a position's serving workers should have no shard, so that a dead or slow worker's goes
// to one that has room. That is about one in fifteen. Among fewer than eight, a spare would cost every round too much.
func AdvisedSpares(workers int) int { return (workers + 7) / 15 }

// Pieces is into how many shards or buckets a position's work is divided, whichever is more.
func (d Configuration) Pieces(position int) int {
	buckets := d.Positions[min(position, len(d.Positions)-1)].Shards
	return max(d.Positions[position-1].Shards, buckets)
}

// WorkOnShard is WorkOn for a FullShard, on machines that were measured to fetch one in some time, or in zero if they were not.
func (n *Network) WorkOnShard(round uint64, position int, measured time.Duration) time.Duration {
	return max(n.WorkOn(n.At(round).FullShard(position)), min(measured, n.MaxPeelSpread()))
}

// FullShard is about how many onions a position's shard has in a round at the capacity, with its own noise.
func (d Configuration) FullShard(position int) int {
	return 1 + (d.Capacity+position*d.Noise)/d.Positions[position-1].Shards
}
