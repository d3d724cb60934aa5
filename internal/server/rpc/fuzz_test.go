package rpc

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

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
