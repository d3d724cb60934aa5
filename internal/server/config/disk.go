package config

import (
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

const (
	// minDiskReserve is ten times the usual size of a ledger, which a replica may have to copy.
	minDiskReserve = 256 << 20
	// reserveRounds is how many of the largest possible rounds the reserve holds besides.
	reserveRounds = 4
	// roundOverhead allows for checksums and partly filled blocks, in a network of any size.
	roundOverhead = 1 << 20
)

// DiskReserve is the free space, in bytes, below which the node's disk counts as nearly full.
// It depends on what the node writes, and not on the size of the disk.
func (n *Node) DiskReserve() int64 { return minDiskReserve + reserveRounds*n.largestRound() }

// HasRoomForARound reports whether so much free space is enough for whatever a round may bring. It
// judges only position 1's workers, whose test write is far smaller than a round.
func (n *Node) HasRoomForARound(free int64) bool {
	return n.ID.Role != netconf.Worker || n.ID.Position != 1 || free >= n.largestRound()+roundOverhead
}

// largestRound is the most bytes of clients' data that the node stores in a round.
func (n *Node) largestRound() int64 {
	edition := n.Net.Current()
	capacity := int64(edition.Capacity)

	var perRound int64
	switch {
	case n.ID.Role == netconf.Gateway:
		perRound = capacity * onion.BoxSize // every client knocks
	case n.ID.Role == netconf.Worker && n.ID.Position == 1:
		// Two workers store each client's upload, its reply, which is smaller, and its knock.
		const perClient = 2 * (2*onion.Size + onion.BoxSize)
		perRound = capacity * perClient / int64(len(edition.Serving(1, netconf.Worker)))
	}
	return perRound
}
