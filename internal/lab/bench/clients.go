package bench

import (
	"fmt"
	"math"
	"time"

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
	// Pauses counts the deadlines just before which a generator's process was held up.
	Pauses int64 `json:"-"`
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
	r.Pauses = counted[check.Pauses]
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

// GatewayCosts is the gateways' processor time for one client, in microseconds. It includes what they would use
// with no client at all, and is a mean over both transports. So it needs a large run with only one.
type GatewayCosts struct {
	Upload      float64 `json:"upload,omitzero"`
	FirstTicket float64 `json:"first_ticket,omitzero"`
}

func (r *Result) addGatewayCosts(firstHandshakes float64, rounds, launch time.Duration) {
	each := func(total time.Duration, n float64) float64 {
		if n < 1 || r.Direct {
			return 0
		}
		return math.Round(10*float64(total.Microseconds())/n) / 10
	}
	r.GatewayEach.Upload = each(rounds, float64(r.Honest.Uploaded+r.Hostile.Uploaded))
	r.GatewayEach.FirstTicket = each(launch, firstHandshakes)
}

func (c GatewayCosts) lines() string {
	text := fmt.Sprintf("            %.1f µs for each upload", c.Upload)
	if c.FirstTicket > 0 {
		text += fmt.Sprintf(", and %.0f µs for each first ticket", c.FirstTicket)
	}
	return text + "\n"
}
