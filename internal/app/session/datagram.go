package session

import (
	"crypto/rand"
	"errors"
	"net"
	"time"

	"github.com/harborline/deaddrop/internal/app/session/core"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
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

// prepareDatagram encodes a Send action, and returns a function that sends it. The caller
// must hold s.mu.
func (s *Session) prepareDatagram(a core.Action) (send func()) {
	var id ticket.RequestID
	rand.Read(id[:])
	datagram := s.machine.AppendDatagram(nil, a, id)

	if s.socket == nil {
		socket, err := s.cfg.Listen()
		if err != nil {
			return nil
		}
		s.socket = socket
		s.tasks.Go(func() { s.readDatagrams(socket) })
	}

	socket := s.socket
	address, listed := addressOf(s.cfg.Net, a.Gateway)
	if !listed {
		return nil
	}
	return func() { socket.Send(address, datagram) }
}

// closeSocket closes the socket, if there is one. The caller must hold s.mu.
func (s *Session) closeSocket() {
	if s.socket != nil {
		s.socket.Close()
		s.socket = nil
	}
}

func (s *Session) readDatagrams(socket Socket) {
	buffer := make([]byte, ticket.MaxResponse+1) // so that a longer datagram shows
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
			s.receiveDatagram(buffer[:n])
		}
	}
}

// receiveDatagram ignores a datagram that does not authenticate, and any forged announcement.
func (s *Session) receiveDatagram(datagram []byte) {
	s.mu.Lock()
	rest, from, ok := s.machine.Open(time.Now(), datagram)
	s.mu.Unlock()
	if !ok {
		return
	}

	var frames []wire.Frame
	for {
		f, after, err := wire.Parse(rest)
		if err != nil {
			break
		}
		rest = after

		s.observe(false, from.Gateway, f)
		if a, ok := f.(wire.Announce); !ok || s.verify(a.Announcement) == nil {
			frames = append(frames, f)
		}
	}

	s.update(func(now time.Time) {
		for _, f := range frames {
			s.receive(now, &from, f)
		}
	})
}
