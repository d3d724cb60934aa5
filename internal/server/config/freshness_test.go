package config_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestFreshnessNeedsThreeOfFiveReplicas(t *testing.T) {
	network, _ := nt.Found(nt.FiveReplicas)
	replicas := network.All(1, netconf.Replica)
	// A running replica counts itself.
	for role, needed := range map[netconf.Role]int{netconf.Worker: 3, netconf.Replica: 2} {
		n := &config.Node{ID: netconf.ID{Position: 1, Role: role}, Net: network}
		n.MarkStale()
		for answers := 1; answers <= 3; answers++ {
			n.RecordSync(replicas[answers], time.Now().Add(-time.Hour), false)
			if n.Stale() != (answers < 3) {
				t.Errorf("a %s with %d answers: stale is %v", role, answers, n.Stale())
			}
		}
		for answers := 1; answers <= 3; answers++ {
			n.RecordSync(replicas[answers], time.Now(), false)
			if n.Fresh() != (answers >= needed) {
				t.Errorf("a %s with %d recent answers: fresh is %v", role, answers, n.Fresh())
			}
		}
	}
}
