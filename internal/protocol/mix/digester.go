package mix

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"sync"
)

// A Digester hashes an input that arrives in parts, and hashes no byte twice unless the input changes.
// What it was last given must stay unchanged until its next use. The zero value is ready, and safe for concurrent use.
type Digester struct {
	mu     sync.Mutex
	hashed []byte
	state  hash.Hash
}

// Advance hashes a prefix of the input, unless more than that has been hashed already.
func (d *Digester) Advance(prefix []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !bytes.HasPrefix(d.hashed, prefix) {
		d.hash(prefix)
	}
}

// SourceOf is the package's SourceOf.
func (d *Digester) SourceOf(shard []byte, size int) Source {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.hash(shard)
	return Source{len(shard) / size, Digest(d.state.Sum(nil))}
}

func (d *Digester) hash(input []byte) {
	rest, extends := bytes.CutPrefix(input, d.hashed)
	if !extends || d.state == nil {
		d.state = sha256.New()
	}
	d.state.Write(rest)
	d.hashed = input
}
