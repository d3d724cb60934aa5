package messenger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

var histories = flag.Int("histories", effort.Pick(1, 6), "random histories in the property test")

// A side is a user whom the property test plagues.
type side struct {
	*user
	id        ID
	up        bool
	confirmed []string  // by Send
	shown     []Message // at the last look
}

// Promise: under aborts, absences and crashes on both sides, every message is shown
// exactly once and in order; and none is called delivered unless the partner has it.
func TestEveryMessageIsShownOnceAndInOrder(t *testing.T) {
	effort.SkipUnlessFull(t)
	for seed := range uint64(*histories) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			withFixture(t, func(b fixture) { playHistory(b, seed) })
		})
	}
}

func playHistory(b fixture, seed uint64) {
	const steps = 250
	rng := rand.New(rand.NewPCG(seed, 0))
	var faultFree atomic.Bool
	b.Takes = func(round uint64) (time.Duration, bool) {
		dice := rand.New(rand.NewPCG(seed, round))
		if faultFree.Load() || dice.IntN(3) > 0 {
			return gw.Latency, false
		}
		return time.Duration(1+dice.IntN(24)) * time.Second, dice.IntN(2) == 0
	}
	sides := [2]*side{{user: b.create(Options{Lines: 2})}, {user: b.create(Options{Lines: 2})}}
	sides[0].id, sides[1].id = introduce(sides[0].user, sides[1].user)
	for step := range steps {
		who := rng.IntN(2)
		sides[who].act(sides[1-who], rng, step)
		time.Sleep(time.Duration(rng.Int64N(int64(gw.Period))))
		sides[0].look(sides[1])
		sides[1].look(sides[0])
	}
	faultFree.Store(true)
	for _, s := range sides {
		s.reopen().start()
		check(s.Resume(s.id))
	}
	for i, s := range sides {
		other := sides[1-i]
		b.until("all is delivered", func() bool {
			s.look(other)
			return !slices.ContainsFunc(s.shown, func(m Message) bool { return m.Mine && m.State != Delivered })
		})
		if sent, got := s.texts(s.id, true), other.texts(other.id, false); !slices.Equal(sent, got) || len(s.confirmed) < 10 {
			b.Fatalf("%d confirmed, %d sent, %d received", len(s.confirmed), len(sent), len(got))
		}
	}
	b.checkOnions(4)
	b.Logf("%d messages in %d rounds", len(sides[0].shown), b.Net.RoundAt(time.Now()))
}

func (s *side) act(partner *side, rng *rand.Rand, step int) {
	switch dice := rng.IntN(100); {
	case !s.up && dice < 60:
		s.up = true
		s.start()
	case dice < 45:
		text := fmt.Sprint(step, strings.Repeat("é", rng.IntN(1+rng.IntN(200))))
		if _, err := s.Send(s.id, text); err == nil {
			s.confirmed = append(s.confirmed, text)
		}
	case dice < 52: // the power fails at one of the next writes, or between two
		left := new(atomic.Int32)
		left.Store(rng.Int32N(40))
		s.disk.set(func(int64) error {
			if left.Add(-1) < 0 {
				return errDisk
			}
			return nil
		})
		s.Send(s.id, fmt.Sprint("perhaps ", step))
		time.Sleep(time.Duration(rng.Int64N(int64(gw.Period))))
		s.look(partner)
		s.disk.cutPower(rng)
		s.reopen()
		if s.up = rng.IntN(2) == 0; s.up {
			s.start()
		}
	case dice < 55:
		s.reopen()
		s.up = false
	case dice < 62: // the disk fails for a while
		left := new(atomic.Int32)
		left.Store(rng.Int32N(40))
		bad := -1 - rng.Int32N(8)
		s.disk.set(func(int64) error {
			if n := left.Add(-1); bad <= n && n < 0 {
				return errDisk
			}
			return nil
		})
	case dice < 67: // the conversation moves to the other line, if the disk allows
		if s.Park(s.id) == nil && s.lines[0].contact() == nil {
			for _, c := range s.Contacts() {
				if c.ID != s.id {
					s.Remove(c.ID)
				}
			}
			if rng.IntN(2) == 0 {
				s.Invite("nobody")
			}
		}
		s.Resume(s.id)
	case dice < 75:
		s.MarkRead(s.id)
	default:
		s.Resume(s.id)
	}
}

// look checks that what was shown stays, and agrees with what the partner sent.
func (s *side) look(partner *side) {
	now := s.Messages(s.id)
	if len(now) < len(s.shown) {
		s.fixture.Fatalf("%d messages were shown, and now %d", len(s.shown), len(now))
	}
	var mine, theirs []string
	delivered := 0
	for i, m := range now {
		if m.Number != uint64(i+1) || i < len(s.shown) && (m.Text != s.shown[i].Text || s.shown[i].State == Delivered && m.State != Delivered) {
			s.fixture.Fatalf("message %d has changed, or is out of place", i+1)
		}
		if m.State == Delivered {
			delivered++
		}
		if !m.Mine {
			theirs = append(theirs, m.Text)
		} else if slices.Contains(s.confirmed, m.Text) {
			mine = append(mine, m.Text)
		}
	}
	s.shown = now
	sent := partner.texts(partner.id, true)
	switch {
	case !slices.Equal(mine, s.confirmed):
		s.fixture.Fatalf("Send confirmed %d messages, and the store has %d", len(s.confirmed), len(mine))
	case len(theirs) > len(sent) || !slices.Equal(theirs, sent[:len(theirs)]):
		s.fixture.Fatalf("what arrived is not the start of what was sent")
	case delivered > len(partner.texts(partner.id, false)):
		s.fixture.Fatalf("%d are called delivered, and the partner lacks some", delivered)
	case s.sees(s.id).Dismissible:
		s.fixture.Fatalf("a crash passed for a restore: %q", s.sees(s.id).Problem)
	case s.warned("beyond repair") || s.warned("line's saved state"):
		s.fixture.Fatalf("a crash passed for damage: %q", s.Status().Warnings)
	}
}
