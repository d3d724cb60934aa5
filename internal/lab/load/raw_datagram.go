package load

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// This file has the datagrams that no real client would send. They carry the client's
// real ticket, and bypass its state machine.

// unrecorded is the stream of a request whose answers are ignored.
const unrecorded = -1

// sendRaw sends one frame from another of the client's ports, so that the gateway's
// answers to the machine still reach the machine.
func (l *loop) sendRaw(c *client, gateway, stream int, round uint64, frame []byte) {
	held, ok := c.machine.Ticket()
	if !ok {
		return
	}
	if c.pin != 0 {
		gateway = int(c.pin - 1)
	}

	var sent sentRequest
	if stream != unrecorded {
		l.g.recorder.saw(int(c.number), stream, wire.Upload{Round: round}, time.Now())
		sent = sentRequest{key: held.Key, gateway: uint16(gateway), stream: uint16(stream), round: uint32(round)}
	}
	id := l.requests.add(c.index, sent)
	data := ticket.AppendRequest(l.buffer(), &held.Ticket, &held.Key, gateway, id, frame, wire.UploadDatagram)
	l.transmit(c, (l.socketOf(c)+1)%len(l.sockets), gateway, data)
}

// usualGateway is where the machine would send an upload now.
func (l *loop) usualGateway(c *client) int { return c.machine.Status(time.Now()).Gateway }

// sendBad sends a frame of the wrong length, or for the wrong round.
func (l *loop) sendBad(c *client, p *plan, o *onion.Onion) {
	l.sendRaw(c, l.usualGateway(c), rawStream, p.round, encodeUpload(p.round, p.parts[c.number], o))
}

// sendUnread uploads with a burst of claims, and ignores the answers. The machine claims
// the outcome later, so that the client can still be checked.
func (l *loop) sendUnread(c *client, pending pendingOnion) {
	if _, ok := c.machine.Ticket(); !ok {
		pending.batch.finishOne()
		return
	}

	round := pending.plan.round
	gateway := l.usualGateway(c)
	l.g.recorder.saw(int(c.number), rawStream, wire.Upload{Round: round}, time.Now())
	l.sendRaw(c, gateway, unrecorded, round, wire.Append(nil, wire.Upload{Round: round, Onion: *pending.onion}))
	for range fillerFrames {
		l.sendRaw(c, gateway, unrecorded, round, wire.Append(nil, wire.Claim{}))
	}

	l.at(l.g.at(round, 0.1), func() { l.claim(c, pending) })
}

// accepted follows a client's first receipt with further onions, if that is its part.
func (l *loop) accepted(c *client, gateway int, round uint64) {
	p := c.pendingFor(round)
	if p == nil || p.accepted {
		return
	}
	p.accepted = true
	if p.plan.parts[c.number].Act != workload.Many || c.tls {
		return
	}

	for _, frame := range p.plan.extraUploads(l.g.numbers.inRecord(int(c.number))) {
		l.sendRaw(c, gateway, unrecorded, round, frame)
	}
}

// scheduleRetries follows a client's first upload with those that its timing group asks for.
// The ones that are not sent elsewhere repeat its bytes, on either transport.
func (l *loop) scheduleRetries(c *client, p pendingOnion, first core.Action, request []byte) {
	part := *p.part(c)
	group := p.plan.group(part)
	if group.Retries == 0 || (group.RetryElsewhere && c.tls) {
		return
	}

	upload := wire.Upload{Round: first.Round, Onion: *p.onion}
	repeat := slices.Clone(request)
	conn := c.conns[first.Link]
	for k := 1; k <= group.Retries; k++ {
		l.at(l.g.retryTime(p.plan, part, k), func() {
			switch {
			case group.RetryElsewhere:
				l.sendRaw(c, l.pool.nth(rand.Int()), rawStream+k, first.Round, wire.Append(nil, upload))
			case first.Kind == core.Send:
				l.g.recorder.sawMarked(int(c.number), first.Gateway, upload, time.Now(), check.Raw)
				l.transmit(c, l.socketOf(c), first.Gateway, repeat)
			case conn.current():
				l.g.recorder.sawMarked(int(c.number), first.Gateway, upload, time.Now(), check.Raw)
				l.write(conn, repeat)
			}
		})
	}
}

// retryTime is when a client sends its onion for the k'th time after the first.
func (g *generator) retryTime(p *plan, part workload.Part, k int) time.Time {
	group := p.group(part)
	return g.at(p.round, part.Due+group.Withhold+float64(k)*group.RetryGap)
}
