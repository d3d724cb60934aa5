package rpc

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func TestLossProbesDelayNothingAndKeepTheConnection(t *testing.T) {
	withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
		piece := bytes.Repeat([]byte{7}, 100)
		p.mux.Handle("/piece", 0, func(context.Context, Request) ([]byte, error) { return piece, nil }, Group{1, netconf.Worker})
		p.call(t.Context(), 0)

		for _, probes := range []int{LossProbes, 0} {
			ctx, cancel := context.WithCancel(t.Context())
			start := time.Now()
			got, err := p.Do(ctx, Call{To: worker0, Path: "/piece", Limit: len(piece), LossProbes: probes > 0})
			cancel() // as the end of a round does
			if err != nil || !bytes.Equal(got, piece) || time.Since(start) != 0 {
				t.Errorf("got %d bytes after %v: %v", len(got), time.Since(start), err)
			}

			time.Sleep(time.Millisecond)
			p.takeWrites()
			time.Sleep(time.Second)
			const frameHeader = 9
			if writes := p.takeWrites(); !slices.Equal(writes, slices.Repeat([]int{frameHeader + 1}, probes)) {
				t.Errorf("with %d probes, the answer was followed by writes of %v", probes, writes)
			}
		}
		p.wantHandshakes(1)
	})
}

func TestAPeerCannotHoldACallOpenByWithholdingProbes(t *testing.T) {
	for _, length := range []string{"1", "64", "65"} { // too short; only the probes; an answer that never comes
		withDialledPeer(t, func(t *testing.T, p *dialledPeer) {
			closed := make(chan struct{})
			p.mux.mux.HandleFunc("/piece", func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set(ProbesHeader, "1")
				w.Header().Set("Content-Length", length)
				http.NewResponseController(w).Flush()
				<-r.Context().Done()
				close(closed)
			})
			p.call(t.Context(), 0)

			start := time.Now()
			got, err := p.Do(t.Context(), Call{To: worker0, Path: "/piece", Limit: 8, LossProbes: true})
			<-closed
			if len(got) > 0 || (err == nil) != (length == "64") || time.Since(start) > idleTimeout {
				t.Errorf("length %s: got %q and %v, and hung up after %v", length, got, err, time.Since(start))
			}
		})
	}
}
