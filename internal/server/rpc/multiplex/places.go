package multiplex

import (
	"context"
	"slices"
	"strings"
	"sync"
)

// places divides a connection's MaxCalls among kinds of call, by dynamic thresholds, as a switch divides its buffer: a kind
// may take a place only while it has fewer than are free. So calls that wait for a later stage of a round, however many
// they are, leave room for the calls on which their answers depend. It is safe for concurrent use.
type places struct {
	mu     sync.Mutex
	taken  int
	held   map[string]int
	queued map[string][]*queuedCall
}

type queuedCall struct {
	onHeartbeat func()
	admitted    chan struct{}
}

// kindOf returns the first two parts of a path, which are the endpoint and usually the round.
func kindOf(path string) string {
	_, rest, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	_, rest, _ = strings.Cut(rest, "/")
	return strings.TrimSuffix(path, rest)
}

func (p *places) hasRoom(kind string) bool { return p.held[kind] < MaxCalls-p.taken }

// take waits for a place, and reports false if ctx ends first.
func (p *places) take(ctx context.Context, kind string, onHeartbeat func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasRoom(kind) {
		p.held[kind]++
		p.taken++
		return true
	}

	q := &queuedCall{onHeartbeat, make(chan struct{})}
	p.queued[kind] = append(p.queued[kind], q)
	p.mu.Unlock()
	select {
	case <-q.admitted:
	case <-ctx.Done():
	}
	p.mu.Lock()

	k := slices.Index(p.queued[kind], q)
	if k >= 0 {
		p.queued[kind] = slices.Delete(p.queued[kind], k, k+1)
	}
	return k < 0
}

// free gives a place back, and admits the calls that then have room.
func (p *places) free(kind string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.taken--
	p.held[kind]--
	if p.held[kind] == 0 {
		delete(p.held, kind)
	}

	for kind, queue := range p.queued {
		for ; len(queue) > 0 && p.hasRoom(kind); queue = queue[1:] {
			p.held[kind]++
			p.taken++
			close(queue[0].admitted)
		}
		p.queued[kind] = queue
		if len(queue) == 0 {
			delete(p.queued, kind)
		}
	}
}

// passHeartbeat tells the queued calls that the peer is alive.
func (p *places) passHeartbeat() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, queue := range p.queued {
		for _, q := range queue {
			q.onHeartbeat()
		}
	}
}
