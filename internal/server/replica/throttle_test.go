package replica

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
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
