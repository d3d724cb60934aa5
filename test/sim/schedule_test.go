package sim

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// Faults occur in the first rounds. All are repaired one period before the last
// round's intake opens.
const (
	faultyRounds = 3
	lastRound    = faultyRounds + 3
	repaired     = (faultyRounds + 1) * period
)

// A schedule is everything that a seed determines.
type schedule struct {
	gateways    gatewayLimits
	datagrams   datagramFaults
	budget      *budget // nil if processor time and bandwidth are free
	capacity    int     // 100 if zero
	replicas    int     // in each position; three if zero
	flood       int     // further clients, which begin in round 2
	earlyFrom   int     // see replica.Config
	commitsKept int     // by the ledger; a day's worth if zero
	// zones has a letter for each machine of a position, which names its zone, or for each of
	// equal runs of machines. If it is empty, each machine is its own zone.
	zones string

	seed uint64
	// A tolerable schedule fails only one zone of a position at a time. Every round
	// must then commit on time.
	tolerable        bool
	machines, shards [onion.Positions]int
	faults           []fault
	change           *change // nil if there is one edition

	// period, if set, replaces the constant. Only a test that takes all its times from world.net may set it.
	period time.Duration
}

type fault struct {
	what      string
	who       []netconf.ID
	at, until time.Duration // from genesis
	disk      string        // what a killed node comes back with
	factor    float64       // by which "narrow" divides their machines' links, and "throttle" their cores
}

func (s schedule) String() string {
	lines := []string{fmt.Sprintf("seed %d, tolerable %v, machines %v, shards %v", s.seed, s.tolerable, s.machines, s.shards)}
	lines = append(lines, fmt.Sprintf("datagrams %+v, flood %d", s.datagrams, s.flood))
	if s.change != nil {
		lines = append(lines, fmt.Sprintf("change %v", *s.change))
	}
	for _, f := range s.faults {
		lines = append(lines, fmt.Sprintf("%8.3f to %7.3f %s %v %s", f.at.Seconds(), f.until.Seconds(), f.what, f.who, f.disk))
	}
	return strings.Join(lines, "\n")
}

var (
	deaths = []string{"kill", "kill", "power loss", "crash in a write"}
	ills   = []string{"pause", "slow", "mute", "deaf", "isolate", "flaky writes", "full disk", "fast clock", "slow clock"}
)

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

func between(r *rand.Rand, from, to time.Duration) time.Duration {
	return from + time.Duration(r.Int64N(int64(to-from)))
}

// moment picks a time in a round's period, most often one at which the servers are
// busy.
func moment(r *rand.Rand, round int) time.Duration {
	const ms = time.Millisecond
	return time.Duration(round)*period + pick(r, []time.Duration{
		between(r, -period/2, period/6), between(r, -period/2, -period/2+200*ms), between(r, -period/6, -period/6+100*ms),
		between(r, -300*ms, 150*ms), between(r, 0, 1500*ms), between(r, 0, 1500*ms), between(r, 0, 4000*ms),
	})
}

func (s schedule) machine(position, k int) []netconf.ID {
	ids := []netconf.ID{{Position: position, Role: netconf.Worker, Index: k}}
	if k < cmp.Or(s.replicas, netconf.MinReplicas) {
		ids = append(ids, netconf.ID{Position: position, Role: netconf.Replica, Index: k})
	}
	if position == 1 {
		ids = append(ids, netconf.ID{Position: 1, Role: netconf.Gateway, Index: k})
	}
	return ids
}

func newSchedule(seed uint64) schedule {
	r := rand.New(rand.NewPCG(seed, 0))
	s := schedule{seed: seed, tolerable: r.IntN(2) == 0}
	s.datagrams = newDatagramFaults(seed, s.tolerable)
	for i := range onion.Positions {
		s.machines[i] = 3 + r.IntN(2)
		if s.shards[i] = s.machines[i]; s.tolerable {
			s.addTolerable(r, i+1)
		} else {
			s.shards[i] = 1 + r.IntN(4)
			s.addSevere(r, i+1)
		}
	}
	slices.SortFunc(s.faults, func(a, b fault) int { return int(a.at - b.at) })
	return s
}

// newFiveReplicaSchedule is like newSchedule, with five replicas in each position. If it is
// tolerable, one more replica of each position is dead or cut off throughout the faults.
func newFiveReplicaSchedule(seed uint64) schedule {
	r := rand.New(rand.NewPCG(seed, 5))
	s := schedule{seed: seed, replicas: netconf.MaxReplicas, tolerable: r.IntN(2) == 0}
	s.datagrams = newDatagramFaults(seed, s.tolerable)
	for i := range onion.Positions {
		s.machines[i] = netconf.MaxReplicas
		if !s.tolerable {
			s.shards[i] = 1 + r.IntN(4)
			s.addSevere(r, i+1)
			continue
		}

		s.shards[i] = s.machines[i]
		s.addTolerable(r, i+1)
		absent := netconf.ID{Position: i + 1, Role: netconf.Replica, Index: r.IntN(s.replicas)}
		f := fault{what: pick(r, []string{"kill", "power loss", "isolate"}), who: []netconf.ID{absent}, at: between(r, 0, period), until: repaired}
		if f.what != "isolate" {
			f.disk = pick(r, []string{"kept", "empty", "old"})
		}
		for k, other := range s.faults { // the repair of another fault must not bring it back
			s.faults[k].who = slices.DeleteFunc(other.who, func(id netconf.ID) bool { return id == absent })
		}
		s.faults = append(s.faults, f)
	}
	slices.SortFunc(s.faults, func(a, b fault) int { return int(a.at - b.at) })
	return s
}

func newFault(r *rand.Rand, who []netconf.ID, at, until time.Duration) fault {
	f := fault{what: pick(r, slices.Concat(deaths, ills)), who: who, at: at, until: min(until, repaired)}
	if slices.Contains(deaths, f.what) {
		f.disk = pick(r, []string{"kept", "empty", "old"})
	}
	return f
}

// addTolerable fails one zone each round, and gives it five seconds to catch up
// before the next fails.
func (s *schedule) addTolerable(r *rand.Rand, position int) {
	free := time.Second
	for round := 1; round <= faultyRounds; round++ {
		if at := moment(r, round); at > free {
			lasts := pick(r, []time.Duration{between(r, 0, 2*time.Second), between(r, 0, period/2), period})
			f := newFault(r, s.failsWith(position, r.IntN(s.machines[position-1])), at, at+lasts)
			s.faults, free = append(s.faults, f), f.until+5*time.Second
		}
	}
}

// addSevere fails anything at any time. Its only limits are that one zone of the
// position loses data, and one has a wrong clock.
func (s *schedule) addSevere(r *rand.Rand, position int) {
	machines := s.machines[position-1]
	odd := s.failsWith(position, r.IntN(machines))
	for range r.IntN(5) {
		var who []netconf.ID
		for _, k := range r.Perm(machines)[:pick(r, []int{1, 1, 2, machines})] {
			who = append(who, s.failsWith(position, k)...)
		}
		if r.IntN(4) == 0 {
			who = []netconf.ID{pick(r, who)}
		}
		at := moment(r, 1+r.IntN(faultyRounds))
		f := newFault(r, who, at, at+between(r, 0, pick(r, []time.Duration{time.Second, period / 2, 2 * period})))
		switch {
		case strings.HasSuffix(f.what, "clock"):
			f.who = odd
		case f.disk == "empty" || f.disk == "old":
			forgets := f
			forgets.who, f.disk = odd, "kept"
			s.faults = append(s.faults, forgets)
		}
		s.faults = append(s.faults, f)
	}
}

func (w *world) sleepUntil(at time.Duration) { sleep.For(w.ctx, time.Until(w.net.Genesis.Add(at))) }

// inject applies one fault, and later repairs it.
func (w *world) inject(f fault) {
	old := map[netconf.ID]map[string][]byte{}
	if f.disk == "old" {
		var age time.Duration
		w.do(func() { age = w.upTo(period) })
		w.sleepUntil(f.at - age)
		w.do(func() {
			for _, id := range f.who {
				old[id] = maps.Clone(w.nodes[id].files)
			}
		})
	}
	inside := func(id netconf.ID) bool { return slices.Contains(f.who, id) }
	// Clients still reach a machine that is cut off from the other servers.
	server := func(id netconf.ID) bool { return id.Position > 0 && !inside(id) }
	c := &cut{func(from, to netconf.ID) bool {
		out, in := inside(from) && server(to), server(from) && inside(to)
		switch f.what {
		case "mute":
			return out
		case "deaf":
			return in
		case "isolate":
			return in || out
		}
		return f.what == "power loss" && (inside(from) || inside(to))
	}}
	w.sleepUntil(f.at)
	w.change(func() {
		w.cuts[c] = true
		w.applyFault(f, +1)
	})
	w.sleepUntil(f.until)
	w.change(func() {
		delete(w.cuts, c)
		w.applyFault(f, -1)
		for _, id := range f.who {
			if n := w.nodes[id]; f.disk != "" {
				if w.stop(n); f.disk == "damaged" {
					w.damage(n)
				} else if f.disk != "kept" {
					for name := range n.files {
						n.wiped[name] = old[id][name] == nil
					}
					n.files = map[string][]byte{}
					maps.Copy(n.files, old[id])
				}
				w.start(n)
			}
		}
		if f.disk != "" && f.who[0].Position == 1 {
			w.reclaim()
		}
	})
}

func (w *world) applyFault(f fault, by int) {
	if f.what == "narrow" || f.what == "throttle" {
		w.slowDown(f, by)
	}
	crash := func() {
		for _, id := range f.who {
			w.stop(w.nodes[id])
		}
	}
	for _, id := range f.who {
		switch n := w.nodes[id]; f.what {
		case "kill", "power loss":
			crash()
		case "crash in a write":
			if n.onWrite = nil; by > 0 {
				n.onWrite = crash
			}
		case "pause":
			n.paused += by
		case "slow":
			n.slow += by
		case "flaky writes":
			n.flaky += by
		case "full disk":
			n.full += by
		case "fast clock":
			n.skew += time.Duration(by) * 47 * time.Second
		case "slow clock":
			n.skew -= time.Duration(by) * 47 * time.Second
		}
	}
}
