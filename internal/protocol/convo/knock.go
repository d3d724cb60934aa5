package convo

import (
	"errors"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// MaxTries is how often a knock is tried before the user must ask again. Knocks
// have a small privacy budget, and the adversary can make each one fail.
const MaxTries = 3

// ErrNoKnock is KnockAgain's answer for any state but Knocking and Waiting.
var ErrNoKnock = errors.New("this contact is not a desk that has yet to answer")

// Knock starts a conversation with a card's desk. Round is the present one.
func Knock(n Network, card string, round uint64) (*Conversation, error) {
	desk, err := ParseCard(n, card)
	if err != nil {
		return nil, err
	}
	if _, err := desk.key(round); err != nil {
		return nil, err
	}
	c, note := host(n.ID(), desk.identity)
	m := c.s.Meeting
	m.Card = card
	m.Note = note
	c.s.Tries = MaxTries
	return c, nil
}

// KnockAgain allows MaxTries more tries of the same knock. It changes c.
func (c *Conversation) KnockAgain(round uint64) error {
	m := c.s.Meeting
	if m == nil || m.Card == "" {
		return ErrNoKnock
	}
	if _, err := m.deskKey(round); err != nil {
		return err
	}
	c.s.Tries = MaxTries
	m.Posted = false
	return nil
}

// Posted reports whether the knock is known to have reached a board. If the state
// is Waiting and it has not, the user should be offered KnockAgain.
func (c *Conversation) Posted() bool { return c.s.Meeting != nil && c.s.Meeting.Posted }

// deskKey returns the desk's public key for a round. It does not check the card's signature,
// because Knock has done so.
func (m *meeting) deskKey(round uint64) ([32]byte, error) {
	_, body, _ := cardText.open(m.Card)
	card, ok := splitCard(body)
	if !ok {
		return [32]byte{}, ErrNoKnock
	}
	return card.key(round)
}

// knock returns the knock to send in a round, if any. Only one is outstanding at a time, so
// that each is counted before the next is sent.
func (c *Conversation) knock(round uint64) *exchange.Knock {
	m := c.s.Meeting
	if m == nil || c.s.Tries <= 0 || !c.history.counted(c.s.Round) {
		return nil
	}
	key, err := m.deskKey(round)
	if err != nil {
		return nil
	}
	c.history.add(step{round: round, knock: true})
	return &exchange.Knock{To: key, Note: m.Note}
}

// countKnock reports whether a result used up a try. When in doubt it says yes: for a knock
// whose result was dropped, and for a round from before a restart that may have held a knock.
// A knock may still be outstanding after the desk has answered an earlier one.
func (c *Conversation) countKnock(r exchange.Result, step step, known bool) bool {
	s := &c.s
	last := c.history.lastKnock()
	unsure := !known && c.history.restarted && s.Tries > 0 && r.Outcome != exchange.PartnerAbsent && r.Outcome != exchange.Delivered
	spent := (r.Talked && (step.knock || unsure)) || (s.Round < last && last < r.Round)
	if spent {
		s.Knocks++
		s.Tries = max(s.Tries-1, 0)
	}
	if m := s.Meeting; m != nil && step.knock && r.Outcome == exchange.Posted {
		s.Tries = 0
		m.Posted = true
	} else if m != nil && s.Tries > 0 {
		if _, err := m.deskKey(r.Round + 1); errors.Is(err, ErrCardExpired) {
			s.Tries = 0
		}
	}
	return spent
}
