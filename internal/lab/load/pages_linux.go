package load

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// useHugePages asks the kernel to back clients that have not yet been touched with large pages. They are
// visited in random order, so with small ones nearly every visit misses the TLB. It is only advice, and fails
// for a slice that is too short to begin a page.
func useHugePages(clients []client) {
	size := uintptr(len(clients)) * unsafe.Sizeof(client{})
	unix.Madvise(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(clients))), size), unix.MADV_HUGEPAGE)
}
