package load

import (
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
)

// With visits, a client is a place that one visitor after another takes. A visitor leaves at its planned moment,
// whatever it still waits for. The next has a new machine and a new address. Package readers plays its read of the table.

// TurnoverIn gives the arrivals and departures during a round's intake.
func (s Spec) TurnoverIn(round uint64) workload.Turnover {
	return s.Workload.TurnoverIn(s.counted(round))
}

// turn returns what happens at the place of one of the generator's clients. A flood's clients stay.
func (g *generator) turn(t workload.Turnover, client int) workload.Turn {
	if client >= g.numbers.regular {
		return workload.Turn{}
	}
	return t.Of(g.numbers.inRecord(client))
}

// scheduleTurns must be called before the round opens.
func (l *loop) scheduleTurns(round uint64) {
	turnover := l.g.TurnoverIn(round)
	for k := range l.clients {
		c := &l.clients[k]
		turn := l.g.turn(turnover, int(c.number))
		if turn.Leaves {
			l.at(l.g.at(round, turn.At), c, func(c *client) { l.leave(c, round) })
		}
		if turn.Arrives {
			l.at(l.g.at(round, turn.At), c, l.welcome)
		}
	}
}

// leave ends a visit while a round is open. Whatever is still on its way to the visitor is lost.
func (l *loop) leave(c *client, open uint64) {
	l.unpark(c)
	if c.pendingFor(open-1) == nil {
		l.g.recorder.mark(open-1, int(c.number), check.Left)
	}
	for len(c.pending) > 0 {
		round := c.pending[0].plan.round
		l.g.recorder.mark(round, int(c.number), check.Left)
		c.finish(round)
	}

	l.hangUpAll(c)
	c.moves++
	c.started = false
	c.vacant = true
	l.wakeAt[c.index] = 0
}

// welcome begins a visit. Its traffic is counted apart until its first upload.
func (l *loop) welcome(c *client) {
	c.vacant = false
	c.away = false
	c.charge(&l.accounts.arrivals)

	gateway := anyGateway
	if c.pin != 0 {
		gateway = l.firstGateway(c)
	}
	l.start(c, gateway, nil)
	l.askForEdition(c)
}

// askForEdition makes a visitor's request for the edition, in a network that is still in its first. A real network
// soon has later ones, and a machine then makes that request by itself.
func (l *loop) askForEdition(c *client) {
	if l.g.Workload.HasVisits() && !c.away && l.g.net.Newest().Edition == 1 {
		l.queueDial(&connection{fetch: true, gateway: c.machine.Status(time.Now()).Gateway, timeout: l.g.net.Period, client: c})
	}
}

// arriving reports whether a client is a visitor that has yet to upload.
func (l *loop) arriving(c *client) bool { return c.account == &l.accounts.arrivals }

// dropIfVacant ends the wait for an onion that has nobody to send or claim it, and reports whether it did.
func (l *loop) dropIfVacant(c *client, p pendingOnion) bool {
	if c.vacant {
		l.g.recorder.mark(p.plan.round, int(c.number), check.Left)
		p.batch.finishOne()
	}
	return c.vacant
}
