package messenger

// What is erased after the messenger was stopped on a machine that stayed on.

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/clock"
	"github.com/harborline/deaddrop/internal/device/store"
)

// machine returns the uptime of a machine that was started some time ago, never sleeps, and gains 9 s a day.
func machine(boot string, ago time.Duration) func() clock.Uptime {
	started := time.Now().Add(-ago)
	return func() clock.Uptime {
		return clock.Uptime{Boot: boot, Awake: time.Since(started) + time.Since(started)/10_000}
	}
}

// The desk is stopped, and gets no round's keys when it starts again. Its clock is then nine days ahead.
func TestWithheldKeysCannotHideTheTimeThatADeskWasStopped(t *testing.T) {
	for name, c := range map[string]struct {
		stopped time.Duration
		moved   bool
		kept    bool
	}{
		"nine days pass":                   {stopped: 9 * day},
		"a month passes":                   {stopped: 30 * day},
		"only the clock jumps":             {stopped: time.Minute, kept: true},
		"another machine has a fast clock": {stopped: time.Minute, moved: true, kept: true},
	} {
		withFixtureOver(t, false, func(b fixture) {
			withheld := b.blackout()
			host := machine("first", time.Hour)
			desk := b.create(Options{Desk: "Desk"})
			desk.uptime = host
			desk.start()
			b.rounds(3)
			desk.reopen()

			withheld.Store(true)
			time.Sleep(c.stopped)
			desk.clockError.Store(int64(9 * day))
			desk.uptime = host
			if c.moved {
				desk.uptime = machine("second", 100*day)
			}
			desk.start()
			b.rounds(3)
			if _, kept := desk.desk.Keys().Key(1); kept != c.kept {
				b.Errorf("if %s, the first day's key is kept: %v", name, kept)
			}
			if desk.clock.Passed().After(time.Now()) {
				b.Errorf("if %s, the lower bound is %v after the true time", name, time.Until(desk.clock.Passed()))
			}
		})
	}
}

// The gateways dispute Bob's right clock, and he stops the messenger. A later command must erase a
// message once its hour is over, and not before.
func TestADisputeCannotHideTheTimeThatAMessengerWasStopped(t *testing.T) {
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(48*time.Hour + 20*time.Minute)
		host := machine("first", time.Hour)
		check(bob.MarkRead(m.ids[1]))
		b.stopAt(bob.round() - 20)
		bob.uptime = host
		bob.start()
		b.rounds(5)
		if !bob.Status().ClockWrong {
			b.Fatal("the clock is not in doubt, so this tests nothing")
		}
		bob.reopen()

		for _, want := range []bool{true, false} {
			time.Sleep(45 * time.Minute)
			bob.uptime = host
			if held := bytes.Contains(bob.records()[contactRecord(m.ids[1])], []byte("fleeting")); held != want {
				b.Errorf("at %v, the message is in the store: %v", time.Since(b.Net.Genesis), held)
			}
			bob.reopen()
		}
	})
}

// A boot's ID would tie a backup to the logs of the machine that made it.
func TestABackupNamesNoBoot(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice := b.create(Options{})
		alice.uptime = machine("this boot", time.Hour)
		alice.start()
		b.rounds(3)

		saved := must(store.OpenBackup(secret, must(alice.backup(secret))))[clockRecord]
		if !bytes.Contains(saved, []byte("Passed")) || bytes.Contains(saved, []byte("this boot")) {
			b.Errorf("the backup has the clock %s", saved)
		}
	})
}

func TestTheSystemsUptimeAdvancesWithTheMonotonicClock(t *testing.T) {
	const pause = 10 * time.Millisecond
	began := time.Now()
	first := clock.System{}.Uptime()
	time.Sleep(pause)
	second := clock.System{}.Uptime()
	took := time.Since(began)

	if runtime.GOOS != "linux" && first == (clock.Uptime{}) {
		return
	}
	if awake := second.Awake - first.Awake; first.Boot == "" || first.Boot != second.Boot || awake < pause || awake > took {
		t.Errorf("%v lay between %+v and %+v", took, first, second)
	}
}
