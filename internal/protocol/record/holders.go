package record

import (
	"cmp"
	"slices"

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
func Sources(n *netconf.Network, round uint64, replyReplicas [2]int) []netconf.ID {
	sources := Holders(n, round, replyReplicas)
	if round >= n.Newest().From && slices.Equal(sources, Workers(replyReplicas[:]...)) {
		return sources
	}

	places := len(n.Current().Nodes(1, netconf.Worker)) // a worker that is yet to be added may not have been started
	for _, id := range n.All(1, netconf.Worker) {
		mayHaveCopy := id.Index < places && MayHaveSucceeded(n, round, id)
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
	return slices.ContainsFunc(n.Since(round), func(e *netconf.Edition) bool { return slices.Contains(e.Serving(1, netconf.Worker), id) })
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
