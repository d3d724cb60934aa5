package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// runOnNarrowLinks returns each round's latency in a small network whose links need so many periods for all clients.
// A round that aborts has a fifth of its uploads in its input, as on real processes. A share acts two rounds later.
func runOnNarrowLinks(t *testing.T, rounds int, full float64) (latencies []float64) {
	const clients = 20_000
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Period = 6 * time.Second
		d.Capacity = clients * 13 / 10
	})

	var th throttle
	shares := []uint8{wire.Everybody, wire.Everybody}
	for round := range rounds {
		uploads := clients * int(shares[round]) / wire.Everybody
		latency := 0.05 + full*float64(uploads)/clients
		report := uint8(wire.Everybody)
		if latency > 0.5 { // the round overlaps the next one's uploads
			report = api.Congested
		}
		if latency > 5.0/6 {
			latency = 1
			uploads /= 5
		}

		for index := range 3 {
			from := netconf.ID{Position: 1, Role: netconf.Gateway, Index: index}
			th.serveLoad(t.Context(), rpc.Request{From: from, Body: []byte{report}}, api.None{})
		}
		th.noteRound(n.Newest(), uploads, latency)
		shares = append(shares, th.share(n.Period))
		latencies = append(latencies, latency)
	}
	return latencies
}

func TestACongestedPositionShedsUntilRoundsCommit(t *testing.T) {
	for _, full := range []float64{0.9, 1.5, 3, 8} {
		settled := runOnNarrowLinks(t, 60, full)[20:]
		if slices.Max(settled) > lateLatency || slices.Min(settled) < wantedLatency*0.6 {
			t.Errorf("with %v periods of transfers, rounds took %.2f", full, settled)
		}
	}
}

// Only a round that has aborted lowers the share, and the next has its uploads by then.
func TestBugASuddenShortageOfBandwidthAbortsNoRound(t *testing.T) {
	var failure error
	if latencies := runOnNarrowLinks(t, 6, 1.5); slices.Max(latencies) == 1 {
		failure = fmt.Errorf("rounds aborted; they took %.2f", latencies)
	}
	knownbug.FailsWith(t, failure)
}

// These rounds are slow for a reason that has nothing to do with their uploads.
func TestSheddingEndsAfterCongestionEvenIfRoundsStaySlow(t *testing.T) {
	const clients = 64
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Capacity = 1000 })
	for latency, rounds := range map[float64]int{0.44: 45, 0.5: 7, 0.65: 7, 0.8: 7} {
		var th throttle
		round := func(report uint8, latency float64) {
			for index := range 3 {
				th.serveLoad(t.Context(), rpc.Request{From: netconf.ID{Index: index}, Body: []byte{report}}, api.None{})
			}
			th.noteRound(n.Newest(), clients*int(th.share(n.Period))/wire.Everybody, latency)
		}

		round(api.Congested, 1)
		cut := th.share(n.Period)
		for range rounds {
			round(wire.Everybody, latency)
		}
		if share := th.share(n.Period); cut > wire.Everybody/4 || share != wire.Everybody {
			t.Errorf("in %d rounds of %v periods, the share went from %d to %d", rounds, latency, cut, share)
		}
	}
}

const busyUploads = 1500

// No position is down, so the first round that aborts lowers the share, however the earlier ones went.
func TestBusyLinksThatMayHaveCostARoundShedAtOnce(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Capacity = busyUploads * 3 / 2 })
	for name, c := range map[string]struct {
		before  float64 // the earlier rounds' latency, in periods
		uploads int     // in the round that aborts
	}{
		"uploads were kept out": {0.1, busyUploads * 3 / 4},
		"more clients came":     {0.1, busyUploads * 5 / 4},
		"as many clients came":  {0.1, busyUploads},
		"rounds were slow":      {0.5, busyUploads},
	} {
		var th throttle
		reportCongestion(t, &th)
		for range 2 {
			th.noteRound(n.Newest(), busyUploads, c.before)
		}

		th.noteRound(n.Newest(), c.uploads, 1)
		if share := th.share(n.Period); share > wire.Everybody/2 {
			t.Errorf("%s: the share is %d", name, share)
		}
	}
}

// The links to position 2 become too narrow for all the uploads. Every upload still gets into the input, and no gateway notices.
func TestBugANarrowLinkToTheNextPositionShedsClients(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Capacity = busyUploads * 3 / 2 })
	var th throttle
	th.noteRound(n.Newest(), busyUploads, 0.1)

	const rounds = 100
	for range rounds {
		th.noteRound(n.Newest(), busyUploads, 1)
	}
	var failure error
	if th.share(n.Period) >= api.Congested {
		failure = fmt.Errorf("nobody is shed after %d aborted rounds", rounds)
	}
	knownbug.FailsWith(t, failure)
}

func reportCongestion(t *testing.T, th *throttle) {
	for index := range 3 {
		th.serveLoad(t.Context(), rpc.Request{From: netconf.ID{Index: index}, Body: []byte{api.Congested}}, api.None{})
	}
}
