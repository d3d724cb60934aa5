package check

import (
	"maps"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

func TestExpiredIsWrongForARoundThatDidNotCommit(t *testing.T) {
	for name, others := range map[string]wire.Status{"a stall": wire.Expired, "an abort": wire.Aborted} {
		s := correctRun()
		want := 0
		for c := range uint32(spare) {
			status := others
			if c == alice {
				status = wire.Expired
			}
			if status == wire.Expired {
				want++
			}
			s.add(2, Event{Kind: Stalled, Client: c, At: at(2, 1)})
			s.tell(c, status, Digest{})
		}

		if got := s.check(t).ByKind; !maps.Equal(got, map[ViolationKind]int{"wrongly expired": want}) {
			t.Errorf("%s: got %v, want %d wrongly expired", name, got, want)
		}
	}
}
