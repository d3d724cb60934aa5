package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
)

// probed returns what some machines' probes would find, if a healthy one takes a unit of time for each part. A machine is
// healthy (.), is dead (x), has half or a quarter of its cores (c, C) or of its link (l, L), or sends at a tenth of the speed (S).
func probed(machines string, unit time.Duration) (workers, live []netconf.ID, speeds []api.Speed) {
	cost := func(k int, factors map[byte]time.Duration) time.Duration { return unit * max(1, factors[machines[k]]) }
	speeds = make([]api.Speed, len(machines))
	for k := range machines {
		workers = append(workers, record.Working{k}.At(2)...)
		if machines[k] == 'x' {
			continue
		}
		live = append(live, workers[k])

		s := api.Speed{Cores: cost(k, map[byte]time.Duration{'c': 2, 'C': 4})}
		for nth := range s.Fetch {
			peer := api.ProbedPeer(k, nth, len(machines))
			s.Fetch[nth] = max(cost(k, map[byte]time.Duration{'l': 2, 'L': 4}), cost(peer, map[byte]time.Duration{'l': 2, 'L': 4, 'S': 10, 'x': 40}))
		}
		s.Alone = s.Fetch
		speeds[k] = api.DecodeSpeed(s.Encode())
	}
	return workers, live, speeds
}

func TestWhichSlowWorkersGetNoWork(t *testing.T) {
	const unit = 700 * time.Millisecond
	for name, c := range map[string]struct {
		machines string
		pieces   int
		unit     time.Duration
		want     []int
	}{
		"none is slow":                      {".........", 8, unit, nil},
		"half of its cores":                 {"...c.....", 8, unit, []int{3}},
		"half of its link":                  {"l........", 8, unit, []int{0}},
		"a link that is slow one way":       {"....S....", 8, unit, []int{4}},
		"the slower of two gets the spare":  {".c.....L.", 8, unit, []int{7}},
		"two neighbours, and not theirs":    {"...LL....", 4, unit, []int{3, 4}},
		"the dead slow nobody":              {"...xx....", 4, unit, nil},
		"half speed beats a double share":   {"...c.....", 9, unit, nil},
		"a dead worker has used the spare":  {"x..c.....", 8, unit, nil},
		"some have a double share already":  {"x..c.....", 9, unit, []int{3}},
		"but not among so few":              {"x.c.", 4, unit, nil},
		"unless one is a spare":             {"..c.", 3, unit, []int{2}},
		"a crippling one needs no spare":    {"...C.....", 9, unit, []int{3}},
		"nor among three":                   {".L.", 3, unit, []int{1}},
		"but of two, both are needed":       {".C", 2, unit, nil},
		"rounds have time for it":           {"...C.....", 9, unit / 3, nil},
		"the difference is within a hiccup": {"...C.....", 8, unit / 10, nil},
		"half are slow, so it is overload":  {"CCC...", 3, unit, nil},
	} {
		workers, live, speeds := probed(c.machines, c.unit)
		if got := tooSlow(rateSpeeds(30*time.Second, workers, speeds, nil).ratings, live, c.pieces); !slices.Equal(got, c.want) {
			t.Errorf("%s: the workers %v are left out, want %v", name, got, c.want)
		}
	}
}

// Nine workers have a shard each, and share twelve buckets. Eight would have no more buckets each, but one would have two shards.
func TestASlowWorkerKeepsAShardThatNobodyHasRoomFor(t *testing.T) {
	workers, live, speeds := probed("...c.....", 700*time.Millisecond)
	ratings := rateSpeeds(30*time.Second, workers, speeds, nil).ratings
	if without, with := tooSlow(ratings, live, 9, 12), tooSlow(ratings, live, 8, 12); len(without) != 0 || len(with) != 1 {
		t.Errorf("the workers %v are left out without a spare, and %v with one", without, with)
	}
}

// leftOutAfter returns whom the last of some probes leaves out of position 1, which has one spare.
func leftOutAfter(period time.Duration, probes ...[]api.Speed) []int {
	var earlier []verdict
	for _, speeds := range probes {
		var workers []netconf.ID
		for k := range speeds {
			workers = append(workers, record.Workers(k)...)
		}
		v := rateSpeeds(period, workers, speeds, earlier)
		v.leftOut = tooSlow(v.ratings, workers, len(workers)-1)
		earlier = slices.Insert(earlier, 0, v)
	}
	return earlier[0].leftOut
}

func TestOneHiccupMovesNoWorkWherePeriodsAreShort(t *testing.T) {
	_, _, calm := probed("....", 100*time.Millisecond)
	_, _, first := probed(".C..", 100*time.Millisecond)
	_, _, second := probed("..C.", 100*time.Millisecond)
	if out := leftOutAfter(2*time.Second, calm, first, second); len(out) != 0 {
		t.Errorf("after a hiccup each, the workers %v are left out", out)
	}
	if out := leftOutAfter(2*time.Second, calm, first, first); !slices.Equal(out, []int{1}) {
		t.Errorf("after two probes that agree, the workers %v are left out", out)
	}
}

// Clients' traffic takes half of each machine that has work. So a machine at half speed with none looks like the others.
func TestAMachineThatLooksFastOnlyBecauseItIsIdleGetsNoWork(t *testing.T) {
	const idle = time.Second
	_, _, quiet := probed(".........", idle)
	_, _, slowed := probed("...C.....", 2*idle)
	_, _, relieved := probed(".........", 2*idle)
	if out := leftOutAfter(30*time.Second, quiet, quiet, slowed, relieved, relieved); !slices.Equal(out, []int{3}) {
		t.Errorf("while it is slow, the workers %v are left out", out)
	}

	repaired := slices.Clone(relieved)
	repaired[3] = api.Speed{Cores: idle, Alone: [api.ProbedPeers]time.Duration{idle, idle}}
	for nth := range api.ProbedPeers {
		repaired[2-nth].Alone[nth] = idle
	}
	if out := leftOutAfter(30*time.Second, quiet, quiet, slowed, relieved, repaired); len(out) != 0 {
		t.Errorf("once it is repaired, the workers %v are left out", out)
	}
}

// The clients take most of some links, and nothing of the slow one. Its fetches are then the quickest.
func TestALinkIsRatedWithoutItsOtherTraffic(t *testing.T) {
	_, _, speeds := probed("...l.....", time.Second)
	for k := range speeds {
		for nth := range api.ProbedPeers {
			speeds[k].Fetch[nth] = time.Duration(2+(k+1)%4) * time.Second
		}
	}
	if out := leftOutAfter(30*time.Second, speeds); !slices.Equal(out, []int{3}) {
		t.Errorf("the workers %v are left out", out)
	}
}

// The machine that stood in for a slow one is still sending that round's replies.
func TestASecondMachineIsTakenFromTheEntryOnlyIfTwoProbesAgree(t *testing.T) {
	_, _, one := probed(".........", time.Second)
	_, _, two := probed(".........", time.Second)
	one[3].Cores, two[3].Cores, two[7].Cores = time.Minute, time.Minute, time.Minute
	if once, twice := leftOutAfter(30*time.Second, one, two), leftOutAfter(30*time.Second, one, two, two); len(once) != 1 || len(twice) != 2 {
		t.Errorf("the workers %v are left out after one probe, and %v after two", once, twice)
	}
}

func TestNoMachineIsTakenFromAnOverloadedEntry(t *testing.T) {
	_, _, speeds := probed(".L...C...", 4*time.Second)
	if out := leftOutAfter(30*time.Second, speeds); len(out) != 0 {
		t.Errorf("the workers %v are left out", out)
	}
}

func TestASlowWorkerThatMissesOneAnswerStillGetsNoWork(t *testing.T) {
	_, _, slow := probed("...L.....", time.Second)
	_, _, silent := probed("...x.....", time.Second)
	if once, twice := leftOutAfter(time.Minute, slow, silent), leftOutAfter(time.Minute, slow, silent, silent); len(once) != 1 || len(twice) != 0 {
		t.Errorf("the workers %v are left out after one silence, and %v after two", once, twice)
	}
}

func TestAWorkerThatIsTooSlowToAnswerLosesItsGatewaysClients(t *testing.T) {
	for name, c := range map[string]struct {
		before, now string
		unit        time.Duration
		want        []int
	}{
		"it has just fallen silent": {"......", "...x..", time.Second, []int{3}},
		"it was silent before":      {"...x..", "...x..", time.Second, nil},
		"so has its zone":           {"......", "x..x..", time.Second, nil},
		"no link is nearly full":    {"......", "...x..", 10 * time.Millisecond, nil},
	} {
		workers, _, before := probed(c.before, c.unit)
		_, _, now := probed(c.now, c.unit)
		earlier := []verdict{rateSpeeds(30*time.Second, workers, before, nil)}
		if got := rateSpeeds(30*time.Second, workers, now, earlier).choked; !slices.Equal(got, c.want) {
			t.Errorf("%s: the workers %v seem choked, want %v", name, got, c.want)
		}
	}
}

func TestEnoughGatewaysKeepTheirClients(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		entry := &d.Positions[0]
		entry.Gateways, entry.Workers = nil, nil
		for k := range 6 {
			zone := fmt.Sprint("zone", k%3)
			entry.Gateways = append(entry.Gateways, netconf.Node{Address: fmt.Sprintf("machine%d:443", k), Zone: zone})
			entry.Workers = append(entry.Workers, netconf.Node{Address: fmt.Sprintf("machine%d:7000", k), Zone: zone})
		}
		entry.Workers[5].Address = "another:7000"
	})
	for name, c := range map[string]struct{ slow, useless, want []int }{
		"one slow machine":                 {[]int{2}, nil, []int{2}},
		"its clients have left already":    {[]int{2}, []int{2, 3}, []int{2}},
		"a worker with no gateway":         {[]int{5}, nil, nil},
		"the slowest go first":             {[]int{4, 0, 1}, nil, []int{4, 0}},
		"a lost zone has used up the room": {[]int{2}, []int{0, 3}, nil},
	} {
		if got := slowGateways(n.Newest(), c.slow, c.useless); !slices.Equal(got, c.want) {
			t.Errorf("%s: the gateways %v send their clients away, want %v", name, got, c.want)
		}
	}
}

// Whatever the workers claim, over half of them keep their work, and none is left out twice.
func FuzzSpeedsLeaveAMajority(f *testing.F) {
	f.Add([]byte("some bytes that are long enough for the results of six workers' probes, or more"), uint8(3))
	f.Fuzz(func(t *testing.T, answers []byte, pieces uint8) {
		var workers []netconf.ID
		var speeds []api.Speed
		for answer := range slices.Chunk(append(answers, 0), api.SpeedSize) {
			workers = append(workers, record.Workers(len(workers))...)
			speeds = append(speeds, api.DecodeSpeed(answer))
		}
		out := tooSlow(rateSpeeds(time.Minute, workers, speeds, nil).ratings, workers, 1+int(pieces))
		slices.Sort(out)
		if 2*len(out) >= len(workers) || len(slices.Compact(slices.Clone(out))) != len(out) {
			t.Errorf("of %d workers, %v are left out", len(workers), out)
		}
	})
}
