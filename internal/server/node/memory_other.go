//go:build !linux

package node

// pages is an arena.System on Go's heap, which keeps the most that a worker has ever needed.
type pages struct{}

func (pages) Reserve(n int) []byte { return make([]byte, max(n, 64<<20)) }
func (pages) Discard([]byte)       {}
func (pages) PageSize() int        { return 2 << 20 }
