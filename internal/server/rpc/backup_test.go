package rpc

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
)

func TestALateAnswerGetsABackupOnlyAfterTheTimeOfATransfer(t *testing.T) {
	cost := Cost{Bytes: 90 << 20, Time: 8 * time.Second}
	for name, c := range map[string]struct {
		first   peer
		backups int
		took    time.Duration
	}{
		"an answer that is a little late": {peer{after: time.Second}, 0, time.Second},
		"one that is very late":           {peer{after: time.Hour}, 1, MinHedgeDelay + cost.Time/4},
		"a silent peer does not wait":     {peer{after: time.Hour, mute: true}, 1, suspectAfter},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := &peers{list: []peer{c.first, {}}}
				start := time.Now()
				_, err := NewClient(p).First(t.Context(), Hedge{Calls: p.inOrder(), Eager: true, Cost: cost})
				took := time.Since(start)
				time.Sleep(2 * linger)
				if err != nil || len(p.asked) != 1+c.backups || took != c.took {
					t.Errorf("asked %v, took %v, error %v", p.asked, took, err)
				}
			})
		})
	}
}

func TestCostlyBackupsStayWithinTheBudgetInBytes(t *testing.T) {
	costly := Cost{Bytes: 90 << 20, Time: 3 * time.Second}
	allLate := slices.Repeat([]peer{{after: 2 * time.Second}}, 30)
	stuck := slices.Repeat([]peer{{after: time.Hour}, {}, {}}, 3)
	lostZone := slices.Repeat([]peer{{after: time.Hour, mute: true}, {}, {}}, 10)

	for name, c := range map[string]struct {
		peers   []peer
		cost    Cost
		backups int
		most    time.Duration
	}{
		"all are late":               {allLate, costly, 3, 2 * time.Second},
		"small pieces cost little":   {stuck, Cost{Bytes: 100 << 10}, 3, MinHedgeDelay},
		"a spent budget only delays": {stuck, costly, 3, MinHedgeDelay + costly.Time/4 + 2*costly.Time},
		"silent peers are exempt":    {lostZone, costly, 10, suspectAfter + 2*minPingInterval},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := &peers{list: c.peers}
				took := p.askEach(t.Context(), t, Hedge{Eager: true, Cost: c.cost})
				if backups := len(p.asked) - len(p.list); backups != c.backups || took > c.most {
					t.Errorf("%d backups were asked, and it took %v", backups, took)
				}
			})
		})
	}
}

// A third of the peers are silent for 4.5 s. If only this node finds that, the cause is probably its own link.
func TestOnlyAConfirmedSilenceMovesMuchWork(t *testing.T) {
	const silence = 4500 * time.Millisecond
	for confirmed, backups := range map[bool]int{false: 3, true: 10} {
		bubble.Test(t, func(t *testing.T) {
			p := &peers{list: slices.Repeat([]peer{{after: silence, mute: true}, {}, {}}, 10)}
			client := NewClient(p)
			for k, id := range someWorkers(len(p.list)) {
				client.Adopt(id, Finding{Suspected: confirmed && p.list[k].mute})
			}

			took := p.askEachWith(t.Context(), t, client, Hedge{Cost: Cost{Bytes: 90 << 20, Time: 3 * time.Second}})
			if asked := len(p.asked) - len(p.list); asked != backups || (confirmed && took > 0) {
				t.Errorf("with confirmed = %v, %d backups were asked, and it took %v", confirmed, asked, took)
			}
		})
	}
}

// Each request needs two copies, as for a reply table. A zone's nodes answer pings, and never finish a call.
func TestAHungZoneIsBypassedAsFastAsItsBackupsAnswer(t *testing.T) {
	cost := Cost{Bytes: 45 << 20, Time: 6 * time.Second}
	for size := 3; size <= 60; size += 3 {
		for _, backupTakes := range []time.Duration{10 * time.Millisecond, cost.Time / 4} {
			bubble.Test(t, func(t *testing.T) {
				p := &peers{list: slices.Repeat([]peer{{after: time.Hour}, {after: backupTakes}, {after: backupTakes}}, size/3)}
				took := p.askEach(t.Context(), t, Hedge{Need: 2, Cost: cost})

				atOnce := max(1, size/10)
				turns := time.Duration((size/3 + atOnce - 1) / atOnce)
				most := backupTakes + MinHedgeDelay + cost.Time/4 + turns*(backupTakes+overdraftInterval)
				if backups := len(p.asked) - 2*size; took > most || backups != 2*size/3 {
					t.Errorf("with %d nodes that take %v, %d backups were asked, and it took %v, want at most %v", size, backupTakes, backups, took, most)
				}
			})
		}
	}
}

// Backups that win, but only after longer than they should take, show that there is no room for more.
func TestASlowBackupEarnsNoFurtherGuess(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		cost := Cost{Bytes: 45 << 20, Time: 3 * time.Second}
		slow := peer{after: cost.Time + 100*time.Millisecond}
		p := &peers{list: []peer{{after: time.Hour}, slow}}
		client := NewClient(p)
		if _, err := client.First(t.Context(), Hedge{Calls: p.inOrder(), Eager: true, Cost: cost}); err != nil {
			t.Fatal(err)
		}

		others := someWorkers(4)[2:]
		if client.budget.bypass(others[0], false, Cost{Bytes: cost.Bytes, Time: time.Hour}) {
			t.Error("the guess was refunded")
		}
		time.Sleep(2 * linger)
	})
}
