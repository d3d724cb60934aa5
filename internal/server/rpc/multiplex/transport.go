package multiplex

import (
	"bytes"
	"context"
	"io"
	"math"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"time"
)

// A Transport lets tools that are built on net/http make calls, such as a reverse proxy. It has one connection,
// and dials again when that has ended. It has no timeouts and no limit on an answer, so nodes do not use it.
type Transport struct {
	dial   func(context.Context) (net.Conn, error)
	caller chan *Caller // holds the latest one, or nil, while nobody is dialling
}

// NewTransport returns a Transport over the TLS connections that dial returns.
func NewTransport(dial func(context.Context) (net.Conn, error)) *Transport {
	t := &Transport{dial: dial, caller: make(chan *Caller, 1)}
	t.caller <- nil
	return t
}

func (t *Transport) connect(ctx context.Context) (caller *Caller, err error) {
	select {
	case caller = <-t.caller:
		defer func() { t.caller <- caller }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if caller != nil && caller.Err() == nil {
		return caller, nil
	}

	conn, err := t.dial(ctx)
	if err != nil {
		return nil, err
	}
	return NewCaller(conn, nil, time.Minute, func() bool { return true }), nil
}

// RoundTrip returns when the whole answer has arrived. It reports heartbeats to the request's httptrace.ClientTrace.
func (t *Transport) RoundTrip(req *http.Request) (_ *http.Response, err error) {
	call := Call{Path: req.URL.Path, Limit: math.MaxInt32, OnHeartbeat: func() {}, OnProgress: func([]byte) {}}
	if req.Header.Get(LateHeader) != "" {
		call.Flags = Late
	}
	if trace := httptrace.ContextClientTrace(req.Context()); trace != nil && trace.Got1xxResponse != nil {
		call.OnHeartbeat = func() { _ = trace.Got1xxResponse(http.StatusProcessing, nil) }
	}
	if req.Body != nil {
		defer req.Body.Close()
		if call.Body, err = io.ReadAll(req.Body); err != nil {
			return nil, err
		}
	}

	caller, err := t.connect(req.Context())
	if err != nil {
		return nil, err
	}
	status, body, err := caller.Call(req.Context(), call)
	if err != nil {
		return nil, err
	}
	return &http.Response{
		Request: req, StatusCode: status, Status: strconv.Itoa(status) + " " + http.StatusText(status),
		Header:        http.Header{"Content-Length": {strconv.Itoa(len(body))}},
		ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body)),
	}, nil
}

// Close closes the connection.
func (t *Transport) Close() {
	if caller := <-t.caller; caller != nil {
		caller.Close()
	}
	t.caller <- nil
}
