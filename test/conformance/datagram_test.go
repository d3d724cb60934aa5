package conformance

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	paddedSize  = 408
	maxResponse = 1200
)

func requestData(gateway int, ticket []byte) []byte {
	return join([]byte("deaddrop/2 request"), u16(uint16(gateway)), ticket)
}

func sealRequest(key, ticket, nonce []byte, gateway int, request []byte) []byte {
	padded := join(request, make([]byte, paddedSize-len(request)))
	return must(chacha20poly1305.NewX(key)).Seal(join(ticket, nonce), nonce, padded, requestData(gateway, ticket))
}

// openResponse returns the frames of a datagram.
func openResponse(key []byte, gateway int, datagram []byte) (frames []frame, err error) {
	if len(datagram) <= 24+16 || len(datagram) > maxResponse {
		return nil, fmt.Errorf("a response of %d bytes", len(datagram))
	}
	associated := join([]byte("deaddrop/2 response"), u16(uint16(gateway)))
	plain, err := must(chacha20poly1305.NewX(key)).Open(nil, datagram[:24], datagram[24:], associated)
	if err != nil {
		return nil, err
	}

	for r := bytes.NewReader(plain); r.Len() > 0; {
		f, err := readFrame(r)
		if err != nil {
			return nil, fmt.Errorf("a response does not hold whole frames: %x", plain)
		}
		frames = append(frames, f)
	}
	return frames, nil
}

// A socket is the datagram transport to one gateway. It sends nothing twice, since the
// loopback interface does not lose datagrams.
type socket struct {
	net.Conn
	gateway int
	newest  frame             // a Ticket
	keys    map[string][]byte // by request id
	unread  []frame
	// surplus is the bytes received less the bytes sent, with their headers.
	surplus int
}

// dialUDP takes a Ticket from any gateway. Every wait on the socket ends by until.
func (n *network) dialUDP(gateway int, ticket frame, until time.Time) (*socket, error) {
	conn, err := net.Dial("udp", n.Position[0].Gateway[gateway].Address)
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(until)
	return &socket{Conn: conn, gateway: gateway, newest: ticket, keys: map[string][]byte{}}, nil
}

func (s *socket) send(request frame) error {
	key := s.newest.fields[20:52]
	nonce := random(24)
	s.keys[string(nonce[:8])] = key

	n, err := s.Write(sealRequest(key, s.newest.fields[52:], nonce, s.gateway, request.encode()))
	s.surplus -= n + 48
	if err != nil {
		return fmt.Errorf("%w: %v", errMissed, err)
	}
	return nil
}

// next fails on a datagram that a real client would ignore, because nobody else sends any here.
func (s *socket) next() (frame, error) {
	if len(s.unread) == 0 {
		datagram := make([]byte, 2*maxResponse)
		n, err := s.Read(datagram)
		if err != nil {
			return frame{}, fmt.Errorf("%w: %v", errMissed, err)
		}
		s.surplus += n + 48

		key := s.keys[string(datagram[:8])]
		if key == nil {
			return frame{}, errors.New("a response to no request")
		}
		s.unread, err = openResponse(key, s.gateway, datagram[:n])
		if err != nil {
			return frame{}, err
		}
	}

	f := s.unread[0]
	s.unread = s.unread[1:]
	if f.kind == typeTicket {
		s.newest = f
	}
	return f, nil
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}
