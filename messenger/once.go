package messenger

import (
	"errors"
	"strings"

	"github.com/harborline/deaddrop/internal/device/contact"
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
	return m.knockOnce(ordinaryTip, name, card, tip)
}

func (m *Messenger) knockOnce(kind tipKind, name, card, tip string) (ID, error) {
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
		s := c.Now()
		switch {
		case s.Fingerprint != desk.Fingerprint:
		case s.Unheard: // it comes from a backup, and may be unable to go on
		case tip == "" && s.Name == name && isUnansweredKnock(s):
			return "", ErrKnocked
		case tip != "" && beginsWith(s, text):
			return "", ErrTipRepeated
		}
	}

	if tip == "" {
		return m.Knock(name, card)
	}
	return m.knockWithTip(kind, name, card, tip)
}

func isUnansweredKnock(s *contact.Snapshot) bool {
	return s.TipProgress() == nil && (s.State() == Knocking || s.State() == Waiting)
}

// beginsWith reports whether the first message is ours, has this text, and has arrived or still can.
func beginsWith(s *contact.Snapshot, text string) bool {
	e := s.Find(1)
	return e != nil && e.Mine && !e.Cancelled && !e.Failed && strings.TrimSpace(e.Text) == strings.TrimSpace(text)
}
