//go:build !linux

package proc

import (
	"fmt"
	"os/exec"
	"strconv"
	"syscall"
	"time"
)

// Cores returns nil, because pinning is supported only on Linux.
func Cores() []int { return nil }

// startTied starts a child that dies with this process. Only Linux has a parent-death
// signal, so a shell waits on a pipe that closes when this process dies, and then
// kills the child.
func startTied(cmd *exec.Cmd, _ []int) (untie func(), err error) {
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	watch := exec.Command("/bin/sh", "-c", `read _; kill -9 "$0"`, strconv.Itoa(cmd.Process.Pid))
	watch.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err = watch.StdinPipe(); err == nil {
		err = watch.Start()
	}
	if err != nil {
		cmd.Process.Kill()
		cmd.Wait()
		return nil, err
	}
	return func() { watch.Process.Kill(); watch.Wait() }, nil
}

// measure knows only the present size, so the peak is the largest one sampled.
func measure(pid int) Usage {
	out, _ := exec.Command("ps", "-o", "rss=", "-o", "time=", "-p", strconv.Itoa(pid)).Output()
	var kib, minutes int64
	var seconds float64
	fmt.Sscanf(string(out), "%d %d:%f", &kib, &minutes, &seconds)
	return Usage{time.Duration(minutes)*time.Minute + time.Duration(seconds*float64(time.Second)), kib << 10}
}

// Resident is the process's memory now, in bytes.
func (p *Process) Resident() int64 { return measure(p.cmd.Process.Pid).PeakRSS }

// Files is unknown here.
func (p *Process) Files() int { return 0 }

func limitFiles(int, bool) error { return fmt.Errorf("a full disk needs Linux") }
