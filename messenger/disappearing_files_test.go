package messenger

import (
	"testing"
	"time"
)

func TestReadingAFileStartsOnlyItsOwnLifetime(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		check(alice.SetExpiry(alice.id, time.Hour))
		h.written["not shown yet"] = time.Hour
		must(alice.Send(alice.id, "not shown yet"))
		must(alice.SendFile(alice.id, photo("memo", 500)))
		h.runUntil("both arrive", func() bool { return len(bob.Messages(bob.id)) == 2 })

		must(bob.ReadFile(bob.id, 2))
		bob.restart()
		time.Sleep(2 * time.Hour)
		bob.clock.Confirm(bob.round())
		bob.cleanUp(time.Now())
		bob.fixture.wantTexts(bob.user, bob.id, "not shown yet")
	})
}

func TestTheFailureOfADisappearingFileOutlastsIt(t *testing.T) {
	withCalm(t, func(h *story, alice, bob *actor) {
		check(alice.SetExpiry(alice.id, time.Hour))
		must(alice.SendFile(alice.id, photo("memo", 20_000)))
		h.pass(10)
		check(bob.RefuseFile(bob.id))
		h.runUntil("it fails", func() bool { return alice.last().State == Failed })

		time.Sleep(2 * time.Hour)
		alice.restart()
		if len(alice.Messages(alice.id)) != 0 || !alice.told(alice.id, "was not delivered") {
			t.Errorf("%d messages are left, and the problem is %q", len(alice.Messages(alice.id)), alice.problem())
		}
		check(alice.Dismiss(alice.id))
		if alice.told(alice.id, "was not delivered") {
			t.Error("the notice cannot be dismissed")
		}
	})
}
