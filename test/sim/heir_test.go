package sim

import (
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/session"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The first worker of each position dies in the middle of the uploads, and more come before and after the roster.
// The spare must take its pieces in that very round. In position 1, nobody may fetch a whole log after the deadline.
func TestASpareTakesOverBeforeTheDeadline(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		var prefetches int
		loseFirstWorkers(t, func(p *process, to netconf.ID, req *http.Request) (*http.Response, error) {
			const spare = 5
			route := routeOf(req.URL.Path)
			if route == "onions" {
				t.Errorf("%v asked for %s", p.id, req.URL.Path)
			}
			if strings.HasPrefix(req.URL.Path, "/cell/2/0/") && to.Index != spare {
				t.Errorf("%v was asked for %s", to, req.URL.Path)
			}
			if route == "rest" && time.Now().Before(p.w.net.Deadline(2)) {
				p.w.do(func() { prefetches++ })
			}
			return p.RoundTrip(req)
		})
		if prefetches == 0 {
			t.Error("no log was prefetched")
		}
	})
}

// What is prefetched is only a guess.
func TestAWrongPrefetchChangesNoReply(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		loseFirstWorkers(t, func(p *process, _ netconf.ID, req *http.Request) (*http.Response, error) {
			if routeOf(req.URL.Path) != "rest" {
				return p.RoundTrip(req)
			}
			junk := strings.Repeat("x", 40*onion.Size)
			return &http.Response{StatusCode: http.StatusOK, ContentLength: int64(len(junk)), Body: io.NopCloser(strings.NewReader(junk))}, nil
		})
	})
}

// loseFirstWorkers plays round 2 of that story, with the workers' calls going through a filter. Every upload must get its reply.
func loseFirstWorkers(t *testing.T, filter func(p *process, to netconf.ID, req *http.Request) (*http.Response, error)) {
	ctx, cancel := context.WithCancel(t.Context())
	w := newWorld(ctx, schedule{seed: 1, zones: "abc", machines: [3]int{6, 6, 6}, shards: [3]int{5, 5, 5}, earlyFrom: 1})
	w.filterWorkers(func(p *process, to netconf.ID, req *http.Request) (*http.Response, error) {
		if time.Now().Before(w.net.Opens(2)) {
			return p.RoundTrip(req)
		}
		return filter(p, to, req)
	})

	var uploads sync.WaitGroup
	for _, beforeDeadline := range []time.Duration{20 * time.Second, 12 * time.Second, 11 * time.Second, time.Second} {
		c := session.New(session.Config{Net: w.net, Dial: w.dial, Gateway: 0}) // whose home is the first shard
		w.running.Go(func() { c.Run(ctx) })
		uploads.Go(func() {
			w.sleepUntil(2*period - beforeDeadline)
			var core onion.Core
			rand.Read(core[:])
			p := w.wrap(c, nt.Must(c.Route(ctx, 2)), &core, rand.Reader)
			outcome, _ := p.deliver(ctx, c, 2)
			wantStatus(t, "an upload", outcome.Status, wire.Replied)
		})
	}

	w.sleepUntil(2*period - 16*time.Second)
	w.change(func() {
		for position := 1; position <= onion.Positions; position++ {
			w.stop(w.nodes[lifecycleWorker(position, 0)])
		}
	})
	uploads.Wait()
	w.do(func() {
		holders := nt.Must(record.Outcome.Decode(w.value(1, 2, string(record.Outcome)))).ReplyReplicas[0]
		if !slices.Contains(holders[:], 5) {
			t.Errorf("the first shard's replies are stored by %v, and not by the spare", holders)
		}
	})
	w.finish(t, cancel)
}
