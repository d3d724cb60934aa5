package convo

import (
	"slices"
	"testing"
)

func TestABackupFromAnyStepOfTheFirstTurnContinuesForADay(t *testing.T) {
	for side := range 2 {
		for age := range turnRounds - 1 {
			w := newForkedWorldAt(t, 0)
			w.wait(age)
			backup := w.machines[side][0].backup()
			w.run(turnRounds, w.inEpoch(1))
			w.round += renewEvery - 2*crowdLapse

			m := w.restore(side, backup)
			partner := w.machines[1-side][0]
			sent := w.say(side, m, 1)
			answer := w.say(1-side, partner, 1)
			w.run(crowdLapse, func() bool { return slices.Contains(partner.shown, sent) && slices.Contains(m.shown, answer) })
			w.run(2*turnRounds, w.inEpoch(1))
			if w.wait(5); partner.restored == 0 {
				t.Errorf("side %d, age %d: the partner was not told of the restore", side, age)
			}
		}
	}
}

// A thief who has epoch 0's keys and only listens must learn nothing from a side that looks back.
func TestLookingBackSendsNoTextAndUndoesNoTurn(t *testing.T) {
	w := newForkedWorldAt(t, 0)
	stolen := *w.machines[0][0].c.s.Keys
	w.run(turnRounds, w.inEpoch(1))
	w.recording = true

	for range 40 {
		for side, machines := range w.machines {
			machines[0].c.s.Silence.Rounds = absentAfter
			w.say(side, machines[0], 1)
		}
		w.round += backoffEvery - 1 - w.round%backoffEvery
		if w.wait(1); !w.inEpoch(1)() {
			t.Fatal("two sides that were in epoch 1 went back")
		}
	}

	visits := 0
	for _, v := range w.tape {
		if secret, _ := stolen.at(v.round); secret == v.Secret {
			visits++
			if newFrameKey(secret, v.First).decipher(v.Payload) != (frame{piece: piece{Control: typeAhead}}).encode() {
				t.Fatal("a frame in epoch 0 said more than that its sender has moved on")
			}
		}
	}
	if visits == 0 {
		t.Error("nobody looked back, so this tests nothing")
	}
}
