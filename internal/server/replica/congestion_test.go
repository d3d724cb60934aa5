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
