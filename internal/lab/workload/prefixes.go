package workload

import (
	"fmt"
	"slices"
)

// ClientsPerPrefix is the most of a workload's own clients that share an address prefix.
const ClientsPerPrefix = 16

// Prefixes assigns each client the address prefix that its TLS handshakes come from. A
// flooded gateway draws among prefixes, so this decides who gets in. A ticket keeps its
// prefix, so the assignment holds for a whole run.
type Prefixes struct {
	// NotRun says how the assignment falls short of the workload.
	NotRun []string

	clients       int  // the workload's own; flood clients are numbered after them
	honest, flood int  // how many prefixes each kind of client has
	shared        bool // the flood's prefixes are the first of the honest ones
}

// floodOrigin returns the settings of the flood that has the most prefixes, or zero if there
// is no flood. same is false if another flood of the run has other settings.
func (w Workload) floodOrigin() (prefixes int, fromHonest, same bool) {
	var floods []Hostile
	for _, p := range append([]Phase{{Traffic: w.Traffic}}, w.Phases...) {
		if p.Hostile.Flood > 0 && !w.Direct {
			floods = append(floods, p.Hostile)
		}
	}
	if len(floods) == 0 {
		return 0, false, true
	}

	widest := slices.MaxFunc(floods, func(a, b Hostile) int { return a.FloodPrefixes - b.FloodPrefixes })
	differs := func(h Hostile) bool {
		return h.FloodPrefixes != widest.FloodPrefixes || h.FloodFromHonest != widest.FloodFromHonest
	}
	return widest.FloodPrefixes, widest.FloodFromHonest, !slices.ContainsFunc(floods, differs)
}

// Prefixes divides the prefixes that a test bed can send from. If there are none to choose
// from, clients have their host's address.
func (w Workload) Prefixes(available int) Prefixes {
	wanted, shared, same := w.floodOrigin()
	p := Prefixes{clients: w.Clients, shared: shared}
	p.honest = (w.Clients + ClientsPerPrefix - 1) / ClientsPerPrefix
	if wanted == 0 {
		p.honest = min(p.honest, available) // without a flood, prefixes decide nothing
		return p
	}

	switch {
	case available == 0 && !shared:
		// Gateways could not tell the honest clients from the flood.
		p.honest = 0
		p.NotRun = []string{"hostile.flood: every client has its load host's address, so the flood cannot have prefixes of its own; hostile.flood_from_honest runs it from that address"}
		return p
	case available == 0:
		p.honest = 0
		p.flood = 1
		p.NotRun = []string{"hostile.flood_prefixes: the flood and the honest clients all have their load hosts' addresses"}
		return p
	case shared:
		p.honest = min(p.honest, available)
		p.flood = min(wanted, p.honest)
	default:
		p.flood = min(wanted, max(available-p.honest, available/2))
		p.honest = min(p.honest, available-p.flood)
	}

	if !same {
		p.NotRun = append(p.NotRun, "hostile.flood_prefixes and flood_from_honest differ between phases: every flood had the settings with the most prefixes")
	}
	if !shared && p.flood < wanted {
		p.NotRun = append(p.NotRun, fmt.Sprintf("hostile.flood_prefixes = %d: the flood had %d, since this machine can send from only %d in all", wanted, p.flood, available))
	}
	if each := (w.Clients + p.honest - 1) / p.honest; each > ClientsPerPrefix {
		p.NotRun = append(p.NotRun, fmt.Sprintf("at most %d honest clients in a prefix: there were up to %d, since this machine can send from only %d prefixes", ClientsPerPrefix, each, available))
	}
	return p
}

// CanFlood reports whether the workload has a flood that can be sent.
func (p Prefixes) CanFlood() bool { return p.flood > 0 }

// Of returns the number of a client's prefix, and its rank among the clients of its kind
// that are there. There must have been prefixes to choose from.
func (p Prefixes) Of(client int) (prefix, rank int) {
	if client < p.clients {
		return client % p.honest, client / p.honest
	}

	k := client - p.clients
	if p.shared {
		return k % p.flood, ClientsPerPrefix + k/p.flood
	}
	return p.honest + k%p.flood, k / p.flood
}
