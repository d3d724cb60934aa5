package main

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A request is one question that a line sends to one gateway.
type request struct {
	question
	onion   *onion // nil in a request for keys
	gateway int
	ticket  *ticket // over TLS, nil stands for the ticket of the connection's Welcome
	hedged  bool
	created float64
}

// An attempt is a request that may still be answered. A Hello has no ticket.
type attempt struct {
	*request
	sealing
}

// An answer is one response from a gateway.
type answer struct {
	response
	request *request
	stream  *stream // nil if it came in a datagram

	// The reply to a junk onion does not open, so it has one reading for each request that it may answer.
	readings []string
}

// An endpoint is a client's end of both transports. It records what really goes out and
// comes in. Simulated network faults come before the record of a request, and after
// the record of an answer.
type endpoint struct {
	*crowd
	lossy      bool // it loses, duplicates, delays and replays datagrams
	obeysCut   bool // it cannot reach a gateway that is cut off from its position
	flooding   bool // it takes its addresses from the flood's prefixes
	inbox      chan answer
	handshakes sync.Map // a KeyQuery's nonce: its *handshake
	socket     *socket
	streams    [gateways]*stream

	mu   sync.Mutex
	sent map[byte][]*attempt // by the first byte of their nonces, oldest first
}

func (c *crowd) newEndpoint() *endpoint {
	return &endpoint{crowd: c, inbox: make(chan answer, 24), sent: map[byte][]*attempt{}}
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

// recordRequest calls write, and records the times between which the request left. conn is 0 for a datagram.
func (e *endpoint) recordRequest(r *request, conn int, write func()) {
	before := time.Now().UnixMilli()
	write()
	after := time.Now().UnixMilli()

	if r.onion == nil {
		return
	}
	kind := "claim"
	if r.kind == upload {
		kind = "upload"
	}
	e.rec.add(Event{Time: before, Written: after, Kind: kind, Round: r.round, Conn: conn, Gateway: r.gateway, Onion: r.onion.name, Chain: r.ticket.chain()})
}

// seal returns a request's bytes. Its nonce begins with its round's low byte, unlike a real client's.
// Nothing else could show which request a junk onion's reply answers, since that does not open.
func (e *endpoint) seal(r *request) []byte {
	s := sealing{r.ticket.key, join([]byte{byte(r.round)}, random(11)), r.gateway}
	e.remember(&attempt{r, s})
	return s.request(r.ticket.opaque, r.question)
}

// remember keeps a request for as long as it may be answered.
func (e *endpoint) remember(s *attempt) {
	first := s.nonce[0]
	e.mu.Lock()
	e.sent[first] = append(e.sent[first], s)
	e.mu.Unlock()

	e.later(40, func() {
		e.mu.Lock()
		defer e.mu.Unlock()
		e.sent[first] = slices.DeleteFunc(slices.Clone(e.sent[first]), func(other *attempt) bool { return other == s })
	})
}

// open finds the request that a gateway's message answers, and records the answer. conn is 0 for a datagram.
func (e *endpoint) open(gateway int, message []byte, conn int) (answer, bool) {
	e.mu.Lock()
	candidates := e.sent[message[0]]
	e.mu.Unlock()

	var junk answer
	for _, s := range slices.Backward(candidates) {
		if s.request.gateway != gateway {
			continue
		}
		var replyKey []byte
		if s.onion != nil {
			replyKey = s.onion.keys[0]
		}
		if s.onion != nil && s.onion.junk && len(message) == outcomeSize {
			junk.request = cmp.Or(junk.request, s.request)
			junk.readings = append(junk.readings, short(s.unmask(message)))
		}

		r, err := s.read(message, replyKey)
		if err == nil {
			return e.take(answer{response: r, request: s.request}, conn)
		} else if err != errForged {
			e.rec.wrong(gatewayName(gateway), "%v", err)
			return answer{}, false
		}
	}

	if junk.request != nil {
		junk.response = response{status: replied, isOutcome: true}
		return e.take(junk, conn)
	}
	// On one machine no address is used twice, so it cannot be meant for an earlier socket.
	if e.Loopback || conn != 0 {
		e.rec.wrong(gatewayName(gateway), "%d bytes that answer no request", len(message))
	}
	return answer{}, false
}

func gatewayName(g int) string { return fmt.Sprintf("gateway%d.p1", g) }

// take checks and records an authentic answer.
func (e *endpoint) take(a answer, conn int) (answer, bool) {
	r := a.request
	isHello := r.ticket == nil
	final := a.status <= expired
	switch {
	case isHello != (a.statement != nil), a.isOutcome && r.kind == keys, !a.isOutcome && r.kind == claim:
		e.rec.wrong(gatewayName(r.gateway), "status %d in the wrong kind of response", a.status)
		return a, false
	case a.isOutcome && !final && a.status != renew && conn == 0:
		e.rec.wrong(gatewayName(r.gateway), "status %d in a datagram, which pays for only one Outcome", a.status)
	case isHello:
		e.expectSigned(r.gateway, "a statement", func(d *description) bool { return d.signedStatement(a.statement) })
	case r.onion != nil && !bytes.Equal(a.proof, make([]byte, len(a.proof))):
		e.expectSigned(r.gateway, "a denial's proof", func(d *description) bool { return d.proves(a.response, r.onion.claim(), int(r.created)+1) })
		e.rec.add(Event{Kind: "tally", Path: fmt.Sprint("denials with a proof, status ", a.status)})
	}

	e.recordFigures(a)
	if a.ticket != nil {
		a.ticket.received = e.now()
	}
	if isHello {
		return a, true
	}
	if a.ticket != nil {
		a.ticket.serial = r.ticket.serial
	}
	e.recordAnswer(a, conn)
	return a, true
}

// The record's reasons for a refusal.
const late, early, second, busy, full = 1, 2, 3, 4, 7

func (e *endpoint) recordAnswer(a answer, conn int) {
	r := a.request
	event := Event{Round: r.round, Conn: conn, Gateway: r.gateway, Chain: r.ticket.chain(), Hedged: r.hedged, Asked: e.at(r.created).UnixMilli()}
	reason := map[int]int{isSecond: second, isBusy: busy, isFull: full, otherRound: late}[a.status]
	if a.status == otherRound && a.open < r.round {
		reason = early
	}

	switch {
	case a.status == renew:
		event.Kind = "renew"
		e.rec.add(event)
		return
	case r.onion == nil:
		return
	case a.status == accepted:
		event.Kind = "accepted"
	case reason != 0:
		event.Kind = "refused"
		event.Status = reason
	case a.status <= expired:
		event.Kind = "outcome"
		event.Status = a.status
		event.Hash = short(a.reply)
		event.Readings = a.readings
		if a.status == replied {
			event.Body = openReply(r.onion.keys, a.reply)
		}
	default:
		return
	}
	event.Onion = r.onion.name
	e.rec.add(event)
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
		buffer := make([]byte, 1500)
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

func (e *endpoint) ownSocket() *socket {
	if e.socket == nil {
		e.socket = e.openSocket()
	}
	return e.socket
}

func padded(request []byte, size int) []byte { return join(request, make([]byte, size-len(request))) }

// A handshake is one try by datagram. Only its socket's reader uses it.
type handshake struct {
	gateway, round int
	halves         [2][]byte
}

// shakeHands makes one try. Its Welcome, if any, comes to the inbox.
func (e *endpoint) shakeHands(gateway int) {
	nonce := random(12)
	e.handshakes.Store(string(nonce), &handshake{gateway: gateway, round: int(e.now()) + 2})
	e.later(40, func() { e.handshakes.Delete(string(nonce)) })
	for half := range 2 {
		if !e.chance(0.15) {
			e.write(e.ownSocket(), &request{gateway: gateway}, keyQuery(nonce, half))
		}
	}
}

// receiveHalf sends the Hello once both halves have come.
func (e *endpoint) receiveHalf(s *socket, gateway int, half []byte) {
	found, _ := e.handshakes.Load(string(half[:12]))
	h, _ := found.(*handshake)
	if h == nil || h.gateway != gateway || half[12] > 1 || h.halves[half[12]] != nil {
		e.rec.wrong(gatewayName(gateway), "a KeyHalf that answers no query")
		return
	}
	h.halves[half[12]] = bytes.Clone(half)
	if h.halves[0] == nil || h.halves[1] == nil || h.halves[0][13] != h.halves[1][13] {
		return
	}

	statement, key, err := handshakeKey(h.halves)
	if err != nil {
		e.rec.wrong(gatewayName(gateway), "%v", err)
	} else if e.expectSigned(gateway, "a handshake key", func(d *description) bool { return d.signedStatement(statement) }) {
		message, sealing := hello(e.known.Load().id(), statement, key, half[14:30], gateway, h.round)
		r := &request{question: keysOf(h.round), gateway: gateway}
		e.remember(&attempt{r, sealing})
		e.write(s, r, message)
	}
}

func (e *endpoint) sendDatagram(r *request) {
	s := e.ownSocket()
	datagram := padded(e.seal(r), r.datagramSize())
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

	e.recordRequest(r, 0, func() {
		_, _ = s.WriteToUDP(datagram, e.addresses[r.gateway]) // a failure is one more lost datagram
	})
}

func (e *endpoint) receiveDatagram(s *socket, from *net.UDPAddr, datagram []byte) {
	gateway := slices.IndexFunc(e.addresses, func(a *net.UDPAddr) bool { return a.IP.Equal(from.IP) && a.Port == from.Port })
	if gateway < 0 || len(datagram) == 0 {
		e.rec.wrong("gateway", "%d bytes from %v: that is none, or an address that no NAT would let through", len(datagram), from)
		return
	}

	s.mu.Lock()
	s.received[gateway] += len(datagram) + headerSize
	if ratio := float64(s.received[gateway]) / float64(s.sent[gateway]); ratio > s.worst[gateway] && (e.Loopback || s.sent[gateway] > 0) {
		s.worst[gateway] = ratio
		e.rec.add(Event{Kind: "bytes", Round: int(e.now()), Gateway: gateway, N: s.received[gateway], Sent: s.sent[gateway]})
	}
	s.mu.Unlock()

	if len(datagram) == keyHalfSize {
		e.receiveHalf(s, gateway, datagram)
		return
	}
	a, ok := e.open(gateway, datagram, 0)
	switch {
	case !ok || s.abandoned.Load() || e.blocked(gateway) || e.chance(0.15):
	case e.chance(0.2):
		e.later(0.15*rand.Float64(), func() { e.deliver(a) })
	default:
		e.deliver(a)
	}
}

// A stream is a TLS connection, which may still be in its handshake.
type stream struct {
	queue    chan *request
	broken   atomic.Bool
	closing  atomic.Bool // the client has hung up, to which a gateway responds with a reset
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
	defer s.closing.Store(true)
	welcomed := e.greet(s, cn)
	if welcomed == nil {
		return
	}
	go e.readStream(s, cn)

	// The reader notices a broken connection, so errors are ignored here.
	for r := range s.queue {
		if e.blocked(gateway) {
			return
		}
		r.ticket = cmp.Or(r.ticket, welcomed)
		b := e.seal(r)
		_ = cn.SetWriteDeadline(time.Now().Add(e.Period))
		e.recordRequest(r, cn.id, func() { _, _ = cn.Write(framed(b)) })
	}
}

// greet returns the ticket that starts a connection, or nil if none comes.
func (e *endpoint) greet(s *stream, cn *conn) *ticket {
	r := &request{question: keysOf(int(e.now()) + 2), gateway: cn.gateway}
	_ = cn.SetDeadline(time.Now().Add(e.Period))
	_, _ = cn.Write(framed(u32(r.round)))
	b, err := e.read(cn)
	if err != nil {
		return nil
	}
	_ = cn.SetDeadline(time.Time{})

	var welcome response
	if len(b) == plainWelcomeSize {
		welcome, err = parseWelcome(b)
	}
	if welcome.statement == nil {
		e.rec.wrong(gatewayName(cn.gateway), "a Greeting got %d bytes: %v", len(b), err)
		return nil
	}
	a, _ := e.take(answer{response: welcome, request: r, stream: s}, cn.id)
	e.deliver(a)
	return a.ticket
}

func (e *endpoint) readStream(s *stream, cn *conn) {
	defer s.broken.Store(true)
	for {
		b, err := e.read(cn)
		if err != nil {
			if !s.closing.Load() && !e.over() {
				e.rec.add(Event{Kind: "dismissed", Conn: cn.id, Gateway: cn.gateway, Path: err.Error()})
			}
			return
		}
		if a, ok := e.open(cn.gateway, b, cn.id); ok && !e.blocked(cn.gateway) {
			a.stream = s
			e.deliver(a)
		}
	}
}
