package convo

// Each message carries its own lifetime, so nothing that happens to a store can change how long
// a message is kept. The partners also share a setting, which only chooses the lifetime of the
// messages that they write next.

import (
	"encoding/binary"
	"errors"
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
	return s.Seconds != 0 && (old.Seconds == 0 || s.Seconds < old.Seconds)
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
	s.Setting = setting{Seconds: uint32(d / time.Second), Version: max(round, s.Setting.Version+1)}
	s.Out.SettingDue = true
	s.Out.fill(s.Setting)
	return nil
}

// receiveSetting takes the data of a setting piece.
func (s *saved) receiveSetting(data []byte) {
	var theirs setting
	if decodeExactly(data, &theirs) && theirs.replaces(s.Setting) {
		s.Setting = theirs
	}
}
