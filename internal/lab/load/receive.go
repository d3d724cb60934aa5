package load

import (
	"bytes"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A response is matched with its request, which it then holds. A datagram crosses the emulated link. An
// outcome is parked (loop.go). Then the response is opened, recorded, and given to the machine.

func (l *loop) readSockets() {
	l.tasks = 0
	for k, s := range l.sockets {
		s.receive(func(p packet) { l.receive(k, p) })
	}
}

// receive takes a datagram from a socket, and puts it on the emulated link.
func (l *loop) receive(socket int, p packet) {
	gateway, known := l.gatewayAt[p.peer]
	if !known {
		return // the port may have been another program's
	}
	kind, valid := kindOfResponse(len(p.data))
	var id requestID
	var paid bool
	if valid {
		id, paid = l.match(returnPath{addressBits(p.local), gateway, uint8(socket), p.data[0]}, kind, p.data)
	}
	if !paid {
		l.g.recorder.add(0, 0, check.Event{Kind: check.Unpaid, Gateway: gateway, At: p.at.UnixNano()})
	}
	if id == 0 {
		return
	}

	r := l.requests.at(id)
	r.owed[kind]--
	l.requests.hold(id)
	defer l.requests.release(id)
	if l.gateways[gateway].cutFrom {
		return
	}

	c := &l.clients[r.client]
	var reading time.Duration
	if kind == anOutcome && c.slow {
		reading = l.g.net.Period * time.Duration(len(p.data)) / time.Duration(l.slowRate)
	}
	if l.link == (workload.ClientsLink{}) && reading == 0 {
		l.arrive(c, id, p.data, p.at)
		return
	}

	for _, delay := range l.cross(r, check.ResponseLost, p.at) {
		data := slices.Clone(p.data)
		at := p.at.Add(delay + reading)
		l.requests.hold(id)
		l.at(at, c, func(c *client) {
			l.arrive(c, id, data, at)
			l.requests.release(id)
		})
	}
}

// match returns the request of a response, or zero. paid is false if no request could have caused it.
func (l *loop) match(path returnPath, kind responseKind, response []byte) (id requestID, paid bool) {
	candidates := 0
	for id = range l.requests.owing(path, kind) {
		candidates++
	}
	if candidates <= 1 {
		return id, candidates == 1
	}

	for id := range l.requests.owing(path, kind) {
		if l.opens(l.requests.at(id), kind, response) {
			return id, true
		}
	}
	return 0, true
}

func (l *loop) opens(r *sentRequest, kind responseKind, response []byte) bool {
	var err error
	switch kind {
	case aKeyHalf:
		return bytes.HasPrefix(response, r.exchange.Nonce[:])
	case anOutcome:
		_, _, authentic := l.opener.open(&r.exchange, response, uint64(r.round), int(l.clients[r.client].number), nil)
		return authentic
	case anAnswer:
		_, err = r.exchange.OpenAnswer(response)
	case aWelcome:
		_, err = r.exchange.OpenWelcome(response)
	}
	return err == nil
}

// arrive handles a datagram that has crossed the link.
func (l *loop) arrive(c *client, id requestID, data []byte, at time.Time) {
	c.account.addDatagram(data)
	r := l.requests.at(id)
	if r.use == forNobody || (r.use == forMachine && r.moves != uint8(c.moves)) {
		return // it is for a port that nobody reads, or that the client has left
	}
	l.takeResponse(c, id, core.Datagram, data, at)
}

// receiveOn handles a message from a connection.
func (l *loop) receiveOn(t *connection, message []byte, at time.Time) {
	c := t.client
	if !t.current() {
		return
	}

	var id requestID
	kind, sealed := kindOfResponse(len(message))
	if sealed {
		id, _ = l.match(connectionPath(t, message[0]), kind, message)
	}
	if id == 0 && len(message) == wire.OutcomeSize {
		// It cannot be recorded, so it must not end the machine's wait. That happens to the untagged reply of an onion
		// that did not open, if the nonces of two requests begin alike. The machine claims it again, with another nonce.
		return
	}
	if id == 0 {
		l.unpark(c)
		l.feed(c, t.link, message, at)
		l.step(c)
		return
	}

	l.requests.hold(id)
	if kind == anAnswer {
		l.requests.at(id).owed[kind]-- // Outcomes are counted when opened, since some are not the last
	}
	l.takeResponse(c, id, t.link, message, at)
	l.requests.release(id)
}

// takeResponse parks a response if it is an outcome, and otherwise handles it.
func (l *loop) takeResponse(c *client, id requestID, link uint8, data []byte, at time.Time) {
	// A fault may be waiting for the moment at which half of the replies have come.
	if len(data) != wire.OutcomeSize || l.g.Halves {
		l.unpark(c)
		l.open(c, id, link, data, at)
		l.step(c)
		return
	}

	l.requests.hold(id)
	*l.parked.add() = parkedOutcome{at: at.UnixNano(), request: id, previous: c.parked, link: link, data: [wire.OutcomeSize]byte(data)}
	l.parkedAt = later(l.parkedAt, at)
	c.parked = l.parked.len
}

// unpark handles a client's parked outcomes, in order. The caller must then call step, or
// leave the client's timer as it is.
func (l *loop) unpark(c *client) {
	if c.parked != 0 {
		l.openParked(c, c.parked)
		c.parked = 0
	}
}

func (l *loop) openParked(c *client, k int32) {
	p := l.parked.at(k)
	if p.previous != 0 {
		l.openParked(c, p.previous)
	}
	l.open(c, p.request, p.link, p.data[:], time.Unix(0, p.at))
	l.requests.release(p.request)
	p.previous = -1
}

func (l *loop) unparkSome(most int) {
	for ; l.unparked < l.parked.len && most > 0; most-- {
		l.unparked++
		p := l.parked.at(l.unparked)
		if p.previous != -1 {
			c := &l.clients[l.requests.at(p.request).client]
			l.unpark(c)
			l.step(c)
		}
	}

	if l.unparked == l.parked.len {
		l.parked.len = 0
		l.unparked = 0
	}
}

// open records a response, and passes it to the machine if it is the machine's.
func (l *loop) open(c *client, id requestID, link uint8, response []byte, at time.Time) {
	r := l.requests.at(id)
	if len(response) == wire.OutcomeSize {
		l.openOutcome(c, r, link, response, at)
		return
	}

	answer := &l.event.Welcome.Answer
	taken := r.use == forMachine && l.feed(c, link, response, at)
	if r.kind != wire.Upload {
		return
	}
	if !taken {
		var err error
		if *answer, err = r.exchange.OpenAnswer(response); err != nil {
			return
		}
	}

	l.g.recorder.answered(uint64(r.round), int(c.number), int(r.stream), answer.Status, at)
	if taken && answer.Status == wire.Accepted {
		l.accepted(c, int(r.exchange.Gateway), uint64(r.round))
	}
}

func (l *loop) openOutcome(c *client, r *sentRequest, link uint8, response []byte, at time.Time) {
	round := uint64(r.round)
	var sent *parcel
	if p := c.pendingFor(round); p != nil {
		sent = p.parcel
	}
	o, e, authentic := l.opener.open(&r.exchange, response, round, int(c.number), sent)
	kind := anOutcome
	if !o.Status.Ends() {
		kind = aNotice
	}
	if link != core.Datagram && r.owed[kind] > 0 {
		r.owed[kind]--
	}
	if e.Kind != 0 && (r.use != onlyIfTaken || o.Status == wire.Replied) {
		e = l.g.recorder.addOn(round, int(c.number), int(r.stream), e, at)
	}
	if r.use != forMachine {
		return
	}

	// A real client would wait for ever for the reply to an onion that did not open.
	l.opener.vouches = o.Status == wire.Replied && (authentic || (sent != nil && sent.junk))
	if l.feed(c, link, response, at) && l.event.Done {
		e.Status = l.event.Outcome.Status
		l.g.recorder.milestones.delivered(&l.event.Outcome)
		l.g.recorder.delivered(l.event.Round, int(c.number), e)
		c.answered.add(l.event.Round)
		c.finish(l.event.Round)
	}
}

// feed passes a message to a client's machine. If the machine takes it, l.event describes it.
func (l *loop) feed(c *client, link uint8, message []byte, at time.Time) bool {
	e := &l.event
	l.verifier.told = &c.told
	if !c.started || !c.machine.Receive(at, link, message, e) {
		return false
	}
	if e.IsOutcome || e.To == core.KeyQuery {
		return true
	}

	l.noteShard(c)
	if e.To == core.Hello || e.To == core.Greeting {
		l.pool.issuer.observe(&e.Welcome)
		l.rejoined(c)
	}
	// A datagram client hears of a stall only in an Answer, which is about a later round than those that it waits for.
	for k := 0; e.Welcome.Status == wire.Stalled && k < len(c.pending); k++ {
		l.g.recorder.addOn(c.pending[k].plan.round, int(c.number), e.Gateway, check.Event{Kind: check.Stalled}, at)
	}
	return true
}
