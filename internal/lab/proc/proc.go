// Package proc runs the lab's child processes. A child never outlives its parent. Its
// resource usage is read from the operating system, not from the child.
package proc

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// Usage is what a process has cost so far.
type Usage struct {
	CPU     time.Duration // user and system
	PeakRSS int64         // bytes
}

// A Process is one run of a program. It is safe for concurrent use.
type Process struct {
	cmd  *exec.Cmd
	log  string
	done chan struct{}

	mu            sync.Mutex
	usage         Usage
	killed        bool
	diskFullUntil time.Time // DiskFull reports true until this time
}

// Start runs cmd, and appends to the file log whatever output cmd does not
// already send elsewhere. Unless cores is nil, the process runs only on those.
func Start(cmd *exec.Cmd, log string, cores []int) (*Process, error) {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	cmd.Stderr = out
	if cmd.Stdout == nil {
		cmd.Stdout = out
	}
	// In its own process group, a child does not get the terminal's Ctrl-C. Otherwise it
	// would exit early, and the parent would report a crash.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	p := &Process{cmd: cmd, log: log, done: make(chan struct{})}
	started := make(chan error, 1)
	go func() {
		// On Linux, a child gets its parent-death signal when the thread that started it ends,
		// and it inherits that thread's cores. So this goroutine keeps its thread until the
		// child has exited.
		runtime.LockOSThread()
		untie, err := startTied(cmd, cores)
		started <- err
		if err == nil {
			cmd.Wait()
			untie()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// PID returns the process's ID.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Running reports whether the process is alive. A paused one is.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	p.end(syscall.SIGKILL)
	<-p.done
}

// Stop asks the process to end, as a service manager would, and kills it if it has
// not within the limit. It returns nil only if the process ended with status 0.
func (p *Process) Stop(limit time.Duration) error {
	p.end(syscall.SIGTERM)
	defer time.AfterFunc(limit, p.Kill).Stop()
	return p.Wait()
}

func (p *Process) end(signal os.Signal) {
	p.Usage() // the peak cannot be read afterwards
	p.mu.Lock()
	p.killed = p.killed || p.Running()
	p.mu.Unlock()
	p.cmd.Process.Signal(signal)
}

// Killed reports whether it was Kill or Stop that ended the process.
func (p *Process) Killed() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.killed
}

// FillDisk makes all of the process's file writes fail, or succeed again.
func (p *Process) FillDisk(full bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.Running() {
		return nil
	}

	p.diskFullUntil = time.Now().Add(DiskFullGrace)
	if full {
		p.diskFullUntil = p.diskFullUntil.AddDate(1, 0, 0)
	}
	return limitFiles(p.cmd.Process.Pid, full)
}

// DiskFullGrace is how long a process may take to exit after a write has failed.
const DiskFullGrace = 3 * time.Second

// DiskFull reports whether the process has a full disk, or had one within
// DiskFullGrace.
func (p *Process) DiskFull() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return time.Now().Before(p.diskFullUntil)
}

// Pause freezes the process. Its connections stay open.
func (p *Process) Pause() error { return p.cmd.Process.Signal(syscall.SIGSTOP) }

// Resume undoes Pause.
func (p *Process) Resume() error { return p.cmd.Process.Signal(syscall.SIGCONT) }

// Wait returns nil if the process ended with status 0.
func (p *Process) Wait() error {
	<-p.done
	if p.cmd.ProcessState.Success() {
		return nil
	}
	return fmt.Errorf("%v; %s ends:\n%s", p.cmd.ProcessState, p.log, tail(p.log))
}

// Usage reads the process's resource usage from the operating system.
func (p *Process) Usage() Usage {
	var now Usage
	if p.Running() {
		now = measure(p.cmd.Process.Pid)
	} else {
		now.CPU = p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime()
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.usage = Usage{max(p.usage.CPU, now.CPU), max(p.usage.PeakRSS, now.PeakRSS)}
	return p.usage
}

// tail returns the last lines of a log or, if the program crashed, the first
// lines of its last crash.
func tail(path string) []byte {
	const lines, limit = 15, 1 << 20
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil
	}
	text := make([]byte, min(info.Size(), limit))
	f.ReadAt(text, info.Size()-int64(len(text)))
	crash := max(bytes.LastIndex(text, []byte("panic: ")), bytes.LastIndex(text, []byte("fatal error: ")))
	split := bytes.SplitAfter(bytes.TrimSpace(text[max(crash, 0):]), []byte("\n"))
	if crash >= 0 {
		return bytes.Join(split[:min(len(split), lines)], nil)
	}
	return bytes.Join(split[max(len(split)-lines, 0):], nil)
}
