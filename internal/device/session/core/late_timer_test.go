package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A timer that is a little late is reported with the time at which it was due, which can be before a
// deadline that the machine has already passed. What the client sends must not show that, because work
// on secrets can make a timer late.
func TestATimerThatIsLateAcrossADeadlineChangesNothing(t *testing.T) {
	n := network(3)
	firstPoll := func(late bool) (round uint64) {
		c := newClient(n, true)
		c.connect()
		c.Want(c.now, 2)
		poll := c.until(core.Write)
		c.answer(poll, wire.Waiting{Round: poll.Round, State: wire.Busy})

		c.now = n.Deadline(1).Add(time.Millisecond)
		c.Next(c.now)
		if late {
			c.Next(c.now.Add(-gw.Period / 400))
		}

		for round = 3; ; round++ {
			c.Want(c.now, round)
			c.now = c.now.Add(time.Second)
			if a := c.Next(c.now); a.Kind == core.Write {
				return a.Round
			}
			c.now = n.Opens(round)
		}
	}
	if prompt, late := firstPoll(false), firstPoll(true); prompt != 4 || late != prompt {
		t.Errorf("a client that was turned away next asks for round %d, or for round %d after a late timer", prompt, late)
	}
}
