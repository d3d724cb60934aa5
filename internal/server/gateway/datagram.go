package gateway

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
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

// A Socket reads and writes datagrams in batches. Any of a gateway's sockets can answer what another has read.
type Socket interface {
	// ReadBatch returns how many datagrams it has filled in. If none has arrived, it may
	// wait for one or return zero.
	// It reads into the capacity of each Data. Only one goroutine calls it. After Close
	// it returns net.ErrClosed.
	ReadBatch([]Datagram) (int, error)
	// WriteBatch may drop or reorder datagrams, as the network may. It is safe for concurrent use.
	WriteBatch([]Datagram)
	Close() error
}

// A queueingSocket is a Socket whose queue is the kernel's.
type queueingSocket interface {
	// Dropped is how many datagrams the queue has had no room for.
	Dropped() uint64
	// LimitQueue makes it hold about so many. Zero restores its full length.
	LimitQueue(datagrams int)
	// KeepOnly makes it drop datagrams of any other length. Zero ends that. Only the reader calls it.
	KeepOnly(length int)
}

// A bufferingSocket is a Socket that knows how many bytes it has written which have not left the machine.
type bufferingSocket interface{ Unsent() int }

func (g *Gateway) unsent() (total int) {
	for _, socket := range g.Sockets {
		if s, ok := socket.(bufferingSocket); ok {
			total += s.Unsent()
		}
	}
	return total
}

func (g *Gateway) allSockets() []Socket { return slices.Concat(g.Sockets, g.HelloSockets) }

func dropped(sockets []Socket) (total uint64) {
	for _, socket := range sockets {
		if s, ok := socket.(queueingSocket); ok {
			total += s.Dropped()
		}
	}
	return total
}

// limitQueues makes the sockets hold what so many cores can serve before its clients repeat it. Zero removes the limit.
// In a longer queue every request would wait, and so be repeated four times. What the kernel drops costs nothing.
func (g *Gateway) limitQueues(cores float64) {
	for _, socket := range g.allSockets() {
		if s, ok := socket.(queueingSocket); ok && cores == 0 {
			s.LimitQueue(0)
		} else if ok {
			s.LimitQueue(max(int(cores*float64(tolerableLag(g.Net.Period)/requestCost))/len(g.Sockets), 2*batchSize))
		}
	}
}

// The goroutines that read sockets pause between batches, because waking up costs more than handling
// a request. The wait makes no request late, since each carries its time of arrival. The pause is shorter in a round's
// last tenth, when the most requests arrive and the intake logs are about to be frozen.
const (
	readPause     = 20 * time.Millisecond
	longReadPause = 50 * time.Millisecond
)

// pause is how long a reader waits when it has caught up. An overloaded gateway waits longer, since each pass costs it as much as dozens of requests.
func (g *Gateway) pause(now time.Time) time.Duration {
	round := g.Net.RoundAt(now)
	switch {
	case !now.Before(g.Net.Start(round)):
		return readPause
	case !g.load.overloaded():
		return longReadPause
	case g.isUploadTime(now):
		return 2 * longReadPause
	}
	return 4 * longReadPause
}

// isUploadTime reports whether it is the second half of a round's intake, in which clients upload.
func (g *Gateway) isUploadTime(t time.Time) bool {
	return g.Net.Deadline(g.Net.RoundAt(t)).Sub(t) <= g.Net.Period/2
}

func (g *Gateway) readDatagrams(socket Socket) {
	datagrams := make([]Datagram, batchSize)
	for k := range datagrams {
		datagrams[k].Data = make([]byte, wire.MaxDatagram+1) // one byte more, to detect a datagram that is too long
	}
	in := newInbox(g)
	filter := claimFilter{socket: socket}
	in.forHellos = slices.Contains(g.HelloSockets, socket)

	for g.ctx.Err() == nil {
		n, err := socket.ReadBatch(datagrams)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		began := time.Now()
		if n > 0 {
			g.handleDatagrams(in, datagrams[:n])
		}
		if in.forHellos {
			g.giveWay(began)
		}
		filter.afterBatch(datagrams[:n], g.load.starved())
		if n < batchSize || !g.load.starved() { // taking turns would leave all the time to connections, whose batches cost ten times as much
			in.afterBatch(n == batchSize)
		}
	}
}

// isStale reports whether the client of a KeyQuery will have asked elsewhere, and would ignore the answer.
func (g *Gateway) isStale(query *Datagram) bool { return query.Age > max(g.Net.Period/4, time.Second) }

// manyClaims, in one pass of a starved gateway's reader, show that it owes more outcomes than it can soon send.
const manyClaims = 16

// A claimFilter keeps a starved gateway's queue for claims, while there are many. Such a gateway reads only a sample of
// what is sent, and most of that asks for keys, which it could not use. The kernel drops those for nothing.
type claimFilter struct {
	socket Socket
	claims int // in this pass, which ends when the queue is empty
	on     bool
}

func (f *claimFilter) afterBatch(batch []Datagram, starved bool) {
	s, ok := f.socket.(queueingSocket)
	if !ok || (!starved && !f.on) {
		return
	}
	for k := range batch {
		if len(batch[k].Data) == wire.ShortDatagram {
			f.claims++
		}
	}

	ended := len(batch) < batchSize
	on := starved && (f.claims >= manyClaims || (f.on && !ended))
	if on && !f.on {
		s.KeepOnly(wire.ShortDatagram)
	} else if f.on && !on {
		s.KeepOnly(0)
	}
	f.on = on
	if ended {
		f.claims = 0
	}
}

// waited takes the age of a batch's oldest request.
func (in *inbox) waited(age time.Duration) {
	g := in.gateway
	wasBehind := in.lag >= behindAfter
	in.lag = age - max(in.paused-longReadPause, 0)
	g.load.waited(in.lag, wasBehind, in.forHellos)
}

// afterBatch pauses if the reader has caught up. One that is behind would keep its processor for 10 ms at a time,
// while the work that it has taken on has many short steps, such as those of a call to a worker.
func (in *inbox) afterBatch(more bool) {
	g := in.gateway
	// A starved gateway first sends the outcomes that it owes. Their calls may hang, so it waits for only a period.
	for k := 0; k < 4 && g.load.starved() && g.owing.Load() > 0 && sleep.For(g.ctx, g.Net.Period/4); k++ {
	}

	if !more {
		in.waited(0)
		// It ends at a multiple of the pause, so that all the readers wake together.
		in.paused = g.pause(g.Relay.Now())
		time.Sleep(in.paused - time.Duration(time.Now().UnixNano())%in.paused)
	} else if g.load.behind() {
		runtime.Gosched()
	}
}

// handleDatagrams handles up to batchSize datagrams. It ignores any that fails authentication or is
// shorter than its responses, because its source address may be a victim's.
func (g *Gateway) handleDatagrams(in *inbox, datagrams []Datagram) {
	in.begin()
	starved := g.load.starved()
	uploadsFirst := g.load.overloaded() && !starved && g.isUploadTime(in.now)
	in.linkQueue = g.linkQueue()
	in.waited(datagrams[0].Age)

	for k := range datagrams {
		d := &datagrams[k]
		message := wire.Unpad(d.Data, d.Peer.Addr())
		switch {
		case d.Peer.Port() == 0:
		case len(message) == wire.ShortSize && uploadsFirst && in.lag > tolerableLag(g.Net.Period):
			// Uploads have a deadline, and claims are repeated, so only claims may give way. This also keeps
			// the queue short. A long request always gets its Answer: its client would otherwise turn to TLS.
			// A starved gateway is always this late, and lets hardly anybody upload.
		case len(message) == wire.LongSize && starved && in.lag > g.Net.Period:
			// It has been repeated or given up.
		case message != nil:
			in.add(message, peerOf(d), d.Age, nil)
		case len(d.Data) == wire.KeyQuerySize && in.linkQueue > handshakeQueue:
			// A handshake is turned away at its first step, so that the link carries only those that will end.
		case len(d.Data) == wire.KeyQuerySize && g.isStale(d):
		case len(d.Data) == wire.KeyQuerySize:
			g.answerKeyQuery(in.out, d, in.open)
		case len(d.Data) == wire.HelloSize:
			g.queueHello(d, in.open)
		}
	}

	in.run()
}
