package rpc

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// suspectAfter is how long a silent peer is waited for, if it has never answered a ping.
const suspectAfter = 1500 * time.Millisecond

// A peer behaves in one way on every call.
type peer struct {
	after  time.Duration // when it answers
	status int           // 200 if zero
	mute   bool          // it sends nothing until then
	oneWay bool          // it hears nothing after its first call
	// roundTrip, if set, is how long it takes to answer a ping that is sent now.
	roundTrip func() time.Duration
}

type peers struct {
	list []peer

	mu    sync.Mutex
	asked []int
	pings int
}

func (p *peers) answerPing(ctx context.Context, me peer) (*http.Response, error) {
	p.mu.Lock()
	p.pings++
	p.mu.Unlock()
	if me.mute || me.oneWay {
		<-ctx.Done()
	} else if me.roundTrip != nil {
		sleep.For(ctx, me.roundTrip())
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return &http.Response{StatusCode: http.StatusNoContent, Body: http.NoBody}, nil
}

func (p *peers) RoundTrip(r *http.Request) (*http.Response, error) {
	id, _ := netconf.ParseID(r.Host)
	if r.URL.Path == PingPath {
		return p.answerPing(r.Context(), p.list[id.Index])
	}
	p.mu.Lock()
	p.asked = append(p.asked, id.Index)
	p.mu.Unlock()
	for me, due := p.list[id.Index], time.After(p.list[id.Index].after); ; {
		select {
		case <-due:
			resp := httptest.NewRecorder().Result()
			resp.StatusCode, resp.ContentLength = max(me.status, http.StatusOK), 0
			return resp, nil
		case <-r.Context().Done():
			return nil, r.Context().Err()
		case <-time.After(heartbeatInterval):
			if !me.mute {
				httptrace.ContextClientTrace(r.Context()).Got1xxResponse(http.StatusProcessing, nil)
			}
		}
	}
}

func TestHedgeAndBroadcast(t *testing.T) {
	late := make(chan struct{})
	close(late)
	busy, paused, dead, quick := peer{after: time.Minute}, peer{after: time.Hour, mute: true}, peer{status: 503}, peer{}
	for name, c := range map[string]struct {
		peers []peer
		hedge Hedge
		asked []int
		took  time.Duration
		err   error
	}{
		"a busy node is waited for":          {[]peer{busy, quick}, Hedge{}, []int{0}, time.Minute, nil},
		"a dead one costs nothing":           {[]peer{dead, quick, quick}, Hedge{}, []int{0, 1}, 0, nil},
		"a paused one costs silence":         {[]peer{paused, quick, quick}, Hedge{}, []int{0, 1}, suspectAfter, nil},
		"a one-way partition costs a ping":   {[]peer{{after: time.Hour, oneWay: true}, quick}, Hedge{}, []int{0, 1}, suspectAfter, nil},
		"a late one costs the delay":         {[]peer{busy, quick, quick}, Hedge{Late: late}, []int{0, 1}, MinHedgeDelay, nil},
		"a backup is left to work":           {[]peer{dead, busy, quick}, Hedge{}, []int{0, 1}, time.Minute, nil},
		"a late backup is given longer":      {[]peer{dead, {after: time.Second}, quick}, Hedge{Late: late}, []int{0, 1}, time.Second, nil},
		"but not for ever":                   {[]peer{dead, busy, quick}, Hedge{Late: late}, []int{0, 1, 2}, 4 * MinHedgeDelay, nil},
		"late and silent is one fault":       {[]peer{paused, {after: 1100 * time.Millisecond}, quick}, Hedge{Late: late, Delay: time.Second}, []int{0, 1}, 2100 * time.Millisecond, nil},
		"lateness adds two nodes at most":    {[]peer{busy, busy, busy, quick}, Hedge{Late: late}, []int{0, 1, 2}, time.Minute, nil},
		"failures do not use those up":       {[]peer{dead, dead, busy, quick}, Hedge{Late: late}, []int{0, 1, 2, 3}, 7 * MinHedgeDelay, nil},
		"two answers":                        {[]peer{quick, paused, quick}, Hedge{Need: 2}, []int{0, 1, 2}, MinHedgeDelay, nil},
		"once":                               {[]peer{dead, dead}, Hedge{Once: true}, []int{0, 1}, 0, ErrUnavailable},
		"a broadcast stops at a final error": {[]peer{{status: 410}, busy}, Hedge{Final: ErrGone}, []int{0, 1}, 0, ErrGone},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p, start := &peers{list: c.peers}, time.Now()
				for i := range c.peers {
					c.hedge.Calls = append(c.hedge.Calls, Call{To: netconf.ID{Position: 1, Role: netconf.Worker, Index: i}, Path: "/"})
				}
				if c.hedge.Late != nil {
					closed := make(chan struct{})
					close(closed)
					c.hedge.Late = closed
				}
				var err error
				if strings.HasPrefix(name, "a broadcast") {
					_, err = NewClient(p).Broadcast(context.Background(), Broadcast{Calls: c.hedge.Calls, Final: c.hedge.Final})
				} else {
					_, err = NewClient(p).Hedge(context.Background(), c.hedge)
				}
				took := time.Since(start)
				time.Sleep(2 * linger)
				synctest.Wait()
				slices.Sort(p.asked)
				if !errors.Is(err, c.err) || took != c.took || !slices.Equal(p.asked, c.asked) {
					t.Errorf("asked %v, took %v, error %v", p.asked, took, err)
				}
			})
		})
	}
}

func TestARequestOfAGroupWaitsItsTurnAndIsNotLateBeforeItIsDue(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewClient(&peers{list: []peer{{after: time.Minute}, {}}})
		calls := Call{Path: "/"}.Each(someWorkers(2))
		took := func(h Hedge) time.Duration {
			start := time.Now()
			if _, err := c.HedgeGroup(t.Context(), []Hedge{{Calls: calls[1:]}, h}); err != nil {
				t.Error(err)
			}
			return time.Since(start)
		}

		if got := took(Hedge{Calls: calls[1:], After: time.Second}); got != time.Second {
			t.Errorf("a request that was to wait for a second took %v", got)
		}
		due := make(chan struct{})
		time.AfterFunc(2*time.Second, func() { close(due) })
		if got := took(Hedge{Calls: calls, Due: due}); got != 2*time.Second+MinHedgeDelay {
			t.Errorf("a busy node's answer was due after two seconds, and its backup's came after %v", got)
		}
		time.Sleep(2 * linger)
	})
}

func TestAWatchedNodeIsNotWaitedForTwice(t *testing.T) {
	for name, c := range map[string]struct {
		first peer
		took  time.Duration
	}{
		"silent": {peer{after: time.Hour, mute: true, oneWay: true}, suspectAfter - time.Second},
		"busy":   {peer{after: time.Minute}, time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				client := NewClient(&peers{list: []peer{c.first, {}}})
				nodes := []netconf.ID{{Position: 1, Role: netconf.Worker}, {Position: 1, Role: netconf.Worker, Index: 1}}
				ctx, stop := context.WithCancel(context.Background())
				go client.Watch(ctx, nodes[0])
				time.Sleep(time.Second)
				start := time.Now()
				if _, err := client.First(ctx, Hedge{Calls: Call{Path: "/"}.Each(nodes)}); err != nil || time.Since(start) != c.took {
					t.Errorf("took %v, error %v", time.Since(start), err)
				}
				stop()
				time.Sleep(2 * linger)
			})
		})
	}
}

// A broadcast may be a write, which every node should get. The answer to a hedged request is needed only once.
func TestOnlyABroadcastsSlowerCallsFinish(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewClient(&peers{list: []peer{{after: time.Second}, {}}})
		finished := make(chan bool, 4)
		calls := Call{Check: func([]byte) error { finished <- true; return nil }}.Each(someWorkers(2))

		c.Broadcast(t.Context(), Broadcast{Calls: calls})
		time.Sleep(idleTimeout)
		if len(finished) != 2 {
			t.Errorf("%d of a broadcast's two calls finished", len(finished))
		}
		c.Hedge(t.Context(), Hedge{Calls: calls, Eager: true})
		time.Sleep(idleTimeout)
		if len(finished) != 3 {
			t.Errorf("%d of a hedged request's two calls finished", len(finished)-2)
		}
	})
}
