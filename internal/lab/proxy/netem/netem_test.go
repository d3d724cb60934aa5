package netem

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

var caller, server = netconf.ID{Position: 1}, netconf.ID{Position: 2}

// pair connects two ends, through a proxy or, with a gate, directly.
func pair(t *testing.T, w *Emulator, gate *Gate, far net.Listener) (a, b net.Conn) {
	address := far.Addr().String()
	if gate == nil {
		l := nt.Must(net.Listen("tcp", "127.0.0.1:0"))
		go w.Serve(t.Context(), l, server, func(net.Addr) (netconf.ID, string) { return caller, far.Addr().String() })
		address = l.Addr().String()
	}
	a = nt.Must(gate.Around(new(net.Dialer).DialContext)(t.Context(), "tcp", address))
	b = nt.Must(far.Accept())
	t.Cleanup(func() { a.Close(); b.Close(); far.Close() })
	return a, b
}

func hears(c net.Conn, within time.Duration) error {
	c.SetReadDeadline(time.Now().Add(within))
	_, err := c.Read(make([]byte, 1))
	return err
}

func expect(t *testing.T, what string, c net.Conn, want error) {
	t.Helper()
	within := time.Minute
	if want == os.ErrDeadlineExceeded {
		within = 200 * time.Millisecond
	}
	if err := hears(c, within); !errors.Is(err, want) {
		t.Errorf("%s: got %v, want %v", what, err, want)
	}
}

// Only least times are asserted, which no busy machine can spoil.
func TestDelayAndBandwidth(t *testing.T) {
	effort.SkipUnlessFull(t)
	w := New(Conditions{Delay: 50 * time.Millisecond, Jitter: 20 * time.Millisecond, BytesPerSecond: 2e6})
	a, b := pair(t, w, nil, nt.Must(net.Listen("tcp", "127.0.0.1:0")))
	sent, start := make([]byte, 1e6), time.Now()
	rand.Read(sent)
	go func() { b.Write(sent); b.Close() }()
	if got, err := io.ReadAll(a); err != nil || !bytes.Equal(got, sent) || time.Since(start) < 550*time.Millisecond {
		t.Errorf("%d bytes came in %v: %v", len(got), time.Since(start), err)
	}
}

func TestOneWayCut(t *testing.T) {
	w := New(Conditions{})
	a, b := pair(t, w, nil, nt.Must(net.Listen("tcp", "127.0.0.1:0")))
	heal := w.Cut(func(from, _ netconf.ID) bool { return from == server })
	a.Write([]byte{1})
	expect(t, "the open way", b, nil)
	b.Write([]byte{1})
	b.Close()
	expect(t, "the cut way", a, os.ErrDeadlineExceeded)
	heal()
	expect(t, "the stalled byte", a, nil)
	expect(t, "the stalled close", a, io.EOF)
}

func TestGate(t *testing.T) {
	effort.SkipUnlessFull(t)
	far, path := nt.Must(net.Listen("tcp", "127.0.0.1:0")), filepath.Join(t.TempDir(), "gates")
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Positions[0].Gateways[0].Address = far.Addr().String() })
	w, gate := New(Conditions{}), Follow(t.Context(), path)
	a, b := pair(t, w, gate, far)
	publish := func(stalled bool) {
		if err := w.Publish(n, path); err != nil {
			t.Fatal(err)
		}
		for stalled != (gate.stalled("to ") != nil) {
			time.Sleep(GatePoll)
		}
	}
	cut := func(netconf.ID, netconf.ID) bool { return true }
	heal := w.Cut(cut)
	publish(true)
	a.Write([]byte{1})
	expect(t, "to the gateway", b, os.ErrDeadlineExceeded)
	heal()
	publish(false)
	expect(t, "the stalled byte", b, nil)

	w.Cut(cut)
	publish(true)
	b.Close()
	expect(t, "a close behind a cut", a, os.ErrDeadlineExceeded)
}
