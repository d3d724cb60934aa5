package client

import (
	"context"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Promise: "A client sends nothing while it handles a reply, even if it is provoked"
// (docs/promises.md), if Report takes under a twentieth of a period.
//
// A gateway keeps one outcome back, so that the next 24 results wait behind it. It lets that
// outcome go 5 s before an upload. All 25 are then ready, and each takes a sixth of
// what is allowed, so they do not fit in one hold.
func TestABacklogOfReportsKeepsClearOfTraffic(t *testing.T) {
	onBothTransports(t, func(t *testing.T, datagrams bool) {
		bubble.Test(t, func(t *testing.T) {
			const withheld, released = 2, 27
			const takes = gw.Period / 20 / 6
			w := gw.New(t, 1)
			p := &processor{t: t, w: w}
			reports := 0
			line, err := New(Config{
				Network: &Network{w.Net}, Store: new(memoryStore), Dial: p.dial, Listen: p.listen, TLSOnly: !datagrams,
				Report: func(Result) {
					reports++
					p.mu.Lock()
					p.tasks = append(p.tasks, span{time.Now(), time.Now().Add(takes)})
					p.mu.Unlock()
					time.Sleep(takes)
				},
			})
			if err != nil {
				t.Fatal(err)
			}
			line.phase = 0

			w.Takes = func(round uint64) (time.Duration, bool) {
				if round == withheld {
					return line.sendAt(released).Sub(w.Net.Deadline(round)) - 5*time.Second, false
				}
				return gw.Latency, false
			}
			ctx, cancel := context.WithDeadline(t.Context(), w.Net.Opens(released+30))
			defer cancel()
			line.Run(ctx)

			if uploads := len(w.Uploads()); uploads < released || reports < released {
				t.Fatalf("only %d uploads and %d results", uploads, reports)
			}
			p.check()
		})
	})
}

// A Report that takes much of a period runs through some of the line's holds. It must still catch up
// with a backlog, as long as it is quicker than the rounds.
func TestASlowReportCatchesUp(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, takes := range []time.Duration{10 * time.Second, 20 * time.Second} {
		for _, phase := range []uint16{0, 1 << 15, 1<<16 - 1} {
			bubble.Test(t, func(t *testing.T) {
				const withheld, released, last = 2, 10, 35
				w := gw.New(t, 1)
				w.Takes = func(round uint64) (time.Duration, bool) {
					if round == withheld {
						return (released - withheld) * gw.Period, false
					}
					return gw.Latency, false
				}
				var reported uint64
				line, err := New(Config{
					Network: &Network{w.Net}, Store: new(memoryStore), Dial: w.Dial,
					Report: func(r Result) {
						reported = r.Round
						time.Sleep(takes)
					},
				})
				if err != nil {
					t.Fatal(err)
				}
				line.phase = phase
				ctx, cancel := context.WithDeadline(t.Context(), w.Net.Deadline(last).Add(gw.Period/4))
				defer cancel()
				line.Run(ctx)

				if reported != last {
					t.Errorf("a Report of %v, at phase %d, is still %d rounds behind", takes, phase, last-reported)
				}
			})
		}
	}
}
