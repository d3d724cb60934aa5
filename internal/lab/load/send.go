package load

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A loop gathers its clients' messages, so that they are sealed sixteen at a time and sent in few system calls.

// An outgoing is a message that waits for the next flush.
type outgoing struct {
	data    []byte
	request requestID // which it holds; zero for a Greeting
	pays    owed
	conn    *connection // nil for a datagram
	local   netip.Addr
}

// buffer returns room for one message, which must be posted before the next call.
func (l *loop) buffer() []byte {
	if cap(l.arena)-len(l.arena) < wire.PrefixSize+wire.MaxDatagram {
		l.flush()
	}
	return l.arena[len(l.arena):][:wire.PrefixSize+wire.MaxDatagram]
}

// sendRequest records and sends a message of the machine's, on either transport.
func (l *loop) sendRequest(c *client, a core.Action, now time.Time) {
	if c.pin != 0 && a.Kind == core.Send {
		a.Gateway = int(c.pin - 1)
	}
	if a.Message == core.Upload && l.arriving(c) {
		c.charge(l.accountFor(c.pendingFor(a.Round).plan, c))
	}
	buffer := l.buffer()
	message := c.machine.Encode(&l.sealer, buffer[wire.PrefixSize:], a)

	var out outgoing
	r := sentRequest{client: c.index, stream: uint16(a.Gateway), round: uint32(a.Round), moves: uint8(c.moves)}
	switch a.Message {
	case core.Greeting:
	case core.KeyQuery:
		r.exchange = wire.Exchange{Nonce: wire.Nonce(message), Gateway: uint16(a.Gateway)}
		out.pays[aKeyHalf] = 1
	case core.Hello:
		r.exchange = c.machine.Exchange()
		out.pays[aWelcome] = 1
	default:
		r.exchange = c.machine.Exchange()
		r.kind = wire.Kind(a.Message)
		out.pays = paidBy(r.kind)
		var marks check.Marks
		if a.Kind == core.Write {
			marks = check.OnConnection
		}
		if a.Kind == core.Write && r.kind == wire.Claim {
			out.pays[aNotice] = 1
		}
		l.g.recorder.sent(a.Round, int(c.number), a.Gateway, r.kind, now, marks)
	}

	if a.Kind == core.Write {
		binary.BigEndian.PutUint16(buffer, uint16(len(message)))
		out.data = buffer[:wire.PrefixSize+len(message)]
		out.conn = c.conns[a.Link]
		r.path = connectionPath(out.conn, r.exchange.Nonce[0])
	} else {
		out.data = core.Pad(message, l.addressOf(a.Gateway))
		out.local = l.source(c)
		r.path = datagramPath(out.local, l.socketOf(c), &r.exchange)
	}
	if a.Message != core.Greeting {
		out.request = l.requests.add(r)
	}
	l.arena = l.arena[:len(l.arena)+wire.PrefixSize+len(out.data)]
	l.transmit(c, out)

	if a.Message == core.Upload {
		p := c.pendingFor(a.Round)
		if !p.uploaded {
			l.scheduleRetries(c, p, out)
		}
		p.uploaded = true
	}
}

func datagramPath(local netip.Addr, socket int, x *wire.Exchange) returnPath {
	return returnPath{address: addressBits(local), gateway: x.Gateway, socket: uint8(socket), first: x.Nonce[0]}
}

func connectionPath(t *connection, first byte) returnPath {
	return returnPath{address: uint32(t.client.index), gateway: uint16(t.gateway), socket: onConnection, first: first}
}

// addressOf is not valid for a gateway that the loop has yet to look up.
func (l *loop) addressOf(gateway int) netip.Addr {
	if gateway >= len(l.gateways) {
		return netip.Addr{}
	}
	return l.gateways[gateway].resolved.Addr()
}

// transmit takes over the hold on the message's request.
func (l *loop) transmit(c *client, out outgoing) {
	if out.conn == nil {
		c.account.addDatagram(out.data)
	}
	l.unsealed = append(l.unsealed, out)
}

func (l *loop) flush() {
	l.sealer.Flush()
	for k := range l.unsealed {
		out := &l.unsealed[k]
		switch {
		case out.conn != nil:
			l.writeOut(out)
		case l.link == workload.ClientsLink{}:
			l.enqueue(out)
		default:
			l.delay(*out)
		}
		if out.request != 0 {
			l.requests.release(out.request)
		}
	}
	clear(l.unsealed)
	l.unsealed = l.unsealed[:0]

	for k, packets := range l.outbox {
		l.sockets[k].send(packets)
		l.outbox[k] = packets[:0]
	}
	l.arena = l.arena[:0]
}

func (l *loop) writeOut(out *outgoing) {
	if !out.conn.current() {
		return
	}
	if out.request != 0 {
		l.requests.at(out.request).owed.add(out.pays)
	}
	l.write(out.conn, out.data)
}

// delay puts a datagram on the emulated link.
func (l *loop) delay(out outgoing) {
	now := time.Now()
	out.data = slices.Clone(out.data)
	r := l.requests.at(out.request)
	c := &l.clients[r.client]
	for _, delay := range l.cross(r, check.RequestLost, now) {
		l.requests.hold(out.request)
		// A timer is half a slot late on average.
		l.at(now.Add(max(delay-slot/2, 0)), c, func(*client) {
			l.enqueue(&out)
			l.requests.release(out.request)
		})
	}
}

// cross is transit, for a request or one of its responses. It records the loss of either, if it is about an onion.
func (l *loop) cross(r *sentRequest, lost check.Kind, at time.Time) []time.Duration {
	delays := transit(l.link, new([2]time.Duration))
	if len(delays) == 0 && (r.kind == wire.Upload || r.kind == wire.Claim) {
		l.g.recorder.addOn(uint64(r.round), int(l.clients[r.client].number), int(r.stream), check.Event{Kind: lost}, at)
	}
	return delays
}

// enqueue hands a datagram that is sealed to its socket. Only now has it paid for any response.
func (l *loop) enqueue(out *outgoing) {
	r := l.requests.at(out.request)
	gateway := int(r.path.gateway)
	if !l.addressOf(gateway).IsValid() || l.gateways[gateway].cutTo {
		return
	}
	r.owed.add(out.pays)
	l.outbox[r.path.socket] = append(l.outbox[r.path.socket], packet{data: out.data, peer: l.gateways[gateway].resolved, local: out.local})
}
