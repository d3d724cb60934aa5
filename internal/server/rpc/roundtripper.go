package rpc

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// A roundTripper makes calls without connections. The simulator and the tests hand its requests to a Mux.
type roundTripper struct{ http.RoundTripper }

func newRequest(ctx context.Context, to netconf.ID, call multiplex.Call) (*http.Request, error) {
	method := http.MethodGet
	if call.Body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, "https://"+to.String()+call.Path, bytes.NewReader(call.Body))
	if err == nil && call.Flags&multiplex.Late != 0 {
		req.Header.Set(multiplex.LateHeader, "1")
	}
	return req, err
}

func (t roundTripper) send(ctx context.Context, r route, call multiplex.Call) (status int, body []byte, err error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			call.OnHeartbeat()
			return nil
		},
	})
	call.Body = bytes.Clone(call.Body) // as a socket would, since the request may outlast its call
	req, err := newRequest(ctx, r.to, call)
	if err != nil {
		return 0, nil, err
	}
	resp, err := t.RoundTrip(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()

	call.OnProgress(nil)
	if resp.StatusCode != http.StatusOK {
		return resp.StatusCode, nil, nil
	}
	body, err = call.Allocate(resp.ContentLength)
	for length := int(resp.ContentLength); err == nil && len(body) < length; {
		part := body[len(body):min(length, len(body)+multiplex.MaxData)]
		if _, err = io.ReadFull(resp.Body, part); err == nil {
			body = body[:len(body)+len(part)]
			call.OnProgress(body)
		}
	}
	return resp.StatusCode, body, err
}
