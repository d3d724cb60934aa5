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
	ticketSize = 124
	maxSealed  = 1200
	hedgeSize  = 200
)

// datagramSizes are the lengths to which requests are padded.
var datagramSizes = map[byte]int{typeUpload: 920, typeClaim: 300, typePoll: 560}

func requestData(gateway int, ticket []byte) []byte {
	return join([]byte("deaddrop/3 request"), u16(uint16(gateway)), ticket)
}

func sealRequest(key, ticket, nonce []byte, gateway int, padded []byte) []byte {
	return must(chacha20poly1305.NewX(key)).Seal(join(ticket, nonce), nonce, padded, requestData(gateway, ticket))
}

// openResponse returns the frames of a response.
func openResponse(key []byte, gateway int, datagram []byte) (frames []frame, err error) {
	if len(datagram) <= 24+16 || len(datagram) > maxSealed {
		return nil, fmt.Errorf("a response of %d bytes", len(datagram))
	}
	associated := join([]byte("deaddrop/3 response"), u16(uint16(gateway)))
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

// A sealer makes the requests for one gateway and opens its responses, on either transport.
type sealer struct {
	gateway int
	newest  frame             // a Ticket
	keys    map[string][]byte // by request id
	unread  []frame
}

func newSealer(gateway int, ticket frame) sealer {
	return sealer{gateway: gateway, newest: ticket, keys: map[string][]byte{}}
}

// seal returns a request of at least the given size. The padding is random, which the page allows.
func (s *sealer) seal(request frame, size int) []byte {
	key := s.newest.fields[16:48]
	nonce := random(24)
	s.keys[string(nonce[:8])] = key

	padding := random(max(0, size-ticketSize-24-len(request.encode())-16))
	return sealRequest(key, s.newest.fields[48:], nonce, s.gateway, join(request.encode(), padding))
}

// open fails on a response that a real client would ignore, because nobody else sends any here.
func (s *sealer) open(response []byte) (err error) {
	key := s.keys[string(response[:min(8, len(response))])]
	if key == nil {
		return errors.New("a response to no request")
	}
	s.unread, err = openResponse(key, s.gateway, response)
	return err
}

func (s *sealer) pop() frame {
	f := s.unread[0]
	s.unread = s.unread[1:]
	if f.kind == typeTicket {
		s.newest = f
	}
	return f
}

// A socket is the datagram transport to one gateway. It sends nothing twice, since the
// loopback interface does not lose datagrams.
type socket struct {
	net.Conn
	sealer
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
	return &socket{Conn: conn, sealer: newSealer(gateway, ticket)}, nil
}

func (s *socket) send(request frame) error {
	return s.sendPadded(request, datagramSizes[request.kind])
}

func (s *socket) sendPadded(request frame, size int) error {
	n, err := s.Write(s.seal(request, size))
	s.surplus -= n + 48
	if err != nil {
		return fmt.Errorf("%w: %v", errMissed, err)
	}
	return nil
}

func (s *socket) next() (frame, error) {
	if len(s.unread) == 0 {
		datagram := make([]byte, 2*maxSealed)
		n, err := s.Read(datagram)
		if err != nil {
			return frame{}, fmt.Errorf("%w: %v", errMissed, err)
		}
		s.surplus += n + 48
		if s.surplus > 0 {
			return frame{}, fmt.Errorf("the gateway sent %d bytes more than it received", s.surplus)
		}
		if err := s.open(datagram[:n]); err != nil {
			return frame{}, err
		}
	}
	return s.pop(), nil
}

// expectSilence fails if anything more arrives within a second.
func (s *socket) expectSilence() error {
	s.SetDeadline(time.Now().Add(time.Second))
	f, err := s.next()
	switch {
	case err == nil:
		return fmt.Errorf("the gateway sent a further frame, %x", f.encode())
	case errors.Is(err, errMissed):
		return nil
	}
	return err
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}
