package rpc

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func FuzzRequest(f *testing.F) {
	f.Add(uint8(2), "worker", []byte("POST /cell/7/1/2 HTTP/1.1\r\nHost: a\r\nDeaddrop-Late: 1\r\nContent-Length: 3\r\n\r\nabc"))
	f.Add(uint8(2), "worker", []byte("POST /cell/7/1/2 HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"))
	f.Add(uint8(2), "operator", []byte("GET /stats HTTP/1.1\r\nHost: a\r\n\r\n"))
	f.Fuzz(func(t *testing.T, position uint8, role string, raw []byte) {
		r, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(raw)))
		if err != nil {
			return
		}
		mux := NewMux(2)
		mux.Handle("/cell/{round}/{i}/{j}", 8, func(_ context.Context, req Request) ([]byte, error) {
			if position != 2 || role != "worker" || int32(req.Args[1]) < 0 || int32(req.Args[2]) < 0 || (req.Args[1]|req.Args[2])>>32 != 0 || len(req.Body) > 8 {
				t.Errorf("%+v was let through", req)
			}
			return nil, nil
		}, Group{2, netconf.Worker})
		mux.ServeHTTP(httptest.NewRecorder(), r.WithContext(WithCaller(t.Context(), netconf.ID{Position: int(position), Role: netconf.Role(role)})))
	})
}

// Whatever a peer says before it falls silent, the call ends, within its limit.
func FuzzResponse(f *testing.F) {
	f.Add([]byte("HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nabc"))
	f.Add([]byte("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n"))
	f.Add([]byte("HTTP/1.1 410 Gone\r\nContent-Length: 0\r\n\r\n"))
	f.Fuzz(func(t *testing.T, raw []byte) {
		bubble.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer far.Close()
			go func() {
				http.ReadRequest(bufio.NewReader(far))
				go io.Copy(io.Discard, far)
				far.Write(raw)
			}()
			dial := func(context.Context, string, string) (net.Conn, error) { return near, nil }
			c := NewClient(&http.Transport{DialTLSContext: dial, DisableCompression: true, DisableKeepAlives: true})
			body, err := c.Do(t.Context(), Call{To: netconf.ID{Position: 1, Role: netconf.Worker}, Path: "/", Limit: 8})
			if err == nil && (len(body) > 8 || !bytes.Contains(raw, body)) {
				t.Fatalf("got %q", body)
			}
		})
	})
}
