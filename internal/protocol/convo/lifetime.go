package convo

// Each message carries its own lifetime, so nothing that happens to a store can change how long
// a message is kept. The partners also share a setting, which only chooses the lifetime of the
// messages that they write next.

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

// MaxLifetime is the longest lifetime, apart from for ever.
const MaxLifetime = 366 * 24 * time.Hour

// ErrLifetime is the error of SetLifetime.
var ErrLifetime = errors.New("messages can be set to disappear after one second at least and a year at most")

// A setting is one choice of a lifetime. The later choice wins, however often and in whatever
// order the choices arrive. So a restored store can repeat its own without undoing a newer one.
type setting struct {
	Seconds uint32 // 0: messages stay
	Version uint64 // the round of the choice, or more if an earlier choice has reached that
}

func (s setting) piece() piece {
	return piece{Control: typeSetting, Data: must(binary.Append(nil, binary.BigEndian, s))}
}

// replaces reports whether s wins over old. Of two choices in one round, the shorter wins.
func (s setting) replaces(old setting) bool {
	if s.Version != old.Version {
		return s.Version > old.Version && s.Version < maxCount
	}
	return s.shorter(old)
}

func (s setting) shorter(other setting) bool {
	return s.Seconds != 0 && (other.Seconds == 0 || s.Seconds < other.Seconds)
}

func lifetimeOf(seconds uint32) time.Duration {
	return min(time.Duration(seconds)*time.Second, MaxLifetime)
}

// Lifetime is what Say gives a message now. Zero means for ever.
func (c *Conversation) Lifetime() time.Duration { return lifetimeOf(c.s.Setting.Seconds) }

// SetLifetime chooses the lifetime of later messages, in whole seconds, and tells the partner.
// Round is the present one. It changes c.
func (c *Conversation) SetLifetime(d time.Duration, round uint64) error {
	if d != 0 && (d < time.Second || d > MaxLifetime) {
		return ErrLifetime
	}

	s := &c.s
	if s.Overruled == 0 || !s.Out.settingUnsent() {
		s.Overruled = s.Setting.Version + 1
	} else if round+1 < s.Setting.Version { // the clock has been set back, so this choice has its true date
		s.Overruled = max(s.Overruled, round+1)
	}
	s.chooseSetting(uint32(d/time.Second), round)
	s.Out.fill(s.Setting)
	return nil
}

func (o *outbox) settingUnsent() bool {
	return o.SettingDue || slices.ContainsFunc(o.Window, func(w slot) bool { return w.current().Control == typeSetting })
}

// LifetimeUnconfirmed reports whether a source has a lifetime that its desk has shown neither on the line nor in a row.
func (c *Conversation) LifetimeUnconfirmed() bool {
	s := &c.s
	return s.Out.settingUnsent() && s.Setting.Seconds != s.Row.Setting.Seconds
}

// A LifetimeChoice is a conversation's setting, with its date. It is stored as JSON.
type LifetimeChoice setting

// LifetimeChoice returns the choice that is in force.
func (c *Conversation) LifetimeChoice() LifetimeChoice { return LifetimeChoice(c.s.Setting) }

// InheritLifetime takes over the choice of a conversation that c continues. Any later choice wins over it. It changes c.
func (c *Conversation) InheritLifetime(old LifetimeChoice) {
	if s := &c.s; setting(old).replaces(s.Setting) {
		s.Setting, s.Out.SettingDue = setting(old), true
		s.Out.fill(s.Setting)
	}
}

func (s *saved) chooseSetting(seconds uint32, round uint64) {
	s.Setting = setting{Seconds: seconds, Version: max(round, s.Setting.Version+1)}
	s.Out.SettingDue = true
}

// dates are the fields Present and ChosenBy of a Conversation.
type dates struct{ present, chosenBy uint64 }

func (c *Conversation) dates() dates { return dates{c.Present, c.ChosenBy} }

// receiveSetting takes the data of a setting piece.
func (s *saved) receiveSetting(data []byte, d dates) {
	var theirs setting
	if decodeExactly(data, &theirs) {
		s.takeSetting(theirs, d)
	}
}

// takeSetting takes the partner's setting. If that is news to us, our own choice may have the later date only because our
// clock was ahead. Theirs then wins if it was certainly made later. If nothing shows the order, the shorter wins, as on a tie.
func (s *saved) takeSetting(theirs setting, d dates) {
	news := s.Overruled != 0 && theirs.Version >= s.Overruled && d.present != 0
	later := d.chosenBy != 0 && d.chosenBy < theirs.Version && theirs.Version <= d.present+1
	unordered := s.Setting.Version > d.present+1
	switch {
	case theirs == s.Setting || theirs.replaces(s.Setting):
		s.Setting = theirs
		s.Overruled = 0
	case news && (later || (unordered && theirs.shorter(s.Setting))):
		s.chooseSetting(theirs.Seconds, d.present)
		s.Overruled = 0
	}
}
