package messenger

import (
	"slices"

	"github.com/harborline/deaddrop/client"
)

// Health is the part of a Status that a monitor needs. It says nothing about any conversation.
type Health struct {
	// Working says that the messenger is doing its job: it takes part in rounds, can save what comes, and
	// at a desk collects tips and publishes answers. Otherwise State or the Warnings say why not.
	Working  bool         `json:"working"`
	Running  bool         `json:"running"`
	State    client.State `json:"state"`
	Err      string       `json:"err,omitempty"`
	Warnings []string     `json:"warnings"`
}

// faultTopics are those of the warnings that last only while the messenger cannot do its job. A desk's job needs no read
// of the table, and the warning about one stays for hours, until the next.
func (m *Messenger) faultTopics() []string {
	if m.origin.Desk != "" {
		return []string{"boards", "desk", "disk", "unreadable"}
	}
	return []string{"disk", "table", "unreadable"}
}

// Health returns the present health. It changes nothing, and starts no message's lifetime.
func (m *Messenger) Health() Health {
	s := m.Status()
	h := Health{Running: s.Running, State: s.State, Err: s.Err, Warnings: append([]string{}, s.Warnings...)}
	if warning := s.ClockWarning(); warning != "" {
		h.Warnings = append(h.Warnings, warning)
	}

	inRounds := s.State == client.Connected || s.State == client.Slow
	expiry := m.net.CheckExpiry(m.clock.Now())
	expired := expiry == client.ErrConfigurationExpired || expiry == client.ErrKeyUnconfirmed
	deskFails := m.desk != nil && m.desk.Fails()
	h.Working = inRounds && !expired && !s.ClockWrong && !deskFails && !m.writer.Hangs() && !m.hasFault()
	return h
}

func (m *Messenger) hasFault() bool {
	m.mu.Lock()
	lines := m.lines
	warned := slices.ContainsFunc(m.faultTopics(), func(topic string) bool { return m.warnings[topic] != "" })
	m.mu.Unlock()

	return warned || slices.ContainsFunc(lines, func(l *line) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.failing != nil
	})
}

// ClockWarning puts ClockWrong and DatesDisagree into English, for the user. It is empty if neither is set.
func (s Status) ClockWarning() string {
	switch {
	case s.ClockWrong:
		return "This machine's clock disagrees with the network's, so you miss rounds. Check it against a clock that you trust. If it is right, the fault is in the servers."
	case s.DatesDisagree:
		return "This machine's date is outside the dates of a server's certificate. Check it against a clock that you trust. If it is right, do not change it."
	}
	return ""
}
