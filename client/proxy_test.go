package client

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
)

// A forgetfulConn is a stream through a proxy that drops everything, in silence, once the stream has been idle for too long.
type forgetfulConn struct {
	net.Conn
	limit time.Duration

	mu   sync.Mutex
	last time.Time
}

func (c *forgetfulConn) passes() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.last) > c.limit {
		return false
	}
	c.last = time.Now()
	return true
}

func (c *forgetfulConn) Write(b []byte) (int, error) {
	if !c.passes() {
		return len(b), nil
	}
	return c.Conn.Write(b)
}

func (c *forgetfulConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || c.passes() {
			return n, err
		}
	}
}

func TestALineBehindAProxyThatForgetsIdleStreamsLosesNoRound(t *testing.T) {
	const rounds = 6
	for _, limit := range []time.Duration{20 * time.Second, 15 * time.Second} {
		for _, phase := range []uint16{0, 1 << 15, 1<<16 - 1} {
			t.Run(fmt.Sprint(limit, phase), func(t *testing.T) {
				bubble.Test(t, func(t *testing.T) {
					w := gw.New(t, 3)
					w.Takes = func(uint64) (time.Duration, bool) { return time.Second / 10, false }
					dial := func(ctx context.Context, network, address string) (net.Conn, error) {
						time.Sleep(2 * time.Second) // for a circuit
						conn, err := w.Dial(ctx, network, address)
						return &forgetfulConn{Conn: conn, limit: limit, last: time.Now()}, err
					}
					u := newUser(t, w, nil)
					line := knownLine(t, w, Config{Dial: dial, Proxied: true, Report: func(r Result) { u.results = append(u.results, r) }})
					line.phase = phase
					first := w.Net.RoundAt(time.Now()) + 1
					knownRun(t, line, w.Net.Deadline(first+rounds-1).Add(w.Net.Period*9/10))

					u.want(first, Idle, Idle, Idle, Idle, Idle, Idle)
					if limit > w.Net.Period*5/8 && len(w.Dials()) > 1 {
						t.Errorf("it dialled %d times", len(w.Dials()))
					}
				})
			})
		}
	}
}

func TestALineThatKeepsLosingRoundsIsNotCalledConnected(t *testing.T) {
	for name, lose := range map[string]func(w *gw.World, lost func(round uint64) bool){
		"no keys": func(w *gw.World, lost func(uint64) bool) {
			w.Announced = func(round uint64) bool { return !lost(round) }
		},
		"aborted": func(w *gw.World, lost func(uint64) bool) {
			w.Takes = func(round uint64) (time.Duration, bool) { return time.Second, lost(round) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				w := gw.New(t, 1)
				first := w.Net.RoundAt(time.Now()) + 1
				lose(w, func(round uint64) bool { return round > first && round <= first+4 })
				line := knownLine(t, w, Config{Dial: w.Dial, Listen: w.Listen})
				var states sync.WaitGroup
				states.Go(func() {
					for k, want := range []State{Connected, Connected, Connected, LeftOut, LeftOut, Connected} {
						time.Sleep(time.Until(w.Net.Deadline(first + uint64(k)).Add(w.Net.Period / 4)))
						if got := line.Status().State; got != want {
							t.Errorf("after %d rounds it is %s, want %s", k+1, got, want)
						}
					}
				})
				knownRun(t, line, w.Net.Deadline(first+6))
				states.Wait()
			})
		})
	}
}
