package gateway

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"time"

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
// a request. The wait makes no request late, since each carries its time of arrival. The pause is shorter in a round's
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
		datagrams[k].Data = make([]byte, wire.MaxDatagram+1) // one byte more, to detect a datagram that is too long
	}
	in := newInbox(g)

	for g.ctx.Err() == nil {
		n, err := socket.ReadBatch(datagrams)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if n > 0 {
			g.handleDatagrams(in, datagrams[:n])
		}
		g.afterBatch(n == batchSize)
	}
}

// afterBatch pauses if the reader has caught up. One that is behind would keep its processor for 10 ms at a time,
// while the work that it has taken on has many short steps, such as those of a call to a worker.
func (g *Gateway) afterBatch(more bool) {
	if !more {
		g.pauseReading()
	} else if g.load.behind() {
		runtime.Gosched()
	}
}

// handleDatagrams handles up to batchSize datagrams. It ignores any that fails authentication or is
// shorter than its responses, because its source address may be a victim's.
func (g *Gateway) handleDatagrams(in *inbox, datagrams []Datagram) {
	in.begin()
	overloaded := g.load.overloaded()
	var longest time.Duration // that a long request has waited

	for k := range datagrams {
		d := &datagrams[k]
		message := wire.Unpad(d.Data, d.Peer.Addr())
		if len(message) == wire.LongSize {
			longest = max(longest, d.Age)
		}

		switch {
		case d.Peer.Port() == 0:
		case len(message) == wire.LongSize && overloaded && d.Age > g.Net.Period/2:
			// It has missed its round, or has been repeated at another gateway.
		case message != nil:
			in.add(message, peerOf(d), d.Age, nil)
		case len(d.Data) == wire.KeyQuerySize:
			g.answerKeyQuery(in.out, d, in.open)
		case len(d.Data) == wire.HelloSize:
			g.queueHello(d, in.open)
		}
	}
	g.load.waited(datagrams[0].Age, longest)

	in.run()
	g.datagramPace.charge(in.out.sent)
	in.out.sent = 0
}
