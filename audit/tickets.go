package main

import (
	"fmt"
	"time"
)

// ticketPatience is how many periods a gateway has to honour a ticket after a fault.
// The next fault may begin meanwhile.
const ticketPatience = 10

// probeTickets takes a ticket from each gateway before each fault, and shows it to every
// gateway afterwards. It also keeps some from the start, which must still work at the end.
func (c *crowd) probeTickets() {
	for issuer := range gateways {
		for i, f := range c.Faults {
			c.after(c.Steps[f.Start].At-0.4, func() { c.probe(issuer, i, c.Steps[f.End].At+0.5) })
		}
		c.after(firstRound, func() { c.probe(issuer, -1, float64(c.Flood)) })
	}
}

func (c *crowd) probe(issuer, fault int, at float64) {
	t := c.fetchTicket(issuer)
	if t == nil {
		return
	}
	time.Sleep(time.Until(c.at(at)))
	for g := range gateways {
		c.wg.Go(func() {
			status := c.showTicket(t, g, at+ticketPatience)
			c.rec.add(Event{Kind: "ticket", Who: fmt.Sprint("gateway ", issuer), N: fault, Gateway: g, Status: status, Asked: c.at(t.received).UnixMilli()})
		})
	}
}

func (c *crowd) fetchTicket(gateway int) *ticket {
	e := c.newEndpoint()
	defer e.close()
	for !c.over() {
		e.shakeHands(gateway)
		if a, ok := e.await(); ok {
			return a.ticket
		}
	}
	return nil
}

// showTicket asks for keys by datagram until the gateway answers. It returns honoured, renew,
// or 0 if there was no answer.
func (c *crowd) showTicket(t *ticket, gateway int, until float64) int {
	e := c.newEndpoint()
	defer e.close()
	for !c.over() && c.now() < until {
		e.sendDatagram(&request{question: keysOf(int(c.now()) + 1), gateway: gateway, ticket: t})
		if a, ok := e.await(); ok && a.status == renew {
			return renew
		} else if ok {
			return honoured
		}
	}
	return 0
}

// await waits a tenth of a period for an answer.
func (e *endpoint) await() (answer, bool) {
	select {
	case a := <-e.inbox:
		return a, true
	case <-time.After(e.Period / 10):
		return answer{}, false
	}
}
