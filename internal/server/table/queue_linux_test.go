package table

import (
	"net"
	"testing"
	"time"
)

func TestTheKernelSaysWhetherAConnectionIsQueued(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if mayHaveQueue(l) {
		t.Error("a new listener has a queue")
	}

	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for !mayHaveQueue(l) { // the handshake's last packet may still be on its way
		time.Sleep(time.Millisecond)
	}

	accepted, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer accepted.Close()
	if mayHaveQueue(l) {
		t.Error("a listener has a queue after its only connection was taken")
	}
}
