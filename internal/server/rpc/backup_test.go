package rpc

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

const (
	answerParts = 20
	longAnswer  = answerParts * multiplex.MaxData
)

// A trickle is the body of a long answer. Each read gives one part.
type trickle struct {
	ctx   context.Context
	takes func(nth int) time.Duration
	sent  int
}

func (t *trickle) Read(part []byte) (int, error) {
	t.sent++
	sleep.For(t.ctx, t.takes(t.sent))
	return len(part), t.ctx.Err()
}

func TestNoBackupIsAskedThatCannotWin(t *testing.T) {
	cost := Cost{Bytes: longAnswer, Time: 2 * time.Second}
	lasting := func(d time.Duration) func(int) time.Duration {
		return func(int) time.Duration { return d / answerParts }
	}
	stopsBeforeItsEnd := func(nth int) time.Duration { return time.Duration(nth/answerParts) * time.Hour }

	for name, c := range map[string]struct {
		first   peer
		backups int
		most    time.Duration
	}{
		"an answer that is on its way":    {peer{sending: lasting(time.Second)}, 0, time.Second},
		"one that would take longer":      {peer{sending: lasting(4 * time.Second)}, 1, time.Second},
		"one that has not begun":          {peer{after: time.Second}, 1, MinHedgeDelay},
		"one that stops, nearly complete": {peer{sending: stopsBeforeItsEnd}, 1, MinHedgeDelay + 2*cost.Time},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p := &peers{list: []peer{c.first, {}}}
				start := time.Now()
				_, err := NewClient(p).First(t.Context(), Hedge{Calls: Call{Path: "/", Limit: longAnswer}.Each(someWorkers(2)), Eager: true, Cost: cost})
				took := time.Since(start)
				time.Sleep(2 * linger)
				if err != nil || len(p.asked) != 1+c.backups || took > c.most {
					t.Errorf("asked %v, took %v, error %v", p.asked, took, err)
				}
			})
		})
	}
}

func TestCostlyBackupsStayWithinTheBudgetInBytes(t *testing.T) {
	costly := Cost{Bytes: 90 << 20, Time: 3 * time.Second}
	allLate := slices.Repeat([]peer{{after: time.Second}}, 30)
	stuck := slices.Repeat([]peer{{after: time.Hour}, {}, {}}, 3)
	lostZone := slices.Repeat([]peer{{after: time.Hour, mute: true}, {}, {}}, 10)

	for name, c := range map[string]struct {
		peers   []peer
		cost    Cost
		backups int
		most    time.Duration
	}{
		"all are late":               {allLate, costly, 3, time.Second},
		"small pieces cost little":   {stuck, Cost{Bytes: 100 << 10}, 3, MinHedgeDelay},
		"a spent budget only delays": {stuck, costly, 3, MinHedgeDelay + 2*costly.Time},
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
