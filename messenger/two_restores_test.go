package messenger

// What happens when both partners' stores go back. These tests play rounds as history_test.go does.

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

var twoRestores = flag.Int("two-restores", effort.Pick(2, 40), "random histories in TestRestoresOnBothSidesHideNoLoss")

// newCalmHistory starts after the first renewal of the keys, so every backup can continue the conversation.
func newCalmHistory(t *testing.T, seed uint64) (h *story, alice, bob *actor) {
	h = &story{fixture: fixture{World: gw.New(t, 1), T: t}, written: map[string]time.Duration{}, counts: map[string]int{}}
	h.rng = rand.New(rand.NewPCG(seed, 3))
	h.restores = true
	h.rounds(1)

	for i := range h.actors {
		h.actors[i] = &actor{user: h.create(Options{}), online: true, stored: map[string]bool{}}
		h.actors[i].messages = map[string]known{}
		h.actors[i].ran = true
	}
	alice, bob = h.actors[0], h.actors[1]
	alice.partner = bob
	bob.partner = alice
	alice.id, bob.id = introduce(alice.user, bob.user)
	h.runUntil("the keys are renewed", func() bool { return alice.sees(alice.id).Renewals == 1 && bob.sees(bob.id).Renewals == 1 })
	return h, alice, bob
}

// A way is how a store goes back.
type way string

const (
	byHand    way = "a copy of the folder"
	byCommand way = "deaddrop restore"
)

// keep makes a backup, and returns a function that puts it in the store's place.
func (h *story) keep(a *actor, how way) (goBack func()) {
	held := a.knowledge.clone()
	var folder func() string
	if how == byHand {
		dir := h.copyStore(a.dir)
		folder = func() string { return h.copyStore(dir) }
	} else {
		file := must(a.backup(secret))
		folder = func() string {
			dir := filepath.Join(h.TempDir(), "restored")
			check(restore(dir, secret, file))
			return dir
		}
	}

	return func() {
		check(a.Close())
		a.dir = folder()
		a.restart()
		a.knowledge = held.clone()
	}
}

// write queues a message of about so many pieces, and returns its text.
func (h *story) write(a *actor, pieces int) string {
	text := fmt.Sprintf("#%d#%s", len(h.written), strings.Repeat("x", (pieces-1)*71))
	h.written[text] = 0
	must(a.Send(a.id, text))
	return text
}

// deliver sends so many short messages, and waits until they are delivered.
func (h *story) deliver(a *actor, count int) {
	for range count {
		h.write(a, 1)
	}
	h.settle()
}

// settle plays rounds without faults until nothing has been on its way for a while.
func (h *story) settle() {
	quiet := 0
	h.runUntil("nothing waits", func() bool {
		quiet++
		for _, a := range h.actors {
			if a.waiting(a.id) || !a.sees(a.id).Present || must(a.find(a.id)).Now().Talk.Querying() {
				quiet = 0
			}
		}
		return quiet > 8
	})
}

func (a *actor) has(text string) bool { return slices.Contains(a.texts(a.id, false), text) }

// checkMarks fails if a delivered message that the partner lacks is not marked. If exact is set,
// it also fails if one that the partner has is marked.
func (h *story) checkMarks(a *actor, exact bool) {
	for _, m := range a.Messages(a.id) {
		switch has := a.partner.has(m.Text); {
		case m.State != Delivered:
		case !has && !m.MayBeMissing:
			h.Errorf("%.20q is shown as delivered, the partner lacks it, and it is not marked", m.Text)
		case has && m.MayBeMissing && exact:
			h.Errorf("%.20q is marked as missing, and the partner has it", m.Text)
		}
	}
}

// checkCancelled fails if any copy of the partner's store has shown a message that is called certainly cancelled.
func (h *story) checkCancelled(a *actor) {
	for _, m := range a.Messages(a.id) {
		if m.State == Cancelled && !m.MayHaveArrived && a.partner.stored[m.Text] {
			h.Errorf("%.20q is called certainly cancelled, and the partner was shown it", m.Text)
		}
	}
}

func (h *story) checkBothTold() {
	for _, a := range h.actors {
		if !a.told(a.id, "restored") {
			h.Errorf("a delivered message is gone, and a user is told only %q", a.problem())
		}
	}
}

// Promise: however often both stores go back, a delivered message that the partner lacks is marked,
// no message that was shown is called certainly cancelled, and both users are told of a loss. The
// last is not asked if both folders were copied back by hand; see TestBugTwoFoldersThatGoBackTogetherAreNoticed.
func TestRestoresOnBothSidesHideNoLoss(t *testing.T) {
	effort.SkipUnlessFull(t)
	for seed := range uint64(*twoRestores) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			bubble.Test(t, func(t *testing.T) { playTwoRestores(t, seed) })
		})
	}
}

func playTwoRestores(t *testing.T, seed uint64) {
	h, _, _ := newCalmHistory(t, seed)
	trouble := pick(h.rng, 0, 10, 50)
	restores := pick(h.rng, 3, 8, 20)
	ways := [2]way{pick(h.rng, byHand, byCommand), pick(h.rng, byHand, byCommand)}
	backups := [2][]func(){{h.keep(h.actors[0], ways[0])}, {h.keep(h.actors[1], ways[1])}}
	delivered := [2]map[string]bool{{}, {}} // as any copy of the store has shown

	for range pick(h.rng, 20, 50, 120) {
		i := h.rng.IntN(2)
		a := h.actors[i]
		switch dice := h.rng.IntN(100); {
		case dice < restores:
			pick(h.rng, backups[i]...)()
			if h.rng.IntN(3) == 0 {
				pick(h.rng, backups[1-i]...)()
			}
			if h.rng.IntN(2) == 0 {
				check(h.cancel(a.partner))
			}
		case dice < 30:
			backups[i] = append(backups[i], h.keep(a, ways[i]))
		case dice < 65:
			h.write(a, pick(h.rng, 1, 1, 1, 2, 6, 10))
		case dice < 80:
			check(h.cancel(a))
		}

		h.round(trouble)
		for i, a := range h.actors {
			for _, m := range a.Messages(a.id) {
				delivered[i][m.Text] = delivered[i][m.Text] || m.State == Delivered
			}
		}
	}

	h.settle()
	for i, a := range h.actors {
		h.checkMarks(a, false)
		h.checkCancelled(a)
		if ways == [2]way{byHand, byHand} {
			continue
		}
		for text, was := range delivered[i] {
			if was && !a.partner.has(text) {
				h.checkBothTold()
				break
			}
		}
	}
}

// Bob goes back to before some messages. Alice marks them, and writes more. Then she goes back to
// before she marked them, and finds Bob further on than she has ever been.
func TestALossIsMarkedAgainAfterTheSendersOwnRestore(t *testing.T) {
	for _, lost := range []int{2, 2*convo.MaxQuery + 1}[:effort.Pick(1, 2)] {
		bubble.Test(t, func(t *testing.T) {
			h, alice, bob := newCalmHistory(t, 0)
			h.deliver(alice, 2)
			bobGoesBack := h.keep(bob, byCommand)
			h.deliver(alice, lost)
			aliceGoesBack := h.keep(alice, byCommand)

			bobGoesBack()
			h.deliver(alice, lost+1)
			aliceGoesBack()
			h.settle()
			h.checkMarks(alice, true)
			h.checkBothTold()
		})
	}
}

// The partner has forgotten the IDs of the first messages, and has lost none.
func TestARestoreMarksNoMessageThatThePartnerHasOnlyForgotten(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		h, alice, _ := newCalmHistory(t, 0)
		h.deliver(alice, 140)
		h.deliver(alice, 140)
		goBack := h.keep(alice, byHand)
		h.deliver(alice, 1)
		goBack()
		h.settle()
		h.checkMarks(alice, true)
		if alice.told(alice.id, "Their store") {
			t.Errorf("Alice is told %q", alice.problem())
		}
	})
}

// After her second restore, nothing vouches for the messages whose IDs the partner has forgotten.
func TestForgottenMessagesDoNotCallThePartnerRestored(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		h, alice, _ := newCalmHistory(t, 0)
		for range 2 {
			h.deliver(alice, 140)
			goBack := h.keep(alice, byHand)
			h.deliver(alice, 1)
			goBack()
			h.settle()
		}
		if alice.told(alice.id, "Their store seems") {
			t.Errorf("Alice is told %q", alice.problem())
		}
	})
}

// goBackTogether takes both stores back to before two messages. The histories then agree.
func goBackTogether(t *testing.T, alicesWay, bobsWay way) {
	bubble.Test(t, func(t *testing.T) {
		h, alice, bob := newCalmHistory(t, 0)
		aliceGoesBack, bobGoesBack := h.keep(alice, alicesWay), h.keep(bob, bobsWay)
		h.deliver(alice, 2)
		aliceGoesBack()
		bobGoesBack()
		h.settle()
		h.checkBothTold()
	})
}

func TestTwoStoresThatAreRestoredTogetherTellBothUsers(t *testing.T) {
	goBackTogether(t, byHand, byCommand)
}

func TestBugTwoFoldersThatGoBackTogetherAreNoticed(t *testing.T) {
	if knownbug.Fails(t, "a delivered message is gone, and a user is told only") {
		return
	}
	goBackTogether(t, byHand, byHand)
}

// Bob is shown a short message, and goes back to before it without having acknowledged it. His store
// then agrees with all that Alice knows, and confirms that it lacks the message.
func TestAMessageThatWasShownAndNeverAcknowledgedIsNotCertainlyCancelled(t *testing.T) {
	cases := []struct {
		name    string
		outcome client.Outcome // what Alice learns of that round; zero for nothing
		restart bool
		how     way
	}{
		{"Alice hears Bob in that round", client.Delivered, false, byHand},
		{"her reply is lost", client.Expired, false, byHand},
		{"her result is lost", 0, false, byHand},
		{"she restarts without her result", 0, true, byHand},
		{"a position says that Bob was absent", client.PartnerAbsent, false, byCommand},
	}
	for _, c := range cases[:effort.Pick(1, len(cases))] {
		t.Run(c.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				h, alice, bob := newCalmHistory(t, 0)
				goBack := h.keep(bob, c.how)
				text := h.write(alice, 1)

				round := alice.round()
				hers, his := alice.lines[0].compose(round), bob.lines[0].compose(round)
				time.Sleep(gw.Period)
				bob.lines[0].report(client.Result{Round: round, Outcome: client.Delivered, Talked: true, Payload: hers.Payload})
				if c.outcome != 0 {
					alice.lines[0].report(client.Result{Round: round, Outcome: c.outcome, Talked: true, Payload: his.Payload})
				}
				if h.look(bob); !bob.has(text) {
					t.Fatal("Bob was not shown the message, so this tests nothing")
				}

				goBack()
				check(h.cancel(alice))
				if c.restart {
					alice.restart()
				}
				h.settle()
				h.checkCancelled(alice)
			})
		})
	}
}

// No round carried the message, so no restore of his can have hidden anything.
func TestAMessageThatReachedNobodyIsCertainlyCancelledAcrossARestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		h, alice, bob := newCalmHistory(t, 0)
		bob.online = false
		h.write(alice, 1)
		check(h.cancel(alice))
		h.round(0)
		alice.restart()
		bob.online = true
		h.settle()
		if m := alice.Messages(alice.id)[0]; m.State != Cancelled || m.MayHaveArrived {
			t.Errorf("the message is %s; may have arrived: %v", m.State, m.MayHaveArrived)
		}
	})
}
