package survey

import (
	"testing"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestAClockIsWrongOnlyByWhatNoDelayExplains(t *testing.T) {
	n, _ := nt.Found()
	for _, c := range []struct {
		open           uint64
		sent, received time.Time
		want           time.Duration
	}{
		{1, n.Genesis.Add(-time.Hour), n.Genesis.Add(-time.Hour), 0},
		{10, n.Opens(9), n.Opens(12), 0},
		{10, n.Opens(7), n.Opens(8), 2 * n.Period},
		{10, n.Opens(12), n.Opens(13), n.Period},
	} {
		if got := clockError(n, c.open, c.sent, c.received); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
