package replica

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
)

// verdictsOf returns the verdict of each of some probes of position 1, in their order.
func verdictsOf(spares int, probes ...[]api.Speed) []verdict {
	var earlier []verdict
	for _, speeds := range probes {
		var workers []netconf.ID
		for k := range speeds {
			workers = append(workers, record.Workers(k)...)
		}
		recent := earlier[:min(len(earlier), netconf.RecentRounds)]
		v := rateSpeeds(30*time.Second, workers, speeds, recent)
		v.leftOut = tooSlow(v.ratings, workers, len(workers)-spares)
		v.shunned = shunnedMachines(v, recent)
		earlier = slices.Insert(earlier, 0, v)
	}
	slices.Reverse(earlier)
	return earlier
}

func TestWhenAMachineLosesItsClients(t *testing.T) {
	for name, c := range map[string]struct {
		probes string // each as for probed, and with ! for cores that have nothing left
		want   string // the machine that is shunned after each
	}{
		"a narrow link, until it is repaired": {"...... ...l.. ...l.. ......", ".33."},
		"cores that have nothing left":        {"...... ...!.. ...C.. ......", ".33."},
		"cores that are slow for a minute":    {"...C.. ...C.. ...C.. ......", "...."},
		"and for two":                         {"...C.. ...C.. ...C.. ...C..", "...3"},
		"one fault after another":             {"...L.. ...L.. L..... L.....", "3300"},
		"a slow link among hiccups":           {"C..... ...l.. ...l.. ...l.. ...l..", "....3"},
		"one that is far worse than they":     {"C..... ...!..", ".3"},
		"a worker that is too slow to answer": {"...... ...x..", ".3"},
	} {
		var probes [][]api.Speed
		for machines := range strings.FieldsSeq(c.probes) {
			_, _, speeds := probed(machines, time.Second)
			if k := strings.Index(machines, "!"); k >= 0 {
				speeds[k].Cores = time.Minute
			}
			probes = append(probes, speeds)
		}

		for k, v := range verdictsOf(1, probes...) {
			var want []int
			if c.want[k] != '.' {
				want = []int{int(c.want[k] - '0')}
			}
			if !slices.Equal(v.shunned, want) {
				t.Errorf("%s: after probe %d the machines %v lose their clients, want %v", name, k+1, v.shunned, want)
			}
		}
	}
}

// The times are log-normal. Their spread is about that of equal machines of position 1 on busy hosts.
func TestNoisyProbesSeldomSendClientsAway(t *testing.T) {
	const rounds = 1000
	for machines, spares := range map[int]int{6: 0, 30: 2} {
		random := rand.New(rand.NewPCG(1, uint64(machines)))
		draw := func(spread float64) time.Duration {
			return time.Duration(float64(time.Second) * math.Exp(spread*random.NormFloat64()))
		}
		probes := make([][]api.Speed, rounds)
		for round := range probes {
			for range machines {
				fetch := [api.ProbedPeers]time.Duration{draw(0.5), draw(0.5)}
				probes[round] = append(probes[round], api.Speed{Cores: draw(1), Fetch: fetch, Alone: fetch})
			}
		}

		var leftOut, shunned int
		for _, v := range verdictsOf(spares, probes...) {
			leftOut += min(len(v.leftOut), 1)
			shunned += min(len(v.shunned), 1)
		}
		t.Logf("of %d machines, one got no work in %d rounds of %d, and one lost its clients in %d", machines, leftOut, rounds, shunned)
		if shunned > rounds/5 || 4*shunned > leftOut {
			t.Errorf("with %d machines, that is too often", machines)
		}
	}
}
