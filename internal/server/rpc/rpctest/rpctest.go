// Package rpctest carries calls in memory, so that one node can be run under
// testing/synctest with its peers scripted.
package rpctest

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Peers answers a node's calls. A nil answer is a refusal.
type Peers func(ctx context.Context, to netconf.ID, path string, body []byte) []byte

// RoundTrip implements http.RoundTripper.
func (p Peers) RoundTrip(r *http.Request) (*http.Response, error) {
	to, _ := netconf.ParseID(r.Host)
	body, _ := io.ReadAll(r.Body)
	answer := p(r.Context(), to, r.URL.Path, body)
	if answer == nil {
		return nil, rpc.ErrUnavailable
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(answer)), Body: io.NopCloser(bytes.NewReader(answer))}, nil
}

// Endpoint is the first part of a path.
func Endpoint(path string) string {
	endpoint, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return endpoint
}

// Poll is a healthy replica's answer at /poll, which lists the given ticket keys.
func Poll(keys ...api.TicketKey) []byte {
	b, _ := json.Marshal(api.PollAnswer{UnixNano: time.Now().UnixNano(), Healthy: true, TicketKeys: api.EncodeTicketKeys(keys...)})
	return b
}

// Call puts a request to a node's endpoints. It returns nil for a refusal.
func Call(ctx context.Context, h http.Handler, from netconf.ID, path string, body []byte) []byte {
	r := httptest.NewRequestWithContext(rpc.WithCaller(ctx, from), http.MethodPost, "/", bytes.NewReader(body))
	r.URL.Path = path
	w := ignoreHeartbeats{httptest.NewRecorder()}
	h.ServeHTTP(w, r)
	if w.Code != http.StatusOK {
		return nil
	}
	return append([]byte{}, w.Body.Bytes()...)
}

type ignoreHeartbeats struct{ *httptest.ResponseRecorder }

func (w ignoreHeartbeats) WriteHeader(code int) {
	if code != http.StatusProcessing {
		w.ResponseRecorder.WriteHeader(code)
	}
}
