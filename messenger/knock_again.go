package messenger

import (
	"errors"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

var errCannotRepeat = errors.New("this tip is too long to post again, or too little of the knock budget is left; copy its text, remove this conversation, and send a shorter tip")

// An AgainCost is what KnockAgainWithTip takes.
type AgainCost struct {
	TipCost
	// Tip says that the tip's text is posted again. Otherwise only a knock goes out, with any pieces of the tip that have
	// yet to, and Hidden and Epsilon are not set.
	Tip bool `json:"tip"`

	lacksTip bool // the desk may need the text, which cannot be posted again
}

// KnockAgainCost says what KnockAgainWithTip would take, and sends nothing. The first call takes about a second.
func (m *Messenger) KnockAgainCost(id ID) (cost AgainCost, err error) {
	c, err := m.find(id)
	if err != nil {
		return cost, err
	}
	s := c.Now()
	if err := s.Usable(); err != nil || s.Talk.RepeatingTip() { // the latter needs nothing more
		return cost, err
	}
	if err := s.Talk.Clone().KnockAgain(m.clock.Round()); err != nil {
		return cost, err
	}

	cost.TipCost, err = m.affordableKnocks(c.RepeatCost(s))
	if err == nil {
		cost.Tip = true
		cost.Time += m.payingTime() // the request and the text each have a knock
		return cost, nil
	}

	cost.lacksTip = !errors.Is(err, convo.ErrNoTipToRepeat)
	cost.Knocks = 1
	if tip := s.TipProgress(); tip != nil && tip.State == TipSending {
		cost.Knocks += tip.Total - tip.Pieces
	}
	cost.MostKnocks = convo.MaxTries + s.Talk.KnocksAllowed()
	cost.Time = time.Duration(cost.Knocks)*m.net.Period() + m.payingTime()
	return cost, nil
}

// KnockAgain allows three more tries of the knock, and of nothing else. The desk still sees one request. A parked conversation
// stays parked, and borrows a line once one is free. After a tip, KnockAgainWithTip is the better remedy.
func (m *Messenger) KnockAgain(id ID) error {
	if m.env.Lineless { // the text could not follow on a line
		return m.KnockAgainWithTip(id)
	}

	defer m.writer.Begin()()
	return m.doAsOwner(func() error {
		c, err := m.find(id)
		if err != nil {
			return err
		}
		return m.startWhenFree(c, m.allowKnocks)
	})
}

func (m *Messenger) allowKnocks(s *contact.Snapshot) error {
	if err := s.Usable(); err != nil {
		return err
	}
	return s.Talk.KnockAgain(m.clock.Round())
}

// KnockAgainWithTip is KnockAgain, and also posts any tip's text once more, because the desk may have missed or declined
// it. The desk shows the text once. Show KnockAgainCost first.
func (m *Messenger) KnockAgainWithTip(id ID) error {
	m.KnockAgainCost(id) // the first call is slow, so it holds no lock

	defer m.writer.Begin()()
	return m.doAsOwner(func() error {
		c, err := m.find(id)
		if err != nil {
			return err
		}
		switch cost, err := m.KnockAgainCost(id); {
		case err != nil, cost.Knocks == 0:
			return err
		case cost.Tip:
			return m.startWhenFree(c, c.RepeatTip)
		case cost.lacksTip && m.env.Lineless: // no line could bring the text later
			return errCannotRepeat
		}
		return m.startWhenFree(c, m.allowKnocks)
	})
}
