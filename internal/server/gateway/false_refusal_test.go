package gateway_test

import (
	"fmt"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// refusedAsFull has some clients upload, and repeat that after the last draw. It returns an error if any is told Full.
func refusedAsFull(s *server, count int) error {
	s.sleepUntil(2, -period/2)
	uploads := uploadAll(s, 2, s.newClients(count, 0, count))
	s.sleepUntil(2, -period/200)
	for c, u := range uploads {
		c.send(s, u)
	}

	s.sleepUntil(2, 0)
	refused := 0
	for c := range uploads {
		refused += min(c.receive(s).count(wire.Full), 1)
	}
	if refused > 0 {
		return fmt.Errorf("%d of %d clients were refused as full", refused, count)
	}
	return nil
}

// P37: without a flood, nobody is refused as full.
func TestBugFullDisksRefuseNobodyAsFull(t *testing.T) {
	withFixture(t, 2, 600, func(f *fixture) {
		intake := nt.Must(record.NewAssignment(nt.Zoned("..", 2), []record.IntakeReplica{{Worker: 0}, {Worker: 1}}))
		intake.DisksFull = true
		f.override = func(endpoint string, _ uint64) ([]byte, bool) {
			return record.Intake.Encode(intake), endpoint == "intake"
		}
		knownbug.FailsWith(f.T, refusedAsFull(f.start(0), 10))
	})
}

func TestBugTheLastGatewayOfSixRefusesNobodyAsFull(t *testing.T) {
	withFixture(t, 6, 600, func(f *fixture) {
		knownbug.FailsWith(f.T, refusedAsFull(f.start(0), 600))
	})
}
