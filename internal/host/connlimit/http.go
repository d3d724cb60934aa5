package connlimit

import (
	"context"
	"net"
	"net/http"
	"time"
)

// ServeHTTP runs a server that has no TLS, with its connections in a Queue of the given
// number of slots. The server should also set MaxHeaderBytes and ReadTimeout.
func ServeHTTP(server *http.Server, l net.Listener, slots int) error {
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, pendingKey{}, c.(httpConn).Pending)
	}
	return server.Serve(queuedListener{l, NewQueue(slots, 1)})
}

type pendingKey struct{}

type queuedListener struct {
	net.Listener
	queue *Queue
}

func (l queuedListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return httpConn{l.queue.Add(raw)}, nil
}

type httpConn struct{ *Pending }

// CloseWrite lets net/http finish an error response to a request that it has not read.
func (c httpConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

// Authenticated wraps a handler of ServeHTTP that only authenticated requests reach.
// Their connections leave the queue, so that no flood can close them.
func Authenticated(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Context().Value(pendingKey{}).(*Pending).Release()
		h.ServeHTTP(w, r)
	})
}

// Paced wraps a handler of ServeHTTP that anyone may call. It starts at most one request
// in each interval, and takes the sources in rotation.
func Paced(h http.Handler, interval time.Duration) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		p := r.Context().Value(pendingKey{}).(*Pending)
		if !p.takeTurn() {
			return // the connection is closed
		}
		time.AfterFunc(interval, p.queue.returnTurn)
		h.ServeHTTP(w, r)
	})
}
