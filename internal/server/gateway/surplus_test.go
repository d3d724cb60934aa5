package gateway_test

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// Each flood leaves the gateway time for only a quarter of the datagrams that its quota needs. It could have read
// the others in the time that the flood takes, so it is fast enough.
func TestCostlyRequestsOverTLSDoNotMakeAGatewayShedClients(t *testing.T) {
	for name, flood := range map[string]struct{ connections, padTo, piece int }{
		"in records of one byte": {connections: 3, padTo: 1200, piece: 1},
		"many on one connection": {connections: 70, piece: 2000},
	} {
		t.Run(name, func(t *testing.T) {
			withFixture(t, 1, overloadCapacity, func(f *fixture) {
				s, queue := f.startBacklogged(0)
				clients := s.newClients(200, 0, 200)
				for k := range flood.connections {
					c := s.connectFrom(200 + k)
					defer c.Close()
					go io.Copy(io.Discard, c.Conn)
					frame := wire.Append(nil, wire.Sealed(c.sealPadded(s, wire.Poll{Round: 1}, flood.padTo)))
					go repeatInPieces(c, frame, flood.piece)
				}
				queue.perSecond.Store(133)

				f.sleepUntil(2, period/2)
				if _, n := s.letIn(clients); n != len(clients) {
					f.Errorf("%d of 200 clients were let in", n)
				}
			})
		})
	}
}

// repeatInPieces writes a frame 60 times a period, until that fails.
func repeatInPieces(w io.Writer, frame []byte, size int) {
	for ; ; time.Sleep(period / 60) {
		for piece := range slices.Chunk(frame, size) {
			if _, err := w.Write(piece); err != nil {
				return
			}
		}
	}
}
