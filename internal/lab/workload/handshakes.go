package workload

const (
	// smallRun is the most clients of a run that is not large.
	smallRun = 100_000
	// handshakeSample is about how many clients of a larger run are chosen for a real handshake.
	handshakeSample = 10_000
)

// IsLarge reports whether the run has so many clients that the generator takes shortcuts.
func (w Workload) IsLarge() bool { return w.Clients > smallRun }

// RealShare is the share of the datagram clients whose first ticket comes from a real handshake. The
// generator issues the others' itself.
func (w Workload) RealShare() float64 {
	switch {
	case w.RealHandshakes > 0:
		return w.RealHandshakes
	case !w.IsLarge() || w.HasVisits():
		return 1
	}
	return handshakeSample / float64(w.Clients)
}

// IssuesTickets reports whether the generator needs the key that seals tickets.
func (w Workload) IssuesTickets() bool { return !w.Direct && w.RealShare() < 1 }

// InSample reports whether a client is among the given share that make a real first handshake. That is
// independent of its role, its timing and its transport.
func InSample(client int, share float64) bool { return spread(client, 11) < share }
