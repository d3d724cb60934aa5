package workload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

func TestHostsWithholdWhatTheTableSays(t *testing.T) {
	h := Withholding{Share: 0.1, Least: 0.4, Most: 0.7, Lasts: 5 * time.Second, First: 2, Last: 3}
	r := rand.New(rand.NewPCG(1, 2))
	const steps = 200_000

	var slow, spells, withheld float64
	speed := 1.0
	for k := range steps {
		before := speed
		speed = h.Next(r, 2+k%2, before)
		if h.Next(r, 1, speed) != 1 || h.Next(r, 4, speed) != 1 {
			t.Fatal("a machine is slow outside the table's rounds")
		}
		if speed == 1 {
			continue
		}
		if speed < 1-h.Most || speed > 1-h.Least {
			t.Fatalf("a machine has a speed of %v", speed)
		}
		slow++
		withheld += 1 - speed
		if before == 1 {
			spells++
		}
	}

	near := func(got, want float64) bool { return math.Abs(got/want-1) < 0.1 }
	if !near(slow/steps, 0.1) || !near(slow/spells, 5) || !near(withheld/slow, 0.55) {
		t.Errorf("it was slow for %.3f of the time and %.1f steps at a time, by %.2f", slow/steps, slow/spells, withheld/slow)
	}
}
