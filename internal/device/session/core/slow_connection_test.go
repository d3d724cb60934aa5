package core_test

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Datagrams are blocked, no handshake succeeds, and the gateway answers each Claim on the connection late.
func TestClaimsByDatagramDoNotDisplaceThoseOnASlowConnection(t *testing.T) {
	for _, lag := range []time.Duration{12, 16, 18, 22, 28} {
		n := network(3)
		c := newClient(n, false)
		c.connect()
		c.Deliver(c.now, 1, &anOnion)
		c.answer(c.until(core.Write), wire.Accepted{Round: 1})
		c.now = n.Deadline(1)

		var claims []sent
		var due []time.Time
		ended := 0
		for ended == 0 && c.now.Before(n.Deadline(47)) {
			if len(due) > 0 && !c.now.Before(due[0]) {
				ended += c.take(claims[0].answer(wire.Outcome{Round: 1, Status: wire.Replied}))
				claims, due = claims[1:], due[1:]
				continue
			}
			switch a := c.Next(c.now); a.Kind {
			case core.Wait:
				c.now = a.Until
			case core.Dial:
				c.Disconnected(c.now, a.Link)
			case core.Write, core.Send:
				_, isClaim := c.Frame(a).(wire.Claim)
				if s := c.seal(a, nil); isClaim && a.Kind == core.Write {
					claims, due = append(claims, s), append(due, c.now.Add(lag*n.Period))
				}
			}
		}
		if ended == 0 {
			t.Errorf("it took no outcome that came %d periods late", int(lag))
		}
	}
}
