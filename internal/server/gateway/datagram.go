package gateway

import (
	"errors"
	"math"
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
}

// A steeredSocket is a Socket that may get only claims, so that other requests cannot displace those.
type steeredSocket interface{ OnlyClaims() bool }

func splitSockets(all []Socket) (others, forClaims []Socket) {
	for _, socket := range all {
		if s, ok := socket.(steeredSocket); ok && s.OnlyClaims() {
			forClaims = append(forClaims, socket)
		} else {
			others = append(others, socket)
		}
	}
	return others, forClaims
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

func (g *Gateway) allSockets() []Socket {
	return slices.Concat(g.Sockets, g.forClaims, g.HelloSockets)
}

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
// Claims have no deadline and are seldom repeated, so they keep their whole queues, unless reading those would take all the time.
func (g *Gateway) limitQueues(cores float64) {
	for _, socket := range g.allSockets() {
		whole := cores == 0 || (slices.Contains(g.forClaims, socket) && !g.load.starved())
		if s, ok := socket.(queueingSocket); ok && whole {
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
	forClaims := slices.Contains(g.forClaims, socket)
	var claims claimReader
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
		if forClaims {
			claims.afterBatch(g, n, in.lag)
		} else {
			g.awaitClaims()
		}
		if n < batchSize || !g.load.starved() { // taking turns would leave all the time to connections, whose batches cost ten times as much
			in.afterBatch(n == batchSize)
		}
	}
}

// manyClaims, in one pass of a starved gateway's reader, show that it owes more outcomes than it can soon send.
const manyClaims = 16

// A claimReader tells the other readers while claims are queueing.
type claimReader struct {
	read   int // in this pass, which ends when the queue is empty
	behind bool
}

func (r *claimReader) afterBatch(g *Gateway, n int, lag time.Duration) {
	r.read += n
	behind := (n == batchSize && lag >= behindAfter) || (g.load.starved() && r.read >= manyClaims)
	if behind && !r.behind {
		g.claims.unread.Add(1)
	} else if r.behind && !behind {
		g.claims.unread.Add(-1)
	}
	if r.behind = behind; behind {
		g.claims.unreadAt.Store(time.Now().UnixNano())
	}
	if n < batchSize {
		r.read = 0
	}
}

// claimsQueue reports whether a reader of claims is behind. Only its next batch can say that it has caught up, and
// none may come, so its word lapses.
func (g *Gateway) claimsQueue() bool {
	return g.claims.unread.Load() > 0 && time.Since(time.Unix(0, g.claims.unreadAt.Load())) < 2*g.Net.Period
}

// awaitClaims holds up another reader for up to a period while claims are queueing, unless uploads are due and can
// be served. Its requests would only bring more uploads to leave out, and what the kernel drops meanwhile costs nothing.
func (g *Gateway) awaitClaims() {
	for began := time.Now(); g.claimsQueue() && time.Since(began) < g.Net.Period; {
		pause := 4 * longReadPause
		if g.load.starved() {
			pause = g.Net.Period / 2
		} else if !g.load.overloaded() || g.isUploadTime(g.Relay.Now()) {
			return
		}
		if !sleep.UntilTick(g.ctx, pause) {
			return
		}
	}
}

// isStale reports whether the client of a KeyQuery will have asked elsewhere, and would ignore the answer.
func (g *Gateway) isStale(query *Datagram) bool { return query.Age > max(g.Net.Period/4, time.Second) }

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

// patience is the longest wait after which a long request is still answered. A starved gateway is always late, and
// its clients must hear the share. One that is only overloaded gets to the uploads that are behind the stale requests.
func (g *Gateway) patience() time.Duration {
	switch {
	case g.load.starved():
		return g.Net.Period
	case g.load.overloaded():
		return max(g.Net.Period/4, time.Second)
	}
	return math.MaxInt64
}

// handleDatagrams handles up to batchSize datagrams. It ignores any that fails authentication or is
// shorter than its responses, because its source address may be a victim's.
func (g *Gateway) handleDatagrams(in *inbox, datagrams []Datagram) {
	in.begin()
	patience := g.patience()
	in.linkQueue = g.linkQueue()
	in.waited(datagrams[0].Age)

	for k := range datagrams {
		d := &datagrams[k]
		message := wire.Unpad(d.Data, d.Peer.Addr())
		switch {
		case d.Peer.Port() == 0:
		case len(message) == wire.LongSize && in.lag > patience:
			// It has been repeated or given up.
		case message != nil:
			in.add(message, peerOf(d), d.Age, nil, wire.Yields(d.Data))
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
