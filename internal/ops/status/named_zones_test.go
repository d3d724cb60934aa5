package status

import (
	"testing"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

func TestAPositionStillSurvivesAnyMachineOnceItsZonesAreNamed(t *testing.T) {
	n, founders := nt.Found(machines("---------"))
	next := n.Newest().Next(100, n.Genesis)
	machines("abcabcabc")(&next)
	nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))

	for _, open := range []uint64{101, 5000} {
		if s := viewIn(n, open)().Survives; !s.AnyMachine || !s.AnyZone {
			t.Errorf("in round %d: %+v", open, s)
		}
	}
}
