package extract

// Go cannot stop a goroutine or limit what it allocates, and a crash in a library would end the
// messenger's lines. So each conversion runs in a new copy of this program, which reads one job from
// standard input, writes one answer to standard output, and exits. It is given no passphrase and no
// path, and writes no file. It also keeps the conversion's garbage collection away from the lines.

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strings"
	"time"
)

const (
	childVariable = "DEADDROP_CONVERTER"

	exitMemory = 3
	exitTime   = 4
)

type job struct {
	Extension string
	Data      []byte
	Options   Options
	Memory    uint64
	Time      time.Duration
}

type answer struct {
	Result Result
	Error  string
}

// This is in init so that no program or test that imports the package can forget to be the child.
func init() {
	if os.Getenv(childVariable) == "1" {
		os.Exit(serveJob())
	}
}

func serveJob() int {
	var j job
	if gob.NewDecoder(os.Stdin).Decode(&j) != nil {
		return 1
	}
	time.AfterFunc(j.Time, func() { os.Exit(exitTime) }) // the parent may have died
	debug.SetMemoryLimit(int64(j.Memory / 4 * 3))
	if limitMemory(j.Memory) != nil {
		return 1
	}
	go watchMemory(j.Memory)

	var a answer
	var err error
	if a.Result, err = convert(j.Extension, j.Data, j.Options); err != nil {
		a.Error = err.Error()
	}
	if gob.NewEncoder(os.Stdout).Encode(a) != nil {
		return 1
	}
	return 0
}

// watchMemory is the only limit where the operating system enforces none.
func watchMemory(limit uint64) {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	for range time.Tick(10 * time.Millisecond) {
		metrics.Read(samples)
		if samples[0].Value.Uint64()-samples[1].Value.Uint64() > limit {
			os.Exit(exitMemory)
		}
	}
}

func inChild(ctx context.Context, j job) (Result, error) {
	program := "/proc/self/exe" // which stays this version if an upgrade replaces the file
	if runtime.GOOS != "linux" {
		program, _ = os.Executable() // without one, starting it fails
	}
	var in, out bytes.Buffer
	if err := gob.NewEncoder(&in).Encode(j); err != nil {
		return Result{}, err
	}

	limited, cancel := context.WithTimeout(ctx, j.Time)
	defer cancel()
	var crash head
	child := exec.CommandContext(limited, program)
	child.Env = []string{childVariable + "=1", "GOTRACEBACK=none", "GOMAXPROCS=2", "MALLOC_ARENA_MAX=1", "GORACE=atexit_sleep_ms=0"}
	child.Stdin = &in
	child.Stdout = &out
	child.Stderr = &crash
	if err := child.Start(); err != nil {
		return Result{}, fmt.Errorf("the file's converter did not start: %w", err)
	}

	var a answer
	switch err := child.Wait(); {
	case ctx.Err() != nil:
		return Result{}, ctx.Err()
	case err != nil && (limited.Err() != nil || child.ProcessState.ExitCode() == exitTime):
		return Result{}, fmt.Errorf("reading the file took more than %.0f seconds, which is the limit; save only the part that matters, and send that", j.Time.Seconds())
	case err != nil && (child.ProcessState.ExitCode() == exitMemory || crash.mentionsMemory()):
		return Result{}, fmt.Errorf("reading the file took more than %d MiB of memory, which is the limit; save only the part that matters, and send that", j.Memory>>20)
	case err != nil || gob.NewDecoder(&out).Decode(&a) != nil:
		return Result{}, errors.New("the file is damaged in a way that stopped its converter; open it in the program that made it, and save it again")
	case a.Error != "":
		return Result{}, errors.New(a.Error)
	}
	return a.Result, nil
}

// A head keeps the beginning of what is written to it.
type head []byte

func (h *head) Write(p []byte) (int, error) {
	*h = append(*h, p[:min(len(p), 4096-len(*h))]...)
	return len(p), nil
}

// mentionsMemory recognises how the runtime and the race detector report a refused allocation.
func (h head) mentionsMemory() bool {
	return strings.Contains(string(h), "out of memory") || strings.Contains(string(h), " allocate ")
}
