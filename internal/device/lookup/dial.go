package lookup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/device/fetch"
	"github.com/harborline/deaddrop/internal/device/quiet"
	"github.com/harborline/deaddrop/internal/host/connlimit"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const (
	// A server that has been silent for this long is not given up, but the next is tried too.
	hedgeDelay        = 1250 * time.Millisecond
	proxiedHedgeDelay = 10 * time.Second
	// maxTried is the most servers of one position that an attempt dials.
	maxTried = 4
)

type server struct {
	id netconf.ID
	netconf.Node
}

// order returns some of a position's servers at random. Where it can, it puts
// each in another zone than the one before, and the one to avoid last.
func (c *Client) order(random *rand.Rand, position int, avoid netconf.ID) []server {
	e := c.cfg.Net.Located(c.round())
	var list, last []server
	for _, id := range e.Serving(position, netconf.Table) {
		s := server{id, e.Nodes(position, netconf.Table)[id.Index]}
		if id == avoid {
			last = append(last, s)
		} else {
			list = append(list, s)
		}
	}
	swap := func(i, j int) { list[i], list[j] = list[j], list[i] }
	random.Shuffle(len(list), swap)
	for i := 1; i < len(list); i++ {
		elsewhere := slices.IndexFunc(list[i:], func(s server) bool { return s.Zone != list[i-1].Zone })
		swap(i, i+max(elsewhere, 0))
	}
	list = append(list, last...)
	return list[:min(len(list), maxTried)]
}

// A link is a connection to a table server.
type link struct {
	*connlimit.Conn
	id       netconf.ID
	manifest table.Manifest
	progress func() // if set, called after each record that is written
}

// Write keeps to the servers' limit on TLS records.
func (l *link) Write(b []byte) (written int, err error) {
	for record := range slices.Chunk(b, table.MaxWrite) {
		n, err := l.Conn.Write(record)
		written += n
		if err != nil {
			return written, err
		}
		if l.progress != nil {
			l.progress()
		}
	}
	return written, nil
}

func (l *link) call(kind table.Kind, body []byte, limit int) ([]byte, error) {
	if err := table.WriteMessage(l, kind, body); err != nil {
		return nil, err
	}
	return table.ReadAnswer(l, kind, limit)
}

// A corked connection holds what is written until the next Read, or until its buffer is full. So a request
// of several TLS records wakes the server once, and so does the first one with the end of the handshake.
type corked struct {
	net.Conn
	unsent *bufio.Writer
}

func (c corked) Write(b []byte) (int, error) { return c.unsent.Write(b) }

func (c corked) Read(b []byte) (int, error) {
	if err := c.unsent.Flush(); err != nil {
		return 0, err
	}
	return c.Conn.Read(b)
}

// open returns a link that is closed when ctx ends.
func (c *Client) open(ctx context.Context, s server, greet func(*link) error) (*link, error) {
	raw, err := fetch.DialNode(ctx, c.cfg.Net, c.cfg.Dial, s.id)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { raw.Close() })

	gated := quiet.Blocking(raw)
	secure, err := connlimit.Client(ctx, corked{gated, bufio.NewWriter(gated)}, table.Secure(c.cfg.Net.DialTLS(s.id)))
	if connlimit.RefusedProtocol(err) || (err == nil && secure.ConnectionState().NegotiatedProtocol != table.ALPN) {
		err = errors.New("it does not speak " + table.ALPN + "; upgrade this program, or wait until the server is upgraded")
	}
	if err != nil {
		return nil, err
	}
	l := &link{Conn: secure, id: s.id}
	return l, greet(l)
}

// first returns a link to whichever server passes greet first. It dials the next in the order
// when one fails or is slow. The link is closed when ctx ends, and all others at once.
func (c *Client) first(ctx context.Context, order []server, greet func(*link) error) (*link, error) {
	delay := hedgeDelay
	if c.cfg.Proxied {
		delay = proxiedHedgeDelay
	}
	type outcome struct {
		id   netconf.ID
		link *link
		err  error
	}
	outcomes := make(chan outcome, len(order))
	pending := map[netconf.ID]context.CancelFunc{}
	defer func() {
		for _, cancel := range pending {
			cancel()
		}
	}()

	err := errors.New("the network has none")
	for len(order) > 0 || len(pending) > 0 {
		var slow <-chan time.Time
		if len(order) > 0 && ctx.Err() == nil {
			s := order[0]
			order = order[1:]
			dialing, cancel := context.WithCancel(ctx)
			pending[s.id] = cancel
			go func() {
				l, err := c.open(dialing, s, greet)
				outcomes <- outcome{s.id, l, err}
			}()
			slow = time.After(delay)
		}

		select {
		case <-slow:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case o := <-outcomes:
			cancel := pending[o.id]
			delete(pending, o.id)
			if o.err == nil {
				return o.link, nil
			}
			cancel()
			err = fmt.Errorf("%v: %w", o.id, o.err)
		}
	}
	return nil, err
}
