package api

import "github.com/harborline/deaddrop/internal/protocol/record"

// TestimonyPage is the size in bytes after which a Testimony lists no more commits.
const TestimonyPage = 256 << 10

// Witness is served by position 1's workers, for a new ledger. Its answer is a Testimony in JSON.
var Witness = define[uint64]("/witness/{round}", 0, 2*(TestimonyPage+record.MaxSize), replicas)

// A Testimony is what a worker knows of the rounds' outcomes without the ledger.
type Testimony struct {
	// Commits holds the first outcome records on its disk, from the round that was asked for.
	Commits map[uint64][]byte `json:",omitempty"`
	// NoneFrom, unless it is zero, is a round from which on the worker has stored no replies. It comes from
	// the process's memory, so it is true even if the disk is old or empty.
	NoneFrom uint64 `json:",omitempty"`
}
