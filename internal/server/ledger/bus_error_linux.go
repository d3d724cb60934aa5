//go:build amd64 || arm64

package ledger

// etcd reads its database through a memory mapping. If the file has been cut short, or the disk cannot
// supply a page, the read raises SIGBUS. Go would call that a fault of the program, and dump every goroutine.
// It offers recovery only to the goroutine that faulted, which is one of etcd's. So the ledger handles the
// signal itself, and exits with an explanation. To the ledger that is a crash, which is always safe.

import (
	"fmt"
	"reflect"
	"syscall"
	"unsafe"
)

const busErrorMessage = "ledger: stopping, because the database can no longer be read (SIGBUS). " +
	"Its file was cut short, or the disk is failing. Check the disk, and start the replica again.\n"

// explainBusErrors replaces Go's handler of SIGBUS for the whole process, which maps no other data file.
func explainBusErrors() error {
	const onSignalStack, hasRestorer = 0x08000000, 0x04000000
	handler := reflect.ValueOf(onBusError).Pointer()
	action := struct { // the kernel's struct sigaction
		handler  uintptr
		flags    uint64
		restorer uintptr // amd64 demands one, although the handler never returns
		blocked  uint64
	}{handler, onSignalStack | hasRestorer, handler, ^uint64(0)}

	_, _, errno := syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(syscall.SIGBUS), uintptr(unsafe.Pointer(&action)), 0, unsafe.Sizeof(action.blocked), 0, 0)
	if errno != 0 {
		return fmt.Errorf("handle SIGBUS: %w", errno)
	}
	return nil
}

// onBusError is called by the kernel, outside Go's runtime. It may only make raw system calls.
//
//go:nosplit
//go:norace
func onBusError() {
	syscall.RawSyscall(syscall.SYS_WRITE, 2, uintptr(unsafe.Pointer(unsafe.StringData(busErrorMessage))), uintptr(len(busErrorMessage)))
	syscall.RawSyscall(syscall.SYS_EXIT_GROUP, 1, 0, 0)
}
