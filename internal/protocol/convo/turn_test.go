package convo

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// turnRounds is how long a turn takes if nothing is lost: a round to make the offer, its 18 pieces,
// the answer's 16, and one for the answerer to follow. The first turn's offer is made at the meeting.
const turnRounds = 1 + 18 + 16 + 1

func (w *forkedWorld) inEpoch(epoch uint64) func() bool {
	return func() bool {
		return !slices.ContainsFunc(slices.Concat(w.machines[:]...), func(m *machine) bool { return m.c.Epoch() != epoch })
	}
}

func (w *forkedWorld) wait(rounds int) {
	for range rounds {
		w.run(1, func() bool { return true })
	}
}

// A thief has a copy of one side's state, and a recording of every message of every round. It
// sends nothing.
type thief struct {
	stolen *Conversation
	tape   []visit
}

func asRoots(c spentChain) []ratchet { return []ratchet{newRatchet(c[0]), newRatchet(c[1])} }

// secrets returns every round's secret that the thief can work out. It takes each key in the
// copy as the root of a ratchet, and also lets the copy follow the recording, in which it gets
// as far as any turn whose secrets it had.
func (th thief) secrets() map[[32]byte]bool {
	known := map[[32]byte]bool{}
	c := reload(th.stolen)
	var ratchets []ratchet
	note := func() {
		found := append(asRoots(c.s.Turn.Chain), *c.s.Keys)
		if next := c.s.Turn.Pending; next != nil {
			found = append(append(found, next.Keys), asRoots(next.Chain)...)
		}
		if first := c.s.First; first != nil {
			found = append(append(found, first.Keys), asRoots(first.Chain)...)
		}
		for _, r := range found {
			ahead, _ := r.at(1<<depth - 1)
			same := func(old ratchet) bool { key, _ := old.at(1<<depth - 1); return key == ahead }
			if !slices.ContainsFunc(ratchets, same) {
				ratchets = append(ratchets, r)
			}
		}
	}

	note()
	for _, v := range th.tape {
		if v.First == c.s.Host {
			continue
		}
		if m := c.Compose(v.round); m != nil && m.Secret == v.Secret {
			c.HandleResult(exchange.Result{Round: v.round, Outcome: exchange.Delivered, Talked: true, Payload: v.Payload})
		} else if m != nil {
			c.HandleResult(exchange.Result{Round: v.round, Outcome: exchange.PartnerAbsent, Talked: true})
		}
		note()
	}

	for _, v := range th.tape {
		for _, r := range ratchets {
			if secret, ok := r.at(v.round); ok {
				known[secret] = true
			}
		}
	}
	return known
}

// Promise: a thief who copies the state and then only listens reads nothing after two turns, and
// nothing older than the theft. Either side is robbed, at every step of a turn and between turns.
func TestRatchetHealsAfterTheft(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := newForkedWorldAt(t, 0)
	w.recording = true
	type theft struct {
		stolen *Conversation
		round  uint64
	}
	var thefts []theft
	entered := []uint64{0} // the round by which both sides were in each epoch

	for epoch := uint64(1); epoch <= 4; epoch++ {
		for side := range w.machines {
			w.say(side, w.machines[side][0], 1)
		}
		w.run(turnRounds+3, func() bool {
			if epoch <= 2 {
				thefts = append(thefts, theft{reload(w.machines[0][0].c), w.round}, theft{reload(w.machines[1][0].c), w.round})
			}
			return w.inEpoch(epoch)()
		})
		entered = append(entered, w.round)
		w.wait(3)
		w.round += renewEvery
	}

	outlastedATurn := 0
	for _, th := range thefts {
		known := thief{th.stolen, w.tape}.secrets()
		epoch := th.stolen.Epoch()
		read := 0
		for _, v := range w.tape {
			if !known[v.Secret] {
				continue
			}
			read++
			if v.round <= th.round || v.round > entered[epoch+2] {
				t.Fatalf("a theft in round %d, epoch %d, opens round %d; the epochs began in %v", th.round, epoch, v.round, entered)
			}
			if v.round > entered[epoch+1] {
				outlastedATurn++
			}
		}
		if read == 0 {
			t.Fatalf("a theft in round %d opens nothing at all, so the thief is too weak", th.round)
		}
	}
	if outlastedATurn == 0 {
		t.Error("no thief could follow a turn that was under way, so the thief is too weak")
	}
}

// beginTurn starts just before the turn that ends epoch 0 or 1.
func beginTurn(t *testing.T, epoch uint64) *forkedWorld {
	w := newForkedWorldAt(t, epoch)
	w.round += epoch * renewEvery
	return w
}

// endEpoch finishes that turn. It also waits out the day for which epoch 0 is kept, with both sides offline.
func (w *forkedWorld) endEpoch(epoch uint64) {
	w.run(turnRounds, w.inEpoch(epoch+1))
	if epoch == 0 {
		w.round += renewEvery
		for _, m := range slices.Concat(w.machines[:]...) {
			m.c.Advance(w.round)
		}
	}
}

func TestATurnLeavesNoOldSecretInTheState(t *testing.T) {
	for epoch := range uint64(2) {
		checkNoOldSecret(t, epoch)
	}
}

func checkNoOldSecret(t *testing.T, epoch uint64) {
	w := beginTurn(t, epoch)
	offerer, answerer := w.machines[0][0], w.machines[1][0]
	w.wait(2)
	old := offerer.c.Clone()
	w.endEpoch(epoch)

	for _, m := range []*machine{offerer, answerer} {
		stored := must(json.Marshal(m.c))
		for _, gone := range []any{old.s.Turn.Private, old.s.Turn.Chain} {
			if bytes.Contains(stored, must(json.Marshal(gone))) {
				t.Errorf("the state still holds %T", gone)
			}
		}
		ours, _ := m.c.s.Keys.at(w.round + 1)
		theirs, _ := old.s.Keys.at(w.round + 1)
		if _, past := m.c.s.Keys.at(w.round); past || ours == theirs || m.c.s.Turn.Pending != nil {
			t.Error("the state has a key of the old epoch, or of a past round")
		}
	}
}

func TestTurnsAlternateAndWaitForADay(t *testing.T) {
	w := newForkedWorldAt(t, 0)
	for epoch := range uint64(3) {
		w.wait(2)
		if offerer := w.machines[epoch%2][0]; offerer.c.s.Turn.Private == nil {
			t.Fatalf("side %d does not offer in epoch %d", epoch%2, epoch)
		}
		w.run(turnRounds-2, w.inEpoch(epoch+1))

		w.round += renewEvery - 10
		w.wait(5)
		if w.machines[0][0].c.s.Turn.Private != nil || w.machines[1][0].c.s.Turn.Private != nil {
			t.Fatal("a turn began early")
		}
		w.round += 10
	}
}

func TestATurnYieldsToMessages(t *testing.T) {
	for start := range turnRounds {
		for side := range 2 {
			w := newForkedWorldAt(t, 0)
			w.wait(start)
			w.say(side, w.machines[side][0], 250)
			w.run(4, func() bool { return len(w.machines[1-side][0].shown) == 1 })
			w.run(turnRounds, w.inEpoch(1))
		}
	}
}

// Either side goes back from one step of a turn to an earlier one. Until the offerer has moved,
// that must only cost time.
func TestATurnSurvivesARestore(t *testing.T) {
	stride := effort.Pick(5, 1)
	for side := range 2 {
		for backupAt := 0; backupAt < turnRounds-3; backupAt += stride {
			for restoreAt := turnRounds - 3; restoreAt > backupAt; restoreAt -= stride {
				w := newForkedWorldAt(t, 0)
				w.wait(backupAt)
				backup := w.machines[side][0].backup()
				w.wait(restoreAt - backupAt)
				w.machines[side][0] = backup

				w.run(2*turnRounds, w.inEpoch(1))
				w.say(side, backup, 1)
				w.run(2, w.drained)
			}
		}
	}
}

// A restored answerer answers one offer twice, and the offerer gets part of each answer.
func TestAMixedAnswerErasesNothing(t *testing.T) {
	w := newForkedWorldAt(t, 0)
	offerer := w.machines[0][0]
	w.run(turnRounds, func() bool { return len(w.machines[1][0].c.s.Turn.Incoming) == offerSize/PieceSize*PieceSize })
	twin := w.machines[1][0].backup()
	twin.c.s.receiveOffer(frame{
		piece:   piece{Control: typeOffer, Data: offerer.c.s.Turn.Outgoing[offerSize/PieceSize*PieceSize:]},
		follows: offerer.c.s.Turn.label(offerSize / PieceSize),
	})
	w.wait(8)

	tag := offerer.c.s.Turn.Tag
	w.machines[1][0] = twin
	w.run(turnRounds, func() bool { return offerer.c.s.Turn.Tag != tag })
	if offerer.c.Epoch() != 0 {
		t.Fatal("the offerer has moved to keys that its partner lacks")
	}
	w.run(turnRounds, w.inEpoch(1))
}

// The offerer gets the answer's last piece and moves, and the answerer loses that round's reply.
// While it waits, the keys that it holds for the new epoch are erased like any others.
func TestATurnSurvivesTheLossOfItsLastReply(t *testing.T) {
	w := newForkedWorldAt(t, 0)
	offerer, answerer := w.machines[0][0], w.machines[1][0]
	w.run(turnRounds, func() bool { return len(offerer.c.s.Turn.Incoming) == answerSize-PieceSize })
	fates := []fate{faultFree, exchange.Garbled}
	w.play(func() fate { next := fates[0]; fates = fates[1:]; return next })
	w.report(0, offerer, true)
	w.report(1, answerer, true)

	if _, kept := answerer.c.s.Turn.Pending.Keys.at(w.round); kept || offerer.c.Epoch() != 1 {
		t.Fatal("the answerer keeps a past round's key, or the offerer has not moved")
	}
	w.run(4, w.inEpoch(1))
}

// The offerer has missed a piece of the answer, and the answerer then starts a long message.
func TestAnUnfinishedTurnDoesNotSlowAMessage(t *testing.T) {
	w := newForkedWorldAt(t, 0)
	offerer, answerer := w.machines[0][0], w.machines[1][0]
	w.run(turnRounds, func() bool { return len(offerer.c.s.Turn.Incoming) == answerSize-PieceSize })
	fates := []fate{exchange.Garbled, faultFree}
	w.play(func() fate { next := fates[0]; fates = fates[1:]; return next })

	w.say(1, answerer, 2000)
	w.run(answerer.c.Pending()[0].Total+1, func() bool { return len(offerer.shown) == 1 })
	w.run(turnRounds, w.inEpoch(1))
}

// Turns go on while stores are forked and rolled back, and messages are cancelled. Some copies
// are then left behind, but none is shown a wrong message, or told of a false delivery.
func TestForksDuringTurns(t *testing.T) {
	effort.SkipUnlessFull(t)
	property.Check(t, func(t *rapid.T) {
		w := newForkedWorldAt(t, 0)
		chance := sampler(t)
		backups := [2][]*machine{{w.machines[0][0].backup()}, {w.machines[1][0].backup()}}
		w.wait(rapid.IntRange(15, turnRounds-3).Draw(t, "start"))

		for range 50 {
			w.play(func() fate {
				if chance(10) {
					return rapid.SampledFrom([]fate{absent, exchange.NotIncluded, exchange.Garbled}).Draw(t, "fate")
				}
				return faultFree
			})
			for side := range w.machines {
				for _, m := range w.machines[side] {
					if chance(10) {
						w.say(side, m, rapid.SampledFrom([]int{1, 100, 700}).Draw(t, "size"))
					}
					if pending := m.c.Pending(); len(pending) > 0 && chance(10) {
						w.cancel(m, pending[0].Number)
					}
					for len(m.results) > 0 && !chance(10) {
						w.report(side, m, !chance(5))
					}
					backups[side] = append(backups[side], m.backup())
				}
				w.machines[side] = rearrange(t, w.machines[side], backups[side], chance, 3)
			}
		}
	})
}

// Someone who can only replace an offer and its answer must not get the new keys.
func TestATurnNeedsTheOldEpochsSecret(t *testing.T) {
	w := newForkedWorldAt(t, 0)
	w.machines[1][0].c.s.Turn.Chain[0][0] ^= 1
	w.wait(2 * turnRounds)
	if !w.inEpoch(0)() {
		t.Error("the two sides agreed on new keys from different old ones")
	}
}

// Nobody goes back, even for a copy that is still in the old epoch.
func TestAnOldEpochIsNeverVisitedAgain(t *testing.T) {
	for k := range 4 {
		side := k % 2
		epoch := uint64(k / 2)
		w := beginTurn(t, epoch)
		backup := w.machines[side][0].backup()
		w.endEpoch(epoch)
		partner := w.machines[1-side][0]
		last := partner.c.LastHeard()

		w.machines[side][0] = backup
		w.wait(2 * crowdLapse)
		if partner.c.LastHeard() != last {
			t.Errorf("side %d's backup was heard after a turn", side)
		}
	}
}

// A hostile partner's offer may be no key at all.
func TestUnusableOffersAreIgnored(t *testing.T) {
	for _, filler := range []byte{0, 0xff} {
		c := met(t).sides[1].saved.C
		offer := turn{Outgoing: bytes.Repeat([]byte{filler}, offerSize)}
		offer.Tag = tagOf(offer.Outgoing)
		for ; offer.Next < offer.pieces(); offer.Next++ {
			f := forge(c, c.s.Round+1, piece{})
			f.piece, f.follows = offer.frame()
			tell(c, f)
		}
		if c.s.Turn.Pending != nil || len(tellPiece(c, textPiece("hi")).Arrived) != 1 {
			t.Errorf("an offer of bytes %#x was answered, or stopped the conversation", filler)
		}
	}
}

// BenchmarkTurn times the three results in which a turn does public-key work.
func BenchmarkTurn(b *testing.B) {
	w := newForkedWorldAt(b, 0)
	offerer, answerer := &w.machines[0][0].c.s, &w.machines[1][0].c.s
	for b.Loop() {
		offerer.Turn.offer()
		for sender := offerer.Turn; sender.Next < sender.pieces(); sender.Next++ {
			p, label := sender.frame()
			answerer.receiveOffer(frame{piece: p, follows: label})
		}
		decapsulate(offerer.Turn.Private, answerer.Turn.Outgoing[:ciphertextSize], offerer.Turn.info())
	}
}

// The desk holds its text back for a turn that is not yet due at the source, and has answered an offer that the source then loses.
func TestAnAnswerToALostOfferBringsANewOne(t *testing.T) {
	w := beginTurn(t, 1)
	offerer, answerer := 1, 0
	backup := w.machines[offerer][0].backup()
	backup.c.s.Turn.Due += renewEvery
	waits := w.machines[answerer][0]
	waits.c.s.RenewedBefore = 2
	w.run(turnRounds, func() bool { return waits.c.s.Turn.Pending != nil })

	w.machines[offerer][0] = backup
	w.say(answerer, waits, 1)
	w.run(2*turnRounds, w.drained)
}
