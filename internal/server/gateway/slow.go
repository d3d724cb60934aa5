package gateway

import (
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A gateway on a slow machine would send the round's last outcomes. So while the intake record calls it slow
// (replica/slow.go), it tells every client to go elsewhere. A client repeats its upload at the next gateway of
// its own order, and comes home once a request for keys is answered as usual. Greetings always are, because
// the operator's tools take "elsewhere" in a Welcome for a gateway that reaches no worker.

// advice is the status for a client that has no onion here, and may choose where to send its next one.
func (g *Gateway) advice(open uint64) wire.Status {
	if g.Relay.IsSlow(open) {
		return wire.Elsewhere
	}
	return g.status()
}

// sendsAway reports whether to refuse a new upload. Near the deadline it is taken all the same,
// since its client has no time for another gateway, or has found none.
func (g *Gateway) sendsAway(round uint64, now time.Time) bool {
	return now.Before(g.Net.Start(round)) && g.Relay.IsSlow(round)
}
