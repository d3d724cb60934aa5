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
	RealShare float64     `json:"real_client_share"`
	Bytes     ClientBytes `json:"client_bytes_per_round,omitzero"`
}

// ClientBytes is the mean traffic of one honest client in a round in which it uploads. A transport
// that no such client used is absent.
type ClientBytes struct {
	Datagram int64 `json:"datagram,omitzero"`
	TLS      int64 `json:"tls,omitzero"`
}

func (r *Result) addClientFigures(spec load.Spec, n *netconf.Network, counted map[check.Counter]int64) {
	if spec.Workload.Direct {
		r.NotRun = append(r.NotRun, "client_bytes_per_round: a direct run has no connections")
		return
	}
	all := int64(spec.Covers(n).Clients)
	r.RealShare = float64(all-counted[check.IssuedTickets]) / float64(all)

	if !load.CountsTraffic {
		r.NotRun = append(r.NotRun, "client_bytes_per_round: it needs Linux")
		return
	}
	r.Bytes.Datagram = counted[check.DatagramBytes] / max(counted[check.DatagramUploads], 1)
	r.Bytes.TLS = counted[check.TLSBytes] / max(counted[check.TLSUploads], 1)
}

func (f ClientFigures) lines() string {
	text := fmt.Sprintf("clients     %.1f%% made a real handshake", 100*f.RealShare)
	if f.Bytes.Datagram > 0 {
		text += fmt.Sprintf("; %d bytes a round by datagram", f.Bytes.Datagram)
	}
	if f.Bytes.TLS > 0 {
		text += fmt.Sprintf("; %d bytes a round over TLS", f.Bytes.TLS)
	}
	return text + "\n"
}
