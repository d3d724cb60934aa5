package convo

import "github.com/harborline/deaddrop/internal/protocol/exchange"

// The first turn follows the meeting at once, so that messages soon resist a quantum computer. If it ended
// epoch 0 for good, a backup from a conversation's first minutes would be useless within minutes, where any other
// lasts for up to a day. So a side keeps epoch 0's keys for a day, and looks there in the rounds that its backoff
// would skip. It sends nothing there but typeAhead. If it finds a partner that is in epoch 0, it goes back, and
// the two repeat the first turn.

// mayLookBack reports whether the partner could have gone back to epoch 0. The host moves on first. Until it
// has heard the guest in epoch 1, the guest may only be yet to follow.
func (s *saved) mayLookBack() bool {
	return s.First != nil && (!s.Host || s.HeardAt+renewEvery > s.Turn.Due)
}

// guestMayFollow reports whether the guest may still await the result that takes it to epoch 1. If the host found
// it in epoch 0 and went back, the two would change places.
func (s *saved) guestMayFollow(round uint64) bool {
	return s.Host && round <= s.HeardAt+exchange.Backlog
}

// goBack undoes the first turn, and erases epoch 1.
func (s *saved) goBack() {
	if s.First != nil {
		*s.Keys = s.First.Keys
		s.Turn = turn{Chain: s.First.Chain}
		s.First = nil
		s.abandonGenerations(1)
	}
}

// ageFirstEpoch erases epoch 0's keys up to a round, or all of them if the second turn is due or has begun.
func (s *saved) ageFirstEpoch(round uint64) {
	switch {
	case s.First == nil:
	case round >= s.Turn.Due || s.Turn.Tag != 0:
		s.First = nil
	default:
		s.First.Keys.erase(round)
	}
}
