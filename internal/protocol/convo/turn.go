package convo

// The partners renew their keys in turns, so that a copy of a store becomes useless to someone
// who only listens (post-compromise security). A turn is one hybrid key exchange, ML-KEM-768 with
// X25519, and begins a new epoch, with new mailboxes and frame keys:
//
//	offerer                          answerer
//	  offer: a fresh public key  ->
//	                             <-  answer: a ciphertext, and a MAC that confirms the new keys
//	  moves to the new epoch         alternates between the two epochs
//	                                 moves when it hears the offerer in the new one
//
// Whoever answered offers next. The pieces of a turn travel beside the stream, in frames that
// would otherwise only acknowledge, so they never delay a message. Every step is saved before its
// first piece is composed, like any other change to a Conversation.

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

const (
	// renewEvery is how many rounds an epoch lasts at least: a day, at 30 s. Each turn makes
	// earlier backups useless, so turns do not follow each other at once. The first one does
	// follow the meeting at once, because the meeting's keys do not resist a quantum computer.
	renewEvery = 2880

	offerSize      = 1184 + 32 // the public keys of ML-KEM-768 and X25519
	ciphertextSize = 1088 + 32
	confirmSize    = 16
	answerSize     = ciphertextSize + confirmSize

	// wantsTurn is the data of an acknowledgement whose sender holds its text back until the next turn. The offerer
	// may have entered the epoch months later, if the line was parked in between.
	wantsTurn = 1
)

// A turn is the key exchange that will end the present epoch. Its slices are never changed, only
// replaced.
type turn struct {
	Epoch uint64     // how many turns have finished
	Chain spentChain `json:"Spent"`     // the epoch's input to the next one; it gives none of the epoch's keys
	Due   uint64     `json:",omitzero"` // the first round for an offer

	OldChain [32]byte `json:"Chain,omitzero"` // see spendChains

	Tag      uint32 `json:",omitzero"` // identifies the offer that the fields below are about
	Outgoing []byte `json:",omitzero"` // our offer or our answer
	Next     int    `json:",omitzero"` // the piece of Outgoing to send
	Incoming []byte `json:",omitzero"` // the first pieces of the partner's

	// Only the offerer has these.
	Private  []byte `json:",omitzero"`
	Answered bool   `json:",omitzero"` // the partner is sending its answer

	// Only the answerer has these.
	Pending *epoch `json:",omitzero"` // what Outgoing leads to
	MovesAt uint64 `json:",omitzero"` // the round after the last piece of Outgoing went out
}

// An epoch is the result of a turn.
type epoch struct {
	Keys  ratchet
	Chain spentChain `json:"Spent"`

	OldChain [32]byte `json:"Chain,omitzero"` // see spendChains
}

// Epoch is how many times the keys have been renewed. From 1 on, the messages are also protected
// against a quantum computer.
func (c *Conversation) Epoch() uint64 { return c.s.Turn.Epoch }

func (s *saved) offers() bool { return s.Host == (s.Turn.Epoch%2 == 0) }

// visitsNextEpoch reports whether the answerer looks for the offerer in the new epoch. It does so
// straight after the answer's last piece, so a turn without losses costs no round. It also does so
// in every other round for as long as it hears nothing.
func (s *saved) visitsNextEpoch(round uint64) bool {
	t := &s.Turn
	silent := s.Silence.Rounds > 0 && round%2 == t.MovesAt%2
	return t.Pending != nil && (round == t.MovesAt || silent)
}

// A turn's frames have no place in the stream, so their field follows holds the offer's tag and
// the index of a piece.
const indexBits = 8

func tagOf(offer []byte) uint32 {
	sum := sha256.Sum256(offer)
	return binary.BigEndian.Uint32(sum[:]) >> indexBits
}

func (t *turn) label(index int) mark { return mark(t.Tag<<indexBits | uint32(index)) }

func splitLabel(label mark) (tag uint32, index int) {
	return uint32(label >> indexBits), int(label % (1 << indexBits))
}

func (t *turn) pieces() int { return (len(t.Outgoing) + PieceSize - 1) / PieceSize }

// offerersPiecesLeft is how many pieces the offerer has yet to send and receive in this turn.
func (t *turn) offerersPiecesLeft() int {
	left := (answerSize - len(t.Incoming) + PieceSize - 1) / PieceSize
	if !t.Answered {
		left += (offerSize+PieceSize-1)/PieceSize - t.Next
	}
	return left
}

func (t *turn) valid() bool {
	return t.Next >= 0 && t.Next < max(t.pieces(), 1) && len(t.Incoming) < offerSize
}

// frame returns the next piece of our offer or answer. A side that has none to send names the
// piece that it wants.
func (t *turn) frame() (piece, mark) {
	if len(t.Outgoing) == 0 || t.Answered {
		return piece{Control: typeNone}, t.label(len(t.Incoming) / PieceSize)
	}

	p := piece{Control: typeOffer, Data: t.Outgoing[t.Next*PieceSize:]}
	p.Data = p.Data[:min(len(p.Data), PieceSize)]
	if t.Pending != nil {
		p.Control = typeAnswer
	}
	return p, t.label(t.Next)
}

// moveOn chooses our next piece, after a round in which the partner was heard. It goes round the
// pieces without waiting, and goes back when the partner names the one that it wants.
func (t *turn) moveOn(theirs frame, sent step) {
	if len(t.Outgoing) == 0 {
		return
	}

	tag, wanted := splitLabel(theirs.follows)
	if theirs.Control == typeNone && tag == t.Tag && wanted < t.pieces() {
		t.Next = wanted
	}
	if sent.turnPiece && sent.turnLabel == t.label(t.Next) {
		t.Next = (t.Next + 1) % t.pieces()
		if t.Pending != nil && t.Next == 0 {
			t.MovesAt = sent.round + 1
		}
	}
}

// collect keeps a piece if it is the next one, and returns the whole once it has the given size.
func (t *turn) collect(f frame, size int) (whole []byte) {
	_, index := splitLabel(f.follows)
	if index*PieceSize != len(t.Incoming) || len(f.Data) != min(PieceSize, size-len(t.Incoming)) {
		return nil
	}

	t.Incoming = slices.Concat(t.Incoming, f.Data)
	if len(t.Incoming) < size {
		return nil
	}
	whole = t.Incoming
	t.Incoming = nil
	return whole
}

// followEpoch takes the news that the partner was heard at the step's mailbox. It reports false
// if that belongs to an answer that has since been abandoned.
func (s *saved) followEpoch(step step) bool {
	if step.epoch <= s.Turn.Epoch {
		return true
	}
	if s.Turn.Pending == nil || s.Turn.Tag != step.turnTag {
		return false
	}
	s.enter(s.Turn.Pending, step.round)
	return true
}

// enter moves to the next epoch. It erases the private key, and the old epoch unless that is the first.
func (s *saved) enter(next *epoch, round uint64) {
	s.First = nil
	if s.Turn.Epoch == 0 {
		s.First = &epoch{Keys: *s.Keys, Chain: s.Turn.Chain}
	}
	*s.Keys = next.Keys
	s.PreviousEpoch = max(s.Turn.Due, renewEvery) - renewEvery
	s.Turn = turn{Epoch: s.Turn.Epoch + 1, Chain: next.Chain, Due: round + renewEvery}
	if s.RenewedBefore > s.Turn.Epoch { // the line was parked just before this step
		s.Turn.Due = round
	}
	s.shareGeneration()
}

// takeTurn processes the part of the partner's frame that is about the turn.
func (s *saved) takeTurn(f frame, step step) {
	if step.epoch != s.Turn.Epoch {
		return // the round was composed before we moved
	}

	s.Turn.moveOn(f, step)
	if s.offers() {
		s.actAsOfferer(f, step.round)
	} else if f.Control == typeOffer {
		s.receiveOffer(f)
	}
}

func (s *saved) actAsOfferer(f frame, round uint64) {
	t := &s.Turn
	tag, _ := splitLabel(f.follows)
	switch {
	case t.Private == nil:
		wanted := f.Control == typeNone && slices.Equal(f.Data, []byte{wantsTurn})
		lostOffer := f.Control == typeAnswer // another copy made it, and a partner that answers cannot ask for a turn
		if round >= t.Due || wanted || lostOffer {
			t.offer()
		}
	case f.Control == typeAnswer && tag == t.Tag:
		t.Answered = true
		if answer := t.collect(f, answerSize); answer != nil {
			s.finishTurn(answer, round)
		}
	case f.Control == typeAnswer || f.Control == typeNone:
		// The partner lacks our offer. If it had it before, its store has been restored.
		t.Answered = false
		t.Incoming = nil
	}
}

// begin forgets the turn so far, and starts it again for another offer.
func (t *turn) begin(tag uint32) { *t = turn{Epoch: t.Epoch, Chain: t.Chain, Due: t.Due, Tag: tag} }

func (t *turn) offer() {
	private, offer := newOffer()
	t.begin(tagOf(offer))
	t.Outgoing = offer
	t.Private = private
}

// receiveOffer takes a piece of an offer, and answers once it has them all. A new offer replaces
// an earlier one, whose private key a restored offerer no longer has.
func (s *saved) receiveOffer(f frame) {
	t := &s.Turn
	if tag, _ := splitLabel(f.follows); tag != t.Tag {
		t.begin(tag)
	}
	if t.Pending != nil {
		return
	}
	offer := t.collect(f, offerSize)
	if offer == nil || tagOf(offer) != t.Tag {
		return
	}

	if secret, ciphertext := encapsulate(offer, t.info()); secret != nil {
		t.Outgoing = slices.Concat(ciphertext, t.confirm(secret))
		t.Pending = s.nextEpoch(secret)
	}
}

// finishTurn moves to the new epoch if the answer confirms it, and otherwise offers afresh.
// ML-KEM gives a wrong secret, and no error, for a ciphertext whose pieces come from two answers.
// A restored answerer can send such pieces.
func (s *saved) finishTurn(answer []byte, round uint64) {
	t := &s.Turn
	secret := decapsulate(t.Private, answer[:ciphertextSize], t.info())
	if secret != nil && subtle.ConstantTimeCompare(t.confirm(secret), answer[ciphertextSize:]) == 1 {
		s.enter(s.nextEpoch(secret), round)
	} else {
		t.offer()
	}
}

func (t *turn) info() []byte {
	return binary.BigEndian.AppendUint64([]byte(labelPrefix+"turn"), t.Epoch)
}

func (t *turn) confirm(secret []byte) []byte {
	mac := t.Chain.derive(secret, "confirm")
	return mac[:confirmSize]
}

// nextEpoch mixes a turn's secret with the old epoch's chain key, and erases the secret. It also begins the new
// epoch's generation.
func (s *saved) nextEpoch(secret []byte) *epoch {
	defer clear(secret)
	chain := s.Turn.Chain.derive(secret, "chain")
	s.beginGeneration(s.Turn.Epoch+1, chain, s.Keys.From)

	next := &epoch{Keys: newRatchet(s.Turn.Chain.derive(secret, "keys")), Chain: spend(chain)}
	next.Keys.erase(max(s.Keys.From, 1) - 1)
	return next
}
