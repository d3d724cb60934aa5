package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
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
	// LossProbes asks for the padding that speeds up the end of an answer on a long link; see lossprobes.go.
	LossProbes bool
	// Check, if set, rejects a wrong answer, which then counts as a failure.
	Check func([]byte) error
	// Arriving, if set, is called with each longer prefix of an answer. The prefix's capacity is
	// the answer's whole length. The call may still fail, or another node may answer first.
	// Arriving must not block.
	Arriving func(prefix []byte)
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
	send         func(*http.Request, Call) (*http.Response, error)
	pool         *pool // nil unless the client makes its own connections
	traffic      *config.Traffic
	self         netconf.ID
	own          http.Handler // nil without a Shortcut
	routedToSelf bool
	stale        func() bool                 // nil without a node; see servedWhileStale
	cutOffFor    func() time.Duration        // nil without a node
	starved      atomic.Pointer[func() bool] // see SetStarved
	detector     *detector
	budget       budget
	warming      chan struct{} // held during a call by Warm
}

// NewClient calls over any transport. A request's host is the node's name.
func NewClient(transport http.RoundTripper) *Client {
	c := &Client{traffic: new(config.Traffic), warming: make(chan struct{}, 1)}
	c.send = func(req *http.Request, _ Call) (*http.Response, error) { return transport.RoundTrip(req) }
	c.detector = newDetector(c.ping)
	return c
}

// Connect returns a client that calls over mutual TLS as the given node.
func Connect(node *config.Node) *Client {
	c := newPooledClient(nodeDialer{node: node}, node.Net.Schedule)
	c.traffic = &node.Traffic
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
	errChatty = errors.New("the peer sent too many heartbeats")
	errStale  = errors.New("this node has yet to hear from its replicas")
)

func (c *Client) do(ctx context.Context, call Call, late bool) (body []byte, err error) {
	switch {
	case c.isSelf(call.To):
		body, err = c.askSelf(ctx, call, late)
	case c.stale != nil && c.stale() && !slices.Contains(servedWhileStale, call.Path):
		err = errStale // the peer may be revoked
	default:
		body, err = c.askOther(ctx, call, late)
	}
	if err == nil && call.Check != nil {
		err = call.Check(body)
	}
	if err != nil {
		return nil, fmt.Errorf("ask %v for %s: %w", call.To, call.Path, err)
	}
	return body, nil
}

// askOther cancels the call if the peer sends nothing for it during idleTimeout.
func (c *Client) askOther(ctx context.Context, call Call, late bool) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(idleTimeout, func() { cancel(errSilent) })
	defer silence.Stop()

	body, err := c.roundTrip(ctx, call, late, func(heartbeat bool) {
		silence.Reset(idleTimeout)
		if !heartbeat {
			c.detector.heard(call.To)
		}
	})
	if err != nil && context.Cause(ctx) == errSilent {
		return nil, errSilent
	}
	return body, err
}

func newRequest(ctx context.Context, call Call, late bool) (*http.Request, error) {
	method := http.MethodGet
	if call.Body != nil {
		method = http.MethodPost
	}
	req, err := http.NewRequestWithContext(ctx, method, "https://"+call.To.String()+call.Path, bytes.NewReader(call.Body))
	if err != nil {
		return nil, err
	}
	req.Header["User-Agent"] = nil // leaves it out
	if late {
		req.Header.Set(lateHeader, "1")
	}
	return req, nil
}

func withinLimit(length int64, limit int) error {
	if length < 0 || length > int64(limit) {
		return fmt.Errorf("an answer of %d bytes is not within the limit of %d", length, limit)
	}
	return nil
}

// withHeartbeats returns a context for one request, which fails if it gets heartbeats much faster
// than a server sends them. Their average rate counts, since those of a long delay arrive together.
func withHeartbeats(ctx context.Context, onHeartbeat func()) context.Context {
	began := time.Now()
	var count atomic.Int64
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			if count.Add(1) > spareHeartbeats+int64(time.Since(began)/minHeartbeatInterval) {
				return errChatty
			}
			onHeartbeat()
			return nil
		},
	})
}

func (c *Client) roundTrip(ctx context.Context, call Call, late bool, onActivity func(heartbeat bool)) ([]byte, error) {
	ctx = withHeartbeats(ctx, func() { onActivity(true) })
	req, err := newRequest(ctx, call, late)
	if err != nil {
		return nil, err
	}
	finish := func(resp *http.Response) { resp.Body.Close() }
	if c.pool != nil && call.LossProbes {
		req, finish = askForProbes(req)
	}

	resp, err := c.send(req, call)
	if err != nil {
		return nil, err
	}
	onActivity(false)
	body, err := readAnswer(resp, call, func() { onActivity(false) })
	if err != nil {
		resp.Body.Close()
		return nil, err
	}
	finish(resp)
	return body, nil
}

func readAnswer(resp *http.Response, call Call, onProgress func()) ([]byte, error) {
	if resp.StatusCode != http.StatusOK {
		return nil, Status(resp.StatusCode)
	}
	length := resp.ContentLength - probesIn(resp)
	if err := withinLimit(length, call.Limit); err != nil {
		return nil, err
	}

	body := make([]byte, length)
	for rest := body; len(rest) > 0; onProgress() {
		n, err := io.ReadAtLeast(resp.Body, rest, min(len(rest), minProgress))
		if err != nil {
			return nil, err
		}
		rest = rest[n:]
		if call.Arriving != nil {
			call.Arriving(body[:len(body)-len(rest)])
		}
	}
	return body, nil
}
