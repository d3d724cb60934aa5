//go:build !linux

package load

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"time"
)

const manyLoopbacks = false

// A udpSocket has the methods of the one for Linux. A goroutine stamps and queues its packets.
type udpSocket struct {
	conn    *net.UDPConn
	queue   chan packet
	dropped atomic.Int64
}

type udpScratch struct{}

func openUDP(_, _ bool, _ *udpScratch) (*udpSocket, error) {
	conn, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, fmt.Errorf("open a UDP socket: %w", err)
	}
	conn.SetReadBuffer(udpBuffer)

	s := &udpSocket{conn: conn, queue: make(chan packet, 4096)}
	go s.read()
	return s, nil
}

func (s *udpSocket) read() {
	for {
		data := make([]byte, maxDatagram)
		n, from, err := s.conn.ReadFromUDPAddrPort(data)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		select {
		case s.queue <- packet{data: data[:n], peer: netip.AddrPortFrom(from.Addr().Unmap(), from.Port()), at: time.Now()}:
		default:
			s.dropped.Add(1)
		}
	}
}

func (s *udpSocket) room() int      { return cap(s.queue) }
func (s *udpSocket) overflows() int { return int(s.dropped.Load()) }
func (s *udpSocket) close()         { s.conn.Close() }

func (s *udpSocket) receive(handle func(packet)) {
	for len(s.queue) > 0 {
		handle(<-s.queue)
	}
}

func (s *udpSocket) send(packets []packet) {
	for _, p := range packets {
		s.conn.WriteToUDPAddrPort(p.data, p.peer)
	}
}
