package proc

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Cores lists the cores that a process can be pinned to.
func Cores() (cores []int) {
	var set unix.CPUSet
	unix.SchedGetaffinity(0, &set)
	for i := 0; len(cores) < set.Count(); i++ {
		if set.IsSet(i) {
			cores = append(cores, i)
		}
	}
	return cores
}

// timerSlack is the TimerSlackNSec of deploy/systemd/deaddrop@.service. A child inherits it
// from the thread that starts it.
const timerSlack = time.Millisecond

func startTied(cmd *exec.Cmd, cores []int) (untie func(), err error) {
	if cores != nil {
		var set unix.CPUSet
		for _, core := range cores {
			set.Set(core)
		}
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return nil, fmt.Errorf("choose cores: %w", err)
		}
	}
	unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // without it the child only costs more
	cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	return func() {}, cmd.Start()
}

// tick is the unit of the times in /proc, on every architecture that Go runs on.
const tick = time.Second / 100

// measure returns zeros for a process that has gone.
func measure(pid int) (u Usage) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	// The program's name, in brackets, may hold spaces. utime and stime are the
	// 12th and 13th fields after it.
	if fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:]); len(fields) > 12 {
		for _, f := range fields[11:13] {
			ticks, _ := strconv.ParseInt(string(f), 10, 64)
			u.CPU += time.Duration(ticks) * tick
		}
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	for _, name := range []string{"VmRSS:", "VmHWM:"} { // some sandboxes lack the peak
		var kib int64
		_, rest, _ := bytes.Cut(status, []byte(name))
		fmt.Sscan(string(rest), &kib)
		u.PeakRSS = max(u.PeakRSS, kib<<10)
	}
	return u
}

// Resident is the process's memory now, in bytes.
func (p *Process) Resident() int64 {
	var size, pages int64
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", p.cmd.Process.Pid))
	fmt.Sscan(string(statm), &size, &pages)
	return pages * int64(os.Getpagesize())
}

// Files is how many files and sockets the process has open.
func (p *Process) Files() int {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", p.cmd.Process.Pid))
	return len(entries)
}

// limitFiles sets the process's file size limit to zero, or back to this process's
// limit.
func limitFiles(pid int, zero bool) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_FSIZE, &limit); err != nil {
		return err
	}
	if zero {
		limit.Cur = 0
	}
	if err := unix.Prlimit(pid, unix.RLIMIT_FSIZE, &limit, nil); err != nil && err != unix.ESRCH {
		return fmt.Errorf("limit the size of files: %w", err)
	}
	return nil
}
