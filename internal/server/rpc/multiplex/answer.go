package multiplex

import (
	"cmp"
	"context"
	"encoding/binary"
	"net/http"
	"os"
	"strconv"
	"time"
)

// An answerWriter is the http.ResponseWriter of one call.
type answerWriter struct {
	serving     *serving
	ctx         context.Context // ends if the caller cancels
	call        uint64
	wantsProbes bool

	header     http.Header
	heartbeats int
	status     int
	deadline   time.Time
	begun      bool
	left       int // of the body, once the answer has begun
	err        error
}

func (w *answerWriter) Header() http.Header {
	if w.header == nil {
		w.header = http.Header{}
	}
	return w.header
}

func (w *answerWriter) WriteHeader(status int) {
	if status != http.StatusProcessing {
		w.status = cmp.Or(w.status, status)
		return
	}

	// BBR learns no round-trip time from a lone small packet. Without a fresh one
	// it would stop to measure in the middle of the answer. So the first is sent twice.
	w.heartbeats++
	w.serving.heartbeat(1)
	if w.heartbeats == 1 {
		w.serving.heartbeat(2)
	}
}

// SetWriteDeadline is for http.ResponseController. An answer that has not left by then is cancelled.
func (w *answerWriter) SetWriteDeadline(t time.Time) error {
	w.deadline = t
	return nil
}

// Write returns once b has been encrypted, or will never be.
func (w *answerWriter) Write(b []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	if w.err != nil {
		return 0, w.err
	}
	if w.status != http.StatusOK {
		return len(b), nil
	}

	m := &message{call: w.call, body: b}
	if !w.begun {
		m.frames = w.begin(len(b))
	}
	if len(b) > w.left {
		w.err = http.ErrContentLength
		return 0, w.err
	}
	if m.frames == nil && len(b) == 0 {
		return 0, nil
	}

	w.left -= len(b)
	w.err = w.send(m)
	if w.err != nil {
		return 0, w.err
	}
	return len(b), nil
}

// begin returns the Answer frame.
func (w *answerWriter) begin(firstWrite int) []byte {
	w.begun = true
	w.WriteHeader(http.StatusOK)
	if w.status == http.StatusOK {
		w.left = firstWrite
		if stated, err := strconv.Atoi(w.header.Get("Content-Length")); err == nil {
			w.left = stated
		}
	}

	head := Head{Length: uint32(w.left)}
	if w.header.Get("Connection") == "close" {
		head.Flags = Last
	}
	return firstFrame(Answer, w.call, head, string(binary.BigEndian.AppendUint16(nil, uint16(w.status))))
}

// Flush begins the answer, if no Write has. If a Write has failed, it tells the caller.
func (w *answerWriter) Flush() {
	if !w.begun {
		w.err = w.send(&message{call: w.call, frames: w.begin(0)})
	}
	if w.err != nil && w.err != errAbandoned {
		w.err = errAbandoned
		w.deadline = time.Time{}
		w.send(bareFrame(Cancel, w.call))
	}
}

func (w *answerWriter) finish() {
	if !w.begun {
		w.Flush()
	}
	if w.err == nil && w.left > 0 {
		w.err = http.ErrContentLength
	}
	w.Flush()

	if w.err == nil && w.status == http.StatusOK && w.wantsProbes {
		w.serving.probes.restart()
	}
}

// send waits until the sender has taken all of a message, and cuts the message if it gives up.
func (w *answerWriter) send(m *message) (err error) {
	if w.ctx.Err() != nil {
		return w.ctx.Err()
	}
	if !w.deadline.IsZero() && !time.Now().Before(w.deadline) {
		return os.ErrDeadlineExceeded
	}

	m.taken = make(chan struct{})
	w.serving.out.send(m)
	select {
	case <-m.taken:
		return nil
	default:
	}

	var expired <-chan time.Time
	if !w.deadline.IsZero() {
		expired = time.After(time.Until(w.deadline))
	}
	select {
	case <-m.taken:
		return nil
	case <-w.ctx.Done():
		err = w.ctx.Err()
	case <-expired:
		err = os.ErrDeadlineExceeded
	}
	if w.serving.out.cut(m) {
		return nil
	}
	return err
}
