// Package multiplex carries many calls at once on one connection. A call can wait for minutes, or be
// cancelled, at no cost to the connection. docs/api.md specifies the frames.
//
// It does the job of HTTP/2 with less work. No message has a flow-control window, because its receiver
// has memory for all of it: a caller states the longest answer that it takes, and a handler reads its
// request before it waits for anything. So bytes need no queue between the socket and their destination:
//
//	message ─ sender ─ TLS ─ Socket ═══ Socket ─ TLS ─ reading goroutine ─ the answer's memory
//
// A short message is written by the goroutine that made it, and wakes only the one that waits for it.
// An idle connection has one goroutine at each end, and no buffer of ours.
//
// The package authenticates nobody, and does not decide when a peer has been silent for too long.
// Package rpc does both. journal/framed-calls.md has the measurements.
package multiplex

import (
	"encoding/binary"
	"errors"
	"io"
	"time"
)

// Greeting is what a caller sends first. It names the protocol's version.
const Greeting = "deaddrop-calls1\n"

// A Kind is the type of a frame.
type Kind byte

// The kinds. Only the first three have a payload.
const (
	// Request begins a call. Its payload is a Head and then the path.
	Request Kind = iota + 1
	// Answer begins an answer. Its payload is a Head and then the status, in two bytes.
	Answer
	// Data is the next part of a body. No other frame comes between a Request and the end of its body.
	Data
	// Cancel ends a call, from either side.
	Cancel
	// Heartbeat says that the server still has the calls up to this number that it has not answered.
	Heartbeat
	// Padding is ignored.
	Padding
)

// The flags of a Head.
const (
	// Late, in a request, is passed to the handler as LateHeader.
	Late = 1 << iota
	// WantsProbes, in a request, asks for loss probes after the answer; see probes.go.
	WantsProbes
	// Last, in an answer, asks the caller to make its further calls on a new connection.
	Last
)

// LateHeader is set in a handler's request if the call has the flag Late.
const LateHeader = "Deaddrop-Late"

const (
	// HeaderSize is the length of a frame without its payload: the kind, the call's number and the payload's length.
	HeaderSize = 1 + 8 + 4
	// HeadSize is the length of a Head.
	HeadSize = 1 + 4
	// MaxData is the payload of every Data frame but a body's last.
	MaxData = 64 << 10

	maxPath = 256

	// MaxCalls is the most calls that a caller has open on one connection. Further ones wait; see places.go.
	MaxCalls = 1024

	// BodyTimeout is how long a server waits for each MaxData bytes of a request.
	BodyTimeout = 10 * time.Second
	// writeTimeout ends a connection that does not take one batch in this time.
	writeTimeout = 15 * time.Second
)

var errProtocol = errors.New("the peer sent a malformed frame")

// A Header begins each frame.
type Header struct {
	Kind   Kind
	Call   uint64 // a caller numbers its calls from 1, in the order in which it sends them
	Length int    // of the payload
}

// Append appends the encoded header to b.
func (h Header) Append(b []byte) []byte {
	b = append(b, byte(h.Kind))
	b = binary.BigEndian.AppendUint64(b, h.Call)
	return binary.BigEndian.AppendUint32(b, uint32(h.Length))
}

// A Head is what the first frames of a request and of an answer have in common.
type Head struct {
	Flags  byte
	Length uint32 // of the body
}

// firstFrame encodes a Request or an Answer frame.
func firstFrame(kind Kind, call uint64, head Head, rest string) []byte {
	b := make([]byte, 0, HeaderSize+HeadSize+len(rest))
	b = Header{kind, call, HeadSize + len(rest)}.Append(b)
	b = binary.BigEndian.AppendUint32(append(b, head.Flags), head.Length)
	return append(b, rest...)
}

// A Reader reads the frames of one direction. Its Read method gives their payloads.
type Reader struct {
	io.Reader
	buffer [HeadSize + maxPath]byte
}

// Header reads the next frame's header, and refuses a kind or a length that no frame has.
func (r *Reader) Header() (Header, error) {
	b := r.buffer[:HeaderSize]
	if _, err := io.ReadFull(r.Reader, b); err != nil {
		return Header{}, err
	}

	var least, most uint32
	switch Kind(b[0]) {
	case Request:
		least, most = HeadSize, HeadSize+maxPath
	case Answer:
		least, most = HeadSize+2, HeadSize+2
	case Data:
		least, most = 1, MaxData
	case Cancel, Heartbeat, Padding:
	default:
		return Header{}, errProtocol
	}

	length := binary.BigEndian.Uint32(b[9:])
	if length < least || length > most {
		return Header{}, errProtocol
	}
	return Header{Kind(b[0]), binary.BigEndian.Uint64(b[1:]), int(length)}, nil
}

// Head reads the payload of a Request or an Answer frame. rest is valid until the next frame is read.
func (r *Reader) Head(h Header) (head Head, rest []byte, err error) {
	b := r.buffer[:h.Length]
	if _, err := io.ReadFull(r.Reader, b); err != nil {
		return Head{}, nil, err
	}
	return Head{b[0], binary.BigEndian.Uint32(b[1:])}, b[HeadSize:], nil
}
