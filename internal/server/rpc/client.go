package rpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"strings"
	"sync"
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
	// Dedicated, if set, names a connection that carries only this piece, in every round. TCP
	// needs most of a second to reach full speed on a long link, and a shared pool might supply a
	// connection that has only ever carried small calls.
	Dedicated string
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
	newPool      func() http.RoundTripper
	wan          atomic.Int64
	self         netconf.ID
	own          http.Handler // nil without a Shortcut
	routedToSelf bool
	overTCP      bool                        // the transport can lose packets, so loss probes help
	stale        func() bool                 // nil without a node; see servedWhileStale
	cutOffFor    func() time.Duration        // nil without a node
	starved      atomic.Pointer[func() bool] // see SetStarved
	detector     *detector
	warming      chan struct{} // held during a call by Warm

	mu     sync.Mutex
	pools  map[string]http.RoundTripper // by Call.Dedicated
	probes map[probeTarget]*sharedPing  // the latest to each, while it is unanswered
}

// NewClient calls over any transport. A request's host is the node's name.
func NewClient(transport http.RoundTripper) *Client {
	c := &Client{newPool: func() http.RoundTripper { return transport }, pools: map[string]http.RoundTripper{}}
	c.probes = map[probeTarget]*sharedPing{}
	c.warming = make(chan struct{}, 1)
	// Pings have their own connections, so that they never wait for a handshake behind other calls.
	c.detector = newDetector(func(ctx context.Context, id netconf.ID) error { return c.pingToTheEnd(ctx, id, "pings") })
	return c
}

// Connect returns a client that calls over mutual TLS as the given node.
func Connect(node *config.Node) *Client {
	c := NewClient(nil)
	c.overTCP = true
	c.stale = node.Stale
	c.cutOffFor = node.CutOffFor
	_, c.routedToSelf = node.Routes[node.ID.String()]
	c.newPool = func() http.RoundTripper {
		transport := &http.Transport{
			DisableCompression: true,
			// Two workers with five shards each have 50 calls open to each other in every round.
			MaxIdleConnsPerHost: 64,
			// Connections stay warm from one round to the next.
			IdleConnTimeout:        node.Net.ClientIdleTimeout(),
			MaxResponseHeaderBytes: 4 << 10,
		}
		return newPool(transport, c.Starved, func(ctx context.Context, host string) (net.Conn, error) {
			return c.dial(ctx, node, strings.TrimSuffix(host, ":443"))
		})
	}
	return c
}

func (c *Client) pool(name string) http.RoundTripper {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pools[name] == nil {
		c.pools[name] = c.newPool()
	}
	return c.pools[name]
}

func (c *Client) dial(ctx context.Context, node *config.Node, name string) (net.Conn, error) {
	to, err := netconf.ParseID(name)
	if err != nil {
		return nil, err
	}
	address, routed := node.Routes[name]
	if !routed {
		listed, _ := node.Net.Node(to)
		address = listed.Address
	}
	return dial(ctx, node, to, address, &c.wan, c.dialTimeout())
}

// WANBytes counts the bytes, in both directions, on connections dialled to other positions.
func (c *Client) WANBytes() int64 { return c.wan.Load() }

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

// askOther cancels the call if its connection carries nothing for idleTimeout.
func (c *Client) askOther(ctx context.Context, call Call, late bool) ([]byte, error) {
	ctx, release := c.outlast(ctx)
	defer release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := newIdleTimer(func() { cancel(errSilent) })
	defer silence.stop()

	body, err := c.roundTrip(ctx, call, late, func(heartbeat bool) {
		silence.reset()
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
	req.Header["Idempotency-Key"] = nil // lets net/http resend on a stale connection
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

func (c *Client) roundTrip(ctx context.Context, call Call, late bool, onActivity func(heartbeat bool)) ([]byte, error) {
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { onActivity(true); return nil },
	})
	req, err := newRequest(ctx, call, late)
	if err != nil {
		return nil, err
	}
	finish := func(resp *http.Response) { resp.Body.Close() }
	if c.overTCP && call.Dedicated != "" {
		req, finish = askForProbes(req)
	}

	resp, err := c.pool(call.Dedicated).RoundTrip(req)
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
		n, err := io.ReadFull(resp.Body, rest[:min(len(rest), 64<<10)])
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

type counted struct {
	net.Conn
	total *atomic.Int64
}

func (c counted) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.total.Add(int64(n))
	return n, err
}

func (c counted) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.total.Add(int64(n))
	return n, err
}
