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

// keptDays is how many of a card's keys a source keeps for knocking again. Its record is written
// in every round, and must not be larger than any other.
const keptDays = 32

// earlierDays is how many of those keys are for the days before the knock was written, in case
// the clock was ahead. Time zones differ by up to 26 hours.
const earlierDays = 2

// ErrClockWasAhead is KnockAgain's answer if the knock's keys are all for later days.
var ErrClockWasAhead = errors.New("this knock was written while the clock was days ahead, and cannot be sent; check the clock, remove this contact, and knock afresh")

// Knock starts a conversation with a card's desk. Round is the present one.
func Knock(n Network, card string, round uint64) (*Conversation, error) {
	desk, err := parseCurrentCard(n, card, round)
	if err != nil {
		return nil, err
	}
	private, note := newNote()
	return knockWith(n, desk, private, note, round), nil
}

func parseCurrentCard(n Network, card string, round uint64) (*Card, error) {
	desk, err := ParseCard(n, card)
	if err == nil {
		_, err = desk.keys.at(round)
	}
	return desk, err
}

func knockWith(n Network, desk *Card, private [32]byte, note Note, round uint64) *Conversation {
	c := host(n.ID(), desk.identity, private, note)
	before := min(earlierDays*desk.keys.Span, round-desk.From)
	c.s.Meeting.Desk = desk.keys.some(round-before, keptDays)
	c.s.Meeting.Note = note
	c.s.Tries = MaxTries
	return c
}

// KnockAgain allows MaxTries more tries of the same knock. It changes c.
func (c *Conversation) KnockAgain(round uint64) error {
	m := c.s.Meeting
	if m == nil || m.Desk == nil {
		return ErrNoKnock
	}
	if c.TooEarly(round) {
		return ErrClockWasAhead
	}
	if _, err := m.Desk.at(round); err != nil {
		return err
	}
	c.s.Tries = MaxTries
	m.Posted = false
	return nil
}

// TooEarly reports whether a round is before all of the keys that were kept for a knock.
func (c *Conversation) TooEarly(round uint64) bool {
	m := c.s.Meeting
	return m != nil && m.Desk != nil && round/m.Desk.Span < m.Desk.First
}

// Posted reports whether the knock is known to have reached a board. If the state
// is Waiting and it has not, the user should be offered KnockAgain.
func (c *Conversation) Posted() bool { return c.s.Meeting != nil && c.s.Meeting.Posted }

// knock returns the knock to send in a round, if any. Only one is outstanding at a time, so
// that each is counted before the next is sent.
func (c *Conversation) knock(round uint64) *exchange.Knock {
	m := c.s.Meeting
	if m == nil || m.Desk == nil || c.s.Tries <= 0 || !c.history.counted(c.s.Round) {
		return nil
	}
	key, err := m.Desk.at(round)
	if err != nil {
		return nil
	}
	c.history.add(step{round: round, knock: true})
	if c.sendsTip(round) {
		return &exchange.Knock{To: key, Note: m.Tip.Note}
	}
	return &exchange.Knock{To: key, Note: m.Note}
}

// countKnock reports whether a result used up a try. When in doubt it says yes: for a knock
// whose result was dropped, and for a round from before a restart that may have held a knock.
// A knock may still be outstanding after the desk has answered an earlier one.
func (c *Conversation) countKnock(r exchange.Result, step step, known bool) bool {
	s := &c.s
	last := c.history.lastKnock()
	tipping := c.sendsTip(r.Round)
	maybeKnock := (s.Tries > 0 || tipping) && r.Outcome != exchange.PartnerAbsent && r.Outcome != exchange.Delivered
	unsure := !known && c.history.restarted && maybeKnock
	spent := (r.Talked && (step.knock || unsure)) || (s.Round < last && last < r.Round)
	if spent {
		s.Knocks++
	}
	if tipping && (step.tip || s.Meeting.Posted) {
		c.countPiece(r, step, spent)
	}
	if step.tip {
		return spent
	}

	if spent {
		s.Tries = max(s.Tries-1, 0)
	}
	m := s.Meeting
	switch {
	case m == nil || m.Desk == nil:
	case step.knock && (r.Outcome == exchange.Posted || (tipping && onBoard(r))):
		s.Tries = 0
		m.Posted = true
	case s.Tries > 0 && Confirmed(r.Outcome) && c.TooEarly(r.Round+1):
		s.Tries = 0
		m.Tip.finish()
	case s.Tries > 0:
		if _, err := m.Desk.at(r.Round + 1); errors.Is(err, ErrCardExpired) {
			s.Tries = 0
		}
	}
	return spent
}
