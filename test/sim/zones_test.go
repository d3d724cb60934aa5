package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestZoneSchedules(t *testing.T) {
	effort.SkipUnlessFull(t)
	testSchedules(t, *schedules/3, newZoneSchedule)
}

// newZoneSchedule is like newSchedule, but each fault strikes a whole zone.
func newZoneSchedule(seed uint64) schedule {
	r := rand.New(rand.NewPCG(seed, 6))
	s := schedule{seed: seed, tolerable: r.IntN(3) > 0}
	s.replicas = pick(r, []int{netconf.MinReplicas, netconf.MaxReplicas})
	s.zones = pick(r, []string{"aabbcc", "abcabca", "aabbc", "aaabbc"})
	s.datagrams = newDatagramFaults(seed, s.tolerable)
	for i := range onion.Positions {
		s.machines[i] = len(s.zones)
		if s.tolerable {
			s.shards[i] = s.machines[i]
			s.addTolerable(r, i+1)
		} else {
			s.shards[i] = 1 + r.IntN(8)
			s.addSevere(r, i+1)
		}
	}
	slices.SortFunc(s.faults, func(a, b fault) int { return int(a.at - b.at) })
	return s
}

// zoneOf returns a node's zone, or nothing if the schedule has none. The replicas take turns between zones a, b and c.
func (s schedule) zoneOf(id netconf.ID) string {
	switch {
	case s.zones == "":
		return ""
	case id.Role == netconf.Replica:
		return string("abc"[id.Index%3])
	default:
		return string(s.zones[id.Index*len(s.zones)/s.machines[id.Position-1]])
	}
}

// zone lists the nodes in one zone of a position.
func (s schedule) zone(position int, name string) (ids []netconf.ID) {
	for k := range s.machines[position-1] {
		ids = append(ids, s.machine(position, k)...)
	}
	return slices.DeleteFunc(ids, func(id netconf.ID) bool { return s.zoneOf(id) != name })
}

// failsWith lists the nodes that fail together with machine k.
func (s schedule) failsWith(position, k int) []netconf.ID {
	if s.zones == "" {
		return s.machine(position, k)
	}
	return s.zone(position, s.zoneOf(netconf.ID{Position: position, Role: netconf.Worker, Index: k}))
}

// Promise: each position may lose a zone and its disks. The machines are numbered zone by zone, and the
// zone that fails has two of the five replicas. It fails in round 2, and returns after round 3.
func TestEveryRoundOutlastsALostZoneInEachPosition(t *testing.T) {
	effort.SkipUnlessFull(t)
	moments := []struct {
		name string
		at   time.Duration // from the deadline
	}{{"before", -9 * time.Second}, {"mid", 500 * time.Millisecond}, {"after", 3 * time.Second}}
	for _, what := range []string{"kill", "power loss", "isolate"} {
		for _, when := range moments {
			t.Run(what+" "+when.name, func(t *testing.T) {
				s := schedule{seed: 1, replicas: 5, zones: "abc", machines: [3]int{9, 9, 9}, shards: [3]int{9, 9, 9}, capacity: 1000}
				for position := 1; position <= onion.Positions; position++ {
					f := fault{what: what, who: s.zone(position, "b"), at: 2*period + when.at, until: 3*period + period/2}
					if what != "isolate" {
						f.disk = "empty"
					}
					s.faults = append(s.faults, f)
				}
				wantEveryReply(t, s, 15*time.Second)
			})
		}
	}
}

// Ten neighbours of 30 fall silent at once. They must be found together, and not a few at a time.
func TestALargeZoneCostsARoundAtMostFiveSeconds(t *testing.T) {
	effort.SkipUnlessFull(t)
	for position := 1; position <= onion.Positions; position++ {
		t.Run(fmt.Sprint("position ", position), func(t *testing.T) {
			s := schedule{seed: 1, zones: "abc", machines: [3]int{3, 3, 3}, capacity: 1000}
			s.machines[position-1] = 30
			s.shards = s.machines
			s.faults = []fault{{what: "power loss", who: s.zone(position, "b"), at: 2*period + 500*time.Millisecond, until: 3*period + period/2, disk: "empty"}}
			wantEveryReply(t, s, 5*time.Second)
		})
	}
}

// wantEveryReply plays four rounds. Each must commit within a limit, and every upload that was sent
// at least 4 s before the deadline must have its reply within 15 s. In the end no copy may be missing.
func wantEveryReply(t *testing.T, s schedule, commitWithin time.Duration) {
	const rounds = 4
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		w := newWorld(ctx, s)
		for _, f := range s.faults {
			w.running.Go(func() { w.inject(f) })
		}
		for client := range mailboxes {
			w.running.Go(func() { w.play(client, rand.New(rand.NewPCG(s.seed, uint64(2+client)))) })
		}

		var took []time.Duration
		for round := uint64(1); round <= rounds; round++ {
			w.await(ctx, func() bool {
				_, ended := w.committed(round)
				return ended
			})
			took = append(took, time.Since(w.net.Deadline(round)).Round(100*time.Millisecond))
		}
		t.Log("the rounds ended after", took)
		if slices.Max(took) > commitWithin {
			t.Errorf("a round took over %v", commitWithin)
		}

		w.sleepUntil(rounds*period + period*2/3)
		inMemory := w.secretsInMemory()
		w.do(func() {
			w.caughtUp(inMemory)
			for at, u := range w.uploads {
				deadline := w.net.Deadline(uint64(at[0]))
				replied := u.outcome != nil && u.outcome.Status == wire.Replied && u.told.Sub(deadline) < 15*time.Second
				if at[0] <= rounds && deadline.Sub(u.sent) > 4*time.Second && !replied {
					t.Errorf("round %d: client %d had no reply in time\n%s", at[0], at[1], strings.Join(w.frames[at[1]], "\n"))
				}
			}
		})
		w.finish(t, cancel)
	})
}
