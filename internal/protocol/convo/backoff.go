package convo

// When two copies of a store run at once, the mailbox has three visitors and answers none of
// them, exactly as if the partner were offline. We call that a crowd. Random backoff resolves
// it: in every third round, a side that has been hearing nothing skips the mailbox with
// probability 1/2. Now and then exactly two visitors are left, and they hear each other.
//
// The line then sends what an idle line sends, at its usual moment, so the network
// sees no change. A partner who was really offline is met at most one round later.
//
// Copies can also block the rendezvous, as when two copies of a desk accept one knock. Backoff
// there is rarer, because partners who have not met share only five rounds in twelve.

import (
	"io"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

const (
	backoffEvery = 3 // rounds
	// Before the partners have met, backoff needs this much silence, and happens in the rounds
	// that are an odd multiple of it. A guest visits the rendezvous in all of those.
	meetingBackoff = 6
	// crowdEvidence is how many exchanges in a row must have come only in a backoff
	// round, after silence, before the user is told.
	crowdEvidence = 3
	// crowdLapse is after how many silent rounds that evidence is dropped. In a crowd
	// of three a copy gets through once in 24 rounds, so this is rare while it lasts.
	crowdLapse = 240
	// absentAfter is after how many silent rounds the partner counts as absent.
	absentAfter = 20
)

// silence is what a side has noticed about the rounds in which it heard nothing.
type silence struct {
	Rounds   int `json:",omitzero"` // committed rounds since the partner was heard, up to crowdLapse
	Evidence int `json:",omitzero"` // up to crowdEvidence
}

func (s silence) backsOff(round uint64, met bool) bool {
	if !met {
		return round%(2*meetingBackoff) == meetingBackoff && s.Rounds >= meetingBackoff
	}
	return round%backoffEvery == 0 && s.Rounds >= backoffEvery-1
}

// skipsRound reports whether to miss a round, and if so replaces the round's secret with
// one that nobody shares. The draw must be random: two copies have all else in common.
func (s silence) skipsRound(round uint64, met bool, secret *[32]byte, random io.Reader) bool {
	if !s.backsOff(round, met) {
		return false
	}

	var draw [1 + 32]byte // a coin, and a salt
	must(io.ReadFull(random, draw[:]))
	if draw[0]&1 == 0 {
		return false
	}
	*secret = derive(secret[:], draw[1:], "stay away")
	return true
}

func (s *silence) note(r exchange.Result, met bool) {
	switch {
	case r.Outcome == exchange.Delivered && s.backsOff(r.Round, met):
		*s = silence{Evidence: min(s.Evidence+1, crowdEvidence)}
	case r.Outcome == exchange.Delivered && r.Round%backoffEvery == 0:
		s.Rounds = 0 // a crowd lets this round through too, so it proves nothing
	case r.Outcome == exchange.Delivered:
		*s = silence{}
	case r.Outcome == exchange.PartnerAbsent && s.Rounds < crowdLapse:
		s.Rounds++
	case r.Outcome == exchange.PartnerAbsent:
		s.Evidence = 0
	}
}

// Absent reports whether we have looked for the partner in vain for a while, as opposed to having
// been offline ourselves.
func (c *Conversation) Absent() bool { return c.s.Silence.Rounds >= absentAfter }

// Crowded reports whether two copies of one side's state seem to be running now.
func (c *Conversation) Crowded() bool { return c.s.Silence.Evidence >= crowdEvidence }
