package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
)

// These tests are the model behind journal/slow-rounds.md.

// onAFullMachine has a link that needs the spread for two packets of each client. The workers' transfers get what the
// clients leave of it, and a round commits once they have had it for the given time.
func onAFullMachine(spread, expected, work time.Duration) *crowd {
	const clients, step = 1000, 10 * time.Millisecond
	w := newCrowd(network(period, 6, 3))
	w.spread = spread
	w.expected = expected
	w.capacity = 2 * clients / spread.Seconds()
	w.add(clients, core.Config{Gateway: -1}, true, 0)

	var transfer func(round uint64, left time.Duration)
	transfer = func(round uint64, left time.Duration) {
		if !w.busyUntil.After(w.now) {
			left -= step
		}
		if left <= 0 {
			w.commit(round)
			return
		}
		w.after(step, func() { transfer(round, left) })
	}
	w.latency = func(round uint64) time.Duration {
		w.at(w.net.Deadline(round), func() { transfer(round, work) })
		return 0
	}
	return w
}

func TestClaimsAddLittleToASlowRoundOnAFullMachine(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct{ spread, expected, work time.Duration }{
		{3400 * ms, 7000 * ms, 4000 * ms},
		{3400 * ms, 7000 * ms, 10_000 * ms},
		{3400 * ms, 3400 * ms, 8000 * ms},
		{5000 * ms, 0, 9000 * ms},
	} {
		w := onAFullMachine(c.spread, c.expected, c.work)
		w.play(2, 3)

		t.Log(c.spread, c.expected, c.work, w.report(3, 3))
		unhindered := c.work + c.spread*5/8 // see commit
		if included, latency := w.worst(2, 3); included < 1 || latency > unhindered*5/4 {
			t.Errorf("%.1f%% got in, and had replies by %v. Without claims it would be %v", 100*included, latency, unhindered)
		}
	}
}

// This is what the longer window costs. Each client changes its address after its hedged claim, and so loses both copies.
// The limits allow 0.4 s for the rounding of E and S in an Answer.
func TestAClientOfAFullGatewayClaimsWithinThreeSpreads(t *testing.T) {
	for spread, window := range map[time.Duration]time.Duration{900 * time.Millisecond: 1100 * time.Millisecond, 2 * time.Second: 4400 * time.Millisecond, period: 9650 * time.Millisecond} {
		w := newCrowd(network(period, 6, 3))
		w.spread = spread
		w.expected = 3750 * time.Millisecond
		for _, m := range w.add(200, core.Config{Gateway: -1}, true, 0) {
			w.at(w.net.Deadline(2).Add(time.Second), func() { m.address++ })
		}
		w.play(2, 3)

		last := w.round(2).percentile(1000) - w.expected
		t.Logf("S = %v: the last reply came %v after E", spread, last)
		if included, _ := w.worst(2, 3); included < 1 || last > window+4*w.delay {
			t.Fail()
		}
	}
}
