package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/app/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A backup honours a place only while the home gateway is down. If it keeps refusing long
// after home failed, then home is back, and is the only gateway that will take the onion.
func TestATLSClientLeavesItsBackupOnceHomeIsBack(t *testing.T) {
	n := network(3)
	c := newClient(n, true)
	place := wire.Ticket{Home: 0, Backup: 1}
	c.connect()
	c.receive(place)
	c.Disconnected(c.now)
	failed := c.now
	c.connect()
	c.until(core.Write) // the poll, after the ticket
	c.receive(place)

	c.Deliver(c.now, 1, &anOnion)
	for c.now.Before(n.Deadline(1)) {
		switch a := c.Next(c.now); a.Kind {
		case core.Wait:
			c.now = a.Until
		case core.Write:
			c.receive(wire.Refused{Round: 1, Reason: wire.Full, Open: 1, RetryMillis: 1000})
		case core.Dial:
			stayed := c.now.Sub(failed)
			if a.Gateway != 0 || stayed < n.GatewaySilence() || stayed > 6*time.Second {
				t.Fatalf("after %v it dials gateway %d", stayed, a.Gateway)
			}
			return
		}
	}
	t.Fatal("it stayed at the backup until the deadline")
}
