package messenger

import (
	"errors"
	"slices"
	"strings"
)

// Errors of KnockOnce.
var (
	ErrKnocked     = errors.New("you have knocked at this desk already, and it has not answered yet; knock again from that contact, or choose another name to start a second conversation")
	ErrTipRepeated = errors.New("you have already written this tip to this desk, so it was not added again; to send it anew, remove that contact first")
)

// KnockOnce is KnockWithTip, or Knock if the tip is empty, for a user who may repeat a command by
// accident. It refuses a tip that has been written to that desk already, and a knock while one
// with the same name is unanswered.
func (m *Messenger) KnockOnce(name, card, tip string) (ID, error) {
	desk, err := m.Inspect(card)
	if err != nil {
		return "", err
	}
	name, err = cleanName(name, desk.Name)
	if err != nil {
		return "", err
	}
	text, _, _ := m.prepareTip(tip) // KnockWithTip reports any error

	m.knocking.Lock()
	defer m.knocking.Unlock()
	for _, c := range m.all() {
		s := c.now.Load()
		switch {
		case s.Fingerprint != desk.Fingerprint:
		case s.Unheard: // it comes from a backup, and may be unable to go on
		case tip == "" && s.Name == name && s.isUnansweredKnock():
			return "", ErrKnocked
		case tip != "" && s.beginsWith(text):
			return "", ErrTipRepeated
		}
	}

	if tip == "" {
		return m.Knock(name, card)
	}
	return m.KnockWithTip(name, card, tip)
}

func (s *snapshot) isUnansweredKnock() bool {
	return s.tip() == nil && (s.state() == Knocking || s.state() == Waiting)
}

// beginsWith reports whether the first message is ours, has this text, and has arrived or still can.
func (s *snapshot) beginsWith(text string) bool {
	return slices.ContainsFunc(slices.Concat(s.history, s.Recent), func(e entry) bool {
		return e.Number == 1 && e.Mine && !e.Cancelled && !e.Failed && strings.TrimSpace(e.Text) == strings.TrimSpace(text)
	})
}
