package streams

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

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
