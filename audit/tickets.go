package main

import (
	"fmt"
	"time"
)

// ticketPatience is how many periods a gateway has to honour a ticket after a fault.
// The next fault may begin meanwhile.
const ticketPatience = 10

// probeTickets takes a ticket from each gateway before each fault, and shows it to every
// gateway afterwards. It also keeps some from the start, which must have lapsed by the end.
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
		e.openStream(gateway)
		if a, ok := e.await(newTicket); ok && a.kind == newTicket {
			return a.ticket
		}
	}
	return nil
}

// showTicket polls by datagram until the gateway answers. It returns honoured, renew,
// or 0 if there was no answer.
func (c *crowd) showTicket(t *ticket, gateway int, until float64) int {
	e := c.newEndpoint()
	defer e.close()
	for !c.over() && c.now() < until {
		e.sendDatagram(&request{frame: frame{poll, int(c.now()) + 1, nil}, gateway: gateway, ticket: t})
		if a, ok := e.await(newTicket); ok && a.kind == refused {
			return int(a.fields[0])
		} else if ok {
			return honoured
		}
	}
	return 0
}

// await waits a tenth of a period for a frame of this kind, or for a refusal.
func (e *endpoint) await(kind byte) (answer, bool) {
	timeout := time.After(e.Period / 10)
	for {
		select {
		case a := <-e.inbox:
			if a.kind == kind || a.kind == refused {
				return a, true
			}
		case <-timeout:
			return answer{}, false
		}
	}
}
