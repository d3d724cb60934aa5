package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// This file has the datagrams that no real client would send. They carry the client's
// real ticket, and bypass its state machine.

// A rawDatagram is one request of that kind.
type rawDatagram struct {
	request wire.Request
	round   uint64 // of the onion
	gateway int
	attempt int
	use     requestUse
	length  func(right int) int // if set, it returns a wrong one
}

// sendRaw sends from another of the client's ports, so that the gateway's responses to the
// machine still reach the machine. It reports false if the client has no ticket.
func (l *loop) sendRaw(c *client, d rawDatagram) bool {
	credential, ok := c.machine.Credential()
	if !ok {
		return false
	}
	if c.pin != 0 {
		d.gateway = int(c.pin - 1)
	}

	buffer := l.buffer()
	x := wire.Exchange{Key: credential.Key, Nonce: l.sealer.NewNonce(), Gateway: uint16(d.gateway)}
	data := wire.Pad(l.sealer.Request(buffer, &x, &credential.Ticket, &d.request), l.addressOf(d.gateway))
	buffer[len(data)] = 0
	l.arena = l.arena[:len(l.arena)+len(data)+1]
	if d.length != nil {
		data = data[:d.length(len(data))]
	}

	local := l.source(c)
	r := sentRequest{exchange: x, stream: uint16(rawStream + d.attempt), client: c.index, round: uint32(d.round), kind: d.request.Kind, use: d.use}
	r.path = datagramPath(local, (l.socketOf(c)+1)%len(l.sockets), &x)
	if d.use != forNobody {
		l.g.recorder.sent(d.round, int(c.number), int(r.stream), r.kind, time.Now(), 0)
	}
	l.transmit(c, outgoing{data: data, request: l.requests.add(r), pays: paidBy(r.kind), local: local})
	return true
}

// usualGateway is where the machine would send an upload now.
func (l *loop) usualGateway(c *client) int {
	if !c.started || c.pin != 0 {
		return l.firstGateway(c)
	}
	return c.machine.Status(time.Now()).Gateway
}

// sendBad sends an upload of the wrong length, or for the wrong round.
func (l *loop) sendBad(c *client, p pendingOnion) {
	part := p.part(c)
	d := rawDatagram{request: p.request(part), round: p.plan.round, gateway: l.usualGateway(c), use: onlyIfTaken}
	if part.Act == workload.WrongLength {
		d.use = forRecord
		d.length = func(right int) int {
			return [...]int{right - 1, right + 1, wire.LongSize, wire.ShortDatagram}[part.Number%4]
		}
	}
	l.sendRaw(c, d)
}

// sendUnread uploads with a burst of claims, and ignores the responses. The machine claims
// the outcome later, so that the client can still be checked.
func (l *loop) sendUnread(c *client, p pendingOnion) {
	round := p.plan.round
	gateway := l.usualGateway(c)
	now := time.Now()
	if !l.sendRaw(c, rawDatagram{request: p.request(p.part(c)), gateway: gateway, use: forNobody}) {
		p.batch.finishOne()
		return
	}
	l.g.recorder.sent(round, int(c.number), rawStream, wire.Upload, now, 0)
	for range fillerClaims {
		l.sendRaw(c, rawDatagram{request: fillerClaim(), gateway: gateway, use: forNobody})
	}

	l.at(l.g.at(round, 0.1), c, func(c *client) { l.claim(c, p) })
}

// accepted follows a client's first receipt with further onions, if that is its part.
func (l *loop) accepted(c *client, gateway int, round uint64) {
	p := c.pendingFor(round)
	if p == nil || p.accepted {
		return
	}
	p.accepted = true
	if p.plan.Hostile.ManyOnions == 0 || p.part(c).Act != workload.Many || c.tls {
		return
	}

	for _, request := range p.plan.extraUploads(l.g.numbers.inRecord(int(c.number)), p.shard) {
		l.sendRaw(c, rawDatagram{request: request, gateway: gateway, use: forNobody})
	}
}

// scheduleRetries follows a client's first upload with those that its timing group asks for.
// The ones that are not sent elsewhere repeat its bytes, on either transport.
func (l *loop) scheduleRetries(c *client, p *pendingOnion, first outgoing) {
	part := p.part(c)
	group := p.plan.group(*part)
	if group.Retries == 0 || (group.RetryElsewhere && c.tls) {
		return
	}

	round := p.plan.round
	upload := p.request(part)
	l.sealer.Flush()
	repeat := first
	repeat.data = slices.Clone(first.data)
	sent := *l.requests.at(first.request)
	for k := 1; k <= group.Retries; k++ {
		l.at(l.g.retryTime(p.plan, *part, k), c, func(c *client) {
			switch {
			case group.RetryElsewhere:
				l.sendRaw(c, rawDatagram{request: upload, round: round, gateway: l.pool.nth(rand.Int()), attempt: k, use: forRecord})
			case repeat.conn == nil || repeat.conn.current():
				l.repeat(c, sent, repeat)
			}
		})
	}
}

// repeat sends the bytes of an upload again, from where the client now is.
func (l *loop) repeat(c *client, r sentRequest, out outgoing) {
	if out.conn == nil {
		out.local = l.source(c)
		r.path = datagramPath(out.local, l.socketOf(c), &r.exchange)
		r.moves = uint8(c.moves)
	}
	l.g.recorder.sent(uint64(r.round), int(c.number), int(r.stream), wire.Upload, time.Now(), check.Raw)
	out.request = l.requests.addAgain(r)
	l.transmit(c, out)
}

// retryTime is when a client sends its onion for the k'th time after the first.
func (g *generator) retryTime(p *plan, part workload.Part, k int) time.Time {
	group := p.group(part)
	return g.at(p.round, part.Due+group.Withhold+float64(k)*group.RetryGap)
}
