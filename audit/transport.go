package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// A request is one frame that a line sends to one gateway.
type request struct {
	frame
	onion   *onion // nil in a Poll
	gateway int
	ticket  *ticket // over TLS, nil stands for the ticket of the connection's greeting
	hedged  bool    // a Claim that is too short to be answered with Waiting
	created float64
}

// An answer is one frame from a gateway.
type answer struct {
	frame
	gateway int
	request *request // nil in a greeting
	onion   *onion   // the onion that the frame is about, if any
	ticket  *ticket  // what a Ticket frame holds
	stream  *stream  // nil if it came in a datagram
}

// An endpoint is a client's end of both transports. It records what really goes out and
// comes in. Simulated network faults come before the record of a request, and after
// the record of an answer.
type endpoint struct {
	*crowd
	lossy    bool // it loses, duplicates, delays and replays datagrams
	obeysCut bool // it cannot reach a gateway that is cut off from its position
	flooding bool // it takes its addresses from the flood's prefixes
	inbox    chan answer
	requests sync.Map // a request's id: its *request
	socket   *socket
	streams  [gateways]*stream
}

func (c *crowd) newEndpoint() *endpoint {
	return &endpoint{crowd: c, inbox: make(chan answer, 24)}
}

func (e *endpoint) close() {
	e.changeAddress()
	for g := range e.streams {
		e.hangUp(g)
	}
}

// deliver passes an answer to the line, or drops it if the line has stopped reading.
func (e *endpoint) deliver(a answer) {
	select {
	case e.inbox <- a:
	default:
	}
}

func (e *endpoint) blocked(gateway int) bool { return e.obeysCut && e.isCut(gateway) }
func (e *endpoint) chance(p float64) bool    { return e.lossy && rand.Float64() < p }

func (e *endpoint) later(periods float64, f func()) {
	time.AfterFunc(time.Duration(periods*float64(e.Period)), f)
}

// recordRequest is called just before a write. conn is 0 for a datagram.
func (e *endpoint) recordRequest(r *request, conn int) {
	if r.onion == nil {
		return
	}
	kind := "claim"
	if r.kind == upload {
		kind = "upload"
	}
	e.rec.add(Event{Kind: kind, Round: r.round, Conn: conn, Gateway: r.gateway, Onion: r.onion.name, Chain: r.ticket.chain})
}

// seal returns a request's bytes, and remembers the request for as long as it may be answered.
func (e *endpoint) seal(r *request, size int) []byte {
	b := r.ticket.sealRequest(r.gateway, r.frame, size)
	id := string(b[ticketSize:][:idSize])
	e.requests.Store(id, r)
	e.later(40, func() { e.requests.Delete(id) })
	return b
}

// requestOf returns the request that a response names, or nil.
func (e *endpoint) requestOf(response []byte) *request {
	found, _ := e.requests.Load(string(response[:min(idSize, len(response))]))
	r, _ := found.(*request)
	return r
}

// open records the frames of a response to r, and returns them. conn is 0 for a datagram.
func (e *endpoint) open(r *request, response []byte, conn int) (answers []answer) {
	name := fmt.Sprintf("gateway%d.p1", r.gateway)
	frames, err := r.ticket.openResponse(r.gateway, response)
	if err != nil {
		e.rec.wrong(name, "a bad response: %v", err)
		return nil
	}

	for _, f := range frames {
		if f.kind == waiting && r.hedged {
			e.rec.wrong(name, "Waiting in answer to a hedged Claim")
		}

		a := answer{frame: f, gateway: r.gateway, request: r, onion: e.recordAnswer(f, r, conn)}
		if f.kind == newTicket {
			a.ticket = parseTicket(f, r.ticket.chain, e.now())
		}
		answers = append(answers, a)
	}
	return answers
}

// recordAnswer records a frame that answers r, and returns the onion that it is about.
func (e *endpoint) recordAnswer(f frame, r *request, conn int) *onion {
	event := Event{Round: f.round, Conn: conn, Gateway: r.gateway, Status: int(f.fields[0]), Chain: r.ticket.chain, Hedged: r.hedged}
	var o *onion
	if r.onion != nil && r.round == f.round {
		o = r.onion
		event.Onion = o.name
		event.Asked = e.at(r.created).UnixMilli()
	}

	switch f.kind {
	case accepted:
		event.Kind = "accepted"
		event.Status = 0
	case refused:
		event.Kind = "refused"
		if event.Status == renew {
			event.Kind = "renew"
			event.Asked = e.at(r.ticket.received).UnixMilli()
		}
	case outcome:
		event.Kind = "outcome"
		event.Hash = short(f.fields[1:])
		if o != nil && event.Status == replied {
			event.Body = openReply(o.keys, f.fields[1:])
		}
	default:
		return o
	}
	e.rec.add(event)
	return o
}

// A socket is one UDP address of a client.
type socket struct {
	*net.UDPConn
	abandoned atomic.Bool // it still records what arrives, but the line no longer hears it

	mu             sync.Mutex
	sent, received [gateways]int     // bytes, with headers
	worst          [gateways]float64 // the highest ratio of received to sent
}

func (e *endpoint) openSocket() *socket {
	s := &socket{UDPConn: must(net.ListenUDP("udp4", &net.UDPAddr{IP: e.newAddress(e.flooding)}))}
	go func() {
		buffer := make([]byte, maxResponse+1)
		for {
			n, from, err := s.ReadFromUDP(buffer)
			if err != nil {
				return
			}
			e.receiveDatagram(s, from, buffer[:n])
		}
	}()
	return s
}

func (e *endpoint) abandon(s *socket) {
	s.abandoned.Store(true)
	e.later(2, func() { s.Close() })
}

// changeAddress makes the next datagram leave from a new address.
func (e *endpoint) changeAddress() {
	if e.socket != nil {
		e.abandon(e.socket)
		e.socket = nil
	}
}

func (e *endpoint) sendDatagram(r *request) {
	if e.socket == nil {
		e.socket = e.openSocket()
	}
	s := e.socket
	size := datagramSizes[r.kind]
	if r.hedged {
		size = hedgeSize
	}
	datagram := e.seal(r, size)
	write := func() { e.write(s, r, datagram) }

	switch {
	case e.chance(0.15): // lost
	case e.chance(0.2):
		e.later(0.15*rand.Float64(), write)
	default:
		write()
	}
	if e.chance(0.1) {
		e.later(0.05*rand.Float64(), write)
	}

	// An attacker replays some uploads after the deadline, half of them from its own address.
	if r.kind == upload && e.chance(0.15) {
		u := rand.Float64()
		e.later(float64(r.round)-e.now()+1.5*u*u*u, func() {
			from := s
			if rand.IntN(2) == 0 {
				from = e.openSocket()
				e.abandon(from)
			}
			e.write(from, r, datagram)
		})
	}
}

func (e *endpoint) write(s *socket, r *request, datagram []byte) {
	if e.blocked(r.gateway) {
		return
	}

	s.mu.Lock()
	s.sent[r.gateway] += len(datagram) + headerSize
	s.mu.Unlock()

	e.recordRequest(r, 0)
	_, _ = s.WriteToUDP(datagram, e.addresses[r.gateway]) // a failure is one more lost datagram
}

func (e *endpoint) receiveDatagram(s *socket, from *net.UDPAddr, datagram []byte) {
	r := e.requestOf(datagram)
	if r == nil {
		// On one machine no address is used twice, so it cannot be meant for an earlier socket.
		if e.Loopback {
			e.rec.wrong("gateway", "a datagram that answers no request")
		}
		return
	}

	if want := e.addresses[r.gateway]; !from.IP.Equal(want.IP) || from.Port != want.Port {
		e.rec.wrong("gateway", "%v answered a datagram to %v, which no NAT would let through", from, want)
	}

	s.mu.Lock()
	s.received[r.gateway] += len(datagram) + headerSize
	if ratio := float64(s.received[r.gateway]) / float64(s.sent[r.gateway]); ratio > s.worst[r.gateway] {
		s.worst[r.gateway] = ratio
		e.rec.add(Event{Kind: "bytes", Round: r.round, Gateway: r.gateway, N: s.received[r.gateway], Sent: s.sent[r.gateway]})
	}
	s.mu.Unlock()

	answers := e.open(r, datagram, 0)
	deliver := func() {
		for _, a := range answers {
			e.deliver(a)
		}
	}
	switch {
	case s.abandoned.Load() || e.blocked(r.gateway) || e.chance(0.15):
	case e.chance(0.2):
		e.later(0.15*rand.Float64(), deliver)
	default:
		deliver()
	}
}

// A stream is a TLS connection, which may still be in its handshake.
type stream struct {
	queue    chan *request
	broken   atomic.Bool
	lastUsed float64
}

// openStream connects to a gateway, unless there is a connection already.
func (e *endpoint) openStream(gateway int) *stream {
	s := e.streams[gateway]
	if s == nil || s.broken.Load() {
		e.hangUp(gateway)
		s = &stream{queue: make(chan *request, 16)}
		e.streams[gateway] = s
		go e.writeStream(s, gateway)
	}
	s.lastUsed = e.now()
	return s
}

func (e *endpoint) sendTLS(r *request) {
	s := e.openStream(r.gateway)
	select {
	case s.queue <- r:
	default: // the line will ask again
	}
}

// hangUp closes a connection once its queued requests are written.
func (e *endpoint) hangUp(gateway int) {
	if s := e.streams[gateway]; s != nil {
		close(s.queue)
		e.streams[gateway] = nil
	}
}

func (e *endpoint) writeStream(s *stream, gateway int) {
	defer s.broken.Store(true)
	if e.blocked(gateway) {
		return
	}
	cn := e.connect(gateway, e.newAddress(e.flooding))
	if cn == nil {
		return
	}
	defer cn.Close()
	greeting := e.readGreeting(s, cn)
	if greeting == nil {
		return
	}
	go e.readStream(s, cn)

	// The reader notices a broken connection, so errors are ignored here.
	for r := range s.queue {
		if e.blocked(gateway) {
			return
		}
		r.ticket = cmp.Or(r.ticket, greeting)
		b := e.seal(r, 0)
		e.recordRequest(r, cn.id)
		_ = cn.SetWriteDeadline(time.Now().Add(e.Period))
		_, _ = cn.Write(frame{kind: sealed, fields: b}.bytes())
	}
}

// readGreeting returns the ticket that starts a connection, or nil if none comes.
func (e *endpoint) readGreeting(s *stream, cn *conn) *ticket {
	_ = cn.SetReadDeadline(time.Now().Add(e.Period))
	f, err := e.read(cn)
	if err != nil {
		return nil
	}
	if f.kind != newTicket {
		e.rec.wrong("gateway", "a greeting that starts with type %d", f.kind)
		return nil
	}
	_ = cn.SetReadDeadline(time.Time{})

	t := parseTicket(f, cn.id, e.now())
	e.deliver(answer{frame: f, gateway: cn.gateway, ticket: t, stream: s})
	return t
}

func (e *endpoint) readStream(s *stream, cn *conn) {
	defer s.broken.Store(true)
	for {
		f, err := e.read(cn)
		if err != nil {
			return
		}

		var answers []answer
		switch {
		case f.kind == announce:
			answers = []answer{{frame: f, gateway: cn.gateway}}
		case f.kind == refused && f.round == 0:
			e.rec.add(Event{Kind: "dismissed", Conn: cn.id, Gateway: cn.gateway, Status: int(f.fields[0])})
		case f.kind != sealed:
			e.rec.wrong("gateway", "a frame of type %d that is not sealed", f.kind)
		case e.requestOf(f.fields) == nil:
			e.rec.wrong("gateway", "a response over TLS that answers no request")
		default:
			answers = e.open(e.requestOf(f.fields), f.fields, cn.id)
		}

		for _, a := range answers {
			a.stream = s
			if !e.blocked(cn.gateway) {
				e.deliver(a)
			}
		}
	}
}
