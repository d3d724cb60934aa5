package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// net/http dials for every call that finds no idle connection, and finishes the handshake even
// if the call has got another connection meanwhile. On a busy machine the handshakes then slow
// the calls, which makes more calls find no idle connection. So dials take turns, and one that
// is no longer wanted when its turn comes is never made.
const (
	dialsPerPeer = 4
	// A dial that takes longer than longestTurn goes on, but lets the next begin. It may be
	// waiting for a peer that was cut off, and must not hold up calls once that peer is back.
	longestTurn = 500 * time.Millisecond
)

var errNotWanted = errors.New("the call no longer needs a connection")

// wantedKey is the context key of a channel that is closed when the call that caused a dial has ended.
type wantedKey struct{}

// A dialQueue orders the dials of one pool of connections. It is safe for concurrent use.
type dialQueue struct {
	dial  func(ctx context.Context, peer string) (net.Conn, error)
	turns sync.Map // a semaphore for each peer
}

func (q *dialQueue) dialInTurn(ctx context.Context, _, peer string) (net.Conn, error) {
	value, _ := q.turns.LoadOrStore(peer, make(chan struct{}, dialsPerPeer))
	turns := value.(chan struct{})
	unwanted, _ := ctx.Value(wantedKey{}).(<-chan struct{})
	select {
	case turns <- struct{}{}:
	case <-unwanted:
		return nil, errNotWanted
	}

	endTurn := sync.OnceFunc(func() { <-turns })
	defer endTurn()
	defer time.AfterFunc(longestTurn, endTurn).Stop()
	return q.dial(ctx, peer)
}
