package gateway

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Strangers come ten times as fast as seats are freed, and never upload.
func TestStrangersKeepNoClientOut(t *testing.T) {
	const limit, clients, period = 320, 280, 1000
	h := seats[int]{limit: limit, lapse: period * 5 / 4}
	held := make([]*seat[int], clients)
	for now := range 10 * period {
		at := time.Unix(0, int64(now))
		evict := func(out *seat[int]) {
			if out != nil && out.holder >= 0 {
				t.Fatalf("client %d lost its seat at %d", out.holder, now)
			}
		}
		for range 3 {
			stranger := &seat[int]{holder: -1}
			if evict(h.arrive(stranger, at)); rand.N(2) == 0 {
				evict(h.greet(stranger, at))
			}
		}
		if c := now % period; now >= period && c < clients {
			if held[c] == nil {
				held[c] = &seat[int]{holder: c}
				evict(h.arrive(held[c], at))
				evict(h.greet(held[c], at))
			}
			evict(h.upload(held[c], at))
		}
		if n := len(h.all()); n > limit {
			t.Fatalf("%d connections", n)
		}
	}
	if h.regulars.Len() != clients {
		t.Errorf("%d clients have seats", h.regulars.Len())
	}
}

// A client that vanished leaves a connection that looks alive.
func TestASeatLapses(t *testing.T) {
	h, start := seats[int]{limit: 16, lapse: time.Minute}, time.Unix(0, 0)
	come := func(n int, at time.Time) *seat[int] {
		s := &seat[int]{holder: n}
		h.arrive(s, at)
		return h.upload(s, at)
	}
	for n := range 16 {
		if out := come(n, start); out != nil {
			t.Fatalf("%d put out %d", n, out.holder)
		}
	}
	if out := come(16, start.Add(2*time.Minute)); out == nil || out.holder != 0 {
		t.Errorf("got %+v, want the first to leave", out)
	}
}
