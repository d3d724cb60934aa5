// Package table holds the formats and arithmetic of the table in which desks' answers wait
// for their readers. It has no socket, disk or clock. docs/answers.md is the specification.
//
// A desk publishes a Block, with one row for each contact. Each position logs a Manifest of
// the blocks that it serves. A client reads one row by three-server XOR private information
// retrieval (PIR): Split makes a Share for each position, each answers with Scan, and the XOR
// of the answers is the row. Any two shares are uniformly random.
//
// Each row ends with its Merkle path, and a contact has only one possible row. So servers that
// lie can make Head.Check fail, but cannot choose what a client reads, and whether it fails
// does not depend on the row. The package neither seals nor opens cells.
package table

import (
	"crypto/sha256"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Sizes in bytes, and limits.
const (
	RowSize  = 8192
	CellSize = RowSize - pathSize
	SaltSize = 16

	RowStep      = netconf.RowStep      // a block's rows are a multiple of this
	MaxBlockRows = 1 << depth           // in one block
	MaxRows      = netconf.MaxTableRows // in the whole table
	MaxBlocks    = netconf.MaxDesks

	depth    = 12 // of a block's Merkle tree
	pathSize = depth * sha256.Size
)

type (
	// A Cell is what a desk publishes for one contact.
	Cell [CellSize]byte
	// A Row is a cell followed by its Merkle path, or the XOR of several such rows.
	Row = [RowSize]byte
	// A Salt is drawn anew for each block.
	Salt [SaltSize]byte
	// A Hash is a SHA-256 digest.
	Hash = [sha256.Size]byte
)

// ValidRows reports whether a block may have that many rows.
func ValidRows(rows int) bool { return rows > 0 && rows <= MaxBlockRows && rows%RowStep == 0 }

// Capacity is how many contacts fit in a block.
func Capacity(rows int) int { return rows / 16 * 15 }

// statement is a message to sign. The label keeps each use of a key apart from the others.
func statement(label string, network Hash, parts ...[]byte) []byte {
	return slices.Concat([]byte("deaddrop table "+label), network[:], slices.Concat(parts...))
}
