package streams

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/deaddrop/internal/host/connlimit"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// BenchmarkPacketsInAStorm counts the packets of a handshake that has waited in a queue, and of two requests.
func BenchmarkPacketsInAStorm(b *testing.B) {
	const clients = 200
	withSockets(b, Config{Pressed: func() bool { return true }}, func(_ *Server[int], connect func(string) (net.Conn, error)) {
		var packets atomic.Uint32
		for b.Loop() {
			var storm sync.WaitGroup
			for range clients {
				storm.Go(func() {
					c := nt.Must(connect(wire.ALPN)).(*connlimit.Conn)
					c.Write(framedRequests(1, 1))
					c.Write(framedRequests(1, 2))
					nt.Must(io.CopyN(io.Discard, c, 2*(wire.PrefixSize+wire.OutcomeSize)))
					nt.Must(c.NetConn().(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
						info := nt.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
						packets.Add(info.Segs_in + info.Segs_out)
					})
				})
			}
			storm.Wait()
		}
		b.ReportMetric(float64(packets.Load())/float64(b.N*clients), "packets/client")
	})
}

// BenchmarkPacketsOfARound counts the packets of an upload whose Answer waits for a batch, a claim that is answered at once, and the Outcome.
func BenchmarkPacketsOfARound(b *testing.B) {
	withSockets(b, Config{}, func(s *Server[int], connect func(string) (net.Conn, error)) {
		c := nt.Must(connect(wire.ALPN)).(*connlimit.Conn)
		count := func() (in, out uint32) {
			nt.Must(c.NetConn().(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
				info := nt.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
				in, out = info.Segs_in, info.Segs_out
			})
			return in, out
		}
		response := func() {
			nt.Must(io.CopyN(io.Discard, c, wire.PrefixSize+wire.OutcomeSize))
			time.Sleep(time.Second)
		}
		request := framedRequests(1, 1)
		c.Write(request)
		response()

		in, out := count()
		for b.Loop() {
			c.Write(request[:1]) // the server has nothing to answer until the rest comes
			time.Sleep(300 * time.Millisecond)
			s.Write(1, make([]byte, wire.OutcomeSize))
			response()
			c.Write(request[1:])
			response()
			s.Write(1, make([]byte, wire.OutcomeSize))
			response()
		}
		laterIn, laterOut := count()
		b.ReportMetric(float64(laterOut-out)/float64(b.N), "to-gateway/round")
		b.ReportMetric(float64(laterIn-in)/float64(b.N), "to-client/round")
	})
}
