//go:build cluster

package privacy

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc/multiplex"
)

// The wiretap accounts for a connection's bytes in two steps. A record must hold nothing but frames, and
// end only where a frame does, where a long payload begins, or when it is full. A frame must belong to a
// message, or have no payload. checkWire then predicts each message's frames.

const fullRecord = 16 << 10

// A direction forwards the records of one end of a connection, and reads as their plaintext.
type direction struct {
	from  io.Reader
	to    io.Writer
	meter *meter

	record   [fullRecord]byte
	length   int // of the latest record
	rest     []byte
	inFrame  bool // and not at the start of a long payload
	oddities []string
}

func (d *direction) Read(b []byte) (int, error) {
	if len(d.rest) == 0 {
		if err := d.nextRecord(); err != nil {
			return 0, err
		}
	}
	n := copy(b, d.rest)
	d.rest = d.rest[n:]
	d.inFrame = true
	return n, nil
}

var errLinkEnded = errors.New("the connection has ended")

func (d *direction) nextRecord() (err error) {
	if d.inFrame && d.length != fullRecord {
		d.note("a record of %d bytes ends inside a frame", d.length)
	}

	d.length, err = d.from.Read(d.record[:])
	if err != nil {
		return errLinkEnded
	}
	if took := d.meter.take(); took.records != 1 || took.plaintext() != d.length {
		d.note("%d bytes took %+v on the wire", d.length, took)
	}

	d.rest = d.record[:d.length]
	if _, err := d.to.Write(d.rest); err != nil {
		return errLinkEnded
	}
	return nil
}

func (d *direction) note(format string, args ...any) {
	d.oddities = append(d.oddities, fmt.Sprintf(format, args...))
}

// A tappedLink puts one connection's frames together into exchanges.
type tappedLink struct {
	*wiretap
	caller, server netconf.ID
	open           map[uint64]*exchange // by call; guarded by the wiretap's mutex
}

func (l *tappedLink) readRequests(d *direction) {
	if _, err := io.CopyN(io.Discard, d, int64(len(multiplex.Greeting))); err == nil {
		l.readFrames(d, func(x *exchange) *message { return &x.request })
	}
}

func (l *tappedLink) readAnswers(d *direction) {
	l.readFrames(d, func(x *exchange) *message { return &x.answer })
}

func (l *tappedLink) readFrames(d *direction, side func(*exchange) *message) {
	frames := &multiplex.Reader{Reader: d}
	var err error
	for err == nil {
		err = l.readFrame(d, frames, side)
	}
	if !errors.Is(err, errLinkEnded) {
		d.note("%v", err)
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, oddity := range d.oddities {
		l.oddities = append(l.oddities, fmt.Sprintf("between %v and %v: %s", l.caller, l.server, oddity))
	}
}

func (l *tappedLink) readFrame(d *direction, frames *multiplex.Reader, side func(*exchange) *message) error {
	d.inFrame = false
	h, err := frames.Header()
	if err != nil || h.Length == 0 { // heartbeats, loss probes and cancellations depend only on the time
		return err
	}

	var head multiplex.Head
	var payload []byte
	if h.Kind == multiplex.Data {
		d.inFrame = h.Length <= multiplex.ShortData
		payload = make([]byte, h.Length)
		_, err = io.ReadFull(frames, payload)
	} else {
		head, payload, err = frames.Head(h)
	}
	if err == nil {
		l.add(d, h, head, payload, side)
	}
	return err
}

// add takes a frame of a message. payload is what follows its Head, if it has one.
func (l *tappedLink) add(d *direction, h multiplex.Header, head multiplex.Head, payload []byte, side func(*exchange) *message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open[h.Call] == nil {
		l.open[h.Call] = &exchange{caller: l.caller, server: l.server}
	}
	x := l.open[h.Call]
	m := side(x)

	switch h.Kind {
	case multiplex.Request:
		x.readPath(string(payload))
	case multiplex.Answer:
		x.status = int(binary.BigEndian.Uint16(payload))
	default:
		m.body = append(m.body, payload...)
	}
	if h.Kind != multiplex.Data {
		m.length = int(head.Length)
		m.rest = len(payload)
	}
	if (h.Kind == multiplex.Data) != (m.frames > 0) || len(m.body) > m.length {
		d.note("%+v is outside every message", h)
	}
	m.frames++
	m.bytes += multiplex.HeaderSize + h.Length

	if x.request.isWhole() && x.answer.isWhole() {
		l.exchanges = append(l.exchanges, *x)
		delete(l.open, h.Call)
	}
}

func (x *exchange) readPath(path string) {
	parts := strings.Split(path, "/")[1:]
	x.endpoint = parts[0]
	for k, part := range parts[1:] {
		if n, _ := strconv.Atoi(part); k == 0 {
			x.round = uint64(n)
		} else {
			x.numbers = append(x.numbers, n)
		}
	}
}

func (m message) isWhole() bool { return m.frames > 0 && len(m.body) == m.length }

// checkWire checks that the frames and TLS reveal nothing beyond the lengths of a path and a body.
func (v *view) checkWire(t *testing.T, oddities []string) {
	failures := slices.Clone(oddities)
	for _, x := range v.exchanges {
		for _, m := range []message{x.request, x.answer} {
			frames := 1 + (len(m.body)+multiplex.MaxData-1)/multiplex.MaxData
			if m.frames != frames || m.bytes != frames*multiplex.HeaderSize+multiplex.HeadSize+m.rest+len(m.body) {
				failures = append(failures, fmt.Sprintf("%s: a body of %d bytes took %d in %d frames", x.endpoint, len(m.body), m.bytes, m.frames))
			}
		}
	}
	report(t, failures, 2*len(v.exchanges))
}
