package client

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A processor is a machine's only one. Whatever goes on the wire while the
// application has it would be late, and so tell what the application is doing.
type processor struct {
	t *testing.T
	w *gw.World

	garble atomic.Bool // damage the next bytes that are read

	mu    sync.Mutex
	tasks []span
	wire  []act
}

type span struct{ from, to time.Time }

type act struct {
	what string
	at   time.Time
}

// work takes just under what a callback is allowed.
func (p *processor) work() {
	const length = gw.Period/20 - time.Millisecond
	p.mu.Lock()
	p.tasks = append(p.tasks, span{time.Now(), time.Now().Add(length)})
	p.mu.Unlock()
	time.Sleep(length)
}

func (p *processor) note(what string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wire = append(p.wire, act{what, time.Now()})
}

func (p *processor) dial(ctx context.Context, network, address string) (net.Conn, error) {
	p.note("dial")
	conn, err := p.w.Dial(ctx, network, address)
	return watched{conn, p}, err
}

func (p *processor) check() {
	for _, a := range p.wire {
		for _, task := range p.tasks {
			if !a.at.Before(task.from) && !a.at.After(task.to) {
				p.t.Errorf("a %s at %v came %v into a callback", a.what, a.at.Sub(p.w.Net.Genesis), a.at.Sub(task.from))
			}
		}
	}
}

type watched struct {
	net.Conn
	p *processor
}

func (c watched) Write(b []byte) (int, error) { c.p.note("write"); return c.Conn.Write(b) }
func (c watched) Close() error                { c.p.note("close"); return c.Conn.Close() }

func (c watched) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 && c.p.garble.Swap(false) {
		b[n-1] ^= 1
	}
	return n, err
}

func (p *processor) listen() (Socket, error) {
	socket, err := p.w.Listen()
	return watchedSocket{socket, p}, err
}

type watchedSocket struct {
	Socket
	p *processor
}

func (s watchedSocket) Send(address string, datagram []byte) {
	s.p.note("datagram")
	s.Socket.Send(address, datagram)
}

// share runs a line, whose callbacks keep the processor busy, until a round has opened. It
// expects the results of all but the last round.
func share(t *testing.T, w *gw.World, phase uint16, round uint64, datagrams bool) {
	p := &processor{t: t, w: w}
	if reports := p.run(phase, round, datagrams); reports != round-3 {
		t.Errorf("%d results before round %d", reports, round)
	}
}

// run runs a line on the processor until a round has opened, and counts its results.
func (p *processor) run(phase uint16, round uint64, datagrams bool) uint64 {
	t := p.t
	w := p.w
	var reports atomic.Uint64
	line, err := New(Config{
		Network: &Network{w.Net}, Dial: p.dial, Listen: p.listen, TLSOnly: !datagrams,
		Store:   &memoryStore{data: (&state{header: header{Version: stateVersion, Network: w.Net.ID, Phase: phase}}).encode()},
		Compose: func(uint64) *Message { p.work(); return nil },
		Report:  func(Result) { reports.Add(1); p.work() },
	})
	if err != nil {
		t.Fatal(err)
	}
	line.phase = phase
	ctx, cancel := context.WithDeadline(t.Context(), w.Net.Opens(round))
	defer cancel()
	line.Run(ctx)
	time.Sleep(time.Second)
	p.check()
	return reports.Load()
}

// Promise: the wire does not depend on the application, even on one processor.
func TestChangingGatewaysKeepsClearOfCallbacks(t *testing.T) {
	for _, latency := range []time.Duration{time.Second, gw.Period/5 - time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			w := gw.New(t, 2)
			w.Takes = func(uint64) (time.Duration, bool) { return latency, false }
			time.AfterFunc(2*gw.Period-5*time.Second, func() { // just after the first upload
				first := w.Dials()[0].Gateway
				w.Set(first, gw.Down)
				w.Set(first, gw.Up)
			})
			share(t, w, 0, 45, false) // the earliest line
			if dials := w.Dials(); len(dials) != 3 || dials[2].Gateway != dials[0].Gateway {
				t.Errorf("the line did not leave and go back: %v", dials)
			}
		})
	}
}

func TestAReplyAimedAtAnUploadKeepsClearOfIt(t *testing.T) {
	onBothTransports(t, testAReplyAimedAtAnUpload)
}

func testAReplyAimedAtAnUpload(t *testing.T, datagrams bool) {
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		w.Takes = func(round uint64) (time.Duration, bool) { // from 2 s before the upload to 2 s after
			return 17750*time.Millisecond + time.Duration(round)*250*time.Millisecond, false
		}
		share(t, w, 1<<15, 20, datagrams)
	})
}

// Promise: nothing that arrives can move an upload. Keys come 1 s after the line's moment.
func TestALineWhoseKeysAreLateMissesTheRound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const rounds = 6
		w := gw.New(t, 1)
		w.Greet = func(c *gw.Conn, welcome *wire.Welcome) bool { welcome.HasKeys = c.Round == 1; return true }
		w.Script = func(c *gw.Conn) bool {
			a := c.NewAnswer(wire.Ready, c.Round)
			a.HasKeys = false
			c.SendAnswer(a)
			if when := w.Net.Opens(c.Round).Add(16 * time.Second); when.Before(w.Net.Opens(rounds)) {
				time.AfterFunc(time.Until(when), c.Serve)
			}
			return true
		}
		p := &processor{t: t, w: w}
		if reports := p.run(0, rounds, false); reports != rounds-2 {
			t.Errorf("%d results before round %d", reports, rounds)
		}
		for _, e := range w.Uploads() {
			t.Errorf("an upload left at %v", e.At.Sub(w.Net.Genesis))
		}
	})
}

// Promise: someone on the link cannot time Report by provoking an alert or a close.
func TestAProbeIsNotAnsweredDuringAReport(t *testing.T) {
	for name, probe := range map[string]func(*processor, *gw.Conn){
		"a bad record": func(p *processor, c *gw.Conn) {
			p.garble.Store(true)
			c.Tell(wire.Pending)
		},
		"the end of the connection": func(_ *processor, c *gw.Conn) { c.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const rounds = 7
				w := gw.New(t, 1)
				p := &processor{t: t, w: w}
				w.Script = func(c *gw.Conn) bool {
					if c.Kind == wire.Upload && c.Round < rounds-1 {
						time.AfterFunc(time.Until(w.Net.Deadline(c.Round).Add(gw.Latency+time.Millisecond)), func() { probe(p, c) })
					}
					return false
				}
				if reports := p.run(0, rounds, false); reports != rounds-3 || len(w.Dials()) != rounds-2 {
					t.Errorf("%d results and %d dials", reports, len(w.Dials()))
				}
			})
		})
	}
}

// Promise: the wire does not show how long a save took. A gateway withholds one outcome on a
// connection that has no other use, and the line closes that when it gives up. A save that
// ends after the upload was due moves the upload only in coarse steps.
func TestTheWireDoesNotShowWhenASaveEnds(t *testing.T) {
	for _, takes := range []time.Duration{16 * time.Millisecond, 3200 * time.Millisecond} {
		first := wireWithSavesOf(t, takes)
		second := wireWithSavesOf(t, takes+time.Millisecond)
		if !slices.Equal(first, second) {
			t.Errorf("with saves of %v the wire was\n%v\nand with 1 ms more\n%v", takes, first, second)
		}
	}
}

func wireWithSavesOf(t *testing.T, takes time.Duration) (times []time.Duration) {
	const withheld = 2
	bubble.Test(t, func(t *testing.T) {
		w := gw.New(t, 1)
		var sentByTLS atomic.Bool
		w.Carry = func(_ bool, deliver func()) {
			if sentByTLS.Load() {
				time.AfterFunc(time.Millisecond, deliver)
			}
		}
		w.Script = func(c *gw.Conn) bool {
			if c.Round != withheld || c.Kind == wire.Keys {
				return false
			}
			sentByTLS.Store(true)
			if c.Kind == wire.Upload {
				c.Answer(wire.Accepted)
			} else {
				c.Tell(wire.Pending)
			}
			return true
		}

		p := &processor{t: t, w: w}
		store := new(memoryStore)
		line, err := New(Config{Network: &Network{w.Net}, Dial: p.dial, Listen: w.Listen, Store: store, Rand: fixedTiming{}, Resends: true})
		if err != nil {
			t.Fatal(err)
		}
		line.phase = 0
		store.around = func(land func()) error {
			time.Sleep(takes)
			land()
			return nil
		}
		ctx, cancel := context.WithDeadline(t.Context(), w.Net.Opens(31))
		defer cancel()
		line.Run(ctx)

		for _, a := range p.wire {
			if a.what == "close" {
				times = append(times, a.at.Sub(w.Net.Genesis))
			}
		}
		for _, e := range w.Uploads() {
			times = append(times, e.At.Sub(w.Net.Genesis))
		}
	})
	return times
}
