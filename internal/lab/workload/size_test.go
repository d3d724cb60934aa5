package workload

import (
	"math"
	"strings"
	"testing"
	"time"
)

func TestTransportKeysInPhases(t *testing.T) {
	w, err := Parse([]byte(`
clients = 10_000
clients_link.delay = "50ms"
[[phase]]
first = 2
last = 2
tls_share = 0.3
clients_link.loss = 0.01
hostile.flood = 5.0
[[phase]]
first = 3
last = 3
hostile.flood = 1.0
`))
	if err != nil || w.Validate() != nil {
		t.Fatal(err, w.Validate())
	}
	if link := w.At(2).ClientsLink; link != (ClientsLink{Delay: 50 * time.Millisecond, Loss: 0.01}) {
		t.Errorf("the phase's link is %+v", link)
	}
	if w.Sockets() != 3000 || w.FloodClients(1000) != 5000 {
		t.Errorf("%d sockets and %d flood clients", w.Sockets(), w.FloodClients(1000))
	}

	population := NewPopulation(1, w.Clients)
	for i, want := range []struct{ tls, flood float64 }{{1000, 0}, {3000, 5000}, {1000, 1000}} {
		traffic := w.At(i + 1)
		var tls, flood float64
		for _, part := range population.Next(traffic) {
			if part.TLS {
				tls++
			}
		}
		for k := range w.FloodClients(1000) {
			if part := traffic.FloodPart(k, 5); part.Hostile() && part.Due <= traffic.Timing.From {
				flood++
			}
		}
		if math.Abs(tls-want.tls) > 10 || math.Abs(flood-want.flood) > 10 {
			t.Errorf("round %d has %v TLS clients and a flood of %v, want %+v", i+1, tls, flood, want)
		}
	}

	w.Direct = true
	notRun := strings.Join(w.TrafficNotRun(), "\n")
	if !strings.Contains(notRun, "clients_link") || !strings.Contains(notRun, "hostile.flood") {
		t.Errorf("a direct run lists %q as not run", notRun)
	}
}

func TestBadTransportKeysAreRefused(t *testing.T) {
	for _, text := range []string{"tls_share = 1.5", "clients_link.loss = -0.1", "clients_link.delay = 50", "hostile.flood = -1.0"} {
		w, err := Parse([]byte(text))
		if err == nil && w.Validate() == nil {
			t.Errorf("%s was accepted", text)
		}
	}
}

// The dev command plays a workload that has no end. Sizing it must not take a step for each round.
func TestAnEndlessWorkloadIsSizedLikeAShortOne(t *testing.T) {
	w := Default()
	w.Phases = []Phase{{First: 2, Last: 3, Traffic: w.Traffic}}
	w.Rounds = math.MaxInt32 - w.Warmup
	steps := 0
	most := w.mostInRounds(6, func(Traffic) float64 {
		if steps++; steps > 1000 {
			t.Fatal("it goes through every round")
		}
		return 1
	})
	if most != 6 {
		t.Errorf("the most in six rounds is %v", most)
	}
}
