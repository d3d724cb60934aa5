package node

import (
	"context"
	"math"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/clerk"
)

// preferHugePages asks the kernel to back the heap with huge pages, which most
// systems give only on request. A round fills gigabytes of fresh memory, and a
// fault for every 4 KiB of it costs more than the copying does.
//
// Go's heap grows upwards from one address, and the advice holds only for what is
// mapped, so it is repeated. It changes no contents, wherever it falls.
func preferHugePages(ctx context.Context) {
	const arena, reach = 64 << 20, min(1<<38, math.MaxInt)
	heap := make([]byte, 1<<20)
	start := uintptr(unsafe.Pointer(&heap[0])) &^ (arena - 1)
	for clerk.Sleep(ctx, 200*time.Millisecond) {
		unix.Syscall(unix.SYS_MADVISE, start, reach, unix.MADV_HUGEPAGE) // it reports the unmapped part as an error
	}
}
