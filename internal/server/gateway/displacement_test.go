package gateway_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A flood fills one gateway's public link. It still reaches the replicas, so it is not "down".
func TestAClientKeepsItsPlaceWhenItsHomeIsUnreachable(t *testing.T) {
	const share = 32
	withFixture(t, 2, 2*share, func(f *fixture) {
		home, backup := f.start(0), f.start(1)
		established := uploadAll(1, home.provedClients(0, share/2), only(home))
		flood := backup.provedClients(100, 5*share)
		for round := uint64(2); round <= 6; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(round, flood, only(backup))
			if in := len(uploadAll(round, established, only(backup))); round > 2 && in != len(established) {
				f.Errorf("round %d has %d of %d established clients, and %d onions in %d places", round, in, len(established), f.inRound(round), 2*share)
			}
		}
	})
}

// An operator adds gateways during a flood, and leaves the capacity as it is.
func TestAddingAGatewayDisplacesNobody(t *testing.T) {
	const capacity = 64
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		established := uploadAll(1, s.provedClients(0, 24), only(s))
		attackers := uploadAll(1, s.provedClients(100, 36), only(s))

		const from = 6
		next := f.net.Newest().Next(from, time.Now())
		next.Positions[0].Gateways = append(next.Positions[0].Gateways, netconf.Node{Address: "gateway1.example.org:443"})
		nt.Must(f.net.Adopt(nt.Must(nt.Sign(next, f.founders).Marshal())))

		for round := uint64(2); round <= from+1; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(round, attackers, only(s))
			if in := len(uploadAll(round, established, only(s))); in != len(established) {
				f.Errorf("round %d has %d of %d established clients", round, in, len(established))
			}
		}
	})
}

// The gateway and every replica restart during a flood, as after a power cut.
func TestRestartingThePositionDisplacesNobody(t *testing.T) {
	const capacity = 64
	withFixture(t, 1, capacity, func(f *fixture) {
		s := f.start(0)
		established := uploadAll(1, s.provedClients(0, capacity/2), only(s))
		flood := s.provedClients(1000, 2*capacity)
		f.sleepUntil(2, -period*2/3)
		s.kill()
		time.Sleep(time.Second)
		f.change(func() { clear(f.admitted) })
		s = f.start(0)

		for round := uint64(2); round <= 4; round++ {
			f.sleepUntil(round, -period/2)
			uploadAll(round, flood, only(s))
			if in := len(uploadAll(round, established, only(s))); in != len(established) {
				f.Errorf("round %d has %d of %d established clients", round, in, len(established))
			}
		}
	})
}
