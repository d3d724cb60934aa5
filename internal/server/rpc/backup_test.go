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
