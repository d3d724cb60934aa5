package messenger

// The machine's clock may be wrong in either direction, and may be set right at any moment.
// The network only confirms that rounds are over, which gives a lower bound on the true time.

import "time"

// now is this machine's time.
func (m *Messenger) now() time.Time { return time.Now().Add(time.Duration(m.clockError.Load())) }

func (m *Messenger) round() uint64 { return m.net.RoundAt(m.now()) }

// lastEnded is the latest round that is known to be over, from this run or an earlier one.
func (m *Messenger) lastEnded() uint64 { return max(m.confirmed.Load(), m.endedBefore) }

// clockBehind reports whether the clock is certainly behind. It allows a period for the
// difference between our clock and the servers'.
func (m *Messenger) clockBehind() bool { return m.round()+1 < m.lastEnded() }

// timerStart is the time from which a message's lifetime counts if it starts now. It is zero
// while the clock is behind, because the message would go early once the clock is set.
func (m *Messenger) timerStart() time.Time {
	if m.clockBehind() {
		return time.Time{}
	}
	return m.now().UTC()
}

// confirmedTime is the clock's time, but no later than the end of the last confirmed round.
func (m *Messenger) confirmedTime() time.Time {
	now := m.now()
	if ended := m.net.Deadline(m.confirmed.Load()); ended.Before(now) {
		return ended
	}
	return now
}
