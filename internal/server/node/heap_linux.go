package node

import (
	"context"
	"runtime/metrics"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/sleep"
)

const hugePageSize = 2 << 20

// useHugePages asks the kernel to back the Go heap with transparent huge pages, until ctx ends.
//
// A worker's heap swings by hundreds of megabytes in each round, and Go returns that memory to the
// kernel in between. Getting it back in pages of 4 KiB costs a page fault for every 20 onions in
// every buffer, while the round waits. Most distributions give huge pages only to a program that
// asks, and Go does not ask.
//
// The advice stays with a range of addresses, so only the heap's growth needs new advice. This is
// only a hint: if the kernel refuses, or Go lays its heap out differently, the worker is merely slower.
func useHugePages(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/memory/classes/total:bytes"}}
	for advised := uintptr(0); ; {
		metrics.Read(heap)
		if size := uintptr(heap[0].Value.Uint64()); size > advised {
			advised = size
			// The heap is one range of at most this size, and it contains the slice.
			// The kernel skips whatever part of the advised range is not mapped.
			inside := uintptr(unsafe.Pointer(unsafe.SliceData(heap))) &^ (hugePageSize - 1)
			unix.Syscall(unix.SYS_MADVISE, inside-min(inside, size&^(hugePageSize-1)), 2*size, unix.MADV_HUGEPAGE)
		}
		if !sleep.For(ctx, time.Second) {
			return
		}
	}
}
