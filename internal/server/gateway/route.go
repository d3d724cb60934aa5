package gateway

import (
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A route is how to answer a client: on a TLS connection, or else by datagram.
type route struct {
	stream *stream

	address  ticket.Address
	key      ticket.ClientKey
	request  ticket.RequestID
	sealedBy ticket.KeyID // the key of the ticket that the request showed

	// proved says that the client is known to receive at the address. Any other address
	// may be a victim's, so it is sent no more bytes than came from it: its credit.
	proved bool
	credit int32

	uploaded bool // the onion came this way, and not only a claim for it
}

// headerCost is the IPv6 and UDP headers, which count towards a datagram's size.
const headerCost = 48

const (
	requestCredit = ticket.RequestSize + headerCost
	maxCredit     = 2 * requestCredit
)

func responseCost(frames int) int32 { return int32(frames + ticket.ResponseOverhead + headerCost) }

// outcomeCost is the credit to keep for an outcome that is still to come.
var outcomeCost = responseCost(wire.Size(wire.Outcome{}))

// spend reports whether frames of the given length may be sent, with some credit to
// spare, and if so charges for them.
func (r *route) spend(frames int, spare int32) bool {
	if r.proved {
		return true
	}
	if r.credit < responseCost(frames)+spare {
		return false
	}
	r.credit -= responseCost(frames)
	return true
}

func (r *route) sameDestination(other *route) bool {
	return r.stream == other.stream && r.address == other.address
}

// An outbox collects one goroutine's datagrams, so that one system call sends many.
// What goes to a TLS connection is passed on at once.
type outbox struct {
	gateway   *Gateway
	datagrams []Datagram
	sealed    []byte // the datagrams' bytes, one after another
	frames    []byte
}

// batchSize is the most datagrams for one system call.
const batchSize = 64

// newOutbox returns an outbox, which the caller must release.
func (g *Gateway) newOutbox() *outbox { return g.outboxes.Get().(*outbox) }

// release sends what is left.
func (o *outbox) release() {
	o.flush()
	o.gateway.outboxes.Put(o)
}

// scratch returns an empty buffer for frames. It is valid until the next call.
func (o *outbox) scratch() []byte {
	if o.frames == nil {
		o.frames = make([]byte, 0, ticket.MaxResponse)
	}
	return o.frames
}

// reply sends one frame, if the route has the credit.
func (o *outbox) reply(r *route, f wire.Frame) {
	frames := wire.Append(o.scratch(), f)
	if r.spend(len(frames), 0) {
		o.send(r, frames)
	}
}

// sendWithTicket is send for frames that may include a Ticket. A Ticket names the newest
// edition, so a TLS connection is first sent that edition, unless it has been already.
func (o *outbox) sendWithTicket(r *route, frames []byte) {
	if r.stream != nil {
		r.stream.sendEdition()
	}
	o.send(r, frames)
}

// send takes frames that the route has already been charged for. It copies them.
func (o *outbox) send(r *route, frames []byte) {
	if r.stream != nil {
		r.stream.send(frames)
		return
	}

	start := len(o.sealed)
	o.sealed = slices.Grow(o.sealed, len(frames)+ticket.ResponseOverhead)
	o.sealed = ticket.AppendResponse(o.sealed, &r.key, o.gateway.Self.Index, r.request, frames)
	o.datagrams = append(o.datagrams, Datagram{Peer: r.address.AddrPort(), Data: o.sealed[start:]})
	if len(o.datagrams) == batchSize {
		o.flush()
	}
}

func (o *outbox) flush() {
	if len(o.datagrams) > 0 {
		o.gateway.writeDatagrams(o.datagrams)
	}
	o.datagrams = o.datagrams[:0]
	o.sealed = o.sealed[:0]
}
