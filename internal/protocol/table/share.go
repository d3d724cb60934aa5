package table

import (
	"crypto/rand"
	"crypto/subtle"
	"slices"

	"github.com/harborline/deaddrop/internal/crypto/xorscan"
)

// Servers is how many servers a read asks: one of each position.
const Servers = 3

// A Share has one bit for each row of a manifest, the lowest bit of each byte first.
type Share = []byte

// A Target is the row to read. It is secret.
type Target struct {
	Block int // among the Common blocks
	Index int
}

// Common lists the blocks that all three manifests have. Only those can be read.
func Common(manifests [Servers]Manifest) []Entry {
	return slices.DeleteFunc(slices.Clone(manifests[0].Blocks), func(e Entry) bool {
		return !slices.Contains(manifests[1].Blocks, e) || !slices.Contains(manifests[2].Blocks, e)
	})
}

// Split returns a fresh share for each manifest. Over the common blocks, any two are uniformly
// random, and the XOR of all three has only the target's bit. Elsewhere they are zero.
func Split(manifests [Servers]Manifest, target Target) (shares [Servers]Share) {
	parts := make(map[Entry][Servers][]byte)
	for block, e := range Common(manifests) {
		n := e.Rows / 8
		bits := make([]byte, Servers*n)
		rand.Read(bits[:2*n])
		part := [Servers][]byte{bits[:n], bits[n : 2*n], bits[2*n:]}
		inBlock := subtle.ConstantTimeEq(int32(block), int32(target.Block))
		for i := range n {
			here := inBlock & subtle.ConstantTimeEq(int32(i), int32(target.Index>>3))
			part[2][i] = part[0][i] ^ part[1][i] ^ byte(here<<(target.Index&7))
		}
		parts[e] = part
	}

	for p, m := range manifests {
		shares[p] = make(Share, m.Rows()/8)
		rest := shares[p]
		for _, e := range m.Blocks {
			copy(rest, parts[e][p])
			rest = rest[e.Rows/8:]
		}
	}
	return shares
}

// Scan returns, for each share, the XOR of the blocks' rows whose bits it sets. Each share must
// have a bit for every row. It reads the blocks once, and no branch or address depends on a share.
func Scan(blocks []*Block, shares []Share) []Row {
	matrices := make([]xorscan.Matrix, len(blocks))
	for i, b := range blocks {
		matrices[i] = b.rows
	}
	return xorscan.Scan(matrices, shares)
}

// Combine is the XOR of the servers' answers.
func Combine(answers [Servers]*Row) *Row {
	row := new(Row)
	for _, answer := range answers {
		subtle.XORBytes(row[:], row[:], answer[:])
	}
	return row
}
