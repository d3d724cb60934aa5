package quiet

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Someone on the link answers a query with a failure just after the gate has shut, and waits for the
// resolver's next one. The gate is the outer or the inner of two, as a line's and a messenger's are.
// This needs real sockets, so it runs on the real clock.
func TestAFailedLookupIsNotRepeatedWhileTheGateIsShut(t *testing.T) {
	effort.SkipUnlessFull(t)
	const name = "gateway.example.org:1"
	open := Gate(func() time.Duration { return 0 })
	for _, test := range []struct{ outer, datagram bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			server := useNameServer(t)
			var opensAt atomic.Pointer[time.Time]
			opensAt.Store(new(time.Now()))
			gates := []Gate{func() time.Duration { return time.Until(*opensAt.Load()) }, open}
			if test.outer {
				gates[0], gates[1] = gates[1], gates[0]
			}
			dial, listen := Defaults(nil, nil, false)
			for _, g := range gates {
				dial, listen = g.Transport(t.Context(), 0, dial, listen)
			}

			if test.datagram {
				socket, err := listen()
				if err != nil {
					t.Fatal(err)
				}
				defer socket.Close()
				socket.Send(name, []byte("hello"))
			} else {
				go dial(t.Context(), "tcp", name)
			}

			// The resolver asks for both kinds of address, and then for one of them again.
			asked := map[dnsmessage.Type]bool{}
			for shut := false; ; {
				query, from := readQuery(t, server)
				kind := query.Questions[0].Type
				if asked[kind] {
					break
				}
				asked[kind] = true
				if !shut {
					opensAt.Store(new(time.Now().Add(200 * time.Millisecond)))
					shut = true
				}
				query.Response = true
				query.RCode = dnsmessage.RCodeServerFailure
				failure, _ := query.Pack()
				server.WriteTo(failure, from)
			}
			if left := time.Until(*opensAt.Load()); left > 0 {
				t.Errorf("a query was repeated %v before the gate opened", left)
			}
		})
	}
}

// useNameServer sends the process's queries to a socket of the test's.
func useNameServer(t *testing.T) net.PacketConn {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server.SetDeadline(time.Now().Add(time.Minute))
	var dials atomic.Int32 // orders each lookup's reading of DefaultResolver before the cleanup
	usual := net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		dials.Add(1)
		return net.DialUDP("udp", nil, server.LocalAddr().(*net.UDPAddr))
	}}
	t.Cleanup(func() {
		if dials.Load() == 0 {
			t.Error("the name server was never asked")
		}
		net.DefaultResolver = usual
		server.Close()
	})
	return server
}

func readQuery(t *testing.T, server net.PacketConn) (query dnsmessage.Message, from net.Addr) {
	buffer := make([]byte, 2000)
	n, from, err := server.ReadFrom(buffer)
	if err == nil {
		err = query.Unpack(buffer[:n])
	}
	if err != nil {
		t.Fatal(err)
	}
	return query, from
}
