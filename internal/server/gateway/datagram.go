package gateway

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/sleep"
)

// A Datagram is one UDP packet.
type Datagram struct {
	Peer netip.AddrPort
	Data []byte
	// Age is how long before it was read it reached the machine, or zero if unknown.
	Age time.Duration
}

// A Socket reads and writes datagrams in batches. All of a gateway's have one address.
type Socket interface {
	// ReadBatch waits for at least one datagram, and returns how many it has filled in.
	// It reads into the capacity of each Data. Only one goroutine calls it. After Close
	// it returns net.ErrClosed.
	ReadBatch([]Datagram) (int, error)
	// WriteBatch may drop datagrams, as the network may. It is safe for concurrent use.
	WriteBatch([]Datagram)
	Close() error
}

const (
	// readPause lets requests gather when few are arriving. Waking up costs more than
	// handling one, and the wait makes none late, since each carries its time of arrival.
	readPause = 20 * time.Millisecond
	// maxAge bounds the effect of a step of the machine's clock on Datagram.Age. An upload
	// that is read later than this has missed the seal anyway.
	maxAge = 2 * time.Second
)

func (g *Gateway) readDatagrams(socket Socket) {
	datagrams := make([]Datagram, batchSize)
	for k := range datagrams {
		datagrams[k].Data = make([]byte, ticket.RequestSize+1) // so that a longer one shows
	}
	out := g.newOutbox()

	for g.ctx.Err() == nil {
		n, err := socket.ReadBatch(datagrams)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		for k := range n {
			g.handleDatagram(out, &datagrams[k])
		}
		out.flush()
		if n < batchSize/2 {
			sleep.For(g.ctx, readPause)
		}
	}
}

// handleDatagram ignores whatever fails authentication. Any answer could be aimed at a victim.
func (g *Gateway) handleDatagram(out *outbox, d *Datagram) {
	shown, err := ticket.TicketOf(d.Data)
	if err != nil || d.Peer.Port() == 0 {
		return
	}
	contents, ticketErr := g.openTicket(shown)
	if errors.Is(ticketErr, ticket.ErrInvalid) {
		return
	}
	id, padded, err := ticket.OpenRequest(d.Data, &contents.Key, g.Self.Index)
	if err != nil {
		return
	}
	f, _, err := wire.Parse(padded)
	if err != nil {
		return
	}

	from := ticket.AddressOf(d.Peer)
	req := request{
		route:  route{address: from, key: contents.Key, request: id, sealedBy: shown.KeyID(), credit: requestCredit},
		ticket: contents,
		age:    min(max(d.Age, 0), maxAge),
	}
	switch {
	case errors.Is(ticketErr, errRetiring):
		req.retiring = true
		req.ticket.Admitted = 0 // a thief may have forged the place
	case ticketErr != nil:
		out.reply(&req.route, g.renewal(wire.RoundOf(padded), errors.Is(ticketErr, errStolen)))
		return
	}
	req.route.proved = from == contents.Address
	g.handle(out, &req, f)
}

// writeDatagrams sends a batch on the next socket in turn.
func (g *Gateway) writeDatagrams(datagrams []Datagram) {
	socket := g.Sockets[g.nextSocket.Add(1)%uint32(len(g.Sockets))]
	socket.WriteBatch(datagrams)
}
