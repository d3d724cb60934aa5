package session_test

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Every gateway writes the stream, in pieces with pauses. Whatever it says, the
// session sends only its one onion, within bounds, and invents no outcome.
func FuzzGatewayStream(f *testing.F) {
	n, founders := nt.Found()
	keys := nt.Keys(n, 1)
	greeting := wire.Append(wire.Append(nil, wire.Ticket{}), wire.Announce{Announcement: nt.Announce(keys, founders)})
	for _, fr := range []wire.Frame{
		wire.Ticket{Edition: 9}, wire.Sealed(make([]byte, 100)), wire.Refused{Round: 1, Reason: wire.Full, RetryMillis: 1},
		wire.Accepted{Round: 1}, wire.Waiting{Round: 1, State: wire.CutOff}, wire.Waiting{Round: 1, State: wire.Stalled},
		wire.Refused{Round: 1, Reason: wire.Late, Open: 2}, wire.Refused{Round: 1, Reason: wire.Closed},
	} {
		f.Add(wire.Append(wire.Append(slices.Clone(greeting), fr), wire.Outcome{Round: 1, Status: wire.Replied}), []byte{1, 1, 1, 1, 1, 200})
	}
	f.Fuzz(func(t *testing.T, stream, pauses []byte) {
		bubble.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 3*n.Period)
			defer time.Sleep(time.Minute) // for the gateways' pauses to end
			defer cancel()
			dial := func(context.Context, int) (net.Conn, error) {
				near, far := net.Pipe()
				go io.Copy(io.Discard, far)
				go func() {
					for i, piece := range slices.Collect(slices.Chunk(stream, 64)) {
						if i < min(len(pauses), 16) {
							time.Sleep(n.Period * time.Duration(pauses[i]) / 256)
						}
						far.Write(piece)
					}
				}()
				return near, nil
			}
			sent := 0
			others := 0
			c := session.New(session.Config{Net: n, Dial: dial, Observe: func(out bool, _ int, fr wire.Frame) {
				claim, _ := fr.(wire.Claim)
				_, poll := fr.(wire.Poll)
				if out && poll {
					others++
				}
				if out && others > 128 {
					t.Errorf("%d polls", others)
				}
				if !out || poll {
					return
				}
				if sent++; sent > 64 || fr != (wire.Upload{Round: 1, Onion: anOnion}) && (claim.Round != 1 || claim.ID != anOnion.ID()) {
					t.Errorf("frame %d was %+v", sent, fr)
				}
			}})
			go c.Run(ctx)
			if out, err := c.Deliver(ctx, 1, &anOnion); err == nil && (out.Round != 1 || !bytes.Contains(stream, wire.Append(nil, out))) {
				t.Errorf("no gateway said %+v", out)
			}
			if route, err := c.Route(ctx, 1); err == nil && route.Drop(new([32]byte), true) != nt.Must(onion.NewRoute(keys)).Drop(new([32]byte), true) {
				t.Error("it took keys that nobody signed")
			}
			_ = c.Status().State.String()
		})
	})
}
