// Package wsconn turns an open WebSocket (RFC 6455) into a stream of bytes. Package gobwas/ws parses, checks and masks
// the frames. This one adds a reader that can resume after a timeout at any byte, so that the socket below
// may be one that never waits, and a limit on the work that a peer can cause.
package wsconn

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/gobwas/ws"
)

// The layer above limits what a peer sends by its content, and does not see how that was cut up. So a token
// bucket limits the pieces: each byte of content earns one token, and these are the costs. The
// shortest TLS record has 22 bytes, so a peer that sends each record in one frame never runs out.
const (
	readCost    = 8 // of each read below that returns something, which under TLS is a record
	frameCost   = 8
	controlCost = 128 // of a ping or pong, in place of frameCost
	maxTokens   = 1024

	// maxFrame is the most content that is sent in one frame. It holds any TLS record.
	maxFrame = 17 << 10
)

var (
	errPieces = errors.New("the peer sent too many WebSocket frames for their content")
	errText   = errors.New("the peer sent a text frame")
)

// A Conn is the content of a WebSocket's binary messages, as one stream. It decodes in its caller's buffer, and keeps
// only its place in the present frame. Only one goroutine may read, and any may write.
type Conn struct {
	net.Conn
	socket net.Conn
	masks  bool  // what it sends, as a client must
	err    error // ends all reading

	left     int64  // of the present frame's payload
	ping     []byte // what has come of a ping's payload
	tokens   int32
	mask     [4]byte
	maskAt   uint8
	op       ws.OpCode
	state    ws.State
	header   [ws.MaxHeaderSize]byte
	inHeader uint8 // how much of the next header has come
}

// New takes a connection whose HTTP upgrade has ended, the socket below any TLS that it has, and
// ws.StateServerSide or ws.StateClientSide.
func New(upgraded, socket net.Conn, side ws.State) *Conn {
	return &Conn{Conn: upgraded, socket: socket, tokens: maxTokens, state: side, masks: side.ClientSide()}
}

// NetConn returns the socket.
func (c *Conn) NetConn() net.Conn { return c.socket }

// Read returns io.EOF after the peer's Close frame.
func (c *Conn) Read(b []byte) (content int, err error) {
	for content == 0 && err == nil && len(b) > 0 {
		if c.err != nil {
			return 0, c.err
		}
		var n int
		if n, err = c.Conn.Read(b); n > 0 {
			content, c.err = c.decode(b[:n])
		}
	}
	if c.err != nil && content > 0 {
		return content, nil // the next call returns it
	}
	return content, cmp.Or(c.err, err)
}

// decode moves the content in some input to its front, and returns how much there is.
func (c *Conn) decode(input []byte) (content int, err error) {
	err = c.spend(readCost)
	for rest := input; len(rest) > 0 && err == nil; {
		if c.left == 0 {
			rest, err = c.readHeader(rest)
			continue
		}

		payload := rest[:min(int64(len(rest)), c.left)]
		rest = rest[len(payload):]
		ws.Cipher(payload, c.mask, int(c.maskAt))
		c.maskAt = uint8((int(c.maskAt) + len(payload)) % len(c.mask))
		c.left -= int64(len(payload))

		switch {
		case c.op.IsData():
			content += copy(input[content:], payload)
			c.tokens = int32(min(int(c.tokens)+len(payload), maxTokens))
		case c.op == ws.OpPing:
			c.ping = append(c.ping, payload...)
			err = c.answerPing()
		}
	}
	return content, err
}

// readHeader takes what it needs of some input. If that completes a header, the frame begins.
func (c *Conn) readHeader(input []byte) (rest []byte, err error) {
	had := int(c.inHeader)
	have := had + copy(c.header[had:], input)
	var scratch [ws.MaxHeaderSize]byte
	unread := bytes.NewReader(c.header[:have])
	h, err := ws.ReadHeaderBuffer(unread, scratch[:])
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		c.inHeader = uint8(have)
		return nil, nil
	}
	if err != nil {
		return nil, err
	}

	c.inHeader = 0
	return input[have-unread.Len()-had:], c.begin(h)
}

func (c *Conn) begin(h ws.Header) error {
	if err := ws.CheckHeader(h, c.state); err != nil {
		return err
	}
	c.op = h.OpCode
	c.left = h.Length
	c.mask = h.Mask
	c.maskAt = 0

	switch h.OpCode {
	case ws.OpClose:
		return io.EOF
	case ws.OpText:
		return errText
	case ws.OpPing, ws.OpPong:
		if err := c.spend(controlCost); err != nil {
			return err
		}
		return c.answerPing()
	}

	c.state = c.state.Set(ws.StateFragmented)
	if h.Fin {
		c.state = c.state.Clear(ws.StateFragmented)
	}
	return c.spend(frameCost)
}

func (c *Conn) spend(tokens int32) error {
	c.tokens -= tokens
	if c.tokens < 0 {
		return errPieces
	}
	return nil
}

// answerPing does nothing unless a ping has just ended. Browsers send none, but proxies may.
func (c *Conn) answerPing() error {
	if c.op != ws.OpPing || c.left > 0 {
		return nil
	}
	payload := c.ping
	c.ping = nil
	return c.writeFrame(ws.NewPongFrame(payload))
}

func (c *Conn) Write(b []byte) (written int, err error) {
	for content := range slices.Chunk(b, maxFrame) {
		if err := c.writeFrame(ws.NewBinaryFrame(content)); err != nil {
			return written, err
		}
		written += len(content)
	}
	return written, nil
}

var frameBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writeFrame makes one write below, which is one packet, and cannot be interleaved with another.
func (c *Conn) writeFrame(f ws.Frame) error {
	buffer := frameBuffers.Get().(*bytes.Buffer)
	defer frameBuffers.Put(buffer)
	buffer.Reset()

	if c.masks {
		f.Header.Masked = true
		rand.Read(f.Header.Mask[:])
	}
	ws.WriteFrame(buffer, f) // a Buffer never fails
	if c.masks {
		ws.Cipher(buffer.Bytes()[buffer.Len()-len(f.Payload):], f.Header.Mask, 0)
	}

	_, err := c.Conn.Write(buffer.Bytes())
	return err
}

// Close sends nothing, so it never waits for the peer.
func (c *Conn) Close() error { return c.socket.Close() }
