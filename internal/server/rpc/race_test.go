package rpc

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A peer behaves in one way on every call.
type peer struct {
	after  time.Duration // when it answers
	status int           // 200 if zero
	mute   bool          // it sends no beats
	deaf   bool          // it hears nothing after its first call
}

type peers struct {
	list []peer

	mu    sync.Mutex
	asked []int
}

func (p *peers) RoundTrip(r *http.Request) (*http.Response, error) {
	id, _ := netconf.ParseID(r.Host)
	if r.URL.Path == echoPath && p.list[id.Index].deaf {
		<-r.Context().Done()
		return nil, r.Context().Err()
	} else if r.URL.Path == echoPath {
		return httptest.NewRecorder().Result(), nil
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
		case <-time.After(beat):
			if !me.mute {
				httptrace.ContextClientTrace(r.Context()).Got1xxResponse(http.StatusProcessing, nil)
			}
		}
	}
}

func TestRace(t *testing.T) {
	late := make(chan struct{})
	close(late)
	busy, paused, dead, quick := peer{after: time.Minute}, peer{after: time.Hour, mute: true}, peer{status: 503}, peer{}
	for name, c := range map[string]struct {
		peers []peer
		race  Race
		asked []int
		took  time.Duration
		err   error
	}{
		"a busy node is waited for":  {[]peer{busy, quick}, Race{}, []int{0}, time.Minute, nil},
		"a dead one costs nothing":   {[]peer{dead, quick, quick}, Race{}, []int{0, 1}, 0, nil},
		"a paused one costs silence": {[]peer{paused, quick, quick}, Race{}, []int{0, 1}, silence, nil},
		"a deaf one costs an echo":   {[]peer{{after: time.Hour, deaf: true}, quick}, Race{}, []int{0, 1}, 7 * beat, nil},
		"a late one costs patience":  {[]peer{busy, quick, quick}, Race{Late: late}, []int{0, 1}, Patience, nil},
		"a stand-in is left to work": {[]peer{dead, busy, quick}, Race{}, []int{0, 1}, time.Minute, nil},
		"two answers":                {[]peer{quick, paused, quick}, Race{Need: 2}, []int{0, 1, 2}, Patience, nil},
		"once":                       {[]peer{dead, dead}, Race{Once: true}, []int{0, 1}, 0, ErrUnavailable},
		"final":                      {[]peer{{status: 410}, busy}, Race{Width: 2, Final: ErrGone}, []int{0, 1}, 0, ErrGone},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				p, start := &peers{list: c.peers}, time.Now()
				for i := range c.peers {
					c.race.Calls = append(c.race.Calls, Call{To: netconf.ID{Position: 1, Role: netconf.Worker, Index: i}, Path: "/"})
				}
				if c.race.Late != nil {
					closed := make(chan struct{})
					close(closed)
					c.race.Late = closed
				}
				_, err := NewClient(p).Race(context.Background(), c.race)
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

func TestAWatchedNodeIsNotWaitedForTwice(t *testing.T) {
	for name, c := range map[string]struct {
		first peer
		took  time.Duration
	}{
		"silent": {peer{after: time.Hour, mute: true, deaf: true}, silence - time.Second},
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
				if _, err := client.First(ctx, Race{Calls: Call{Path: "/"}.Each(nodes)}); err != nil || time.Since(start) != c.took {
					t.Errorf("took %v, error %v", time.Since(start), err)
				}
				stop()
				time.Sleep(2 * linger)
			})
		})
	}
}

// A lane is only warm if nothing else borrows its connection, and if losing a
// race does not close it.
func TestALaneKeepsItsConnection(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var pools []*peers
		c := NewClient(nil)
		c.newPool = func() http.RoundTripper {
			pools = append(pools, &peers{list: []peer{{after: time.Second}, {}}})
			return pools[len(pools)-1]
		}
		c.Do(t.Context(), Call{To: netconf.ID{Position: 1, Role: netconf.Worker, Index: 1}})
		finished := make(chan bool, 4)
		calls := Call{Lane: "a", Check: func([]byte) error { finished <- true; return nil }}.Each([]netconf.ID{
			{Position: 1, Role: netconf.Worker}, {Position: 1, Role: netconf.Worker, Index: 1},
		})
		for range 2 {
			c.First(t.Context(), Race{Calls: calls, Width: 2})
			time.Sleep(giveUp)
		}
		if len(pools) != 2 || len(pools[0].asked) != 1 || len(finished) != 4 {
			t.Errorf("%d pools, %d calls on the shared one, %d transfers finished; want 2, 1 and 4", len(pools), len(pools[0].asked), len(finished))
		}
	})
}
