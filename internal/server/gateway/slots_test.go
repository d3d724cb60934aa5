package gateway

import (
	"math/rand/v2"
	"testing"
	"time"
)

// IdlePeers come ten times as fast as slots are freed, and never upload.
func TestIdlePeersKeepNoClientOut(t *testing.T) {
	const limit, clients, period = 320, 280, 1000
	h := slots[int]{limit: limit, lapse: period * 5 / 4}
	held := make([]*slot[int], clients)
	for now := range 10 * period {
		at := time.Unix(0, int64(now))
		evict := func(out *slot[int]) {
			if out != nil && out.conn >= 0 {
				t.Fatalf("client %d lost its slot at %d", out.conn, now)
			}
		}
		for range 3 {
			idler := &slot[int]{conn: -1}
			if evict(h.arrive(idler, at)); rand.N(2) == 0 {
				evict(h.establish(idler, at))
			}
		}
		if c := now % period; now >= period && c < clients {
			if held[c] == nil {
				held[c] = &slot[int]{conn: c}
				evict(h.arrive(held[c], at))
				evict(h.establish(held[c], at))
			}
			evict(h.upload(held[c], at))
		}
		if n := len(h.all()); n > limit {
			t.Fatalf("%d connections", n)
		}
	}
	if h.active.Len() != clients {
		t.Errorf("%d clients have slots", h.active.Len())
	}
}

// A client that vanished leaves a connection that looks alive.
func TestASlotLapses(t *testing.T) {
	h, start := slots[int]{limit: 16, lapse: time.Minute}, time.Unix(0, 0)
	come := func(n int, at time.Time) *slot[int] {
		s := &slot[int]{conn: n}
		h.arrive(s, at)
		return h.upload(s, at)
	}
	for n := range 16 {
		if out := come(n, start); out != nil {
			t.Fatalf("%d put out %d", n, out.conn)
		}
	}
	if out := come(16, start.Add(2*time.Minute)); out == nil || out.conn != 0 {
		t.Errorf("got %+v, want the first to leave", out)
	}
}
