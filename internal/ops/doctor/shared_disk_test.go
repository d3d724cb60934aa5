package doctor

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
)

func TestTheNodesOfOneMachineShareItsDisk(t *testing.T) {
	network, _ := nt.Found(func(d *netconf.Configuration) {
		p := &d.Positions[0]
		for role, nodes := range [][]netconf.Node{p.Replicas, p.Workers, p.Gateways} {
			for i := range nodes {
				nodes[i].Address = fmt.Sprintf("machine%d.example:%d", i, 7000+role)
			}
		}
	})
	var n *config.Node
	var sum int64
	for _, name := range []string{"replica0", "worker0", "gateway0"} {
		n = &config.Node{ID: id(name + ".p1"), Net: network}
		n.Data = filepath.Join(t.TempDir(), name)
		sum += roomNeeded(n)
	}

	for free, want := range map[int64]Level{sum: OK, sum - 1: Warn} {
		var r Report
		r.sharedRoom(free, n)
		expect(t, r, "disk", want, "with replica0, worker0, and together")
	}
}
