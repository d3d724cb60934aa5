package session

import (
	"testing"
	"time"
)

func TestAWaitingOnionShortensThePause(t *testing.T) {
	play(t, "rest", func(s *scenario) {
		s.at(-10)
		s.after(-8, func() { s.c.Deliver(s.Context(), 1, &anOnion) })
		s.c.rest(s.Context(), 15*time.Second)
		if left := time.Until(s.Net.Deadline(1)); left.Round(time.Second) != 5*time.Second {
			s.Errorf("the pause ended %v before the deadline", left)
		}
	})
}
