package messenger

import (
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// systemUptime reads the clock that Go's monotonic readings come from. It leaves out sleep, which the
// system measures with the hardware clock, and that may be the wrong one.
func systemUptime() uptime {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	var awake unix.Timespec
	if err != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &awake) != nil {
		return uptime{}
	}
	return uptime{Boot: strings.TrimSpace(string(boot)), Awake: time.Duration(awake.Nano())}
}
