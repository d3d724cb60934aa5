package streams

// Connections that have input wait in two queues, and are read in turns of at most one message. A connection
// joins the first queue when input arrives. It goes to the second if it has more than one message, or has
// already sent more in this period than a client needs to. So however much a flood sends on each of its
// connections, a client's one message waits for about one message of each.
//
// At an overloaded gateway honest clients have several messages waiting too, and only the last is still of use.
// So a connection's turns then follow each other, until it has sent more than a client needs to.

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/gateway/tcp"
)

// BatchSize is the most messages that Read returns together.
const BatchSize = 64

const (
	maxFramed = wire.PrefixSize + wire.LongSize

	// What one connection may send in a period. A piece is a turn or a TLS record. A usual message takes
	// two, and a stranger could otherwise make each cost as much as hundreds.
	maxMessages = 64
	maxPieces   = 16 * maxMessages
	usualPieces = 32

	recordsPerTurn = 8
	// The second queue gets one in so many turns while the first is not empty.
	secondQueueShare = 4

	// pollInterval is how often an idle server looks for input, unless the period is very short.
	pollInterval = 20 * time.Millisecond
)

// A Message is a whole Greeting or request, without its length. Nothing has authenticated it.
type Message[S any] struct {
	Conn   ID
	Prefix ticket.Prefix
	State  *S     // the connection's; zero before its first message
	Bytes  []byte // the caller may change them
}

// A usage is what a connection has sent in one period.
type usage struct {
	period           uint32
	messages, pieces int32
}

// Read waits for messages, and returns none only when ctx has ended. They are valid until the next call.
// Unless there are more, the caller should pause first: waking for each message costs more than handling it.
// Only one goroutine may call Read.
func (s *Server[S]) Read(ctx context.Context) (batch []Message[S], more bool) {
	for ctx.Err() == nil {
		watching := s.poller.Poll()

		s.batch = s.batch[:0]
		whole := s.cfg.Overloaded != nil && s.cfg.Overloaded()
		for range BatchSize {
			c := s.ready.pop()
			if c == nil {
				break
			}
			switch hasMore := s.takeTurn(c); {
			case hasMore && whole && !c.heavy.Load():
				s.ready.pushFront(c)
			case hasMore:
				s.ready.push(c, true)
			}
		}

		more = !s.ready.empty()
		if len(s.batch) > 0 {
			return s.batch, more
		}
		if !more {
			s.await(ctx, watching)
		}
	}
	return nil, false
}

// await returns when there may be input. It polls on the wall clock's ticks, as the process's other readers do.
func (s *Server[S]) await(ctx context.Context, watching bool) {
	var tick <-chan time.Time
	if watching {
		interval := min(pollInterval, s.cfg.Period/100)
		now := time.Now()
		tick = time.After(now.Truncate(interval).Add(interval).Sub(now))
	}
	select {
	case <-tick:
	case <-s.ready.wake:
	case <-ctx.Done():
	}
}

// takeTurn adds a connection's next message to the batch, if all of it has arrived.
func (s *Server[S]) takeTurn(c *conn[S]) (hasMore bool) {
	if period := s.period.Load(); c.usage.period != period {
		c.usage = usage{period: period}
	}
	input, err := c.fill(s.buffers[len(s.batch)][:])
	message, rest, invalid := cut(input)
	if message != nil {
		c.usage.messages++
	}
	c.heavy.Store(c.usage.pieces > usualPieces)

	failed := err != nil && err != tcp.ErrNoInput
	if invalid != nil || (failed && message == nil) || c.usage.messages > maxMessages || c.usage.pieces > maxPieces {
		c.slot.Close()
		return false
	}

	c.partial = nil
	if len(rest) > 0 {
		c.partial = bytes.Clone(rest)
	}
	if message != nil {
		c.heardIn.Store(c.usage.period)
		s.batch = append(s.batch, Message[S]{c.id, c.prefix, &c.state, message})
	}
	return err != tcp.ErrNoInput || (message != nil && len(rest) > 0)
}

// fill returns as much of a connection's input as fits in a buffer. The buffer is a byte longer than any
// message, so a connection that has sent only one ends with tcp.ErrNoInput, and needs no further turn.
func (c *conn[S]) fill(buffer []byte) (input []byte, err error) {
	filled := copy(buffer, c.partial)
	for records := 0; records < recordsPerTurn && filled < len(buffer) && err == nil; records++ {
		var n int
		n, err = c.stream.Read(buffer[filled:])
		filled += n
		c.usage.pieces++
	}
	return buffer[:filled], err
}

// cut returns the first message of some input, or nil if that is not whole, and what is left.
func cut(input []byte) (message, rest []byte, err error) {
	if len(input) < wire.PrefixSize {
		return nil, input, nil
	}
	length, err := wire.ToGateway().Length(input)
	end := wire.PrefixSize + length
	if err != nil || len(input) < end {
		return nil, input, err
	}
	return input[wire.PrefixSize:end:end], input[end:], nil
}

// Lag is how long the oldest input in the first queue has waited. The second queue does not
// count, because a few connections can keep that one full.
func (s *Server[S]) Lag() time.Duration {
	q := &s.ready
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.first.head == nil {
		return 0
	}
	return time.Since(q.first.head.queuedAt)
}

// readyQueues holds the connections that may have input, each at most once.
type readyQueues[S any] struct {
	wake chan struct{} // holds a value if one may have been added

	mu            sync.Mutex
	first, second queue[S]
	turns         uint
}

// A queue is a linked list.
type queue[S any] struct{ head, tail *conn[S] }

func (q *readyQueues[S]) push(c *conn[S], toSecond bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case !c.queuedAt.IsZero():
	case toSecond:
		q.append(&q.second, c)
	default:
		q.append(&q.first, c)
	}
}

// pushFront gives a connection the next turn, and leaves Lag as it is.
func (q *readyQueues[S]) pushFront(c *conn[S]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch head := q.first.head; {
	case !c.queuedAt.IsZero():
	case head == nil:
		q.append(&q.first, c)
	default:
		c.queuedAt = head.queuedAt
		c.next = head
		q.first.head = c
	}
}

// append needs q.mu.
func (q *readyQueues[S]) append(to *queue[S], c *conn[S]) {
	c.queuedAt = time.Now()
	if to.head == nil {
		to.head = c
	} else {
		to.tail.next = c
	}
	to.tail = c

	select {
	case q.wake <- struct{}{}:
	default:
	}
}

// hold makes push ignore a connection that no other goroutine knows yet. release then queues it.
func (q *readyQueues[S]) hold(c *conn[S]) { c.queuedAt = time.Now() }

func (q *readyQueues[S]) release(c *conn[S]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.append(&q.first, c)
}

// pop returns nil if both queues are empty.
func (q *readyQueues[S]) pop() *conn[S] {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.turns++
	from := &q.first
	if from.head == nil || (q.second.head != nil && q.turns%secondQueueShare == 0) {
		from = &q.second
	}

	c := from.head
	if c != nil {
		from.head = c.next
		c.next = nil
		c.queuedAt = time.Time{}
	}
	return c
}

func (q *readyQueues[S]) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.first.head == nil && q.second.head == nil
}
