package workload

import "math"

// usesTLS keeps a client on the same transport for as long as the share stays the same.
func usesTLS(client int, share float64) bool { return spread(client, 7) < share }

// UsesWebSocket reports whether a client connects through a WebSocket, with TLS inside it, for the whole run.
func (w Workload) UsesWebSocket(client int) bool { return usesWebSocket(client, w.WebSocketShare) }

func usesWebSocket(client int, share float64) bool { return spread(client, 13) < share }

// WithWebSockets returns the share of all clients that hold a connection, at a given tls_share.
func (w Workload) WithWebSockets(tlsShare float64) float64 {
	return w.WebSocketShare + (1-w.WebSocketShare)*tlsShare
}

// TLSShares returns the least and the greatest share of clients that use TLS, inside a WebSocket or not.
func (w Workload) TLSShares() (least, most float64) {
	least, most = w.tlsShareKeys()
	return w.WithWebSockets(least), w.WithWebSockets(most)
}

// tlsShareKeys returns the least and the greatest tls_share of the file and its phases.
func (w Workload) tlsShareKeys() (least, most float64) {
	least = -w.Most(func(t Traffic) float64 { return -t.TLSShare })
	most = w.Most(func(t Traffic) float64 { return t.TLSShare })
	return least, most
}

// Transports returns a function that says which transports a client uses in any round.
func (w Workload) Transports() func(client int) (tls, datagrams bool) {
	least, most := w.tlsShareKeys()
	return func(client int) (tls, datagrams bool) {
		if w.UsesWebSocket(client) {
			return true, false
		}
		return usesTLS(client, most), !usesTLS(client, least)
	}
}

// FloodClients is how many further clients the largest flood needs. They are numbered
// after the workload's own, and always use datagrams.
func (w Workload) FloodClients(capacity int) int {
	if w.Direct {
		return 0
	}
	most := w.Most(func(t Traffic) float64 { return t.Hostile.Flood })
	return int(math.Ceil(most * float64(capacity)))
}

// floodWindow is the quarter of a period before the other clients' uploads. An attacker
// comes first, since a gateway admits its first quota of uploads as they arrive.
func (t Traffic) floodWindow() (from, to float64) {
	from = max(min(t.Timing.From, 0)-0.25, -1)
	return from, from + 0.25
}

// FloodPart is what the k'th flood client does in a round. most is the largest
// hostile.flood of the run; a smaller flood uses that share of the flood clients.
func (t Traffic) FloodPart(k int, most float64) Part {
	if spread(k, 2)*most >= t.Hostile.Flood {
		return Part{Away: true}
	}
	from, to := t.floodWindow()
	return Part{Act: Flood, Due: from + (to-from)*spread(k, 5)}
}

// SilentPeriods is for how many periods a socket that was abandoned without closing
// stays open. It is longer than a gateway keeps it.
const SilentPeriods = 5

// extraConnections is how many connections a TLS client opens beside its session in a
// round, on average.
func (t Traffic) extraConnections() float64 {
	n := t.Hostile.ManyOnions + t.Bad.WrongLength + t.Bad.WrongRound + 2*t.Readers.Slow + t.Readers.Never
	for _, g := range t.Timing.Groups {
		if g.Withhold > 0 {
			n += g.Share
		}
		if g.RetryElsewhere {
			n += g.Share * float64(g.Retries)
		}
	}
	return n
}

// Sockets bounds how many connections the generators hold at once. It leaves out the
// brief ones on which datagram clients get their tickets.
func (w Workload) Sockets() int {
	_, tls := w.TLSShares()
	each := tls + w.Most(func(t Traffic) float64 {
		h := t.Hostile
		return h.Mute + h.Abandoning + h.Idle + h.Trickling + tls*t.extraConnections()
	})

	abandoned := w.mostInRounds(SilentPeriods+1, func(t Traffic) float64 {
		c := t.Churn
		if c.How != "silent" && c.How != "mixed" {
			return 0
		}
		return tls * min(1, c.Reconnect+c.Replace+c.Storm)
	})
	return int(math.Ceil((each + abandoned) * float64(w.Clients)))
}

// Uploads bounds how many uploads the gateways see in a round, without any flood. It is
// more than the number of clients if some send their onion under two tickets, or to two gateways.
func (w Workload) Uploads() int {
	if w.Direct {
		return w.Clients
	}
	again := w.Most(func(t Traffic) float64 {
		n := 0.0
		if t.Churn.To > t.firstUpload() { // a client may be replaced after it has uploaded
			n = t.Churn.Replace
		}
		for _, g := range t.Timing.Groups {
			if g.RetryElsewhere {
				n += g.Share * float64(g.Retries)
			}
		}
		return n
	})
	return int((1 + again) * float64(w.Clients))
}

// mostInRounds is the greatest sum of f over n consecutive rounds.
func (w Workload) mostInRounds(n int, f func(Traffic) float64) float64 {
	// After the last phase all rounds are alike, and a run that has no end has billions of them.
	varies := 0
	for _, p := range w.Phases {
		varies = max(varies, p.Last)
	}

	most := 0.0
	for last := 1 - w.Warmup; last <= min(w.Rounds, varies+n); last++ {
		sum := 0.0
		for round := max(last-n+1, 1-w.Warmup); round <= last; round++ {
			sum += f(w.At(round))
		}
		most = max(most, sum)
	}
	return most
}
