package sim

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"net/textproto"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

var errReset = errors.New("connection reset")

// open reports whether the link is passing bytes now.
func (w *world) open(from, to netconf.ID) bool {
	for _, id := range []netconf.ID{from, to} {
		if n := w.nodes[id]; n != nil && n.paused > 0 && n.process != nil {
			return false
		}
	}
	return !w.cutOff(from, to)
}

func (w *world) cutOff(from, to netconf.ID) bool {
	for c := range w.cuts {
		if c.blocks(from, to) {
			return true
		}
	}
	return false
}

// travel takes bytes over a link. As in TCP, a cut delays them and loses none.
func (w *world) travel(ctx context.Context, from, to netconf.ID) error {
	var delay time.Duration
	err := w.await(ctx, func() bool {
		if delay = w.upTo(2 * time.Millisecond); from.Position != to.Position {
			delay += 40 * time.Millisecond
		}
		return w.open(from, to)
	})
	if err == nil {
		time.Sleep(delay) // it is short, and this costs far less than a sleep that can be cancelled
	}
	return ctx.Err()
}

// RoundTrip makes a process an http.RoundTripper. A request that has a body is
// delivered even if its caller has given up or died meanwhile, as one that
// waited in a socket would be.
func (p *process) RoundTrip(req *http.Request) (*http.Response, error) {
	w := p.w
	var to netconf.ID
	route := routeOf(req.URL.Path)
	w.do(func() {
		to = w.hosts[req.Host]
		w.count(route, traffic{calls: 1, bytes: int(req.ContentLength)})
	})
	if err := w.await(req.Context(), func() bool { return p.paused == 0 }); err != nil || p.ctx.Err() != nil {
		return nil, errReset
	}
	if _, listed := p.net.Node(to); !listed {
		return nil, errReset // it has no address for that node
	}
	sending := req.Context()
	if req.ContentLength > 0 {
		sending = w.ctx
	}
	answered := make(chan *response, 1)
	w.running.Go(func() {
		var r *response
		if p.chargeRequest(req, to) == nil && w.travel(sending, p.id, to) == nil {
			r = w.serve(req, p.id, to)
		}
		if p.chargeAnswer(req, to, r) != nil {
			return
		}
		passes := false
		w.do(func() { passes = w.pingsPass && req.URL.Path == rpc.PingPath })
		if passes || w.travel(req.Context(), to, p.id) == nil {
			answered <- r
		}
	})
	select {
	case r := <-answered:
		if r == nil || (to.Role == netconf.Replica && p.missesReplicas.Load()) {
			return nil, errReset
		}
		w.do(func() { w.count(route, traffic{bytes: r.Len()}) })
		return &http.Response{StatusCode: r.status, ContentLength: int64(r.Len()), Body: io.NopCloser(r)}, nil
	case <-req.Context().Done():
		return nil, req.Context().Err()
	}
}

// workSteps is how long each kind of piece takes to compute, in steps of up to 30 ms.
var workSteps = map[string]int{"cell": 8, "earlycell": 8, "output": 2, "board": 2, "back": 2, "reply": 2, "table": 2}

// headers are written by handlers, and read by nobody.
var headers = sync.Pool{New: func() any { return http.Header{} }}

// routeOf returns a path's first segment.
func routeOf(path string) string {
	route, _, _ := strings.Cut(path[1:], "/")
	return route
}

// isPastOutcome reports whether a path asks for the outcome of a round whose replies have expired.
func (w *world) isPastOutcome(path string) bool {
	round, err := strconv.ParseUint(strings.TrimPrefix(path, "/outcome/"), 10, 64)
	return err == nil && round < w.net.Oldest(time.Now())
}

// serve returns nil if the server is down, or dies before it answers.
func (w *world) serve(req *http.Request, from, to netconf.ID) *response {
	var server *process
	w.do(func() { server = w.nodes[to].process })
	if server == nil {
		return nil
	}
	if _, listed := server.net.Node(from); !listed {
		return nil
	}
	ctx, cancel := context.WithCancel(rpc.WithCaller(server.ctx, from))
	defer cancel()
	defer context.AfterFunc(req.Context(), cancel)()
	r := &response{status: http.StatusOK, heartbeat: func() {
		if ctx.Err() == nil {
			w.heartbeat(req, to, from)
		}
	}}
	r.header = headers.Get().(http.Header)
	server.handler.ServeHTTP(r, req.WithContext(ctx))
	headers.Put(r.header)

	// A piece takes time to compute, and the server sends heartbeats meanwhile.
	route := routeOf(req.URL.Path)
	if from.Role == netconf.Gateway && (route == "leaf" || w.isPastOutcome(req.URL.Path)) {
		w.do(func() { w.boardCalls++ })
	}
	if !w.metered() {
		for range workSteps[route] {
			server.work(30 * time.Millisecond)
			r.heartbeat()
		}
	} else if r.status == http.StatusOK {
		server.chargeWork(ctx, req, r.heartbeat)
	}
	if server.ctx.Err() != nil {
		return nil
	}
	if r.status == http.StatusOK {
		w.do(func() { w.emitted(to, req.URL.Path, r.Bytes()) })
	}
	return r
}

type response struct {
	bytes.Buffer
	status    int
	header    http.Header
	heartbeat func()
}

func (r *response) Header() http.Header { return r.header }

func (r *response) SetWriteDeadline(time.Time) error { return nil }

func (r *response) WriteHeader(status int) {
	if status == http.StatusProcessing {
		r.heartbeat()
	} else {
		r.status = status
	}
}

// dial connects a client whose address does not matter. It stands only for itself, so a budget charges it nothing.
func (w *world) dial(ctx context.Context, gateway int) (net.Conn, error) {
	return w.dialFrom(ctx, 0, gateway)
}

// dialer is a session's Dial. The flood's clients share a few address prefixes, and each other
// client has one to itself.
func (w *world) dialer(client int) func(context.Context, int) (net.Conn, error) {
	prefix := 1 + floodPrefixes + client
	if w.floods(client) {
		prefix = 1 + client%floodPrefixes
	}
	return func(ctx context.Context, gateway int) (net.Conn, error) {
		conn, err := w.dialFrom(ctx, prefix, gateway)
		if err != nil {
			return nil, err
		}
		return dialedConn{conn, w, client}, nil
	}
}

// A dialedConn is a client's end of a connection. It notes the rounds in which it carries an upload.
type dialedConn struct {
	net.Conn
	w      *world
	client int
}

func (c dialedConn) Write(b []byte) (int, error) {
	if len(b) > onion.Size { // no other request is as long
		round := int(c.w.net.RoundAt(time.Now()))
		c.w.do(func() { c.w.streamed[[2]int{round, c.client}] = true })
	}
	return c.Conn.Write(b)
}

// An acceptedConn is a gateway's end of a connection.
type acceptedConn struct {
	net.Conn
	prefix int
}

func (c acceptedConn) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: hostIn(c.prefix).AsSlice(), Port: 5000}
}

func hostIn(prefix int) netip.Addr {
	return netip.AddrFrom4([4]byte{11, byte(prefix >> 8), byte(prefix), 1})
}

// dialFrom connects a client. Like a TLS handshake, it needs an answer.
func (w *world) dialFrom(ctx context.Context, prefix, gateway int) (net.Conn, error) {
	id := netconf.ID{Position: 1, Role: netconf.Gateway, Index: gateway}
	if err := errors.Join(w.travel(ctx, netconf.ID{}, id), w.travel(ctx, id, netconf.ID{})); err != nil {
		return nil, err
	}
	var p *process
	if w.do(func() { p = w.nodes[id].process }); p == nil {
		return nil, errReset
	}
	read, write := func(int) {}, func(int) {}
	if prefix != 0 {
		if err := p.chargeDial(ctx); err != nil {
			return nil, err
		}
		read, write = p.chargeRead, p.chargeWrite
	}
	client, near := net.Pipe()
	server, far := net.Pipe()
	context.AfterFunc(p.ctx, func() { server.Close() })
	w.pump(near, far, netconf.ID{}, id, read)
	w.pump(far, near, id, netconf.ID{}, write)
	p.clients <- acceptedConn{server, prefix}
	return client, nil
}

// pump copies one direction of a connection, including its close.
func (w *world) pump(src, dst net.Conn, from, to netconf.ID, charge func(size int)) {
	queue := make(chan []byte, 1024)
	w.running.Go(func() {
		defer close(queue)
		for {
			buf := make([]byte, 2048)
			n, err := src.Read(buf)
			if err != nil {
				return
			}
			queue <- buf[:n]
		}
	})
	w.running.Go(func() {
		defer dst.Close()
		for chunk := range queue {
			charge(len(chunk))
			if w.travel(w.ctx, from, to) == nil {
				dst.Write(chunk)
			}
		}
		w.travel(w.ctx, from, to)
	})
}

type listenerOf struct{ *process }

func (l listenerOf) Accept() (net.Conn, error) {
	select {
	case c := <-l.clients:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close ends the process, as a gateway closes its listener only when it ends.
func (l listenerOf) Close() error {
	l.kill()
	return nil
}

func (listenerOf) Addr() net.Addr { return nil }

// serveSelf handles a worker's calls to itself. They cross no link, but they take the
// same time and are checked in the same way.
func (p *process) serveSelf(out http.ResponseWriter, req *http.Request) {
	var r *response
	if p.w.await(req.Context(), func() bool { return p.paused == 0 }) == nil && p.ctx.Err() == nil {
		noBeats := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error { return nil }}
		r = p.w.serve(req.WithContext(httptrace.WithClientTrace(req.Context(), noBeats)), p.id, p.id)
	}
	if r == nil {
		r = &response{status: http.StatusServiceUnavailable}
	}
	out.WriteHeader(r.status)
	out.Write(r.Bytes())
}
