package convo

// A source that has not heard its desk yet has no keys for a post. So it adds to its tip with another
// tip, whose note names the conversation, and whose text is a queued record.

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
)

// ErrOtherDesk is an error of AddToTip.
var ErrOtherDesk = errors.New("this needs a current card of the desk that you wrote to")

// ErrKnockFirst is an error of AddToTip.
var ErrKnockFirst = errors.New("your knock may not have reached the desk; knock again before you add to it")

// additionMark ends the note of an addition, once the tip's flag is cleared. The note then ends in a number that no
// X25519 public key is, except with a chance of 2⁻¹²⁷.
const additionMark = "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\x7f"

// AdditionTo reports whether a note from SplitNote announces an addition, and to which conversation. Such a
// note is no request.
func AdditionTo(note Note) (ID, bool) {
	id, isAddition := bytes.CutSuffix(note[secretSize:], []byte(additionMark))
	if !isAddition {
		return "", false
	}
	return ID(hex.EncodeToString(id)), true
}

// knocks reports whether a knock, a tip or an addition goes on in a round without the user's help.
func (c *Conversation) knocks(round uint64) bool {
	m := c.s.Meeting
	return m != nil && !c.s.tipHeld() && (c.s.Tries > 0 || (m.Posted && c.sendsTip(round)))
}

// Knocking reports whether a knock, a tip or an addition would go on if it had a line.
func (c *Conversation) Knocking() bool { return c.knocks(0) }

// StopKnocking ends what Knocking reports. Call it only when the user asks for something in its place. It changes c.
func (c *Conversation) StopKnocking() {
	if c.Knocking() {
		c.s.stopKnocking()
	}
}

func (s *saved) stopKnocking() {
	s.CutShort = true
	s.Tries = 0
	s.Meeting.Tip.finish()
}

// addition returns the text of the tip that would carry an item.
func (c *Conversation) addition(item uint64) (tipPlain, error) {
	s := &c.s
	switch {
	case s.Meeting == nil || s.Meeting.Desk == nil || s.answered():
		return tipPlain{}, ErrNoKnock
	case s.tipHeld():
		return tipPlain{}, errTipHeld
	case c.knocks(0):
		return tipPlain{}, ErrPosting
	case s.Meeting.Tip.AfterNote, s.Meeting.Unpaid, s.Meeting.Tip.Item == 0 && !s.Meeting.Posted: // the desk discards an addition to nothing
		return tipPlain{}, ErrKnockFirst
	case s.isTip(item):
		return tipPlain{}, ErrNoRow
	}

	r, err := s.postable(item)
	if err != nil {
		return tipPlain{}, err
	}
	t := s.additionOf(r)
	if text, _ := Unpack(t.packed); tooLongForTip(text) {
		return tipPlain{}, ErrTipTooLong
	}
	return t, nil
}

func (s *saved) additionOf(r *outgoing) tipPlain {
	seconds, packed := cutLifetime(r.body())
	t := tipPlain{packed: packed, trailer: slices.Concat([]byte{trailerAddition}, r.ID[:], binary.BigEndian.AppendUint32(nil, seconds), s.Out.Continues)}
	t.brief = s.isTip(r.Number) && IsBrief(s.TipNeeded)
	t.brief = t.brief && t.needed() <= maxBrief // the trailer may not fit
	return t
}

// AdditionCost is how many knocks AddToTip would spend if every round commits, and at most.
func (c *Conversation) AdditionCost(item uint64) (usual, most int, err error) {
	text, err := c.addition(item)
	if err != nil {
		return 0, 0, err
	}
	return text.knocks()
}

// AddToTip sends a queued text to a desk that has not answered yet, as a knock and a tip. Round is the present
// one. Call it only when the user asks. It changes c.
func (c *Conversation) AddToTip(n Network, card *CardKeys, item, round uint64) error {
	if _, _, err := c.AdditionCost(item); err != nil {
		return err
	}
	return c.startAddition(n, card, item, round)
}

func (c *Conversation) startAddition(n Network, card *CardKeys, item, round uint64) error {
	s, m := &c.s, c.s.Meeting
	if card == nil || !card.valid() || newSeed(n.ID(), card.Identity, &m.Note).id() != s.ID {
		return ErrOtherDesk
	}
	desk := card.card()
	if _, err := desk.keys.at(round); err != nil {
		return err
	}

	note := Note(slices.Concat(make([]byte, secretSize), must(hex.DecodeString(string(s.ID))), []byte(additionMark)))
	rand.Read(note[:secretSize])
	note[len(note)-1] |= tipFlag
	_, key := splitTipNote(n.ID(), desk.identity, note)

	m.Tip.finish()
	m.FirstTip = *s.firstTip()
	text := s.additionOf(s.Out.pointerTo(item))
	m.Tip = newTip(note, key, text)
	m.Tip.Item = item
	m.Tip.First = !s.Out.find(item).OffLine
	m.Tip.encrypt(desk, text, round)
	m.Desk = desk.keysToKeep(round)
	m.Posted = false
	s.Tries = MaxTries
	s.Out.notePosted(item, 0)
	s.Out.pointerTo(item).Added = true
	return nil
}

// stopAddition ends the addition that is under way, if there is one.
func (s *saved) stopAddition() {
	if m := s.Meeting; m != nil && m.Tip.Item != 0 && m.Tip.sending() {
		s.stopKnocking()
	}
}

// TakeAddition notes at a desk that it stores an addition, whose knock came in the given round. The caller shows
// the text if it is new. It refuses one from after the source was first heard, or else an old copy of either
// store could write into the conversation for ever. It changes c.
func (c *Conversation) TakeAddition(r RecordID, round uint64) (isNew, ok bool) {
	s := &c.s
	if s.Host || (s.Met && round >= s.FirstHeard) {
		return false, false
	}
	return s.In.admit(binary.BigEndian.AppendUint32(nil, uint32(r)), 0, round)
}
