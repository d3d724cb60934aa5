package convo

// A brief tip leaves out the ML-KEM ciphertext, which fills 22 pieces of any other tip, and the proof of work. So
// it fits one short visit. Its number of pieces shows the desk which kind it is. It has no trailer, so
// its conversation begins with keys that are due for renewal, as after a bare knock.

import (
	"crypto/mlkem"
	"errors"
)

// maxBrief is the most pieces of data in a brief tip.
const maxBrief = 5

// ErrNotBrief is a text that is too long for a brief tip.
var ErrNotBrief = errors.New("the text is too long for a brief tip, which holds about 400 characters of English; shorten it, or send an ordinary tip")

// IsBrief reports whether a tip is a brief one, given its number of pieces with or without the spare ones.
func IsBrief(pieces int) bool { return pieces > 0 && pieces <= maxBrief+sparePieces }

// kemSize is the length of the ML-KEM ciphertext in a tip that needs so many pieces.
func kemSize(needed int) int {
	if IsBrief(needed) {
		return 0
	}
	return mlkem.CiphertextSize768
}

// BriefTipKnocks is TipKnocks for KnockWithBriefTip.
func BriefTipKnocks(packed []byte) (usual, most int, err error) {
	return tipPlain{packed: packed, brief: true}.knocks()
}

// KnockWithBriefTip is like KnockWithTip, but a quantum computer could read the text from the boards.
func KnockWithBriefTip(n Network, card string, packed []byte, round uint64) (*Conversation, error) {
	return knockWithTip(n, card, tipPlain{packed: packed, brief: true}, round)
}

// KnocksUnpaid reports whether a round's knock announces a brief tip, and so goes without a proof of work. Any
// later knock is paid for, so that a source whose tip a flooded desk has dropped can still reach it.
func (c *Conversation) KnocksUnpaid(round uint64) bool {
	return c.sendsTip(round) && c.s.Meeting.Unpaid && c.s.Meeting.Tip.Item == 0 && c.s.Meeting.Tip.Since == 0
}
