package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A request is one frame that a line sends to one gateway.
type request struct {
	frame
	onion   *onion // nil in a Poll
	gateway int
	atHome  bool    // the line has its place at this gateway, or has no place
	ticket  *ticket // nil on a line's first connection
	created float64
}

// An answer is one frame from a gateway.
type answer struct {
	frame
	gateway  int
	onion    *onion  // the onion that the frame is about, if any
	socket   *socket // where it arrived, or nil on TLS
	admitted int     // for a Ticket: the last round whose Accepted it descends from
}

// An endpoint is a client's end of both transports. It records what really goes out and
// comes in. Simulated network faults come before the record of a request, and after
// the record of an answer.
type endpoint struct {
	*crowd
	lossy    bool // it loses, duplicates, delays and replays datagrams
	obeysCut bool // it cannot reach a gateway that is cut off from its position
	inbox    chan answer
	requests sync.Map // a datagram's id: its *request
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
	event := Event{Kind: kind, Round: r.round, Conn: conn, Gateway: r.gateway, Onion: r.onion.name, AtHome: r.atHome}
	if r.ticket != nil && r.ticket.home == r.gateway {
		event.N = r.ticket.admitted
	}
	e.rec.add(event)
}

// recordAnswer records a frame that answers r, and returns the onion that it is about.
// r is nil if nothing was asked.
func (e *endpoint) recordAnswer(f frame, r *request, gateway, conn int) *onion {
	event := Event{Round: f.round, Conn: conn, Gateway: gateway, Status: int(f.fields[0])}
	var o *onion
	if r != nil && r.onion != nil && r.round == f.round {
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
		if event.Status == renew && conn == 0 {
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
	proved         [gateways]bool // it has shown this gateway a ticket that was sent to it
	sent, received [gateways]int  // bytes, with headers
}

func (e *endpoint) openSocket() *socket {
	s := &socket{UDPConn: must(net.ListenUDP("udp4", &net.UDPAddr{IP: e.newAddress()}))}
	go func() {
		buffer := make([]byte, maxResponse+1)
		for {
			n, err := s.Read(buffer)
			if err != nil {
				return
			}
			e.receiveDatagram(s, buffer[:n])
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
	datagram := r.ticket.sealRequest(r.gateway, r.frame)
	id := string(datagram[ticketSize:][:idSize])
	e.requests.Store(id, r)
	e.later(32, func() { e.requests.Delete(id) })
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
	s.proved[r.gateway] = s.proved[r.gateway] || r.ticket.socket == s
	s.mu.Unlock()

	e.recordRequest(r, 0)
	_, _ = s.WriteToUDP(datagram, e.addresses[r.gateway]) // a failure is one more lost datagram
}

func (e *endpoint) receiveDatagram(s *socket, datagram []byte) {
	found, ok := e.requests.Load(string(datagram[:min(idSize, len(datagram))]))
	if !ok {
		// On one machine no address is used twice, so it cannot be meant for an earlier socket.
		if e.Loopback {
			e.rec.wrong("gateway", "a datagram that answers no request")
		}
		return
	}
	r := found.(*request)
	name := fmt.Sprintf("gateway%d.p1", r.gateway)

	s.mu.Lock()
	s.received[r.gateway] += len(datagram) + headerSize
	if !s.proved[r.gateway] {
		e.rec.add(Event{Kind: "unproved", Round: r.round, Gateway: r.gateway, N: s.received[r.gateway], Sent: s.sent[r.gateway]})
	}
	s.mu.Unlock()

	frames, err := r.ticket.openResponse(r.gateway, datagram)
	if err != nil {
		e.rec.wrong(name, "a bad datagram: %v", err)
		return
	}
	var answers []answer
	admitted := r.ticket.admitted
	for rest := bytes.NewReader(frames); rest.Len() > 0; {
		f, err := readFrame(rest)
		if err != nil || f.kind == leaf || f.kind == edition {
			e.rec.wrong(name, "a bad frame of type %d in a datagram: %v", f.kind, err)
			return
		}
		if f.kind == accepted {
			admitted = f.round
		}
		answers = append(answers, answer{f, r.gateway, e.recordAnswer(f, r, r.gateway, 0), s, admitted})
	}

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

	mu    sync.Mutex
	asked []*request // the uploads and claims that were written
}

func (e *endpoint) sendTLS(r *request) {
	s := e.streams[r.gateway]
	if s == nil || s.broken.Load() {
		e.hangUp(r.gateway)
		s = &stream{queue: make(chan *request, 16)}
		e.streams[r.gateway] = s
		go e.writeStream(s, r.gateway, r.ticket)
	}
	s.lastUsed = e.now()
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

func (e *endpoint) writeStream(s *stream, gateway int, t *ticket) {
	defer s.broken.Store(true)
	if e.blocked(gateway) {
		return
	}
	cn := e.connect(gateway)
	if cn == nil {
		return
	}
	defer cn.Close()
	go e.readStream(s, cn, t)

	// The reader notices a broken connection, so errors are ignored here.
	if t != nil {
		_, _ = cn.Write(t.frame.bytes())
	}
	for r := range s.queue {
		if e.blocked(gateway) {
			return
		}
		if r.onion != nil {
			s.mu.Lock()
			s.asked = append(s.asked, r)
			s.mu.Unlock()
		}
		e.recordRequest(r, cn.id)
		_ = cn.SetWriteDeadline(time.Now().Add(e.Period))
		_, _ = cn.Write(r.bytes())
	}
}

func (e *endpoint) readStream(s *stream, cn *conn, shown *ticket) {
	defer s.broken.Store(true)
	admitted := 0
	if shown != nil {
		admitted = shown.admitted
	}
	for {
		f, err := e.read(cn)
		if err != nil {
			return
		}
		if f.kind == accepted {
			admitted = f.round
		}
		o := e.recordAnswer(f, s.requestFor(f), cn.gateway, cn.id)
		if !e.blocked(cn.gateway) {
			e.deliver(answer{f, cn.gateway, o, nil, admitted})
		}
	}
}

// requestFor finds the request that a frame answers. It is the first of that round,
// except that a refusal is about a second onion if one was sent: the line sends one
// only after the first was accepted.
func (s *stream) requestFor(f frame) *request {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := -1
	if f.kind == refused {
		i = slices.IndexFunc(s.asked, func(r *request) bool { return r.round == f.round && r.onion.extra })
	}
	if i < 0 {
		i = slices.IndexFunc(s.asked, func(r *request) bool { return r.round == f.round })
	}
	if i < 0 {
		return nil
	}
	return s.asked[i]
}
