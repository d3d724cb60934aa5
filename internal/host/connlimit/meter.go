package connlimit

import (
	"encoding/binary"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
)

const (
	// maxHandshake is the most that a peer may send before the handshake ends. Our own
	// nodes send about 2,600 bytes: a post-quantum key share and two certificates.
	maxHandshake = 5 << 10

	// maxOverhead is the most that a peer may send after the handshake, in the whole life
	// of a connection, that is not application data: handshake messages such as KeyUpdate
	// and session tickets, padding, alerts and empty records. Our own code sends none.
	// The allowance is for other TLS libraries, which may update their keys now and then.
	maxOverhead = 256
	// emptyRecordCost is what a record with no content counts toward maxOverhead.
	emptyRecordCost = 16

	// See NewPublicServer. An upload and a claim for every round that can be claimed fill
	// about half of a short record.
	shortRecord    = 2 << 10
	maxLongBuffers = 256

	// A TLS 1.3 record is a header (type, version, length), the content, one byte for the
	// content's real type, optional padding and an authentication tag (RFC 8446, 5.2).
	headerSize   = 5
	sealOverhead = 1 + 16
)

// A peerKind selects a meter's limits.
type peerKind uint8

const (
	ourCode peerKind = iota
	browser
	webServer
)

var limits = [...]struct{ handshake, overhead, shortRecord int }{
	ourCode: {maxHandshake, maxOverhead, shortRecord},
	// A browser may put several of the records that its WebSocket carries into one of its own.
	browser: {maxHandshake, maxOverhead, 2 * shortRecord},
	// A web server has a long chain of certificates, and sends session tickets unasked.
	webServer: {16 << 10, 4 << 10, shortRecord},
}

var (
	errLongHandshake = errors.New("the peer's TLS handshake is too long")
	errLongRecord    = errors.New("too many peers are sending long TLS records")
	errOverhead      = errors.New("the peer sent too many TLS messages that are not application data")
)

// A meter follows the record headers in what crypto/tls reads. It copies and buffers
// nothing, and after the handshake it adds no system call.
//
// A record's real type is encrypted, so overhead is found by subtraction. crypto/tls
// reads from the network only when it has processed every complete record and has
// returned all their data. At that moment, whatever those records held and Conn.Read did
// not return was overhead.
type meter struct {
	net.Conn
	// longBuffers counts the server's connections that have a long buffer. It is nil if
	// there is no limit, or if this connection has been counted.
	longBuffers *atomic.Int64
	waiting     func() // see OnWait; nil once anything has been read

	handshakeBytes int // announced by the headers so far
	undelivered    int // content of complete records since the handshake, less what Conn.Read returned

	bodyLeft    int // bytes of the current record's body that are still to come
	header      [headerSize]byte
	headerRead  uint8
	established bool
	peer        peerKind
}

func (m *meter) Read(b []byte) (int, error) {
	if m.undelivered > limits[m.peer].overhead {
		return 0, errOverhead
	}
	if !m.established {
		// Do not read ahead, so that the handshake ends exactly between two records.
		b = b[:min(len(b), headerSize-int(m.headerRead)+m.bodyLeft)]
	}

	n, err := m.Conn.Read(b)
	if m.waiting != nil && n == 1 {
		m.waiting()
	}
	m.waiting = nil
	if refused := m.follow(b[:n]); refused != nil {
		return 0, refused
	}
	return n, err
}

// follow advances through the stream. It refuses a record by its header, before
// crypto/tls has seen the length and made room for it.
func (m *meter) follow(b []byte) error {
	for len(b) > 0 {
		if m.headerRead < headerSize {
			n := copy(m.header[m.headerRead:], b)
			m.headerRead += uint8(n)
			b = b[n:]
			if m.headerRead < headerSize {
				return nil
			}
			if err := m.beginRecord(); err != nil {
				return err
			}
		}

		n := min(len(b), m.bodyLeft)
		m.bodyLeft -= n
		b = b[n:]
		if m.bodyLeft == 0 {
			m.endRecord()
		}
	}
	return nil
}

func (m *meter) bodyLength() int { return int(binary.BigEndian.Uint16(m.header[3:])) }

func (m *meter) beginRecord() error {
	m.bodyLeft = m.bodyLength()

	if m.established {
		if m.longBuffers != nil && m.bodyLeft > limits[m.peer].shortRecord+sealOverhead {
			return m.reserveLongBuffer()
		}
		return nil
	}

	m.handshakeBytes += headerSize + m.bodyLeft
	if m.handshakeBytes > limits[m.peer].handshake {
		return errLongHandshake
	}
	return nil
}

// reserveLongBuffer counts the connection until the garbage collector frees its buffer.
func (m *meter) reserveLongBuffer() error {
	if m.longBuffers.Add(1) > maxLongBuffers {
		m.longBuffers.Add(-1)
		return errLongRecord
	}

	runtime.AddCleanup(m, func(count *atomic.Int64) { count.Add(-1) }, m.longBuffers)
	m.longBuffers = nil
	return nil
}

func (m *meter) endRecord() {
	m.headerRead = 0
	if !m.established {
		return
	}

	content := m.bodyLength() - sealOverhead
	if content <= 0 {
		content = emptyRecordCost
	}
	m.undelivered += content
}
