package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

func TestTheShareIsTheMedianOfTheGatewaysRecentReports(t *testing.T) {
	const period = 30 * time.Second
	bubble.Test(t, func(t *testing.T) {
		var th throttle
		report := func(gateway int, share, want uint8) {
			t.Helper()
			th.serveLoad(t.Context(), rpc.Request{From: netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway}, Body: []byte{share}}, api.None{})
			if got := th.share(period); got != want {
				t.Errorf("the share is %d, want %d", got, want)
			}
		}
		report(0, wire.Everybody, wire.Everybody)
		report(1, wire.Everybody, wire.Everybody)
		report(2, 0, wire.Everybody)
		report(1, 100, 100)

		time.Sleep(api.LoadPeriods * period)
		if got := th.share(period); got != wire.Everybody {
			t.Errorf("without recent reports, the share is %d", got)
		}
		report(1, 90, 90) // the others have failed
	})
}

// Honest gateways report once in a period, so a stolen one can be the first that restarted replicas hear.
func TestTheFirstGatewayToReportCannotSetTheShareAlone(t *testing.T) {
	const period = 30 * time.Second
	bubble.Test(t, func(t *testing.T) {
		var th throttle
		shareAfterReport := func() uint8 {
			th.serveLoad(t.Context(), rpc.Request{From: netconf.ID{Position: 1, Role: netconf.Gateway}, Body: []byte{0}}, api.None{})
			return th.share(period)
		}
		for k := range api.LoadPeriods {
			if got := shareAfterReport(); got != wire.Everybody {
				t.Errorf("after %d periods, the share is %d", k, got)
			}
			time.Sleep(period)
		}
		if got := shareAfterReport(); got != 0 {
			t.Errorf("once the others count as failed, the share is %d", got)
		}
	})
}

// Workers mix rounds in a time that grows with the uploads. A share acts two rounds later.
type workers struct {
	throttle
	edition *netconf.Edition
	shares  []uint8
}

const throttledClients = 8_000_000

func newWorkers() *workers {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Period = 30 * time.Second
		d.Capacity = throttledClients * 5 / 4
	})
	return &workers{edition: n.Newest(), shares: []uint8{wire.Everybody, wire.Everybody}}
}

// run returns each round's latency. full is what the honest clients would add to it, if all uploaded.
func (w *workers) run(rounds int, full float64, flood int) (latencies []float64) {
	for range rounds {
		uploads := flood + throttledClients*int(w.shares[len(w.shares)-2])/wire.Everybody
		latency := 0.05 + full*float64(uploads)/throttledClients
		if latency > 5.0/6 {
			latency = 1
		}
		w.noteRound(w.edition, uploads, latency)
		w.shares = append(w.shares, w.share(w.edition.Period))
		latencies = append(latencies, latency)
	}
	return latencies
}

func TestIntakeSlowsUntilTheWorkersKeepUp(t *testing.T) {
	for _, full := range []float64{0.75, 1.5, 3} {
		w := newWorkers()
		settled := w.run(40, full, 0)[12:]
		if slices.Max(settled) > lateLatency || slices.Min(settled) < wantedLatency*0.6 {
			t.Errorf("with %v periods of work, rounds took %.2f", full, settled)
		}

		w.run(6, 0.1, 0)
		if share := w.share(w.edition.Period); share != wire.Everybody {
			t.Errorf("six rounds after the overload, the share is %d", share)
		}
	}
}

func TestNeitherAFloodNorAShortFaultSlowsIntake(t *testing.T) {
	w := newWorkers()
	const enough = 0.4 // for the capacity
	for _, flood := range []int{w.edition.Capacity / 2, w.edition.Capacity, 2 * w.edition.Capacity} {
		w.run(20, enough, flood)
		w.run(1, enough, 0)
		w.run(lateRounds-1, 100, 0)
		w.run(1, enough, 0)
	}
	for range 20 {
		w.noteRound(w.edition, 10_000, 1) // so few uploads are not why rounds abort
		w.shares = append(w.shares, w.share(w.edition.Period))
	}
	if share := slices.Min(w.shares); share != wire.Everybody {
		t.Errorf("the share fell to %d", share)
	}
}
