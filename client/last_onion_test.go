package client

import (
	"context"
	"testing"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Four rounds lack an outcome. That of the last has come, and its reply is either open or still being opened.
func TestTheLastOnionDoesNotDependOnHowLongAReplyTakesToOpen(t *testing.T) {
	const last = 2 + maxOvertaken
	n, _ := nt.Found()
	sitsOut := func(outcome Outcome) bool {
		l := Line{net: n, state: new(state), giveUp: map[uint64]context.CancelFunc{}}
		for round := uint64(1); round < last; round++ {
			l.state.entries = append(l.state.entries, entry{Round: round, Outcome: pending})
			l.giveUp[round] = func() {}
		}
		l.state.entries = append(l.state.entries, entry{Round: last, Outcome: outcome})
		return l.handleOvertaken(last + 1)
	}
	if opening, open := sitsOut(pending), sitsOut(Delivered); opening != open {
		t.Errorf("the line sits out: %v while it opens the reply, and %v afterwards", opening, open)
	}
}
