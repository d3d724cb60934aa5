package messenger

import "github.com/harborline/deaddrop/internal/protocol/convo"

// ErrNotBrief is an error of BriefTipCost and KnockWithBriefTip.
var ErrNotBrief = convo.ErrNotBrief

var briefTip = tipKind{(*Messenger).affordableBriefTip, convo.KnockWithBriefTip}

// BriefTipCost is TipCost for KnockWithBriefTip.
func (m *Messenger) BriefTipCost(text string) (TipCost, error) { return m.costOfTip(briefTip, text) }

// KnockWithBriefTip is like KnockWithTip for a short text, which takes 4 to 8 rounds and no proof of work. It gives up
// two things, which the user must be told. A future quantum computer could read the text, and whatever is written
// until the keys have been renewed. And a flooded desk drops it, in which case it stays posted until KnockAgainWithTip has got an answer.
//
// Like KnockOnce, it refuses a tip that has been written to that desk already.
func (m *Messenger) KnockWithBriefTip(name, card, text string) (ID, error) {
	if _, err := m.BriefTipCost(text); err != nil { // or an empty text would be taken for a bare knock
		return "", err
	}
	return m.knockOnce(briefTip, name, card, text)
}

func (m *Messenger) affordableBriefTip(packed []byte) (TipCost, error) {
	usual, most, err := convo.BriefTipKnocks(packed)
	if err != nil {
		return TipCost{}, err
	}
	cost, _, err := m.affordable(usual, most)
	return cost, err
}
