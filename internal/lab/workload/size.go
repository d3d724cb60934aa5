package workload

import "math"

// usesTLS keeps a client on the same transport for as long as the share stays the same.
func usesTLS(client int, share float64) bool { return spread(client, 7) < share }

// TLSShares returns the least and the greatest tls_share of the file and its phases.
func (w Workload) TLSShares() (least, most float64) {
	least = -w.Most(func(t Traffic) float64 { return -t.TLSShare })
	most = w.Most(func(t Traffic) float64 { return t.TLSShare })
	return least, most
}

// Transports returns a function that says which transports a client uses in any round.
func (w Workload) Transports() func(client int) (tls, datagrams bool) {
	least, most := w.TLSShares()
	return func(client int) (tls, datagrams bool) {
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
// comes first, since a gateway cannot take back a place that it has given.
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

// placeRounds is for how many rounds a gateway reserves a place for a client that used it once.
const placeRounds = 4

// Places is how many places in a round the network must have for the workload's clients,
// without any flood. It is more than their number if some come back as newcomers, since
// the places that they had stay reserved for a while.
func (w Workload) Places() int {
	if w.Direct {
		return w.Clients
	}
	least, most := w.TLSShares()
	newcomers := w.mostInRounds(placeRounds, func(t Traffic) float64 {
		elsewhere := 0.0
		for _, g := range t.Timing.Groups {
			if g.RetryElsewhere {
				elsewhere += g.Share * float64(g.Retries)
			}
		}
		return t.Churn.Replace + t.Hostile.OneGateway + (1-t.TLSShare)*(elsewhere+t.Readers.Never) + t.TLSShare*t.extraConnections()
	})

	// Those that change transport, or go offline and come back, are newcomers too.
	connected := w.Most(func(t Traffic) float64 { return t.Connected })
	returning := connected + w.Most(func(t Traffic) float64 { return -t.Connected })
	return int((1 + newcomers + (most - least) + returning*most) * float64(w.Clients))
}

// mostInRounds is the greatest sum of f over n consecutive rounds.
func (w Workload) mostInRounds(n int, f func(Traffic) float64) float64 {
	most := 0.0
	for last := 1 - w.Warmup; last <= w.Rounds; last++ {
		sum := 0.0
		for round := max(last-n+1, 1-w.Warmup); round <= last; round++ {
			sum += f(w.At(round))
		}
		most = max(most, sum)
	}
	return most
}
