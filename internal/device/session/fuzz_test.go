package session_test

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/device/session/core"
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
	welcome := wire.Welcome{Answer: wire.Answer{Share: wire.Everybody, HasKeys: true, Keys: wire.PackKeys(new(nt.Announce(keys, founders)))}}
	for status := wire.Ready; status <= wire.Renew; status++ {
		welcome.Status = status
		for _, size := range wire.ToClient() {
			f.Add(wire.AppendFramed(wire.AppendFramed(nil, welcome.Plain()), make([]byte, size)), []byte{1, 1, 1, 1, 1, 200})
		}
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
			var forOnion, others int
			c := session.New(session.Config{Net: n, Dial: dial, Sent: func(a core.Action) {
				isForOnion := a.Message == core.Upload || a.Message == core.Claim
				if isForOnion {
					forOnion++
				} else {
					others++
				}
				if forOnion > 64 || others > 128 || (isForOnion && a.Round != 1) {
					t.Errorf("after %d uploads and claims, and %d other messages, the last was %+v", forOnion, others, a)
				}
			}})
			go c.Run(ctx)
			if out, err := deliver(ctx, c, 1); err == nil {
				t.Errorf("no gateway can have sealed %+v", out)
			}
			if route, err := c.Route(ctx, 1); err == nil && route.Drop(new([32]byte), true) != nt.Must(onion.NewRoute(keys)).Drop(new([32]byte), true) {
				t.Error("it took keys that nobody signed")
			}
			_ = c.Status().State.String()
		})
	})
}
