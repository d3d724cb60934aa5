package workload

import (
	"strings"
	"testing"
)

func TestPrefixes(t *testing.T) {
	const floodClients = 5000
	for _, tc := range []struct {
		name, settings  string
		available       int
		flood, shared   int // prefixes that the flood uses, and those of them with honest clients
		honestPerPrefix int
		notRun          string
	}{
		{"the default", "", 1000, 256, 0, 16, ""},
		{"many prefixes", "hostile.flood_prefixes = 900", 1000, 900, 0, 16, ""},
		{"too many prefixes", "hostile.flood_prefixes = 901", 1000, 900, 0, 16, "the flood had 900"},
		{"too many honest clients", "hostile.flood_prefixes = 10", 60, 10, 0, 32, "there were up to 32"},
		{"from some honest prefixes", "hostile.flood_from_honest = true\nhostile.flood_prefixes = 7", 1000, 7, 7, 16, ""},
		{"from all honest prefixes", "hostile.flood_from_honest = true", 1000, 100, 100, 16, ""},
		{"phases that differ", "[[phase]]\nfirst = 1\nlast = 1\nhostile.flood_prefixes = 300", 1000, 300, 0, 16, "differ between phases"},
	} {
		w, err := Parse([]byte("clients = 1600\nhostile.flood = 5.0\n" + tc.settings))
		if err != nil || w.Validate() != nil {
			t.Fatal(err, w.Validate())
		}
		p := w.Prefixes(tc.available)

		honest := map[int]int{}
		flood := map[int]bool{}
		fullest, shared := 0, 0
		for client := range w.Clients + floodClients {
			prefix, _ := p.Of(client)
			switch {
			case prefix >= tc.available:
				t.Fatalf("%s: client %d has prefix %d", tc.name, client, prefix)
			case client < w.Clients:
				honest[prefix]++
				fullest = max(fullest, honest[prefix])
			case !flood[prefix] && honest[prefix] > 0:
				shared++
				fallthrough
			default:
				flood[prefix] = true
			}
		}

		if len(flood) != tc.flood || shared != tc.shared || fullest != tc.honestPerPrefix {
			t.Errorf("%s: the flood has %d prefixes, %d of them shared, and a prefix has up to %d honest clients", tc.name, len(flood), shared, fullest)
		}
		notRun := strings.Join(p.NotRun, "\n")
		if !strings.Contains(notRun, tc.notRun) || (notRun == "") != (tc.notRun == "") {
			t.Errorf("%s: %q is listed as not run", tc.name, notRun)
		}
	}
}

func TestAFloodIsNotSentFromTheHonestClientsAddressUnasked(t *testing.T) {
	w := Default()
	if p := w.Prefixes(0); len(p.NotRun) > 0 {
		t.Errorf("without a flood, %q is listed as not run", p.NotRun)
	}

	w.Hostile.Flood = 5
	if p := w.Prefixes(0); p.CanFlood() || len(p.NotRun) != 1 {
		t.Errorf("got %+v", p)
	}

	w.Hostile.FloodFromHonest = true
	if p := w.Prefixes(0); !p.CanFlood() || len(p.NotRun) != 1 {
		t.Errorf("got %+v", p)
	}
}
