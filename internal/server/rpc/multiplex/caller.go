package multiplex

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

// A connection fails if it brings more than spareHeartbeats, and one for each minHeartbeatInterval.
// Their average rate counts, since those of a long delay arrive together.
const (
	spareHeartbeats      = 16
	minHeartbeatInterval = 250 * time.Millisecond
)

var (
	errChatty    = errors.New("the peer sent too many heartbeats")
	errAbandoned = errors.New("the peer gave up its answer")
	errRetired   = errors.New("the peer has asked for a new connection")
)

// A Call is one request, and what to do with its answer. Its functions must not block.
type Call struct {
	Path  string
	Flags byte
	Body  []byte
	Limit int // the longest answer to accept

	// Memory, if set, returns at least n bytes, into which the answer is read.
	Memory func(n int) []byte
	// Consume, if set, is given each part of the answer in turn, and must not keep it. The answer is then not
	// kept either, and OnProgress sees none of it. An error ends the call.
	Consume func(part []byte) error
	// OnHeartbeat is called for each heartbeat that comes before the answer has begun.
	OnHeartbeat func()
	// OnProgress is called when the answer begins, after each MaxData bytes of it, and at its end.
	// The prefix has the capacity for the whole answer.
	OnProgress func(prefix []byte)
}

// Allocate returns an empty answer with room for the given length, or an error if that is beyond the limit.
func (c Call) Allocate(length int64) ([]byte, error) {
	if err := WithinLimit(length, c.Limit); err != nil {
		return nil, err
	}
	if c.Memory == nil || length == 0 {
		return make([]byte, 0, length), nil
	}
	return c.Memory(int(length))[:0], nil
}

// A Caller is the end of a connection that makes calls. It is safe for concurrent use.
type Caller struct {
	out    sender
	places places
	closed chan struct{}

	mu       sync.Mutex
	open     map[uint64]*openCall
	last     uint64 // the number of the latest call
	lastSent time.Time
	lastUsed time.Time // when the latest call ended
	idle     *time.Timer
	retired  bool // it takes no more calls, and closes after the last
	err      error
}

// An openCall is filled in by the goroutine that reads, which holds its lock meanwhile.
type openCall struct {
	Call
	request message
	done    chan struct{}

	mu       sync.Mutex
	ended    bool
	status   int // zero until the answer begins
	length   int
	arrived  int
	answer   []byte // what has arrived
	reported int    // the length that OnProgress last saw
	err      error
}

// NewCaller takes over a connection. below is the Socket under its TLS, or nil. When the Caller has sent
// nothing for the idle time, it closes, unless it has had a call in that time or keep reports true. It then
// sends padding instead, which keeps the server from closing.
func NewCaller(conn net.Conn, below *Socket, idle time.Duration, keep func() bool) *Caller {
	conn, below = takeOver(conn, below, true)
	c := &Caller{closed: make(chan struct{}), open: map[uint64]*openCall{}, lastSent: time.Now()}
	c.places = places{held: map[string]int{}, queued: map[string][]*queuedCall{}}
	c.out = sender{conn: conn, socket: below, fail: c.fail}

	c.mu.Lock()
	c.idle = time.AfterFunc(idle, func() { c.checkIdle(idle, keep) })
	c.mu.Unlock()

	c.out.send(&message{frames: []byte(Greeting)})
	go func() { c.fail(c.read(&Reader{Reader: conn})) }()
	return c
}

// Call returns an answer's status and body. The status is zero if no answer began. Once Call has
// returned, the Caller neither reads the request's body nor writes to the answer's memory.
func (c *Caller) Call(ctx context.Context, call Call) (status int, body []byte, err error) {
	if len(call.Path) > maxPath {
		return 0, nil, errors.New("the path is too long")
	}
	kind := kindOf(call.Path)
	if !c.places.take(ctx, kind, call.OnHeartbeat) {
		return 0, nil, ctx.Err()
	}
	defer c.places.free(kind)

	o, err := c.begin(call)
	if err != nil {
		return 0, nil, err
	}
	c.out.flush()

	select {
	case <-o.done:
	case <-c.closed:
		err = c.Err()
	case <-ctx.Done():
		err = ctx.Err()
	}
	o.mu.Lock()
	o.end(err)
	o.mu.Unlock()

	c.finish(o)
	if o.err != nil {
		return o.status, nil, o.err
	}
	return o.status, o.answer, nil
}

func (c *Caller) begin(call Call) (*openCall, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.refusal(); err != nil {
		return nil, err
	}

	c.last++
	c.lastSent = time.Now()
	o := &openCall{Call: call, done: make(chan struct{})}
	o.request = message{call: c.last, frames: firstFrame(Request, c.last, Head{call.Flags, uint32(len(call.Body))}, call.Path), body: call.Body}
	c.open[c.last] = o
	c.out.enqueue(&o.request)
	return o, nil
}

func (c *Caller) finish(o *openCall) {
	if c.out.cut(&o.request) && o.err != nil {
		c.out.send(bareFrame(Cancel, o.request.call))
	}

	c.mu.Lock()
	delete(c.open, o.request.call)
	c.lastUsed = time.Now()
	isUnused := c.retired && len(c.open) == 0
	c.mu.Unlock()
	if isUnused {
		c.fail(errRetired)
	}
}

// Err returns why the connection takes no more calls, or nil if it does.
func (c *Caller) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.refusal()
}

func (c *Caller) refusal() error {
	if c.err == nil && c.retired {
		return errRetired
	}
	return c.err
}

// Close fails the open calls, and closes the connection. It does not wait for the peer.
func (c *Caller) Close() { c.fail(net.ErrClosed) }

func (c *Caller) fail(err error) {
	c.mu.Lock()
	isFirst := c.err == nil
	if isFirst {
		c.err = err
		c.idle.Stop()
	}
	c.mu.Unlock()

	if isFirst {
		close(c.closed)
		c.out.conn.Close()
	}
}

func (c *Caller) checkIdle(idle time.Duration, keep func() bool) {
	c.mu.Lock()
	isIdle := time.Since(c.lastSent) >= idle
	isUnused := len(c.open) == 0 && time.Since(c.lastUsed) >= idle
	if isIdle {
		c.lastSent = time.Now()
	}
	if c.err == nil {
		c.idle.Reset(time.Until(c.lastSent.Add(idle)))
	}
	c.mu.Unlock()

	switch {
	case !isIdle:
	case isUnused && !keep():
		c.Close()
	default:
		c.out.send(bareFrame(Padding, 0))
	}
}

// read handles the server's frames, until one is wrong or the connection ends.
func (c *Caller) read(frames *Reader) error {
	began := time.Now()
	for heartbeats := int64(0); ; {
		h, err := frames.Header()
		if err != nil {
			return err
		}

		switch h.Kind {
		case Answer:
			err = c.readHead(frames, h)
		case Data:
			err = c.readData(frames, h)
		case Cancel:
			c.update(h.Call, func(o *openCall) { o.end(errAbandoned) })
		case Heartbeat:
			heartbeats++
			if heartbeats > spareHeartbeats+int64(time.Since(began)/minHeartbeatInterval) {
				return errChatty
			}
			c.passHeartbeat(h.Call)
		case Request:
			err = errProtocol
		}
		if err != nil {
			return err
		}
	}
}

// update applies a change to a call, unless it has ended. Frames for such a call may still be on their way.
func (c *Caller) update(number uint64, change func(*openCall)) {
	c.mu.Lock()
	o := c.open[number]
	c.mu.Unlock()
	if o == nil {
		return
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.ended {
		change(o)
	}
}

func (c *Caller) passHeartbeat(upTo uint64) {
	c.places.passHeartbeat()
	c.mu.Lock()
	var covered []uint64
	for number := range c.open {
		if number <= upTo {
			covered = append(covered, number)
		}
	}
	c.mu.Unlock()

	for _, number := range covered {
		c.update(number, func(o *openCall) {
			if o.status == 0 {
				o.OnHeartbeat()
			}
		})
	}
}

func (c *Caller) readHead(frames *Reader, h Header) error {
	head, rest, err := frames.Head(h)
	if err != nil {
		return err
	}
	c.update(h.Call, func(o *openCall) {
		if head.Flags&Last != 0 {
			c.mu.Lock()
			c.retired = true
			c.mu.Unlock()
		}
		o.beginAnswer(int(binary.BigEndian.Uint16(rest)), int64(head.Length))
	})
	return nil
}

// records each hold the content of one TLS record.
var records = sync.Pool{New: func() any { return new([16 << 10]byte) }}

// readData does not read straight into the answer, because the call may end while the read waits.
// The extra copy stays in the processor's first cache.
func (c *Caller) readData(frames *Reader, h Header) error {
	record := records.Get().(*[16 << 10]byte)
	defer records.Put(record)
	defer clear(record[:min(h.Length, len(record))]) // an answer may be a secret

	for left := h.Length; left > 0; {
		part := record[:min(left, len(record))]
		if _, err := io.ReadFull(frames, part); err != nil {
			return err
		}
		left -= len(part)
		c.update(h.Call, func(o *openCall) { o.extend(part) })
	}
	return nil
}

// The caller of the next three methods holds o.mu.

func (o *openCall) beginAnswer(status int, length int64) {
	if o.status != 0 || status < http.StatusOK || (status != http.StatusOK && length > 0) {
		o.end(errProtocol)
		return
	}

	o.status = status
	err := WithinLimit(length, o.Limit)
	if o.Consume == nil {
		o.answer, err = o.Allocate(length)
	}
	if err != nil {
		o.end(err)
		return
	}

	o.length = int(length)
	o.OnProgress(o.answer)
	if length == 0 {
		o.end(nil)
	}
}

func (o *openCall) extend(part []byte) {
	if len(part) > o.length-o.arrived {
		o.end(errProtocol)
		return
	}

	o.arrived += len(part)
	if o.Consume == nil {
		o.answer = append(o.answer, part...)
	} else if err := o.Consume(part); err != nil {
		o.end(err)
		return
	}

	isWhole := o.arrived == o.length
	if isWhole || o.arrived-o.reported >= MaxData {
		o.reported = o.arrived
		o.OnProgress(o.answer)
	}
	if isWhole {
		o.end(nil)
	}
}

func (o *openCall) end(err error) {
	if !o.ended {
		o.ended = true
		o.err = err
		close(o.done)
	}
}

// WithinLimit returns an error if an answer is too long.
func WithinLimit(length int64, limit int) error {
	if length < 0 || length > int64(limit) {
		return fmt.Errorf("an answer of %d bytes is not within the limit of %d", length, limit)
	}
	return nil
}
