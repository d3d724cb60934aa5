package gateway

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Datagram is one UDP packet.
type Datagram struct {
	Peer netip.AddrPort
	// Local is the address of this machine that a request was sent to, and that its answer
	// must come from, or a NAT would drop it. It is not valid, or unspecified, if unknown.
	Local netip.Addr
	Data  []byte
	// Age is how long before it was read it reached the machine, or zero if unknown.
	Age time.Duration
}

// A Socket reads and writes datagrams in batches. All of a gateway's sockets have the same address.
type Socket interface {
	// ReadBatch returns how many datagrams it has filled in. If none has arrived, it may
	// wait for one or return zero.
	// It reads into the capacity of each Data. Only one goroutine calls it. After Close
	// it returns net.ErrClosed.
	ReadBatch([]Datagram) (int, error)
	// WriteBatch may drop datagrams, as the network may. It is safe for concurrent use.
	WriteBatch([]Datagram)
	Close() error
}

// The goroutines that read sockets pause between batches, because waking up costs more than handling
// a request. The wait makes no request late, since each carries its time of arrival.
// The pause is shorter in a round's
// last tenth, when the most requests arrive and the intake logs are about to be frozen.
const (
	readPause     = 20 * time.Millisecond
	longReadPause = 50 * time.Millisecond
)

// pauseReading ends at a multiple of the pause, so that all those goroutines wake together.
func (g *Gateway) pauseReading() {
	pause := readPause
	if now := g.Relay.Now(); now.Before(g.Net.Start(g.Net.RoundAt(now))) {
		pause = longReadPause
	}
	time.Sleep(pause - time.Duration(time.Now().UnixNano())%pause)
}

func (g *Gateway) readDatagrams(socket Socket) {
	datagrams := make([]Datagram, batchSize)
	for k := range datagrams {
		datagrams[k].Data = make([]byte, ticket.MaxSize+1) // one byte more, to detect a datagram that is too long
	}
	out := &outbox{gateway: g}
	queue := &queueWatch{gateway: g, socket: socket}

	for work := 0; g.ctx.Err() == nil; {
		n, err := socket.ReadBatch(datagrams)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		queue.note(datagrams[:n])
		opened := g.handleDatagrams(out, datagrams[:n])
		work += opened + (n-opened)/dropsPerRead
		out.flush()
		g.datagramPace.charge(min(out.flushed, batchSize))
		out.flushed = 0
		if n < batchSize {
			g.pauseReading()
			work = 0
		} else if work >= batchSize {
			g.giveWay()
			work = 0
		}
	}
}

// handleDatagrams handles up to batchSize datagrams. It ignores any that fails authentication or is
// shorter than its answers, because its source address may be a victim's. It returns how many it
// tried to open.
func (g *Gateway) handleDatagrams(out *outbox, datagrams []Datagram) (opened int) {
	requests := make([]request, 0, batchSize)
	busy := g.overload.isBusy()
	for _, d := range datagrams {
		if busy && len(d.Data) < wire.ClaimDatagram {
			continue // a hedged Claim asks only for a second copy
		}
		if busy && len(d.Data) > wire.ClaimDatagram && d.Age > g.Net.Period {
			continue // an Upload has missed its round, and a Poll has been repeated or given up
		}
		opened++
		req, err := g.openRequest(d.Data, peer{ip: d.Peer.Addr().As16(), port: d.Peer.Port(), local: d.Local.As16()})
		if err == nil && req.size >= req.Kind.MinDatagram() && d.Peer.Port() != 0 {
			req.age = d.Age
			requests = append(requests, req)
		}
	}

	g.budget.preload(requests)
	for k := range requests {
		g.handle(out, &requests[k])
	}
	return opened
}

// writeDatagrams sends a batch on the next socket in turn.
func (g *Gateway) writeDatagrams(datagrams []Datagram) {
	socket := g.Sockets[g.nextSocket.Add(1)%uint32(len(g.Sockets))]
	socket.WriteBatch(datagrams)
}
