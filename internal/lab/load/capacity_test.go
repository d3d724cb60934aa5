package load

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/workload"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestGatewaysMayBeFullOnlyWhileTheAudienceOutgrowsTheCapacity(t *testing.T) {
	w := nt.Must(workload.Parse([]byte(`
clients = 10000
capacity = 5000
connected = 0.2
phase = [{first = 2, last = 2, connected = 1.0}]`)))
	n, _ := nt.Found()
	spec := Spec{Workload: w, First: 1}
	for k, want := range []bool{false, true, false} {
		if got := spec.Covers(n).Flooded(spec.Measured() + uint64(k)); got != want {
			t.Errorf("a gateway may be full in round %d: %v", k+1, got)
		}
	}
}
