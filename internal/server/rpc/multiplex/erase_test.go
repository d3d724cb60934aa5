package multiplex

import (
	"bytes"
	"net"
	"testing"
)

var secret = []byte("a round's secret")

// A retainingConn keeps the buffers that it is given, and reads as the secret.
type retainingConn struct {
	net.Conn
	buffer []byte
}

func (c *retainingConn) Read(b []byte) (int, error) {
	c.buffer = b
	return copy(b, secret), nil
}

func (c *retainingConn) Write(b []byte) (int, error) {
	c.buffer = b
	return len(b), nil
}

func TestTheCopiesOfABodyAreErased(t *testing.T) {
	var written, read retainingConn
	out := sender{conn: &written}
	if _, err := out.encrypt(&message{call: 1, body: secret}); err != nil {
		t.Fatal(err)
	}
	if err := new(Caller).readData(&Reader{Reader: &read}, Header{Data, 1, len(secret)}); err != nil {
		t.Fatal(err)
	}

	for name, buffer := range map[string][]byte{"written": written.buffer, "read": read.buffer} {
		if len(buffer) < len(secret) || bytes.Contains(buffer, secret) {
			t.Errorf("the buffer that was %s holds %q", name, buffer)
		}
	}
}
