package multiplex

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/stack"
)

const (
	// maxHandlers is the most calls that a server has open on one connection. It exceeds MaxCalls because
	// a cancelled call stays open until its handler has returned.
	maxHandlers = 2 * MaxCalls

	// heartbeatSpacing lets the calls on a connection share their heartbeats.
	heartbeatSpacing = time.Second
)

var (
	errNoGreeting = errors.New("the caller speaks another protocol")
	errTooMany    = errors.New("the caller has too many calls open")
	errCancelled  = errors.New("the caller cancelled its request")
)

// A Server answers the calls on a connection.
//
// Its Handler must read or close a request's body before it waits for anything, since later requests
// wait for that. Status 102 sends a heartbeat, and may be written from another goroutine. Only an answer
// with status 200 has a body, which has the length of the header Content-Length, or else of the first
// Write. "Connection: close" sets the flag Last. No other header is sent.
type Server struct {
	Handler http.Handler
	// Idle is how long the caller may send nothing.
	Idle time.Duration
	// ReadAhead makes long requests cheaper. A connection that is read slowly would keep a buffer for long.
	ReadAhead bool
}

// A serving is one connection of a Server.
type serving struct {
	Server
	ctx     context.Context // ends with the connection
	conn    net.Conn
	address string
	frames  Reader // a requestBody has it until its end
	out     sender
	probes  prober
	slots   chan struct{} // a semaphore for maxHandlers

	mu         sync.Mutex
	open       map[uint64]context.CancelFunc
	received   uint64    // the highest call whose request is whole
	firstBeat  time.Time // of the latest heartbeatSpacing
	beatsSince int
}

// Serve runs until the connection fails or ctx ends, and then closes the connection. below is the
// Socket under its TLS, or nil. A request's context derives from ctx.
func (server Server) Serve(ctx context.Context, conn net.Conn, below *Socket) error {
	conn, below = takeOver(conn, below, server.ReadAhead)
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })

	s := &serving{
		Server: server, ctx: ctx, conn: conn, address: conn.RemoteAddr().String(), frames: Reader{Reader: conn},
		slots: make(chan struct{}, maxHandlers), open: map[uint64]context.CancelFunc{},
	}
	s.out = sender{conn: conn, socket: below, fail: cancel, takesTurns: true}
	s.probes.out = &s.out

	err := s.readGreeting()
	for err == nil {
		err = s.readFrame()
	}
	cancel(err)
	return context.Cause(ctx)
}

func (s *serving) readGreeting() error {
	s.conn.SetReadDeadline(time.Now().Add(BodyTimeout))
	var greeting [len(Greeting)]byte
	if _, err := io.ReadFull(s.conn, greeting[:]); err != nil {
		return err
	}
	if string(greeting[:]) != Greeting {
		return errNoGreeting
	}
	return nil
}

func (s *serving) readFrame() error {
	s.conn.SetReadDeadline(time.Now().Add(s.Idle))
	h, err := s.frames.Header()
	if err != nil {
		return err
	}

	switch h.Kind {
	case Request:
		return s.readRequest(h)
	case Cancel:
		s.cancel(h.Call)
		return nil
	case Padding:
		return nil
	default:
		return errProtocol
	}
}

func (s *serving) cancel(call uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cancel := s.open[call]; cancel != nil {
		cancel()
	}
}

// readRequest starts a call's handler, and returns when the request's body has ended.
func (s *serving) readRequest(h Header) error {
	head, path, err := s.frames.Head(h)
	if err != nil {
		return err
	}
	req := http.Request{
		Method: http.MethodGet, URL: &url.URL{Path: string(path)}, RemoteAddr: s.address,
		ContentLength: int64(head.Length), Body: http.NoBody,
	}
	if head.Flags&Late != 0 {
		req.Header = http.Header{LateHeader: {"1"}}
	}
	ctx, err := s.admit(h.Call)
	if err != nil {
		return err
	}
	w := &answerWriter{serving: s, ctx: ctx, call: h.Call, wantsProbes: head.Flags&WantsProbes != 0}

	body := &requestBody{serving: s, call: h.Call, left: req.ContentLength}
	switch {
	case head.Length == 0:
		go s.handle(w, req.WithContext(ctx))
	case head.Length <= ShortData: // cheaper than to wait for the handler
		whole := make([]byte, head.Length)
		n, _ := io.ReadFull(body, whole)
		req.Method = http.MethodPost
		req.Body = io.NopCloser(bytes.NewReader(whole[:n]))
		go s.handle(w, req.WithContext(ctx))
	default:
		body.ended = make(chan struct{})
		req.Method = http.MethodPost
		req.Body = body
		go s.handle(w, req.WithContext(ctx))
		<-body.ended
	}

	switch body.err {
	case nil, io.EOF:
		s.mu.Lock()
		defer s.mu.Unlock()
		s.received = max(s.received, h.Call)
		return nil
	case errCancelled:
		return nil
	default:
		return body.err
	}
}

// admit opens a call, and returns its context.
func (s *serving) admit(call uint64) (context.Context, error) {
	select {
	case s.slots <- struct{}{}:
	default:
		select {
		case s.slots <- struct{}{}:
		case <-time.After(BodyTimeout):
			return nil, errTooMany
		case <-s.ctx.Done():
			return nil, s.ctx.Err()
		}
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[call] != nil {
		return nil, errProtocol
	}
	ctx, cancel := context.WithCancel(s.ctx)
	s.open[call] = cancel
	return ctx, nil
}

// handle keeps a call open until its answer has left the queue. That is what limits the queue.
func (s *serving) handle(w *answerWriter, req *http.Request) {
	stack.Grow[[4 << 10]byte]()
	body := req.Body
	s.Handler.ServeHTTP(w, req)
	body.Close()
	w.finish()

	s.mu.Lock()
	defer s.mu.Unlock()
	s.open[w.call]()
	delete(s.open, w.call)
	<-s.slots
}

// heartbeat sends one, unless the given number have been sent lately.
func (s *serving) heartbeat(most int) {
	s.mu.Lock()
	if time.Since(s.firstBeat) >= heartbeatSpacing {
		s.firstBeat = time.Now()
		s.beatsSince = 0
	}
	isDue := s.beatsSince < most
	if isDue {
		s.beatsSince++
	}
	received := s.received
	s.mu.Unlock()

	if isDue {
		s.out.send(bareFrame(Heartbeat, received))
	}
}

// A requestBody reads from the connection itself, while the connection's own goroutine waits for ended.
type requestBody struct {
	serving *serving
	call    uint64
	ended   chan struct{} // may be nil

	left      int64
	inFrame   int // what is left of the current frame
	untilTime int // what is left of the bytes that the read deadline is for
	err       error
}

func (b *requestBody) Read(p []byte) (n int, err error) {
	if b.err != nil {
		return 0, b.err
	}

	n, b.err = b.read(p)
	if b.err == io.EOF {
		b.err = io.ErrUnexpectedEOF
	}
	if b.left == 0 {
		b.err = io.EOF
	}
	if b.err != nil && b.ended != nil {
		close(b.ended)
	}
	return n, b.err
}

func (b *requestBody) read(p []byte) (int, error) {
	s := b.serving
	if b.untilTime <= 0 {
		b.untilTime = MaxData
		s.conn.SetReadDeadline(time.Now().Add(BodyTimeout))
	}

	if b.inFrame == 0 {
		h, err := s.frames.Header()
		switch {
		case err != nil:
			return 0, err
		case h.Call == b.call && h.Kind == Cancel:
			s.cancel(b.call)
			return 0, errCancelled
		case h.Call != b.call || h.Kind != Data || int64(h.Length) > b.left:
			return 0, errProtocol
		}
		b.inFrame = h.Length
	}

	n, err := s.frames.Read(p[:min(len(p), b.inFrame)])
	b.inFrame -= n
	b.untilTime -= n
	b.left -= int64(n)
	return n, err
}

// Close discards the rest.
func (b *requestBody) Close() error {
	_, err := io.Copy(io.Discard, b)
	return err
}
