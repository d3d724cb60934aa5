package load

import (
	"math/rand/v2"
	"slices"
	"time"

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
func (l *loop) sendRaw(c *datagramClient, gateway, stream int, round uint64, frame []byte) {
	held, ok := c.machine.Ticket()
	if !ok {
		return
	}
	if c.pin != 0 {
		gateway = int(c.pin - 1)
	}

	id := c.nextID()
	if stream != unrecorded {
		l.g.recorder.saw(int(c.number), stream, wire.Upload{Round: round})
		l.requests[0][id] = sentRequest{key: held.Key, gateway: uint16(gateway), stream: uint16(stream), round: round}
	}
	frame = frame[:min(len(frame), ticket.RequestRoom)]
	data := ticket.AppendRequest(l.buffer(), &held.Ticket, &held.Key, gateway, id, frame)
	l.transmit(c, (l.socketOf(c)+1)%len(l.sockets), gateway, data)
}

// usualGateway is where the machine would send an upload now.
func (l *loop) usualGateway(c *datagramClient) int { return c.machine.Status(time.Now()).Gateway }

// sendBad sends a frame of the wrong length, or for the wrong round.
func (l *loop) sendBad(c *datagramClient, p *plan, o *onion.Onion) {
	l.sendRaw(c, l.usualGateway(c), rawStream, p.round, encodeUpload(p.round, p.parts[c.number], o))
}

// sendUnread uploads with a burst of claims, and ignores the answers. The machine claims
// the outcome later, so that the client can still be checked.
func (l *loop) sendUnread(c *datagramClient, pending pendingOnion) {
	if _, ok := c.machine.Ticket(); !ok {
		pending.batch.finishOne()
		return
	}

	round := pending.plan.round
	gateway := l.usualGateway(c)
	l.g.recorder.saw(int(c.number), rawStream, wire.Upload{Round: round})
	l.sendRaw(c, gateway, unrecorded, round, wire.Append(nil, wire.Upload{Round: round, Onion: *pending.onion}))
	for range fillerFrames {
		l.sendRaw(c, gateway, unrecorded, round, wire.Append(nil, wire.Claim{}))
	}

	l.at(l.g.at(round, 0.1), func() {
		l.unpark(c)
		pending.uploaded = true
		c.pending = append(c.pending, pending)
		l.step(c)
	})
}

// accepted follows a client's first receipt with further onions, if that is its part.
func (l *loop) accepted(c *datagramClient, gateway int, round uint64) {
	p := c.pendingFor(round)
	if p == nil || p.accepted {
		return
	}
	p.accepted = true
	if p.plan.parts[c.number].Act != workload.Many {
		return
	}

	extra := p.plan.extraUploads(l.g.numbers.inRecord(int(c.number)))
	for frame := range slices.Chunk(extra, wire.Size(wire.Upload{})) {
		l.sendRaw(c, gateway, unrecorded, round, frame)
	}
}

// scheduleRetries follows a client's first upload with those that its timing group asks for.
func (l *loop) scheduleRetries(c *datagramClient, pending *pendingOnion, gateway int, datagram []byte) {
	p := pending.plan
	part := p.parts[c.number]
	group := p.group(part)
	if group.Retries == 0 {
		return
	}

	upload := wire.Upload{Round: p.round, Onion: *pending.onion}
	datagram = slices.Clone(datagram)
	for k := 1; k <= group.Retries; k++ {
		l.at(l.g.at(p.round, part.Due+group.Withhold+float64(k)*group.RetryGap), func() {
			if group.RetryElsewhere {
				l.sendRaw(c, l.pool.nth(rand.Int()), rawStream+k, p.round, wire.Append(nil, upload))
				return
			}
			l.g.recorder.saw(int(c.number), gateway, upload)
			l.transmit(c, l.socketOf(c), gateway, datagram)
		})
	}
}
