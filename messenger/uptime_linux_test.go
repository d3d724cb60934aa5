package messenger

import (
	"testing"
	"testing/fstest"
	"time"

	"github.com/harborline/deaddrop/internal/device/clock"
)

// The store moves into a container whose monotonic clock is shifted by three days, and the date is ahead too.
func TestAShiftedClockIsNotTakenForTimeThatHasPassed(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		run := func(offsets string, shift time.Duration) {
			boot := clock.ReadUptime(fstest.MapFS{
				"sys/kernel/random/boot_id": {Data: []byte("one boot\n")},
				"self/timens_offsets":       {Data: []byte(offsets)},
			}).Boot
			desk.reopen()
			desk.uptime = machine(boot, time.Since(b.Net.Genesis)+shift)
			desk.clockError.Store(int64(shift))
			desk.start()
			b.rounds(3)
		}
		run("monotonic 0 0\nboottime 0 0\n", 0)
		run("monotonic 259200 0\nboottime 0 0\n", 3*day)

		if _, kept := desk.desk.Keys().Key(1); !kept || desk.clock.Passed().After(time.Now()) {
			t.Errorf("today's key is kept: %v; the lower bound is %v after the true time", kept, time.Until(desk.clock.Passed()))
		}
	})
}
