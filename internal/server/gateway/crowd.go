package gateway

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// crowdRounds is for how long a round's number of uploads is told to clients, if no later round gives one.
const crowdRounds = 10

// countCrowd returns the most uploads that a majority of the replicas have found in a recent round. They count
// position 1's logged input, which has no noise yet, and whose length anyone who watches the links knows.
// The caller must hold l.mu.
func (l *load) countCrowd() wire.Count {
	open := l.net.RoundAt(l.now())
	var uploads []int
	for _, s := range l.replicas {
		if s.mixed.Round > 0 && s.mixed.Round+crowdRounds >= open {
			uploads = append(uploads, s.mixed.Uploads)
		}
	}

	majority := l.net.Majority(1)
	if len(uploads) < majority {
		return 0
	}
	slices.Sort(uploads)
	return wire.CountOf(uploads[len(uploads)-majority])
}
