package streams

import (
	"bytes"
	"net"
	"testing"

	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
)

// A queuedSocket has a packet in the interface's queue, unless that has sent so many.
type queuedSocket struct {
	tcp.Socket
	place int
	left  *int
}

func (s queuedSocket) IsQueued() bool { return s.place >= *s.left }

type discardingConn struct{ net.Conn }

func (discardingConn) Write(b []byte) (int, error) { return len(b), nil }

func TestTheQueueIsEstimatedFromASampleOfWrites(t *testing.T) {
	const written = 1000
	s := New[int](Config{MaxConns: written})
	if s.Unsent() != 0 {
		t.Error("there is a queue before any write")
	}

	var left int
	for place := range written {
		id := ID(place + 1)
		s.conns[id] = &conn[int]{socket: queuedSocket{place: place, left: &left}, stream: discardingConn{}}
		s.Write(id, bytes.Repeat([]byte{1}, 100))
	}
	for left = 0; left <= written; left++ {
		got, want := s.Unsent()/packetMemory, min(written-left, 192)
		if got < want-sampleEvery || got > want+sampleEvery {
			t.Fatalf("%d packets are queued, and the estimate is %d", written-left, got)
		}
	}
}
