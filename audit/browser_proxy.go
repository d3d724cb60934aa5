package main

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// A proxy is one browser profile's only way out. It serves the site, and reaches only the nodes' WebSockets.
// It opens the connections to gateways with their own keys, and records the uploads and their answers.
type proxy struct {
	*crowd
	net.Listener
	who        string
	ticketKeys sync.Map // a ticket's opaque part: its key
}

func (c *crowd) newProxy(who string) *proxy {
	p := &proxy{crowd: c, Listener: must(net.Listen("tcp", "127.0.0.1:0")), who: who}
	go func() { _ = http.Serve(p.Listener, p) }() // until the process ends
	return p
}

func (p *proxy) site() string { return "http://" + p.Addr().String() }

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	i := slices.IndexFunc(p.Nodes, func(n Node) bool { return r.Host != "" && n.WebSocket == r.Host })
	switch {
	case r.Method == http.MethodGet && r.Host == p.Addr().String():
		http.FileServer(http.Dir(filepath.Join(*dir, "www"))).ServeHTTP(w, r)
		return
	case r.Method != http.MethodConnect || i < 0:
		w.WriteHeader(http.StatusForbidden)
		return
	}

	node, err := (&net.Dialer{Timeout: p.Period, LocalAddr: &net.TCPAddr{IP: p.newAddress(false)}}).Dial("tcp", r.Host)
	if err != nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	defer node.Close()
	browser, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer browser.Close()

	_, _ = io.WriteString(browser, "HTTP/1.1 200 OK\r\n\r\n") // a failure shows at the next read
	if p.Nodes[i].Role == "gateway" {
		p.open(browser, node, p.Nodes[i])
	} else {
		pipe(browser, node)
	}
}

// pipe copies both ways, until either side ends.
func pipe(a, b net.Conn) {
	go func() {
		_, _ = io.Copy(a, b)
		a.Close()
	}()
	_, _ = io.Copy(b, a)
}

// A peeked connection reads through a buffer.
type peeked struct {
	net.Conn
	r *bufio.Reader
}

func (c peeked) Read(b []byte) (int, error) { return c.r.Read(b) }

// open undoes the outer TLS, the WebSocket and the inner TLS. Requests for files pass unread.
func (p *proxy) open(browser, node net.Conn, gateway Node) {
	upStream, err := openWebSocket(node, gateway.WebSocket, p.webRoots)
	if err != nil {
		return
	}
	downStream, err := acceptWebSocket(browser)
	if err != nil {
		return
	}
	content := peeked{downStream, bufio.NewReader(downStream)}
	const handshakeRecord = 22
	if first, err := content.r.Peek(1); err != nil || first[0] != handshakeRecord {
		pipe(content, upStream)
		return
	}

	var up *tls.Conn
	own := must(tls.LoadX509KeyPair(filepath.Join(gateway.folder(), "cert.pem"), filepath.Join(gateway.folder(), "key.pem")))
	down := tls.Server(content, &tls.Config{GetConfigForClient: func(h *tls.ClientHelloInfo) (*tls.Config, error) {
		up = tls.Client(upStream, &tls.Config{ServerName: h.ServerName, RootCAs: p.roots, NextProtos: h.SupportedProtos})
		return &tls.Config{Certificates: []tls.Certificate{own}, NextProtos: h.SupportedProtos, SessionTicketsDisabled: true}, up.Handshake()
	}})
	if down.Handshake() != nil {
		return
	}
	if down.ConnectionState().NegotiatedProtocol != "deaddrop/7" {
		pipe(down, up)
		return
	}

	o := &overhearing{proxy: p, gateway: gateway.Machine}
	go func() {
		o.relay(down, up, o.answer)
		browser.Close()
	}()
	o.relay(up, down, o.request)
}

// An overhearing follows one connection to a gateway.
type overhearing struct {
	*proxy
	gateway int

	mu    sync.Mutex
	asked []overheard
}

type overheard struct {
	question
	sealing
}

// relay passes messages on, once it has noted them. A gateway that is cut off gets and sends none meanwhile.
func (o *overhearing) relay(to io.Writer, from io.Reader, note func([]byte)) {
	for prefix := make([]byte, 2); ; {
		if _, err := io.ReadFull(from, prefix); err != nil {
			return
		}
		message := make([]byte, number(prefix))
		if _, err := io.ReadFull(from, message); err != nil {
			return
		}
		for o.isCut(o.gateway) {
			time.Sleep(20 * time.Millisecond)
		}

		o.mu.Lock()
		note(message)
		o.mu.Unlock()
		if _, err := to.Write(framed(message)); err != nil {
			return
		}
	}
}

// onion names the onion of an upload or a claim.
func (q question) onion() string {
	if q.kind == upload {
		return short(sum(q.body, u16(q.shard))[:16])
	}
	return short(q.body[:16])
}

func (o *overhearing) request(message []byte) {
	const greetingSize = 4
	if len(message) == greetingSize {
		return
	}
	q, s, err := openRequest(message, o.gateway, func(opaque []byte) []byte {
		key, _ := o.ticketKeys.Load(string(opaque))
		b, _ := key.([]byte)
		return b
	})
	if err != nil {
		o.rec.wrong(o.who, "a request of %d bytes: %v", len(message), err)
		return
	}

	o.asked = append(o.asked, overheard{q, s})
	if q.kind == upload {
		o.rec.add(Event{Kind: "browser upload", Who: o.who, Round: q.round, Gateway: o.gateway, Onion: q.onion()})
	}
}

func (o *overhearing) answer(message []byte) {
	if len(message) == plainWelcomeSize {
		if welcome, err := parseWelcome(message); err == nil {
			o.ticketKeys.Store(string(welcome.ticket.opaque), welcome.ticket.key)
		}
		return
	}

	var candidates []overheard
	for _, a := range o.asked {
		r, err := a.read(message, nil)
		if err == nil {
			o.record(a.question, r)
			return
		}
		if a.kind != keys && len(message) == outcomeSize && a.nonce[0] == message[0] {
			candidates = append(candidates, a)
		}
	}

	// Only the browser can open a reply, and one byte says which request it answers.
	switch {
	case len(candidates) == 0:
		o.rec.wrong(gatewayName(o.gateway), "%d bytes that answer no request of %s", len(message), o.who)
	case !slices.ContainsFunc(candidates, func(a overheard) bool { return a.round != candidates[0].round }):
		o.record(candidates[0].question, response{status: replied})
	}
}

func (o *overhearing) record(q question, r response) {
	if r.ticket != nil {
		o.ticketKeys.Store(string(r.ticket.opaque), r.ticket.key)
	}
	if q.kind != keys {
		o.rec.add(Event{Kind: "browser answer", Who: o.who, Round: q.round, Gateway: o.gateway, Onion: q.onion(), Status: r.status})
	}
}
