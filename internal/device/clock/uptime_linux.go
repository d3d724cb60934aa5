package clock

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Uptime reads the clock that Go's monotonic readings come from. It leaves out sleep, which the
// system measures with the hardware clock, and that may be the wrong one.
func (System) Uptime() Uptime { return ReadUptime(os.DirFS("/proc")) }

// ReadUptime is System.Uptime with the given /proc.
func ReadUptime(proc fs.FS) Uptime {
	boot, err := fs.ReadFile(proc, "sys/kernel/random/boot_id")
	var awake unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return Uptime{}
	}

	// A container's time namespace shifts the clock and keeps the boot's ID. Only readings with the same shift can be compared.
	shift, err := fs.ReadFile(proc, "self/timens_offsets")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Uptime{}
	}
	return Uptime{Boot: strings.Join(strings.Fields(string(boot)+" "+string(shift)), " "), Awake: time.Duration(awake.Nano())}
}
