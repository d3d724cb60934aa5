package websocket

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall/js"
)

// A browser has no backpressure in either direction, so a connection that gets this far behind is closed.
// That is several editions or reads of the table. It may be too little for a board.
const (
	maxUnread = 2 << 20
	maxUnsent = 1 << 20
	// maxWaiting limits the messages, however short they are.
	maxWaiting = 4096
)

// A browserSocket connects the browser's WebSocket to one end of a net.Pipe, which supplies the deadlines.
// WebAssembly has one thread, and a callback must not block.
type browserSocket struct {
	js.Value
	pipe     net.Conn
	opened   chan error  // gets the dial's result
	messages chan []byte // closed after the last
	unread   int
}

// open leaves the handshakes and the pongs to the browser, whose timing does not depend on this thread's work.
func (d *Dialer) open(ctx context.Context, address string) (net.Conn, error) {
	near, far := net.Pipe()
	s := &browserSocket{pipe: far, opened: make(chan error, 2), messages: make(chan []byte, maxWaiting)}
	if err := s.connect(address); err != nil {
		return nil, err
	}

	select {
	case err := <-s.opened:
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
		s.Call("close")
		return nil, ctx.Err()
	}
	go s.send()
	go s.deliver()
	return near, nil
}

func (s *browserSocket) connect(address string) (err error) {
	defer func() {
		if thrown := recover(); thrown != nil { // as when the page's policy forbids it
			err = fmt.Errorf("the browser refuses the WebSocket: %v", thrown)
		}
	}()
	s.Value = js.Global().Get("WebSocket").New(address)
	s.Set("binaryType", "arraybuffer")

	var listener js.Func
	listener = js.FuncOf(func(_ js.Value, args []js.Value) any {
		switch event := args[0]; event.Get("type").String() {
		case "open":
			s.opened <- nil
		case "message":
			s.receive(event.Get("data"))
		case "close":
			s.opened <- errors.New("the connection failed, and a browser does not say why")
			close(s.messages)
			listener.Release()
		}
		return nil
	})
	for _, event := range []string{"open", "message", "close"} {
		s.Call("addEventListener", event, listener)
	}
	return nil
}

// receive relies on the browser to report no message after a call of close.
func (s *browserSocket) receive(data js.Value) {
	if data.Type() != js.TypeObject { // text
		s.Call("close")
		return
	}
	array := js.Global().Get("Uint8Array").New(data)
	s.unread += array.Length()
	if s.unread > maxUnread || len(s.messages) == maxWaiting {
		s.Call("close")
		return
	}

	message := make([]byte, array.Length())
	js.CopyBytesToGo(message, array)
	s.messages <- message
}

// deliver passes on every message that came before the end, since a table server hangs up with its last one.
func (s *browserSocket) deliver() {
	defer s.pipe.Close()
	for message := range s.messages {
		s.pipe.Write(message) // it fails only once the caller has closed its end
		s.unread -= len(message)
	}
}

// send makes a message of each write, and so of each TLS record.
func (s *browserSocket) send() {
	defer s.Call("close")
	buffer := make([]byte, 4<<10)
	for s.Get("bufferedAmount").Int() < maxUnsent {
		n, err := s.pipe.Read(buffer)
		if err != nil {
			return
		}
		array := js.Global().Get("Uint8Array").New(n)
		js.CopyBytesToJS(array, buffer[:n])
		s.Call("send", array)
	}
}
