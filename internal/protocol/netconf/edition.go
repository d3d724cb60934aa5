package netconf

import (
	"github.com/harborline/deaddrop/internal/protocol/noise"
)

// Notice is how many rounds in advance an edition must be published. Rounds are planned
// 2.5 periods ahead, and every node must have received the edition by then.
const Notice = 5

// An Edition is the configuration that applies to a range of rounds. All three operators
// signed it. It must not be changed.
type Edition struct {
	Configuration
	Digest       [32]byte
	Distribution noise.Distribution
}

func serving(nodes []Node) (places []int) {
	for i, node := range nodes {
		if node.Serves() {
			places = append(places, i)
		}
	}
	return places
}

// Serving lists the nodes of one role that take part in the edition's rounds.
func (e *Edition) Serving(position int, role Role) (ids []ID) {
	for _, i := range serving(e.Nodes(position, role)) {
		ids = append(ids, ID{position, role, i})
	}
	return ids
}

// LogsPerShard is the number of intake logs that one shard of position 1 starts a round with.
// Each is held by a different pair of workers. With three, a shard can still accept
// uploads after any one machine fails, even if the position has only three.
const LogsPerShard = 3

// LogLimit is the most onions in one intake log. Any two of a shard's logs have room for
// all gateways' quotas for it (ShardQuotas), and any one for its part of the capacity.
func (e *Edition) LogLimit() int {
	return min((e.MaxUploads()+1)/2, e.MaxUploads()/e.Positions[0].Shards+1+e.listedGateways()*shardSlack/2)
}

// ShardLimit is the most onions in one input shard of a position. Later positions
// have room for all that intake can take, or a flood would abort the round.
func (e *Edition) ShardLimit(position int) int {
	shards := e.Positions[position-1].Shards
	if position == 1 {
		return (LogsPerShard + 1) * e.LogLimit() // with the reserve log
	}
	total := e.Positions[0].Shards*e.ShardLimit(1) + (position-1)*e.Distribution.Max()
	return min(total, 2*total/shards+1024)
}
