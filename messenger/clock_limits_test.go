package messenger

// What the messenger still gets wrong about time. The journal says why, under each bug's number.

import (
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// Bug 41. The desk's machine is off for nine days, and then gets no round's keys, and reaches no table server.
func TestBugWithheldKeysCannotHideTheTimeThatADeskWasOff(t *testing.T) {
	if knownbug.Fails(t, "still has the first day's key") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		withheld := b.blackout()
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(3)
		desk.reopen()

		withheld.Store(true)
		time.Sleep(9 * day)
		desk.start()
		b.rounds(10)
		if _, kept := desk.desk.Keys().Key(1); kept {
			b.Error("after nine days, the desk still has the first day's key")
		}
	})
}

// Bug 41. The gateways withhold the last board of a day, and serve all others.
func TestBugAWithheldBoardKeepsNoKeyToTheDaysOtherBoards(t *testing.T) {
	if knownbug.Fails(t, "can still open a board that it has read") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		last := uint64(convo.KeyLife/gw.Period) - 1
		b.ScriptBoards = func(d *gw.Download) bool { return d.Round == last }
		time.Sleep(convo.KeyLife - 10*gw.Period)
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(40)
		if _, kept := desk.desk.Keys().Key(last - 1); kept {
			b.Error("the day is over, and the desk can still open a board that it has read")
		}
	})
}

// Bug 15. The clock is five hours behind when the message is read, and is set before any gateway is heard.
func TestBugAClockThatIsSetWhileOfflineErasesNoMessageEarly(t *testing.T) {
	if knownbug.Fails(t, "the message went early") {
		return
	}
	m := &timeMachine{t: t}
	m.sendFleeting()
	m.run(func(_ fixture, _, bob *user) {
		time.Sleep(50 * time.Hour)
		check(bob.MarkRead(m.ids[1]))
	})
	m.run(func(b fixture, _, bob *user) {
		time.Sleep(55*time.Hour + 3*time.Minute)
		bob.start()
		if b.rounds(5); len(bob.Messages(m.ids[1])) != 1 {
			b.Error("the message went early")
		}
	})
}
