package udp

import (
	"bytes"
	"errors"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

func buffers(n, size int) []gateway.Datagram {
	datagrams := make([]gateway.Datagram, n)
	for k := range datagrams {
		datagrams[k].Data = make([]byte, size)
	}
	return datagrams
}

func TestASocketEchoesAndReportsArrivalTimes(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, address := range []string{"127.0.0.1:0", ":0", "[::1]:0"} {
		sockets, local, err := Listen(t.Context(), address, 1)
		if err != nil && address[0] == '[' {
			continue // this machine has no IPv6
		} else if err != nil {
			t.Fatal(err)
		}
		s := sockets[0]
		if address == ":0" {
			local.IP = net.IPv4(127, 0, 0, 1)
		}
		peer := nt.Must(net.DialUDP("udp", nil, local))
		defer peer.Close()

		// The kernel starts to take timestamps a little after it is first asked to.
		const backlog = 100 * time.Millisecond
		in := buffers(8, 4)
		for try := 1; ; try++ {
			sent := time.Now()
			peer.Write([]byte("too long"))
			time.Sleep(backlog)
			n, err := s.ReadBatch(in)
			if n != 1 || err != nil || string(in[0].Data) != "too " || in[0].Age > time.Since(sent) {
				t.Fatalf("%s: read %d, %v: %+v", address, n, err, in[0])
			}
			if in[0].Age >= backlog/2 || runtime.GOOS != "linux" {
				break
			}
			if try == 50 {
				t.Fatalf("%s: a datagram that waited %v has an age of %v", address, backlog, in[0].Age)
			}
		}

		// One that cannot be sent must not hold up the rest.
		unsendable := gateway.Datagram{Peer: in[0].Peer, Data: make([]byte, 1<<17)}
		s.WriteBatch([]gateway.Datagram{unsendable, in[0]})
		answer := make([]byte, 16)
		peer.SetReadDeadline(time.Now().Add(time.Minute))
		if n, err := peer.Read(answer); !bytes.Equal(answer[:n], in[0].Data) {
			t.Errorf("%s: the answer is %q, %v", address, answer[:n], err)
		}

		// The socket is idle by then, so Close has to end a call that waits.
		time.AfterFunc(1100*time.Millisecond, func() { s.Close() })
		for err = nil; err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = s.ReadBatch(in)
		}
		if !errors.Is(err, net.ErrClosed) {
			t.Errorf("%s: after Close: %v", address, err)
		}
		s.WriteBatch(in[:1])
	}
}
