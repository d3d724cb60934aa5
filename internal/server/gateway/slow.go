package gateway

import "github.com/harborline/deaddrop/internal/protocol/wire"

// A gateway on a slow machine would send the round's last outcomes. So while the intake record calls it slow
// (replica/slow.go), it tells its clients to go elsewhere. A client repeats its upload at the next gateway of
// its own order, and comes home once a request for keys is answered as usual. Greetings always are, because
// the operator's tools take "elsewhere" in a Welcome for a gateway that reaches no worker.
//
// A TLS client needs a handshake to leave and another to return, and each costs as much as ten of its rounds.
// So the gateway keeps the first of those to upload in each round, up to a small part of its quota.

// keptPart divides the quota. With three zones, an eighth of it is under a fifth of a gateway's share of the capacity.
const keptPart = 8

// advice is the status for a client that has no onion here, and may choose where to send its next one.
func (in *inbox) advice(req *request) wire.Status {
	g := in.gateway
	if req.conn == nil && g.Relay.IsSlow(in.open) {
		return wire.Elsewhere
	}
	return g.status()
}

// sendsAway reports whether to refuse a new upload. Near the deadline it is taken all the same,
// since its client has no time for another gateway, or has found none.
func (in *inbox) sendsAway(req *request) bool {
	g := in.gateway
	if !in.now.Before(g.Net.Start(req.Round)) || !g.Relay.IsSlow(req.Round) {
		return false
	}
	if req.conn == nil {
		return true
	}

	r := in.round(req.Round)
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.uploads.tls >= g.Net.At(req.Round).GatewayQuota()/keptPart
}
