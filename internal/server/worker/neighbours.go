package worker

import (
	"slices"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// fullMesh is the size of the largest position whose workers are all neighbours of the other positions' workers.
const fullMesh = 32

// Neighbours lists the workers to which one worker keeps connections open, and on which it tests its links. Those
// are all of its own position, and of a small one. Of a large position they are the few that it calls unless two zones
// have failed there. Any other is dialled when it is first needed. Neighbours is safe for concurrent use.
type Neighbours struct {
	Self netconf.ID

	mu      sync.Mutex
	edition *netconf.Edition
	chosen  map[int][]netconf.ID // by position
}

// All lists the neighbours, with the worker's own position first. Where all workers
// are neighbours, it includes those that are drained or have yet to begin.
func (n *Neighbours) All(net *netconf.Network) []netconf.ID {
	all := slices.Clone(net.All(n.Self.Position, netconf.Worker))
	for _, position := range sources(n.Self.Position) {
		listed := net.All(position, netconf.Worker)
		switch {
		case position == n.Self.Position:
		case len(listed) <= fullMesh:
			all = append(all, listed...)
		default:
			all = append(all, n.in(net.Current(), position)...)
		}
	}
	return all
}

// in returns a new list of the neighbours that serve in one position.
func (n *Neighbours) in(e *netconf.Edition, position int) []netconf.ID {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.edition != e {
		n.edition = e
		n.chosen = map[int][]netconf.ID{}
	}
	if n.chosen[position] == nil {
		n.chosen[position] = chooseNeighbours(e, n.Self, position)
	}
	return slices.Clone(n.chosen[position])
}

func chooseNeighbours(e *netconf.Edition, self netconf.ID, position int) []netconf.ID {
	serving := e.Serving(position, netconf.Worker)
	if position == self.Position || len(serving) <= fullMesh {
		return serving
	}

	pairsAt := func(p int) [][2]netconf.ID {
		return e.Pairs(p, e.Pieces(p), nil)
	}
	// It asks the first of these for the roster. The second gives its link test more workers to try.
	pieces := []int{self.Index, self.Index + 1}
	for piece, pair := range pairsAt(self.Position) {
		if slices.Contains(pair[:], self) {
			pieces = append(pieces, piece)
		}
	}

	theirs := pairsAt(position)
	return slices.DeleteFunc(serving, func(id netconf.ID) bool {
		return !slices.ContainsFunc(pieces, func(piece int) bool { return slices.Contains(theirs[piece%len(theirs)][:], id) })
	})
}
