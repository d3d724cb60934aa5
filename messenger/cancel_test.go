package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A long message is queued when both folders are copied. It is delivered, and both folders are put back. Alice
// cancels it at once, or after she has heard Bob again.
func TestAMessageThatAnAbandonedCopyDeliveredIsNotCertainlyCancelled(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, rounds := range []int{0, 2} {
		bubble.Test(t, func(t *testing.T) {
			h, alice, bob := newCalmHistory(t, 0)
			text := h.write(alice, 12)
			aliceGoesBack, bobGoesBack := h.keep(alice, byHand), h.keep(bob, byHand)
			if h.settle(); !bob.has(text) {
				t.Fatal("Bob was not shown the message, so this tests nothing")
			}

			aliceGoesBack()
			bobGoesBack()
			for range rounds {
				h.round(0)
			}
			check(alice.Cancel(alice.id, 1))
			h.settle()
			h.checkCancelled(alice)
		})
	}
}

// Bug 124. As above, but Alice's clock goes back with her folder, so nothing shows that another copy had time.
func TestAClockThatGoesBackWithTheFolderMakesNoCancellationCertain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, alice, bob := newCalmHistory(t, 0)
		h.write(alice, 12)
		copied := time.Now()
		aliceGoesBack, bobGoesBack := h.keep(alice, byHand), h.keep(bob, byHand)
		h.settle()

		aliceGoesBack()
		bobGoesBack()
		alice.clockError.Store(int64(time.Until(copied)))
		check(alice.Cancel(alice.id, 1))
		alice.clockError.Store(0)
		h.settle()
		h.checkCancelled(alice)
	})
}

// Alice's messenger takes no part in rounds for a while, but it keeps running, so no other copy can have been used.
func TestTimeOfflineLeavesALongMessageCertainlyCancelled(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, alice, _ := newCalmHistory(t, 0)
		h.write(alice, 30)
		for range 15 {
			h.round(0)
		}
		time.Sleep(30 * gw.Period)
		check(alice.Cancel(alice.id, 1))
		h.settle()
		if m := alice.Messages(alice.id)[0]; m.State != Cancelled || m.MayHaveArrived {
			t.Errorf("the message is %s; may have arrived: %v", m.State, m.MayHaveArrived)
		}
	})
}

// A corrupt position delivers a message and tells Alice that it did not. Bob is shown it, and puts back his folder.
func TestNoPositionCanMakeACancellationCertain(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, lie := range []client.Outcome{client.PartnerAbsent, client.Aborted, client.NotIncluded} {
		bubble.Test(t, func(t *testing.T) {
			h, alice, bob := newCalmHistory(t, 0)
			goBack := h.keep(bob, byHand)
			text := h.write(alice, 1)

			round := alice.round()
			hers := alice.lines[0].compose(round)
			bob.lines[0].compose(round)
			time.Sleep(gw.Period)
			bob.lines[0].report(client.Result{Round: round, Outcome: client.Delivered, Talked: true, Payload: hers.Payload})
			alice.lines[0].report(client.Result{Round: round, Outcome: lie, Talked: true})
			if h.look(bob); !bob.has(text) {
				t.Fatal("Bob was not shown the message, so this tests nothing")
			}

			goBack()
			check(alice.Cancel(alice.id, 1))
			h.settle()
			h.checkCancelled(alice)
		})
	}
}
