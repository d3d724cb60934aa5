package session

import (
	"errors"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/device/session/core"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A Socket sends and receives datagrams, all from one local port.
type Socket interface {
	// Send sends a datagram to a gateway's address, given as host:port. It must not block.
	// It may drop the datagram, as the network may, and may keep the slice.
	Send(address string, datagram []byte)
	// Receive waits for a datagram from any sender, and returns its length. After Close it
	// returns net.ErrClosed.
	Receive(buffer []byte) (int, error)
	Close() error
}

// openSocket returns the socket, or nil if none can be opened. The caller must hold s.mu.
func (s *Session) openSocket() Socket {
	if s.socket != nil {
		return s.socket
	}
	socket, err := s.cfg.Listen()
	if err != nil {
		return nil
	}

	s.socket = socket
	s.tasks.Go(func() { s.readDatagrams(socket) })
	return socket
}

// closeSocket closes the socket, if there is one. The caller must hold s.mu.
func (s *Session) closeSocket() {
	if s.socket != nil {
		s.socket.Close()
		s.socket = nil
	}
}

func (s *Session) readDatagrams(socket Socket) {
	var e core.Event
	buffer := make([]byte, wire.MaxDatagram+1) // one byte more, to detect a datagram that is too long
	for {
		n, err := socket.Receive(buffer)
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			// Some systems report an oversized datagram or an ICMP message this way, and
			// anyone can send those. The pause keeps a lasting error from spinning.
			time.Sleep(time.Millisecond)
		default:
			s.receive(nil, buffer[:n], &e)
		}
	}
}
