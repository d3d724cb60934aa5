package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
)

// probed returns what some machines' probes would find, if a healthy one takes a unit of time for each part. A machine is
// healthy (.), is dead (x), has half or a quarter of its cores (c, C) or of its link (l, L), or sends at a tenth of the speed (S).
func probed(machines string, unit time.Duration) (workers, live []netconf.ID, speeds []api.Speed) {
	cost := func(k int, factors map[byte]time.Duration) time.Duration { return unit * max(1, factors[machines[k]]) }
	speeds = make([]api.Speed, len(machines))
	for k := range machines {
		workers = append(workers, record.Workers(k)...)
		if machines[k] == 'x' {
			continue
		}
		live = append(live, workers[k])

		s := api.Speed{Cores: cost(k, map[byte]time.Duration{'c': 2, 'C': 4})}
		for nth := range s.Fetch {
			peer := api.ProbedPeer(k, nth, len(machines))
			s.Fetch[nth] = max(cost(k, map[byte]time.Duration{'l': 2, 'L': 4}), cost(peer, map[byte]time.Duration{'l': 2, 'L': 4, 'S': 10, 'x': 40}))
		}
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
		if got := tooSlow(rateSpeeds(30*time.Second, workers, speeds), live, c.pieces); !slices.Equal(got, c.want) {
			t.Errorf("%s: the workers %v are left out, want %v", name, got, c.want)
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
		out := tooSlow(rateSpeeds(time.Minute, workers, speeds), workers, 1+int(pieces))
		slices.Sort(out)
		if 2*len(out) >= len(workers) || len(slices.Compact(slices.Clone(out))) != len(out) {
			t.Errorf("of %d workers, %v are left out", len(workers), out)
		}
	})
}
