package connlimit

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
)

// helloPiece fits in the first buffer that crypto/tls makes for records. Its buffer for
// handshake messages doubles from this size to 1,536 bytes, which just holds a usual ClientHello.
const helloPiece = 384

// A splitter divides a client's first record into short ones, as the client itself might have (RFC 8446, 5.1).
// That record is not encrypted, and the handshake's transcript does not include record headers. crypto/tls never
// shrinks a buffer, so a post-quantum ClientHello would otherwise cost 1.5 KB more for the connection's whole life.
type splitter struct {
	net.Conn
	header [headerSize]byte // zero until the record has been read
	rest   []byte           // of its body
}

func (s *splitter) Read(b []byte) (int, error) {
	if s.header[0] == 0 {
		if err := s.readRecord(); err != nil {
			return 0, err
		}
	}
	if len(s.rest) == 0 {
		s.rest = nil
		return s.Conn.Read(b)
	}
	if len(b) <= headerSize {
		return 0, io.ErrShortBuffer
	}

	n := copy(b[headerSize:], s.rest[:min(len(s.rest), helloPiece)])
	s.rest = s.rest[n:]
	binary.BigEndian.PutUint16(s.header[3:], uint16(n))
	return copy(b, s.header[:]) + n, nil
}

// readRecord relies on the meter below, which refuses a long record by its header.
func (s *splitter) readRecord() error {
	if _, err := io.ReadFull(s.Conn, s.header[:]); err != nil {
		return err
	}
	length := binary.BigEndian.Uint16(s.header[3:])
	if s.header[0] != handshakeRecord || length == 0 {
		return errors.New("the peer did not begin with a TLS handshake")
	}
	s.rest = make([]byte, length)
	_, err := io.ReadFull(s.Conn, s.rest)
	return err
}
