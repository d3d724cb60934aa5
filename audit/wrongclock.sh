#!/bin/sh
# Builds the programs so that the audit can make one process's clock wrong. It changes no source file, and not the machine's clock.
# In this build, Go's time.Now adds the nanoseconds that it finds in the file that AUDIT_CLOCK names. The monotonic clock stays right,
# as it does when a real clock is set. The kernel's timestamps stay right too, so this is no use for a gateway.
#
#     audit/wrongclock.sh FOLDER    # from the repository's root; Linux
set -eu
work=$(mktemp -d)
trap 'rm -r "$work"' EXIT
time=$(go env GOROOT)/src/time

sed '/^func Now() Time {$/,/^}$/s/:= runtimeNow()$/:= wrongNow()/' "$time/time.go" >"$work/time.go"
grep -q 'wrongNow()' "$work/time.go" || { echo "time.Now has changed; adapt $0" >&2; exit 1; }
cat >"$work/wrong.go" <<'GO'
package time

import (
	"syscall"
	"unsafe"
)

var clockOffset = func() *int64 {
	name, _ := syscall.Getenv("AUDIT_CLOCK")
	if name == "" {
		return nil
	}
	fd, err := syscall.Open(name, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	if err != nil {
		panic(err)
	}
	b, err := syscall.Mmap(fd, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&b[0]))
}()

func wrongNow() (sec int64, nsec int32, mono int64) {
	sec, nsec, mono = runtimeNow()
	if clockOffset != nil {
		t := sec*1e9 + int64(nsec) + *clockOffset
		sec, nsec = t/1e9, int32(t%1e9)
	}
	return sec, nsec, mono
}
GO
echo "{\"Replace\":{\"$time/time.go\":\"$work/time.go\",\"$time/wrong.go\":\"$work/wrong.go\"}}" >"$work/overlay.json"
go build -overlay "$work/overlay.json" -o "$1/" ./cmd/...
