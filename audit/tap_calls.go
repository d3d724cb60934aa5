package main

import (
	"bufio"
	"bytes"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// lossProbes is how many zero bytes may follow a piece; see docs/api.md.
const lossProbes = 64

// A workerCalls follows the calls on one HTTP/2 connection to a worker.
type workerCalls struct {
	tap    *tap
	worker string
	open   sync.Map // a stream's number: its *workerCall
}

type workerCall struct {
	method, path string

	// Only readAnswers touches these.
	status   string
	length   int // of the answer, without loss probes
	body     []byte
	recorded bool
}

func readFrames(r io.Reader) *http2.Framer {
	frames := http2.NewFramer(nil, r)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	return frames
}

func (w *workerCalls) find(frame http2.Frame) (*workerCall, bool) {
	found, _ := w.open.Load(frame.Header().StreamID)
	call, ok := found.(*workerCall)
	return call, ok
}

// passRequests forwards the caller's frames unchanged. It withholds a request by holding back its body,
// so that the other calls on the connection go on.
func (w *workerCalls) passRequests(from io.Reader, to io.Writer) {
	if _, err := io.CopyN(to, from, int64(len(http2.ClientPreface))); err != nil {
		return
	}

	var raw bytes.Buffer
	for frames := readFrames(io.TeeReader(from, &raw)); ; raw.Reset() {
		frame, err := frames.ReadFrame()
		if err != nil {
			return
		}

		var delay time.Duration
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			w.open.Store(frame.StreamID, &workerCall{method: frame.PseudoValue("method"), path: frame.PseudoValue("path")})
		case *http2.DataFrame:
			if call, ok := w.find(frame); ok {
				delay = w.tap.withheld.Load().delay(call.path)
			}
		}

		if delay > 0 {
			held := bytes.Clone(raw.Bytes())
			time.AfterFunc(delay, func() { _, _ = to.Write(held) })
		} else if _, err := to.Write(raw.Bytes()); err != nil {
			return
		}
	}
}

// readAnswers records the pieces that the worker sends, even for calls that have been cancelled.
func (w *workerCalls) readAnswers(r io.Reader) {
	for frames := readFrames(bufio.NewReader(r)); ; {
		frame, err := frames.ReadFrame()
		if err != nil {
			return
		}
		call, ok := w.find(frame)
		if !ok {
			continue
		}

		var ended bool
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			call.readHead(frame)
			ended = frame.StreamEnded()
		case *http2.DataFrame:
			call.body = append(call.body, frame.Data()...)
			ended = frame.StreamEnded()
		case *http2.RSTStreamFrame:
			ended = true
		}

		w.record(call)
		if ended {
			w.open.Delete(frame.Header().StreamID)
		}
	}
}

// readHead takes a heartbeat too, which a later head then replaces.
func (c *workerCall) readHead(head *http2.MetaHeadersFrame) {
	c.status = head.PseudoValue("status")
	c.length = 0
	for _, field := range head.RegularFields() {
		switch field.Name {
		case "content-length":
			c.length += must(strconv.Atoi(field.Value))
		case "deaddrop-loss-probes":
			c.length -= lossProbes
		}
	}
}

// record notes a piece once it is whole. A caller has its answer before the loss probes
// come, so the record must have it by then too.
func (w *workerCalls) record(call *workerCall) {
	if call.status != "200" || len(call.body) < call.length {
		return
	}
	t := w.tap
	piece, probes := call.body[:call.length], call.body[call.length:]
	if len(bytes.Trim(probes, "\x00")) > 0 {
		t.rec.wrong(w.worker, "the loss probes after %s are %x", call.path, probes)
	}

	isPiece := call.method == "GET" || slices.Contains(pieceKinds, strings.Split(call.path, "/")[1])
	if call.recorded || !isPiece {
		return
	}
	call.recorded = true
	boot, _ := t.boots.Load(w.worker)
	step, _ := boot.(int)
	t.rec.add(Event{Kind: "piece", Who: w.worker, Path: call.path, Hash: short(piece), N: len(piece), Step: step})
	if watch := t.watch.Load(); watch != nil {
		(*watch)(w.worker, call.path)
	}
}
