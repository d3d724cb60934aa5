package record

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// The configuration says where a copy should be made, and whom to ask first. It never says that a copy may be
// deleted, nor that a worker which served has none: the configuration may have been different when the copy was made.

// Holders returns the workers that should now store a shard's replies and its page of the board. First come the two
// that the outcome names, unless an edition has removed them. Successors are then added until the holders are in two
// zones, so there are three holders if the named ones have come to share a zone. Any edition may change the successors.
//
// A worker that no known edition has a place for is kept, because that means n is out of date. It is not enough
// to ask whether the round's edition has it serve, since an edition that came late may have drained or removed it.
func Holders(n *netconf.Network, round uint64, replyReplicas [2]int) []netconf.ID {
	isRemoved := func(id netconf.ID) bool {
		_, listed := n.Node(id)
		hasPlace := func(e *netconf.Edition) bool { return id.Index < len(e.Nodes(1, netconf.Worker)) }
		return !listed && (n.Forgot(round) || slices.ContainsFunc(n.Since(0), hasPlace))
	}
	holders := slices.DeleteFunc(Workers(replyReplicas[:]...), isRemoved)
	if len(holders) == 2 && presentZone(n, holders[0]) != presentZone(n, holders[1]) {
		return holders
	}

	for _, id := range successors(n, round) {
		if len(holders) == 0 {
			holders = append(holders, id)
		} else if presentZone(n, id) != presentZone(n, holders[0]) {
			return append(holders, id)
		}
	}
	return holders
}

// successors returns the workers that serve now, in the order in which they take on a round's copies. The others
// may be switched off. Later editions only extend the order, so that few copies have to be made again.
func successors(n *netconf.Network, round uint64) []netconf.ID {
	editions := n.Since(round)
	served := editions[0].Serving(1, netconf.Worker)
	first := round % uint64(len(served))
	order := slices.Concat(served[first:], served[:first])
	for _, later := range editions[1:] {
		order = append(order, later.Serving(1, netconf.Worker)...)
	}

	current := n.Current().Nodes(1, netconf.Worker)
	return slices.DeleteFunc(order, func(id netconf.ID) bool { return id.Index >= len(current) || !current[id.Index].Serves() })
}

// ThirdHolder returns the worker that makes a third copy soon after the commit, in a zone that none of the Holders is in.
// A shard then outlasts a lost zone and a damaged disk together. There is none unless workers serve in such a zone.
func ThirdHolder(n *netconf.Network, round uint64, replyReplicas [2]int) (third netconf.ID, ok bool) {
	holders := Holders(n, round, replyReplicas)
	sharesZone := func(id netconf.ID) bool {
		return slices.ContainsFunc(holders, func(holder netconf.ID) bool { return presentZone(n, holder) == presentZone(n, id) })
	}
	order := slices.DeleteFunc(successors(n, round), sharesZone)
	if len(order) == 0 {
		return third, false
	}

	// The shards of one zone's workers go to different workers. Those that a later edition adds take over no copy.
	served := n.At(round).Serving(1, netconf.Worker)
	first := Workers(replyReplicas[0])[0]
	rank := 0
	for _, id := range served {
		if id.Index < first.Index && presentZone(n, id) == presentZone(n, first) {
			rank++
		}
	}
	original := 0
	for original < len(order) && slices.Contains(served, order[original]) && !slices.Contains(order[:original], order[original]) {
		original++
	}
	return order[rank%max(original, 1)], true
}

// presentZone is like netconf.Edition.Zone, for the latest edition that lists a node.
func presentZone(n *netconf.Network, id netconf.ID) string {
	node, _ := n.Node(id)
	return cmp.Or(node.Zone, "machine of "+id.String())
}

// Sources returns the workers that may have a shard's replies or its page, with its Holders first. A file is lost
// only if all of them deny having it.
//
// Once another edition has followed the round's, any worker may have been a successor. The known editions
// cannot tell which, because they leave out old ones, and any that was replaced before it began.
// Only a worker that has been drained since before the round is left out. It took no copy, and may be switched off.
// So is one whose service has yet to begin, both by this machine's clock and by now, which is the position's time.
func Sources(n *netconf.Network, round uint64, replyReplicas [2]int, now time.Time) []netconf.ID {
	sources := Holders(n, round, replyReplicas)
	if round >= n.Newest().From && slices.Equal(sources, Workers(replyReplicas[:]...)) {
		if third, ok := ThirdHolder(n, round, replyReplicas); ok {
			return append(sources, third)
		}
		return sources
	}

	latest := n.At(max(n.RoundAt(now), n.RoundAt(time.Now()), round))
	begun := slices.DeleteFunc(slices.Clone(n.Since(round)), func(e *netconf.Edition) bool { return e.From > latest.From })
	for _, id := range n.All(1, netconf.Worker) {
		mayHaveCopy := servesIn(begun, id) || (n.Forgot(round) && id.Index < len(latest.Nodes(1, netconf.Worker)))
		if mayHaveCopy && !slices.Contains(sources, id) {
			sources = append(sources, id)
		}
	}
	return sources
}

// MayHaveSucceeded reports whether the known editions leave it possible that a worker has been a successor in a round.
func MayHaveSucceeded(n *netconf.Network, round uint64, id netconf.ID) bool {
	return n.Forgot(round) || ServesSince(n, round, id)
}

// ServesSince reports whether a worker of position 1 serves in a round's edition, or in a later one.
func ServesSince(n *netconf.Network, round uint64, id netconf.ID) bool {
	return servesIn(n.Since(round), id)
}

func servesIn(editions []*netconf.Edition, id netconf.ID) bool {
	return slices.ContainsFunc(editions, func(e *netconf.Edition) bool { return slices.Contains(e.Serving(1, netconf.Worker), id) })
}

// A Placement is what Holders takes from the present configuration. Holders gives the same results while it stays equal.
type Placement struct {
	workers  []placedWorker
	earliest uint64 // the first round of the oldest known edition
}

type placedWorker struct {
	id     netconf.ID
	zone   string
	serves bool
}

// PlacementOf returns the present placement.
func PlacementOf(n *netconf.Network) Placement {
	p := Placement{earliest: n.At(0).From}
	serving := n.Current().Serving(1, netconf.Worker)
	for _, id := range n.All(1, netconf.Worker) {
		p.workers = append(p.workers, placedWorker{id, presentZone(n, id), slices.Contains(serving, id)})
	}
	return p
}

// Equal reports whether two placements are the same.
func (p Placement) Equal(q Placement) bool {
	return p.earliest == q.earliest && slices.Equal(p.workers, q.workers)
}
