package connlimit

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"time"
)

const (
	// freeRefusals cause no pause, so a peer that crashes during a handshake is dialled again at once.
	freeRefusals = 2
	// The pause doubles with each further refusal, up to maxRefusalPause.
	minRefusalPause = 125 * time.Millisecond
	maxRefusalPause = time.Second

	// refusalWindow is how soon after its handshake a connection must end to count as refused. It is
	// shorter than the time after which a server closes a connection that was never used.
	refusalWindow = 3 * time.Second
	// refusalMemory is the longest time between two refusals that count as consecutive.
	refusalMemory = 10 * time.Second
)

// Refusals is an exponential backoff for peers with which handshakes keep being refused, as they are
// if a certificate has expired or one side's clock is days wrong. Each refusal costs both sides a key
// exchange, and callers repeat their calls as often as they do for a dead peer, which costs almost nothing.
// During a pause, a dial fails at once, so the peer counts as dead.
//
// A dial is skipped only if a handshake with that peer was refused within the last maxRefusalPause,
// and no new connection has delivered data since. The zero value is ready, and safe for concurrent use.
type Refusals struct {
	mu    sync.Mutex
	peers map[string]refusal // callers name only the peers in their configuration
}

// A refusal is the latest of some consecutive ones.
type refusal struct {
	at    time.Time
	count int
	err   error
}

func (r refusal) pause() time.Duration {
	if r.count <= freeRefusals {
		return 0
	}
	doublings := min(r.count-freeRefusals-1, 8) // so that the shift cannot overflow
	return min(minRefusalPause<<doublings, maxRefusalPause)
}

// pausing returns an error if the pause after this refusal is under way.
func (r refusal) pausing() error {
	if time.Since(r.at) < r.pause() {
		return fmt.Errorf("the last handshakes failed: %w", r.err)
	}
	return nil
}

func (r *Refusals) latest(peer string) refusal {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.peers[peer]
}

// Pausing returns the error with which Dial would fail at once, or nil.
func (r *Refusals) Pausing(peer string) error { return r.latest(peer).pausing() }

// Dial calls dial, which must run Client with the peer, unless a pause is under way.
func (r *Refusals) Dial(peer string, dial func() (net.Conn, error)) (net.Conn, error) {
	last := r.latest(peer)
	if err := last.pausing(); err != nil {
		return nil, err
	}

	conn, err := dial()
	if _, refused := errors.AsType[*tls.CertificateVerificationError](err); refused {
		r.note(peer, last, err)
	}
	if err != nil {
		return nil, err
	}

	// In TLS 1.3 the client's handshake ends before the server has judged the client's certificate.
	// So the server's refusal shows only in the first read.
	established := time.Now()
	return &unconfirmed{Conn: conn, onFirstRead: func(n int, err error) {
		endedByUs := errors.Is(err, net.ErrClosed) || errors.Is(err, os.ErrDeadlineExceeded)
		switch {
		case n > 0:
			r.forget(peer)
		case err != nil && !endedByUs && time.Since(established) < refusalWindow:
			r.note(peer, last, err)
		}
	}}, nil
}

// note counts the refusal of a dial. before was the latest refusal when that dial began. Dials that
// were under way together count as one.
func (r *Refusals) note(peer string, before refusal, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.peers[peer]
	if !last.at.Equal(before.at) || last.count != before.count {
		return
	}

	if time.Since(last.at) > refusalMemory {
		last.count = 0
	}
	if r.peers == nil {
		r.peers = map[string]refusal{}
	}
	r.peers[peer] = refusal{at: time.Now(), count: last.count + 1, err: err}
}

func (r *Refusals) forget(peer string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.peers, peer)
}

// An unconfirmed connection reports the result of its first read.
type unconfirmed struct {
	net.Conn
	once        sync.Once
	onFirstRead func(n int, err error)
}

func (c *unconfirmed) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.once.Do(func() { c.onFirstRead(n, err) })
	return n, err
}
