package check

import (
	"maps"
	"testing"

	"github.com/harborline/deaddrop/internal/frame"
)

func TestExpiredIsWrongForARoundThatDidNotCommit(t *testing.T) {
	for name, others := range map[string]frame.Status{"a stall": frame.Expired, "an abort": frame.Aborted} {
		s := sound()
		want := 0
		for c := range uint32(spare) {
			status := others
			if c == alice {
				status = frame.Expired
			}
			if status == frame.Expired {
				want++
			}
			s.add(2, Event{Kind: Stalled, Client: c, At: at(2, 1)})
			s.tell(c, status, Digest{})
		}

		if got := s.check(t).Breaches; !maps.Equal(got, map[Breach]int{"wrongly expired": want}) {
			t.Errorf("%s: got %v, want %d wrongly expired", name, got, want)
		}
	}
}
