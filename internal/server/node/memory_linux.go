package node

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// pages is an arena.System outside Go's heap, in huge pages where the kernel allows them. Shuffling reads
// and writes all over its buffers, which with small pages misses the TLB at nearly every onion.
type pages struct{}

const hugePage = 2 << 20

func (pages) PageSize() int { return hugePage }

func (pages) Reserve(n int) []byte {
	const region = 1 << 30
	b, err := unix.Mmap(-1, 0, max(n, region)+hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil { // the system limits address space, or counts it as memory
		return make([]byte, n)
	}
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	return aligned(b, hugePage)
}

func (pages) Discard(b []byte) {
	size := unix.Getpagesize()
	b = aligned(b, size)
	_ = unix.Madvise(b[:len(b)/size*size], unix.MADV_DONTNEED)
}

// aligned cuts off what lies before the first address that is a multiple of size.
func aligned(b []byte, size int) []byte {
	skip := int(-uintptr(unsafe.Pointer(&b[0])) % uintptr(size))
	return b[min(skip, len(b)):]
}
