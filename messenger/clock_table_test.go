package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// returnAfterNineDays reports whether a desk that was off still has the first day's key. The gateways
// withhold all keys and boards, and one position's table servers are silent.
func returnAfterNineDays(t *testing.T, silent int) (kept bool) {
	bubble.Test(t, func(t *testing.T) {
		w, servers := tabletest.NewWorld(t, issueRounds)
		b := fixture{World: w, T: t}
		withheld := b.blackout()
		desk := b.create(Options{Desk: "Desk"}).start()
		b.rounds(3)
		desk.reopen()

		withheld.Store(true)
		servers.Close()
		time.Sleep(9 * day)
		servers.Resume()
		b.rounds(issueRounds)
		for _, id := range w.Net.All(silent, netconf.Table) {
			servers.Stop(id)
		}
		b.rounds(2 * issueRounds)
		desk.start()
		b.rounds(10)
		_, kept = desk.desk.Keys().Key(1)
		if passed := desk.clock.Passed(); passed.After(time.Now()) {
			t.Errorf("the lower bound on the time is %v ahead", time.Until(passed))
		}
	})
	return kept
}

// Bug 41.
func TestPosition1CannotHideTheTimeThatADeskWasOff(t *testing.T) {
	if returnAfterNineDays(t, 1) {
		t.Error("after nine days, the desk still has the first day's key")
	}
}

// The desk cannot tell this from a clock that has jumped ahead, with two corrupt positions that agree with it.
func TestOneOtherPositionsWordErasesNoKey(t *testing.T) {
	for _, position := range []int{2, 3} {
		if !returnAfterNineDays(t, position) {
			t.Errorf("the desk has erased a key without the word of position %d", position)
		}
	}
}
