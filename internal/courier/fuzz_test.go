package courier

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/bubble"
	"github.com/harborline/deaddrop/internal/frame"
	nt "github.com/harborline/deaddrop/internal/network/networktest"
	"github.com/harborline/deaddrop/internal/onion"
)

// Every gateway writes the stream, in pieces with pauses. Whatever it says, the
// courier sends only its one onion, within bounds, and invents no outcome.
func FuzzGatewayStream(f *testing.F) {
	n, founders := nt.Found()
	keys := nt.Keys(n, 1)
	greeting := frame.Append(nil, frame.Announce{Announcement: nt.Announce(keys, founders)})
	for _, fr := range []frame.Frame{
		frame.Accepted{Round: 1}, frame.Waiting{Round: 1, State: frame.CutOff}, frame.Waiting{Round: 1, State: frame.Stalled},
		frame.Refused{Round: 1, Reason: frame.Late, Open: 2}, frame.Refused{Round: 1, Reason: frame.Closed},
	} {
		f.Add(frame.Append(frame.Append(slices.Clone(greeting), fr), frame.Outcome{Round: 1, Status: frame.Replied}), []byte{1, 1, 1, 1, 1, 200})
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
			c := New(Config{Net: n, Dial: dial, Observe: func(out bool, _ int, fr frame.Frame) {
				claim, _ := fr.(frame.Claim)
				if !out {
					return
				}
				if sent++; sent > 64 || fr != (frame.Upload{Round: 1, Onion: anOnion}) && (claim.Round != 1 || claim.ID != anOnion.ID()) {
					t.Errorf("frame %d was %+v", sent, fr)
				}
			}})
			go c.Run(ctx)
			if out, err := c.Deliver(ctx, 1, &anOnion); err == nil && (out.Round != 1 || !bytes.Contains(stream, frame.Append(nil, out))) {
				t.Errorf("no gateway said %+v", out)
			}
			if route, err := c.Route(ctx, 1); err == nil && route.Drop(new([32]byte), true) != nt.Must(onion.NewRoute(keys)).Drop(new([32]byte), true) {
				t.Error("it took keys that nobody signed")
			}
			_ = c.Status().State.String()
		})
	})
}
