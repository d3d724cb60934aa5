package gateway

import "github.com/harborline/deaddrop/internal/server/gateway/tcp"

// A gateway's floor follows from how fast it reads (overload.go). A stranger can make each request
// costly, by sending it in many TLS records or TCP segments, or can send requests over TLS in place of the
// cheaper datagrams. The gateway would then seem slow. So whatever a connection sends beyond what any
// client needs to is counted as the datagrams that could have been read in that time.

const (
	// A frame takes two reads, for its header and its body. Each further one is a record or a segment.
	usualPieces = 2
	// So many further records cost as much as reading a datagram, and a further segment as so many datagrams.
	recordsPerRead = 8
	segmentReads   = 2

	// Each frame after usualFrames in one round's window counts as so many more datagrams.
	usualFrames       = 8
	surplusFrameReads = 2
)

// A surplus counts the pieces in which one connection's current frame, or its handshake, has arrived.
// Only the goroutine that reads the connection uses it.
type surplus struct {
	overload *overload
	segments int
	records  int
}

func (s *surplus) segment() {
	s.segments++
	if s.segments > usualPieces {
		s.overload.streamReads.Add(segmentReads)
	}
}

func (s *surplus) record() {
	s.records++
	if s.records > usualPieces && s.records%recordsPerRead == 0 {
		s.overload.streamReads.Add(1)
	}
}

// frame takes the end of the n'th frame in a round's window.
func (s *surplus) frame(n int) {
	s.segments = 0
	s.records = 0
	if n > usualFrames {
		s.overload.streamReads.Add(surplusFrameReads)
	}
}

// A segmentCounter is a connection below TLS.
type segmentCounter struct {
	tcp.Conn
	surplus *surplus
}

func (c segmentCounter) Read(b []byte) (int, error) {
	defer c.surplus.segment()
	return c.Conn.Read(b)
}

// Read reads above TLS, which returns at most one record at a time.
func (s *stream) Read(b []byte) (int, error) {
	defer s.surplus.record()
	return s.conn.Read(b)
}
