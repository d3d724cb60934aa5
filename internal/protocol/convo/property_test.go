package convo

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/property"
	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// Whatever fails, every message is shown once and in order, none is called
// delivered before the partner has stored it, no knock goes uncounted, and a
// thief of the note is never believed. Then fault-free rounds deliver the rest.
func TestExactlyOnceInOrder(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, meet := range waysToMeet {
		play := func(t *rapid.T) {
			w := meet(t)
			w.thief = rapid.Bool().Draw(t, "thief")
			trouble := rapid.SampledFrom([]int{3, 10, 30, 60}).Draw(t, "percent")
			allowed := MaxTries
			for range rapid.SampledFrom([]int{5, 20, 100, 500}).Draw(t, "rounds") {
				chance := sampler(t)
				w.play(drawFates(t, chance, trouble))
				if chance(50) {
					w.accept()
				}
				for _, s := range w.sides {
					if s != nil {
						disturb(t, w, s, chance, trouble)
					}
				}
				if w.knocks > allowed {
					t.Fatalf("%d knocks unasked", w.knocks)
				}
			}
			host := w.sides[0]
			if host.catchUp(t); host.saved.Knocks < w.knocks {
				t.Fatalf("%d knocks were sent, and %d counted", w.knocks, host.saved.Knocks)
			}
			if w.desk != nil && len(w.notes) == 0 {
				must(0, host.change().C.KnockAgain(w.round))
			}
			limit := 12
			for _, s := range w.sides {
				if s != nil {
					limit += unacknowledged(s.change().C)
				}
			}
			w.run(limit, func() bool {
				return w.drained() && host.saved.C.Lifetime() == w.sides[1].saved.C.Lifetime()
			})
			if a, b := host.saved.C.SafetyNumber(), w.sides[1].saved.C.SafetyNumber(); a != b || len(a) != 29 {
				t.Fatalf("safety numbers %q and %q", a, b)
			}
		}
		t.Run(name, func(t *testing.T) { property.Check(t, play) })
	}
}

// unacknowledged counts the pieces that c has yet to get through.
func unacknowledged(c *Conversation) int {
	count := len(c.s.Out.Window)
	if c.s.Out.SettingDue {
		count++
	}
	for _, r := range c.s.Out.Queue {
		count += r.pieces() - r.Cut
	}
	return count
}

// sampler is even, unlike rapid's integers, which favour small values.
func sampler(t *rapid.T) func(percent int) bool {
	return func(percent int) bool {
		n := 0
		for range 7 {
			if n *= 2; rapid.Bool().Draw(t, "bit") {
				n++
			}
		}
		return (127-n)*100 < percent*128
	}
}

func drawFates(t *rapid.T, chance func(int) bool, trouble int) (fates [2]fate) {
	if chance(trouble / 2) {
		return [2]fate{exchange.Aborted, exchange.Aborted}
	}
	for i := range fates {
		if chance(trouble) {
			fates[i] = rapid.SampledFrom([]fate{absent, exchange.NotIncluded, exchange.Missed, exchange.Expired, exchange.Garbled}).Draw(t, "fate")
		}
	}
	return fates
}

// disturb is all that can happen to one side between two rounds.
func disturb(t *rapid.T, w *world, s *side, chance func(int) bool, trouble int) {
	if r := s.change(); chance(15) && len(r.C.Pending()) < 20 {
		size := rapid.SampledFrom([]int{0, 1, 70, 73, 74, 149, 280, 3990}).Draw(t, "size")
		if size == 0 {
			d := time.Duration(len(r.Said)) * time.Second
			must(0, r.C.SetLifetime(d, w.round))
		} else {
			s.say(fmt.Sprintf("%03d", len(r.Said)) + strings.Repeat("é", size/2) + strings.Repeat("x", size%2))
		}
	}
	for ; s.taken < len(s.results) && !chance(trouble); s.taken++ { // the rest come late
		s.hear(t, s.results[s.taken])
	}
	if s.taken > 0 && chance(trouble) {
		s.hear(t, s.results[rapid.IntRange(0, s.taken-1).Draw(t, "repeat")])
	}
	if chance(trouble / 3) { // as when another line has a result first
		s.change().C.Advance(w.round)
	}
	w.check()
	if !chance(trouble) {
		s.save()
	}
	if chance(trouble / 2) {
		s.crash()
	}
}

func TestRatchetAgreesAndForgets(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		root := [32]byte{1}
		r := newRatchet(root)
		for range 8 {
			r.erase(min(r.From+rapid.Uint64Range(0, 1<<(depth-4)).Draw(t, "gap"), 1<<depth-2))
			round := r.From + rapid.Uint64Range(0, 1<<(depth-4)).Draw(t, "ahead")
			want := root
			for h := depth - 1; h >= 0; h-- {
				want = child(want, round>>h&1)
			}
			if got, ok := r.at(round); !ok || got != want {
				t.Fatalf("the key of round %d is not its leaf", round)
			}
			// Every node above an erased leaf is above the last one, or left of its path.
			held := map[[32]byte]bool{r.Leaf: true}
			for _, node := range r.Later {
				held[node] = true
			}
			node := root
			for h := depth - 1; h >= 0; h-- {
				left := child(node, 0)
				if node = child(node, (r.From-1)>>h&1); held[node] || held[left] {
					t.Fatalf("a node over an erased round is kept at height %d", h)
				}
			}
		}
	})
}
