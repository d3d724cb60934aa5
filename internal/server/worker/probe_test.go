package worker_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
	"github.com/harborline/deaddrop/internal/server/worker"
)

// The probe's result is public, so it must not show how busy a step of a shuffle keeps the cores.
func TestNoProbeRunsBesideAShuffle(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
	t.Run("a step that outlasts the probe", func(t *testing.T) { checkThirdProbeIsSkipped(t, n, n.Start(2)) })
	// Without jitter, whether the probe runs would show to a microsecond when the step ended.
	t.Run("one that ends just before it", func(t *testing.T) { checkThirdProbeIsSkipped(t, n, n.Probe(3, 1).Add(-time.Microsecond)) })
}

// checkThirdProbeIsSkipped runs a worker of the last position, with a step of round 1 that ends at the given time.
func checkThirdProbeIsSkipped(t *testing.T, n *netconf.Network, stepEnds time.Time) {
	bubble.Test(t, func(t *testing.T) {
		l := newLone(n, onion.Positions, nil, make([]byte, onion.SizeAt(onion.Positions)))
		var mu sync.Mutex
		probed := map[uint64]bool{}
		l.Multiply = func(int) {
			round := n.RoundAt(time.Now()) + 1
			if now := time.Now(); now.Before(n.Cutoff(round-2)) || !now.Before(n.Start(round-1)) {
				t.Errorf("the probe ran %v after a deadline", now.Sub(n.Deadline(round-2)))
			}
			mu.Lock()
			defer mu.Unlock()
			probed[round] = true
		}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { l.Run(ctx) })

		time.Sleep(time.Until(n.Start(1)))
		worker.Mixing(nt.Must(l.Round(1)), worker.Step{Name: "one that outlasts its round"}, func() (any, error) {
			time.Sleep(time.Until(stepEnds))
			return nil, nil
		})
		time.Sleep(time.Until(n.Opens(4)))
		stop()
		running.Wait()
		time.Sleep(time.Minute)

		if !probed[2] || probed[3] || !probed[4] {
			t.Errorf("it probed for the rounds %v", probed)
		}
	})
}

func TestAFetchThatSharesItsLinkIsCreditedWithTheOtherTraffic(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Period = 30 * time.Second })
	beside := func(bytes, packets uint64) (speed api.Speed) {
		bubble.Test(t, func(t *testing.T) {
			l := newLone(n, 2, nil, nil)
			var readings atomic.Uint64
			l.Received = func() (uint64, uint64) {
				time.Sleep(10 * time.Millisecond) // nothing else in a fetch takes time here
				k := readings.Add(1)
				return k * bytes, k * packets
			}
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { l.Run(ctx) })

			time.Sleep(time.Until(n.Opens(2)))
			speed = api.DecodeSpeed(rpctest.Call(ctx, l, netconf.ID{Position: 2, Role: netconf.Replica}, "/speed/2", nil))
			stop()
			running.Wait()
			time.Sleep(time.Minute)
		})
		return speed
	}

	if idle := beside(0, 0); idle.Fetch[0] == 0 || idle.Alone != idle.Fetch {
		t.Errorf("on an idle link it found %v", idle)
	}
	for _, busy := range []api.Speed{beside(1<<25, 0), beside(0, 1<<16)} {
		if busy.Alone[0] == 0 || busy.Alone[0] > busy.Fetch[0]/2 {
			t.Errorf("on a busy link it found %v", busy)
		}
	}
}
