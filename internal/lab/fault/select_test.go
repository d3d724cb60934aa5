package fault

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestVictimsFollowTheTopology(t *testing.T) {
	c, err := cluster.New(cluster.Config{
		Dir: t.TempDir(), Period: time.Second, Noise: 100, Clients: 1, Machines: 6, MinGateways: 6, Zones: []int{0, 0, 1, 1, 2, 2},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Stop()
	b := &Injector{cluster: c, victims: map[netconf.ID]*victim{}}
	for _, n := range c.Nodes() {
		b.victims[n.ID] = &victim{Node: n}
	}

	for want, f := range map[string]workload.Fault{
		"[replica1.p1 worker2.p1 worker3.p1 gateway2.p1 gateway3.p1]": {Who: workload.Zone, Index: new(1)},
		"[worker1.p1 gateway1.p1]":                                    {Who: workload.Machine, Index: new(1)},
		"[replica2.p1 worker4.p1 gateway4.p1]":                        {Who: workload.Replica, Index: new(2), Whole: true},
	} {
		f.Position = workload.Positions{1}
		victims, err := b.choose(t.Context(), f, nil)
		var ids []netconf.ID
		for _, v := range victims {
			ids = append(ids, v.ID)
		}
		if err != nil || fmt.Sprint(ids) != want {
			t.Errorf("%s %d: got %v and %v, want %s", f.Who, *f.Index, ids, err, want)
		}
	}
}
