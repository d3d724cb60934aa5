package rpc

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/host/stack"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// A Call is one request to one node.
type Call struct {
	To    netconf.ID
	Path  string
	Body  []byte
	Limit int // the longest answer to accept
	// Bulk says that the request or the answer may be long. Such calls share a connection of their own to
	// each peer, so that pings and other short calls never wait behind them.
	Bulk bool
	// Striped says that a long answer is the only one on its link, and so may need several connections; see stripes.go.
	Striped bool
	// LossProbes asks for the padding that speeds up the end of an answer on a long link; see multiplex/probes.go.
	LossProbes bool
	// Check, if set, rejects a wrong answer, which then counts as a failure.
	Check func([]byte) error
	// Arriving, if set, is called with each longer prefix of an answer. The prefix has the capacity
	// for the whole answer. The call may still fail, or another node may answer first.
	// Arriving must not block.
	Arriving func(prefix []byte)
	// Memory, if set, returns at least n bytes for an answer from another node. done is called when this
	// call will touch them no more, which may be after a hedged request has returned. If the call failed,
	// only Arriving and Check have seen them.
	Memory func(n int) (answer []byte, done func(failed bool))
}

// At returns the call addressed to one node.
func (c Call) At(node netconf.ID) Call {
	c.To = node
	return c
}

// Each returns the call addressed to each of the nodes.
func (c Call) Each(nodes []netconf.ID) []Call {
	calls := make([]Call, len(nodes))
	for i, id := range nodes {
		calls[i] = c.At(id)
	}
	return calls
}

// A Client makes calls. It is safe for concurrent use.
type Client struct {
	send         func(context.Context, route, multiplex.Call) (status int, body []byte, err error)
	pool         *pool // nil unless the client makes its own connections
	traffic      *config.Traffic
	self         netconf.ID
	own          http.Handler // nil without a Shortcut
	routedToSelf bool
	paceMbit     uint16
	stale        func() bool                 // nil without a node; see servedWhileStale
	cutOffFor    func() time.Duration        // nil without a node
	starved      atomic.Pointer[func() bool] // see SetStarved
	detector     *detector
	budget       budget
	warming      chan struct{} // held during a call by Warm
}

// NewClient calls over any transport, such as a simulated network. A request's host is the node's name.
func NewClient(transport http.RoundTripper) *Client {
	c := &Client{traffic: new(config.Traffic), warming: make(chan struct{}, 1)}
	c.send = roundTripper{transport}.send
	c.detector = newDetector(c.ping)
	return c
}

// Connect returns a client that calls over mutual TLS as the given node.
func Connect(node *config.Node) *Client {
	c := newPooledClient(nodeDialer{node: node}, node.Net.Schedule)
	c.traffic = &node.Traffic
	c.paceMbit = node.PaceMbit
	c.stale = node.Stale
	c.cutOffFor = node.CutOffFor
	_, c.routedToSelf = node.Routes[node.ID.String()]
	return c
}

func newPooledClient(d dialer, schedule netconf.Schedule) *Client {
	c := NewClient(nil)
	c.pool = newPool(d, schedule)
	c.send = c.pool.send
	return c
}

// Traffic returns the counters of the calling node.
func (c *Client) Traffic() *config.Traffic { return c.traffic }

// CutOffFor is config.Node.CutOffFor of the calling node, or zero if there is none.
func (c *Client) CutOffFor() time.Duration {
	if c.cutOffFor == nil {
		return 0
	}
	return c.cutOffFor()
}

// Do makes one call, once.
func (c *Client) Do(ctx context.Context, call Call) ([]byte, error) {
	return c.do(ctx, call, false)
}

var (
	errSilent = errors.New("the peer stopped sending")
	errStale  = errors.New("this node has yet to hear from its replicas")
)

func (c *Client) do(ctx context.Context, call Call, late bool) (body []byte, err error) {
	stack.Grow[[4 << 10]byte]()
	var done func(failed bool)
	defer func() {
		if done != nil {
			done(err != nil)
		}
	}()

	switch {
	case c.isSelf(call.To):
		body, err = c.askSelf(ctx, call, late)
	case c.stale != nil && c.stale() && !slices.Contains(servedWhileStale, call.Path):
		err = errStale // the peer may be revoked
	default:
		body, err = c.askOther(ctx, call, late, &done)
	}
	if err == nil && call.Check != nil {
		err = call.Check(body)
	}
	if err != nil {
		return nil, fmt.Errorf("ask %v for %s: %w", call.To, call.Path, err)
	}
	return body, nil
}

// askOther cancels the call if the peer sends nothing for it during idleTimeout. It sets done if it takes the call's Memory.
func (c *Client) askOther(ctx context.Context, call Call, late bool, done *func(bool)) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(idleTimeout, func() { cancel(errSilent) })
	defer silence.Stop()

	framed := call.framed(late)
	framed.OnHeartbeat = func() { silence.Reset(idleTimeout) }
	framed.OnProgress = func(prefix []byte) {
		silence.Reset(idleTimeout)
		c.detector.heard(call.To)
		if call.Arriving != nil && len(prefix) > 0 {
			call.Arriving(prefix)
		}
	}
	if call.Memory != nil {
		framed.Memory = func(n int) (answer []byte) {
			answer, *done = call.Memory(n)
			return answer
		}
	}

	send := c.send
	if c.isStriped(call) {
		send = c.sendStriped
	}
	status, body, err := send(ctx, route{to: call.To, bulk: call.Bulk}, framed)
	switch {
	case err != nil && context.Cause(ctx) == errSilent:
		return nil, errSilent
	case err != nil:
		return nil, err
	case status != http.StatusOK:
		return nil, Status(status)
	default:
		return body, nil
	}
}

// framed returns the call as a connection takes it. Its progress is reported to nobody.
func (c Call) framed(late bool) multiplex.Call {
	framed := multiplex.Call{Path: c.Path, Body: c.Body, Limit: c.Limit, OnHeartbeat: func() {}, OnProgress: func([]byte) {}}
	if late {
		framed.Flags |= multiplex.Late
	}
	if c.LossProbes {
		framed.Flags |= multiplex.WantsProbes
	}
	return framed
}
