package messenger

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

func TestATipThatWasWrittenUnderASlowClockIsPosted(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		card := must(desk.Card())
		time.Sleep(20 * day)
		source := b.create(Options{})
		source.clockError.Store(int64(-19 * day))
		id := must(source.KnockWithTip("", card, "a tip"))

		source.reopen().start()
		if b.rounds(40); source.tipState(id) != TipPosted {
			b.Fatalf("the tip is %s", source.tipState(id))
		}
		b.until("the desk reads it", desk.start().hasWholeTip)
	})
}

func TestALifetimeFromAFastClockYieldsToAShorterChoice(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		agreeOn := func(want time.Duration) {
			b.Helper()
			if b.rounds(15); bob.sees(toAlice).Expiry != want || alice.sees(toBob).Expiry != want {
				b.Errorf("the lifetimes are %v and %v, and not %v", alice.sees(toBob).Expiry, bob.sees(toAlice).Expiry, want)
			}
		}

		alice.reopen().clockError.Store(int64(time.Hour))
		check(alice.SetExpiry(toBob, time.Hour))
		check(alice.SetExpiry(toBob, day))
		b.rounds(2)
		check(bob.SetExpiry(toAlice, time.Minute))
		alice.reopen().start()
		agreeOn(time.Minute)

		check(alice.SetExpiry(toBob, day)) // this time she knows of his choice
		agreeOn(day)
	})
}

// Alice chooses with a command, and sets her clock later. Her machine stays on.
func TestTheUptimeDatesALifetimeFromAFastClock(t *testing.T) {
	for name, c := range map[string]struct {
		ahead      int // in rounds
		bobIsFirst bool
		bobs, want time.Duration
	}{
		"the false time has passed":    {ahead: 10, bobs: time.Minute, want: time.Minute},
		"the later choice is longer":   {ahead: 120, bobs: day, want: day},
		"the other choice was earlier": {ahead: 10, bobIsFirst: true, bobs: time.Minute, want: time.Hour},
	} {
		withFixtureOver(t, false, func(b fixture) {
			alice, bob, toBob, toAlice := b.pair()
			host := machine("this boot", time.Hour)
			choices := []func(){
				func() { check(alice.SetExpiry(toBob, time.Hour)) },
				func() { check(bob.SetExpiry(toAlice, c.bobs)) },
			}
			if c.bobIsFirst {
				slices.Reverse(choices)
			}

			alice.reopen().uptime = host
			alice.clockError.Store(int64(time.Duration(c.ahead) * b.Net.Period))
			for _, choose := range choices {
				choose()
				b.rounds(2)
			}
			b.rounds(10)
			alice.reopen().uptime = host
			alice.start()
			if b.rounds(15); alice.sees(toBob).Expiry != c.want || bob.sees(toAlice).Expiry != c.want {
				b.Errorf("if %s, the lifetimes are %v and %v", name, alice.sees(toBob).Expiry, bob.sees(toAlice).Expiry)
			}
		})
	}
}

// Here the machine gives no uptime, as after a restart.
func TestBugALifetimeFromAFastClockYieldsToALaterChoice(t *testing.T) {
	if knownbug.Fails(t, "the later choice was undone") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		alice.reopen().clockError.Store(int64(10 * b.Net.Period))
		check(alice.SetExpiry(toBob, day))
		b.rounds(2)
		check(bob.SetExpiry(toAlice, time.Minute))

		b.rounds(10)
		alice.reopen().start()
		if b.rounds(15); bob.sees(toAlice).Expiry != time.Minute {
			b.Error("the later choice was undone")
		}
	})
}

func TestAChoiceAfterTheClockIsSetWinsOverEarlierOnes(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		alice.reopen().clockError.Store(int64(time.Hour))
		check(alice.SetExpiry(toBob, time.Hour))
		check(bob.SetExpiry(toAlice, time.Minute))
		b.rounds(2)
		check(alice.reopen().SetExpiry(toBob, 0))

		alice.start()
		if b.rounds(15); bob.sees(toAlice).Expiry != 0 || alice.sees(toBob).Expiry != 0 {
			b.Error("the latest choice was undone")
		}
	})
}
