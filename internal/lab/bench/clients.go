package bench

import (
	"fmt"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/load"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// ClientFigures is what the generators counted about their clients.
type ClientFigures struct {
	// RealShare is the share whose every ticket came from a gateway. All others also run the real state
	// machine, unless the run is direct.
	RealShare float64 `json:"real_client_share"`
}

func clientFigures(spec load.Spec, n *netconf.Network, report *check.Report) (f ClientFigures) {
	if spec.Workload.Direct {
		return f
	}
	all := int64(spec.Covers(n).Clients)
	f.RealShare = float64(all-report.Counters[check.IssuedTickets]) / float64(all)
	return f
}

func (f ClientFigures) lines() string {
	return fmt.Sprintf("clients     %.1f%% made a real handshake\n", 100*f.RealShare)
}
