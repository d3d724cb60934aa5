package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
)

// A shell starts this test again as a job, which pauses a process and then ends the shell.
func TestAPausedProcessOutlivesTheAuditsShell(t *testing.T) {
	const isJob, survived = "AUDIT_JOB", "the paused process survived"
	if os.Getenv(isJob) == "" {
		shell := exec.Command("bash", "-c", `set -m; "$0" -test.run "^$1\$" & wait`, os.Args[0], t.Name())
		shell.Env = append(os.Environ(), isJob+"=1")
		shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if output, _ := shell.CombinedOutput(); !strings.Contains(string(output), survived) {
			t.Fatalf("the job printed %q", output)
		}
		return
	}

	runtime.LockOSThread() // the process would end with this thread
	node := exec.Command("sleep", "600")
	node.SysProcAttr = pausable()
	must(0, node.Start())
	var status syscall.WaitStatus
	must(0, node.Process.Signal(syscall.SIGSTOP))
	must(syscall.Wait4(node.Process.Pid, &status, syscall.WUNTRACED, nil))

	shell := os.Getppid()
	must(0, syscall.Kill(shell, syscall.SIGKILL))
	for os.Getppid() == shell {
		time.Sleep(time.Millisecond)
	}

	must(0, node.Process.Signal(syscall.SIGTERM))
	must(0, node.Process.Signal(syscall.SIGCONT))
	must(syscall.Wait4(node.Process.Pid, &status, 0, nil))
	if status.Signal() == syscall.SIGTERM {
		fmt.Println(survived)
	}
}
