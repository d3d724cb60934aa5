package doctor

import (
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestAnOperatorIsWarnedOfTooFewSpares(t *testing.T) {
	for _, c := range []struct {
		workers, shards int
		want            Level
	}{{30, 28, OK}, {30, 56, OK}, {30, 29, Warn}, {30, 60, Warn}, {8, 7, OK}, {8, 8, Warn}, {7, 7, ""}} {
		var r Report
		r.spares(nt.Zoned(strings.Repeat(".", c.workers), c.shards), netconf.ID{Position: 2, Role: netconf.Operator})
		var got Level
		if len(r) > 0 {
			got = r[0].Level
		}
		if got != c.want {
			t.Errorf("%d shards on %d workers: %v", c.shards, c.workers, r)
		}
	}
}
