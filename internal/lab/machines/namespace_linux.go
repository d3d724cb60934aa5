package machines

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	ownNamespace = "/proc/thread-self/ns/net"
	// isolatedIn names the namespace that Isolate made, for the program that it then starts.
	isolatedIn = "DEADDROP_LAB_NAMESPACE"
)

func isolated() bool {
	name, err := os.Readlink(ownNamespace)
	return err == nil && name == os.Getenv(isolatedIn)
}

// Isolate moves the process into an empty network namespace. Only one thread can move, so that one
// runs the program again from its start, under the same process ID. Isolate returns nil in that second run.
func Isolate() error {
	if isolated() {
		return nil
	}
	for _, tool := range []string{"ip", "tc", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil {
			return fmt.Errorf("[machine] needs root, and the programs ip, tc and nsenter (packages iproute2 and util-linux): %w", err)
		}
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}

	return onSpareThread(func() error {
		if err := unshare(); err != nil {
			return err
		}
		name, err := os.Readlink(ownNamespace)
		if err != nil {
			return err
		}
		os.Setenv(isolatedIn, name)
		return unix.Exec(program, os.Args, os.Environ())
	})
}

func unshare() error {
	err := unix.Unshare(unix.CLONE_NEWNET)
	if errors.Is(err, unix.EPERM) {
		return errors.New("[machine] needs root, to make network namespaces; run it with sudo, or in a privileged container")
	}
	return os.NewSyscallError("unshare", err)
}

// newNamespace returns a network namespace that lasts while the file is open, or a process is in it.
func newNamespace() (namespace *os.File, err error) {
	err = onSpareThread(func() (err error) {
		if err = unshare(); err == nil {
			namespace, err = os.Open(ownNamespace)
		}
		return err
	})
	return namespace, err
}

// enter runs f in a network namespace. Sockets that f opens stay in it.
func enter(namespace *os.File, f func() error) error {
	return onSpareThread(func() error {
		if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
			return os.NewSyscallError("setns", err)
		}
		return f()
	})
}

// onSpareThread runs f on a thread that no other goroutine will use afterwards.
func onSpareThread(f func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()
		done <- f()
	}()
	return <-done
}
