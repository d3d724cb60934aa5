package workload

import (
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestPhasesAreLaidOverTheFile(t *testing.T) {
	w, err := Parse([]byte(`
period = "30s"
talk.share = 0.9
[[phase]]
first = 2
last = 3
hostile.one_mailbox = 0.5
`))
	if err != nil || w.Validate() != nil {
		t.Fatal(err, w.Validate())
	}
	want := Default().Traffic
	want.Talk.Share = 0.9
	if w.Period != 30*time.Second || !reflect.DeepEqual(w.At(1), want) || !reflect.DeepEqual(w.At(4), want) {
		t.Errorf("got %+v", w)
	}
	if want.Hostile.OneMailbox = 0.5; !reflect.DeepEqual(w.At(2), want) || !reflect.DeepEqual(w.At(3), want) {
		t.Errorf("in the phase, got %+v", w.At(2))
	}
}

func TestBadFilesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"client = 5":                                    `unknown key "client"`,
		"[talk]\nshar = 1":                              `unknown key "talk.shar"`,
		"[[phase]]\nclients = 1":                        `unknown key "phase.clients"`,
		"[[phase]]\ntalk.shar = 1":                      `unknown key "phase.talk.shar"`,
		"[[phase]]\nsending = 0":                        "phase 1 needs first and last",
		"talk.share = nan":                              "talk.share must be",
		"timing = {from = 0, to = -1}":                  "timing.to must be",
		"[[timing.group]]\nshar = 1":                    `unknown key "timing.group.shar"`,
		"[[phase]]\ntiming.group = [{retry = 1}]":       `unknown key "phase.timing.group.retry"`,
		"timing.group = [{share = 0.6}, {share = 0.6}]": "add up to more than 1",
		"bad = {corrupt = 0.5, copies_old = 0.5}":       "add up to more than 1",
		"churn.how = 'rudely'":                          "churn.how must be",
		"hostile.crowd_sizes = []":                      "hostile.crowd_sizes",
		"clients = 0":                                   "clients must be",
	} {
		w, err := Parse([]byte(text))
		if err == nil {
			err = w.Validate()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestPopulationIsUnevenAndRepeatable(t *testing.T) {
	const clients = 10_000
	traffic := Default().Traffic
	population, same, other := NewPopulation(1, clients), NewPopulation(1, clients), NewPopulation(2, clients)
	lengths := map[uint64]int{}
	for range 30 {
		parts := population.Next(traffic)
		if !slices.Equal(parts, same.Next(traffic)) || slices.Equal(parts, other.Next(traffic)) {
			t.Fatal("the seed alone must decide who talks")
		}
		acts, seen, present := map[Act]int{}, map[Part]bool{}, map[uint64]int{}
		for _, p := range parts {
			if acts[p.Act]++; p.Act == Call || p.Act == Answer {
				if p = (Part{Act: p.Act, Number: p.Number}); seen[p] {
					t.Fatalf("two clients play %+v", p)
				}
				seen[p] = true
				present[p.Number]++
			}
		}
		alone := 0
		for conversation, n := range present {
			lengths[conversation]++
			alone += n % 2
		}
		if talking := acts[Call] + acts[Answer]; acts[Silent] != 0 || acts[Crowd] != 100 || talking < 5500 || talking > 5900 || alone < 200 || alone > 1500 {
			t.Fatalf("got acts %v, with %d waiting alone", acts, alone)
		}
	}
	distinct := map[int]bool{}
	for _, n := range lengths {
		distinct[n] = true
	}
	if len(distinct) < 15 {
		t.Errorf("conversations have only %d lengths", len(distinct))
	}
}

func TestPopulationAtTheLimits(t *testing.T) {
	for _, share := range []float64{0, 1} {
		for clients := 1; clients < 5; clients++ {
			population := NewPopulation(1, clients)
			population.Next(Traffic{Connected: 1, Sending: share, Talk: Talk{Share: 1, Length: 1, ToDesks: share, Desks: 1, DeskLines: share}})
			population.Next(Traffic{Connected: 1, Sending: 1, Talk: Talk{Share: share, Length: 1, Desks: 9, DeskLines: 1}, Hostile: Hostile{OneMailbox: share}})
		}
	}
}

func TestAPhaseReplacesAListWhole(t *testing.T) {
	w, err := Parse([]byte(`
timing.group = [{share = 0.5, from = -0.2, to = -0.1, retries = 2}]
[[phase]]
first = 1
last = 1
timing.group = [{share = 0.1}]
[[phase]]
first = 2
last = 2
timing.group = []
[[phase]]
first = 3
last = 3
`))
	if err != nil {
		t.Fatal(err)
	}
	base := []Group{{Share: 0.5, From: -0.2, To: -0.1, Retries: 2}}
	for i, want := range [][]Group{{{Share: 0.1}}, {}, base, base} {
		if got := w.At(i + 1).Timing.Groups; !slices.Equal(got, want) {
			t.Errorf("round %d has groups %+v, want %+v", i+1, got, want)
		}
	}
}

func TestKnocksComeFromTheIdle(t *testing.T) {
	w := Default()
	if w.BoardReaders() != 0 {
		t.Error("a file that says nothing of knocks has boards read")
	}
	quiet := NewPopulation(1, 1000).Next(w.Traffic)
	w.Knock.Share = 0.1
	knocks := 0
	for c, p := range NewPopulation(1, 1000).Next(w.Traffic) {
		if p.Knock && p.Act == Idle {
			knocks++
			p.Knock = false
		}
		if p != quiet[c] {
			t.Fatalf("client %d does %+v, and without knocks %+v", c, p, quiet[c])
		}
	}
	if knocks != 100 || w.BoardReaders() != 1 {
		t.Errorf("%d knock and %d read", knocks, w.BoardReaders())
	}
}
