package status

import (
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// An operator may upgrade the computer with the operator folder first, while the nodes run on in good health.
func TestNodesOfAnEarlierReleaseAreNotTakenForALostMajority(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Edition = 1 })
	now := time.Now()
	answers := calm(now)
	for k, a := range answers {
		if a.ID.Role != netconf.Gateway {
			answers[k] = survey.Answer{ID: a.ID, Err: rpc.Printable(rpc.ErrOldRelease)}
		}
	}

	v := Summarize(n, 1, now, answers)
	if v.State == Well || !strings.Contains(v.Problems[0], "earlier release") || strings.Contains(v.Text(false), "Bring back") {
		t.Error(v.Text(false))
	}
}
