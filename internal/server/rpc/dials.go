package rpc

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
)

// net/http dials for every call that finds no idle connection, and finishes the handshake even if the call
// has ended or has got another connection. Each dial costs both sides a key exchange, just when one of
// them is paused or short of processor time. So only a few dials to a peer may be unanswered.
// The other calls wait until the peer answers one, or until a connection becomes idle.
const (
	maxUnansweredDials = 4
	// The unanswered dials may have been lost. So one more begins after each redialInterval,
	// and finds the peer if it has returned.
	redialInterval = 500 * time.Millisecond
	// A handshake that takes this long shows that one side is overloaded. More handshakes at once would
	// all time out, so such an answer lets only one more begin.
	slowHandshake = time.Second
)

var errNotWanted = errors.New("the call no longer needs a connection")

// A pool is an http.Transport that limits its unanswered dials. It is safe for concurrent use.
type pool struct {
	transport *http.Transport
	starved   func() bool

	mu           sync.Mutex
	peers        map[string]*unanswered
	starvedDials map[string]time.Time // the latest to each peer
}

// unanswered describes the dials that have begun since a peer last answered one.
type unanswered struct {
	count    int
	latest   time.Time
	answered chan struct{} // closed to let all begin; a value lets one try
}

// newPool takes over a transport, and makes its connections with dial.
func newPool(transport *http.Transport, starved func() bool, dial func(ctx context.Context, peer string) (net.Conn, error)) *pool {
	p := &pool{transport: transport, starved: starved, peers: map[string]*unanswered{}, starvedDials: map[string]time.Time{}}
	transport.DialTLSContext = func(ctx context.Context, _, peer string) (net.Conn, error) {
		if !p.awaitTurn(ctx.Value(needKey{}).(*need).current(), peer) {
			return nil, errNotWanted
		}

		began := time.Now()
		conn, err := dial(ctx, peer)
		if err == nil && time.Since(began) >= slowHandshake {
			p.noteSlowAnswer(peer)
			return conn, nil
		}
		// A refusal is an answer too: the calls that wait should fail at once, and turn to other nodes.
		if failure, ok := errors.AsType[net.Error](err); !ok || !failure.Timeout() {
			p.noteAnswer(peer)
		}
		return conn, err
	}
	return p
}

// RoundTrip implements http.RoundTripper.
func (p *pool) RoundTrip(req *http.Request) (*http.Response, error) {
	n := new(need)
	defer n.end()

	// A dial gets the values of its request's context, but is not cancelled with it.
	ctx := httptrace.WithClientTrace(context.WithValue(req.Context(), needKey{}, n), &httptrace.ClientTrace{
		GetConn: func(string) { n.begin() },
		GotConn: func(httptrace.GotConnInfo) { n.end() },
	})
	return p.transport.RoundTrip(req.WithContext(ctx))
}

// awaitTurn returns true when a dial may begin, or false if needed ends first.
func (p *pool) awaitTurn(needed context.Context, peer string) bool {
	for needed.Err() == nil && p.starved() && !p.takeStarvedTurn(peer) {
		sleep.For(needed, starvedPause/2)
	}

	for needed.Err() == nil {
		wait, answered := p.takeTurn(peer)
		if wait <= 0 {
			return true
		}

		select {
		case _, onlyOne := <-answered:
			if !onlyOne {
				return needed.Err() == nil
			}
		case <-time.After(wait):
		case <-needed.Done():
		}
	}
	return false
}

// takeStarvedTurn counts a starved node's dial, if one may begin now.
func (p *pool) takeStarvedTurn(peer string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.starvedDials[peer]) < starvedPause {
		return false
	}
	p.starvedDials[peer] = time.Now()
	return true
}

// takeTurn counts a dial if one may begin now. If not, it says how long to wait at most.
func (p *pool) takeTurn(peer string) (wait time.Duration, answered <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	u := p.peers[peer]
	if u == nil {
		u = &unanswered{answered: make(chan struct{})}
		p.peers[peer] = u
	}

	if u.count >= maxUnansweredDials {
		wait = redialInterval - time.Since(u.latest)
	}
	if wait <= 0 {
		u.count++
		u.latest = time.Now()
	}
	return wait, u.answered
}

// noteAnswer lets every dial that waits for a peer begin.
func (p *pool) noteAnswer(peer string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if u := p.peers[peer]; u != nil {
		close(u.answered)
		delete(p.peers, peer)
	}
}

// noteSlowAnswer lets one more dial to a peer begin.
func (p *pool) noteSlowAnswer(peer string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if u := p.peers[peer]; u != nil {
		u.count = max(min(u.count, maxUnansweredDials)-1, 0)
		select {
		case u.answered <- struct{}{}:
		default:
		}
	}
}

type needKey struct{}

// A need is a request's wait for a connection. It begins again if net/http resends the request
// because the first connection was stale.
type need struct {
	mu     sync.Mutex
	ctx    context.Context
	cancel context.CancelFunc
}

func (n *need) begin() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ctx, n.cancel = context.WithCancel(context.Background())
}

func (n *need) end() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.cancel != nil {
		n.cancel()
	}
}

// current returns a context that ends with the wait. Call it only after begin.
func (n *need) current() context.Context {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ctx
}
