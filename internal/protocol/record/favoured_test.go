package record_test

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// Busy gateways pause every round until the pauses have run out. Then the two workers of a later round are down.
func TestARoundThatNobodyCanFetchTakesThePauseOfAnother(t *testing.T) {
	const down = 2 * record.MaxOverdue
	c := record.Commits{From: 1}
	for round := uint64(1); round < 2*down; round++ {
		c.Pauses = c.NextPausesFavouring(netconf.Retention, func(uint64) bool { return true }, func(r uint64) bool { return r == down })
		c.Rounds = append(c.Rounds, round)
		c.Below = round + 1
		if len(c.Pauses) > record.MaxPauses {
			t.Fatalf("%d rounds have a pause", len(c.Pauses))
		}
	}
	if !c.AmongLatest(down, netconf.Retention) {
		t.Error("the replies lapsed while their workers were down")
	}
}
