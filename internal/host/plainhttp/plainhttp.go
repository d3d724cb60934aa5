// Package plainhttp gets files by HTTP/1.1 from a server that it does not trust, on a connection that
// the caller has made. net/http's client would dial for itself, name itself, follow redirects and repeat
// requests. Here a request has only a path and a range, and a response has a limited header and a known length.
package plainhttp

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
)

// maxHeader is the most that is read in search of the end of a response's header.
const maxHeader = 4 << 10

// ErrMalformed never quotes the response, which a stranger may have written.
var ErrMalformed = errors.New("the response is malformed or too long")

// Request returns the request for a file, from the given offset to its end.
func Request(path string, from int64) []byte {
	b := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: gateway\r\n", path)
	if from > 0 {
		b = fmt.Appendf(b, "Range: bytes=%d-\r\n", from)
	}
	return append(b, "\r\n"...)
}

// A Conn reads responses. The caller writes the requests, and sets the deadlines.
type Conn struct {
	net.Conn
	source source
	in     *bufio.Reader
}

// A source reads up to a limit, and remembers why its connection failed.
type source struct {
	conn net.Conn
	left int64
	err  error
}

func (s *source) Read(b []byte) (n int, err error) {
	if s.left == 0 {
		return 0, ErrMalformed
	}
	n, s.err = s.conn.Read(b[:min(int64(len(b)), s.left)])
	s.left -= int64(n)
	return n, s.err
}

// New wraps a connection on which nothing has been read.
func New(conn net.Conn) *Conn {
	c := &Conn{Conn: conn, source: source{conn: conn}}
	c.in = bufio.NewReaderSize(&c.source, 512) // a long read of a body goes past it
	return c
}

// Response reads the next response's header. The last one's body must have been read to its end.
// Do not close a body, since that would read the rest of it; close the connection.
func (c *Conn) Response() (*http.Response, error) {
	c.source.left = maxHeader
	r, err := http.ReadResponse(c.in, nil)
	switch {
	case err != nil && c.source.err != nil:
		return nil, c.source.err
	case err != nil, r.ContentLength < 0, len(r.TransferEncoding) > 0:
		return nil, ErrMalformed
	}
	c.source.left = r.ContentLength
	return r, nil
}

// Body reads a whole body of at most limit bytes.
func Body(r *http.Response, limit int) ([]byte, error) {
	if r.ContentLength > int64(limit) {
		return nil, ErrMalformed
	}
	body := make([]byte, r.ContentLength)
	_, err := io.ReadFull(r.Body, body)
	return body, err
}

// Get asks for a whole file of at most limit bytes, and returns the response's status and body.
func (c *Conn) Get(path string, limit int) (status int, body []byte, err error) {
	if _, err := c.Write(Request(path, 0)); err != nil {
		return 0, nil, err
	}
	r, err := c.Response()
	if err != nil {
		return 0, nil, err
	}
	body, err = Body(r, limit)
	return r.StatusCode, body, err
}
