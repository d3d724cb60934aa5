package rpc

import (
	"context"
	"net/http"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// Shortcut makes the client answer calls to its own node in memory, through the same endpoints
// and checks. The answer is the handler's own buffer, so the caller must not change it. Call
// Shortcut before the client is used. It has no effect on a node whose file gives a route to
// itself.
func (c *Client) Shortcut(self netconf.ID, h http.Handler) {
	if !c.routedToSelf {
		c.self = self
		c.own = h
	}
}

func (c *Client) isSelf(id netconf.ID) bool { return c.own != nil && id == c.self }

func (c *Client) askSelf(ctx context.Context, call Call, late bool) ([]byte, error) {
	req, err := newRequest(WithCaller(ctx, c.self), call.To, call.framed(late))
	if err != nil {
		return nil, err
	}
	w := &inMemory{header: http.Header{}, status: http.StatusOK}
	c.own.ServeHTTP(w, req)
	if w.status != http.StatusOK {
		return nil, Status(w.status)
	}
	return w.body, multiplex.WithinLimit(int64(len(w.body)), call.Limit)
}

// inMemory takes an answer from a Mux, which writes it whole and never changes it.
type inMemory struct {
	header http.Header
	status int
	body   []byte
}

func (w *inMemory) Header() http.Header { return w.header }

func (w *inMemory) WriteHeader(status int) {
	if status != http.StatusProcessing {
		w.status = status
	}
}

func (w *inMemory) Write(b []byte) (int, error) {
	w.body = b
	return len(b), nil
}
