package record_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
)

// A round's three workers are replaced one by one, so its copies pass to workers that were added later.
// Once those are drained, workers that serve take over, and must still be able to fetch from them.
func TestADrainedSuccessorIsReplacedAndStaysASource(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		worker := func(k int) netconf.Node { return netconf.Node{Address: fmt.Sprint("worker.example.org:", 1+k)} }
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Period = 30 * time.Second
			d.Positions[0].Workers = []netconf.Node{worker(0), worker(1), worker(2)}
		})
		change := func(edit func(*netconf.Position)) {
			from := n.RoundAt(time.Now()) + netconf.Notice
			d := n.Newest().Next(from, time.Now())
			edit(&d.Positions[0])
			for _, a := range founders.Authorities {
				d.Signatures = append(d.Signatures, a.Sign(d))
			}
			nt.Must(n.Adopt(nt.Must(d.Marshal())))
			time.Sleep(time.Until(n.Deadline(from + 1)))
		}

		for k := range 3 {
			change(func(p *netconf.Position) {
				p.Workers[k] = netconf.Node{}
				p.Workers = append(p.Workers, worker(3+k))
			})
		}
		before := record.Holders(n, 1, [2]int{0, 1})
		if want := record.Workers(3, 4); !slices.Equal(before, want) {
			t.Errorf("the holders are %v, want %v", before, want)
		}

		change(func(p *netconf.Position) {
			p.Workers[3].Drained = true
			p.Workers[4].Drained = true
			p.Workers = append(p.Workers, worker(6), worker(7))
		})
		if after := record.Holders(n, 1, [2]int{0, 1}); !slices.Equal(after, record.Workers(5, 6)) {
			t.Errorf("the holders were %v, and are %v once those are drained", before, after)
		}
		if sources := record.Sources(n, 1, [2]int{0, 1}, time.Now()); !slices.Equal(sources, record.Workers(5, 6, 3, 4, 7)) {
			t.Errorf("the holders were %v, and the sources are now %v", before, sources)
		}
	})
}

// An edition that comes late can drain a worker from a round that has already stored its replies there.
func TestAWorkerThatALateEditionDrainedGetsASuccessor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Period = 30 * time.Second
			d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}
		})
		for k, worker := range []netconf.Node{{Address: "a:1", Drained: true}, {}} {
			d := n.Newest().Next(uint64(10+10*k), time.Now())
			d.Positions[0].Workers[0] = worker
			for _, a := range founders.Authorities {
				d.Signatures = append(d.Signatures, a.Sign(d))
			}
			nt.Must(n.Adopt(nt.Must(d.Marshal())))
		}
		time.Sleep(time.Until(n.Deadline(21)))

		if got := record.Holders(n, 10, [2]int{0, 1}); !slices.Equal(got, record.Workers(1, 2)) {
			t.Errorf("the holders are %v", got)
		}
		if got := record.Holders(n, 30, [2]int{3, 1}); !slices.Equal(got, record.Workers(3, 1)) {
			t.Errorf("with a worker of an edition that is not known yet, the holders are %v", got)
		}
	})
}

// An outcome from before the zones were named may have both copies in one zone. They must still be found there,
// and a third must be made in another zone.
func TestASuccessorIsInAnotherZone(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Positions[0].Workers = nt.Zoned("......", 1).Positions[0].Workers
		})
		d := n.Newest().Next(10, time.Now())
		d.Positions[0].Workers = nt.Zoned("aabbcc", 1).Positions[0].Workers
		d.Positions[0].Workers[2] = netconf.Node{}
		d.Positions[0].Workers[4] = netconf.Node{}
		nt.Must(n.Adopt(nt.Must(nt.Sign(d, founders).Marshal())))
		time.Sleep(time.Until(n.Deadline(11)))

		for round := uint64(1); round < 10; round++ {
			for _, named := range [][2]int{{0, 2}, {2, 4}, {4, 1}} {
				if got := record.Holders(n, round, named); len(got) != 2 || !n.Newest().SpansZones(got) {
					t.Errorf("round %d: the copies of %v are now on %v", round, named, got)
				}
			}
			if got := record.Holders(n, round, [2]int{0, 1}); len(got) != 3 || !slices.Equal(got[:2], record.Workers(0, 1)) || !n.Newest().SpansZones(got) {
				t.Errorf("round %d: the copies of workers 0 and 1 are looked for on %v", round, got)
			}
		}
	})
}

// A drained worker may be switched off before the edition that removes it begins. No loss may wait for its word.
func TestAWorkerThatWasDrainedBeforeARoundIsNoSource(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) {
			d.Genesis = time.Now()
			d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}, {Address: "d:1"}}
		})
		for k, worker := range []netconf.Node{{Address: "d:1", Drained: true}, {}} {
			d := n.Newest().Next(uint64(10+100*k), time.Now())
			d.Positions[0].Workers[3] = worker
			nt.Must(n.Adopt(nt.Must(nt.Sign(d, founders).Marshal())))
		}
		time.Sleep(time.Until(n.Deadline(20)))

		want := func(round uint64, named [2]int, workers ...int) {
			t.Helper()
			if got := record.Sources(n, round, named, time.Now()); !slices.Equal(got, record.Workers(workers...)) {
				t.Errorf("round %d, stored by %v: the sources are %v, want %v", round, named, got, workers)
			}
		}
		want(10, [2]int{0, 1}, 0, 1, 2)
		want(9, [2]int{0, 1}, 0, 1, 2, 3)
		want(10, [2]int{3, 1}, 3, 1, 0, 2) // the edition that drained it came late
	})
}

// A third copy helps only in a third zone, and is found only if its worker is a source. It should cost the workers of
// equal zones alike, and a worker that is added should move none.
func TestTheThirdHolderIsInAThirdZone(t *testing.T) {
	for _, zones := range []string{"ab", "aabb", "abc", "abcabcabc", "aaabbc", "aabbccdd", "....."} {
		bubble.Test(t, func(t *testing.T) {
			n, founders := nt.Found(func(d *netconf.Configuration) {
				d.Genesis = time.Now()
				d.Positions[0].Workers = nt.Zoned(zones+zones, 1).Positions[0].Workers
			})
			e, workers := n.Newest(), 2*len(zones)
			type shard struct {
				round uint64
				named [2]int
			}
			thirds := map[shard]netconf.ID{}
			for round := uint64(1); round < 10; round++ {
				taken := map[netconf.ID]bool{}
				for first := range workers {
					named := [2]int{first, (first + 1) % workers}
					if !e.SpansZones(record.Workers(named[:]...)) {
						continue
					}
					third, ok := record.ThirdHolder(n, round, named)
					if ok != (zones != "ab" && zones != "aabb") {
						t.Fatalf("%s: the workers %v have a third: %v", zones, named, ok)
					} else if !ok {
						continue
					}

					sharesZone := slices.ContainsFunc(record.Workers(named[:]...), func(id netconf.ID) bool { return e.Zone(id) == e.Zone(third) })
					if sharesZone || !slices.Contains(record.Sources(n, round, named, time.Now()), third) || (taken[third] && zones == "abcabcabc") {
						t.Errorf("%s: in round %d, the workers %v have the third %v", zones, round, named, third)
					}
					taken[third] = true
					thirds[shard{round, named}] = third
				}
			}

			d := e.Next(10, time.Now())
			d.Positions[0].Workers = append(d.Positions[0].Workers, netconf.Node{Address: "new:1", Zone: e.Positions[0].Workers[0].Zone})
			nt.Must(n.Adopt(nt.Must(nt.Sign(d, founders).Marshal())))
			time.Sleep(time.Until(n.Deadline(11)))
			for s, before := range thirds {
				if after, _ := record.ThirdHolder(n, s.round, s.named); after != before {
					t.Errorf("%s: the third of %v has moved from %v to %v", zones, s, before, after)
				}
			}
		})
	}
}
