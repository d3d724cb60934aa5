package rpc

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// TCP finds a lost packet when a later one is acknowledged, which takes one round trip. The end of
// an answer has no later packet, and nor has a retransmission of it. Their loss is found only by
// timers, which on a long link cost from three round trips to most of a second.
//
// So a piece that passes between positions is followed by loss probes: bytes of padding, which are sent
// one at a time. The caller has its answer before they arrive, and discards them. Their number
// and times are the same for every answer.
const (
	// ProbesHeader in a request asks for loss probes. In a response it says that the body ends with them.
	ProbesHeader = "Deaddrop-Loss-Probes"

	// LossProbes is their number. They begin when the kernel has taken the answer, and must outlast both
	// the sending of its buffer, which takes up to a quarter of a second, and a few round trips of repair.
	LossProbes        = 64
	lossProbeInterval = 10 * time.Millisecond
)

// writeWithProbes sends an answer, and then the loss probes.
func writeWithProbes(ctx context.Context, w http.ResponseWriter, body []byte) {
	w.Header().Set(ProbesHeader, "1")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)+LossProbes))
	w.Write(body)

	control := http.NewResponseController(w)
	for range LossProbes {
		if control.Flush() != nil || !sleep.For(ctx, lossProbeInterval) {
			return
		}
		w.Write([]byte{0})
	}
}

// probesIn is how many bytes at the end of a response's body are loss probes.
func probesIn(resp *http.Response) int64 {
	if resp.Header.Get(ProbesHeader) == "" {
		return 0
	}
	return LossProbes
}

// askForProbes returns a request that asks for loss probes. Cancelling a request would stop them, so
// the original's context ends this one only until finish is called. Call finish once the answer has been
// read. It reads the probes in the background.
func askForProbes(original *http.Request) (req *http.Request, finish func(*http.Response)) {
	ctx, hangUp := context.WithCancel(context.WithoutCancel(original.Context()))
	detach := context.AfterFunc(original.Context(), hangUp)
	req = original.WithContext(ctx)
	req.Header.Set(ProbesHeader, "1")

	return req, func(resp *http.Response) {
		detach()
		go func() {
			defer hangUp()
			defer time.AfterFunc(idleTimeout, hangUp).Stop()
			defer resp.Body.Close()
			io.Copy(io.Discard, resp.Body)
		}()
	}
}
