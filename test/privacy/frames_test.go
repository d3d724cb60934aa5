//go:build cluster

package privacy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Calls share a connection, and so may share a TLS record. The wiretap therefore accounts for the bytes in
// two steps. A record must hold nothing but frames, and end only where a frame or a buffer does. A frame must
// belong to a message, or have a fixed length. checkWire then predicts each message's frames.

const (
	frameHeaderSize = 9
	fullRecord      = 16 << 10
	fullBuffer      = 4 << 10 // net/http collects frames in a buffer of this size
)

// controlFrames gives the length of each frame that belongs to no message. The caller and the server each
// send one list of settings, and acknowledge the other's. An empty DATA frame may follow a whole message.
var controlFrames = map[http2.FrameType][]uint32{
	http2.FrameData:     {0},
	http2.FrameSettings: {0, 24, 30}, http2.FramePing: {8}, http2.FrameWindowUpdate: {4}, http2.FrameRSTStream: {4}, http2.FrameGoAway: {8},
}

// A direction forwards the records of one end of a connection, and reads as their plaintext.
type direction struct {
	from  io.Reader
	to    io.Writer
	meter *meter

	record   [fullRecord]byte
	length   int // of the latest record
	rest     []byte
	inFrame  bool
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
	if d.inFrame && d.length != fullRecord && d.length != fullBuffer {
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
	open           map[uint32]*exchange // by stream; guarded by the wiretap's mutex
}

func (l *tappedLink) readRequests(d *direction) {
	if _, err := io.CopyN(io.Discard, d, int64(len(http2.ClientPreface))); err == nil {
		l.readFrames(d, func(x *exchange) *message { return &x.request })
	}
}

func (l *tappedLink) readAnswers(d *direction) {
	l.readFrames(d, func(x *exchange) *message { return &x.answer })
}

func (l *tappedLink) readFrames(d *direction, side func(*exchange) *message) {
	frames := http2.NewFramer(nil, d)
	for {
		d.inFrame = false
		frame, err := frames.ReadFrame()
		if err != nil {
			if !errors.Is(err, errLinkEnded) {
				d.note("%v", err)
			}
			break
		}

		head := frame.Header()
		if head.Type == http2.FrameHeaders || (head.Type == http2.FrameData && head.Length > 0) {
			l.add(d, frame, side)
		} else if !slices.Contains(controlFrames[head.Type], head.Length) {
			d.note("no rule allows %v", head)
		}
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	for _, oddity := range d.oddities {
		l.oddities = append(l.oddities, fmt.Sprintf("between %v and %v: %s", l.caller, l.server, oddity))
	}
}

// noTable begins a connection's first heads. It says that their sender keeps no table of earlier headers.
const noTable = "\x21"

// add takes a HEADERS or a DATA frame.
func (l *tappedLink) add(d *direction, frame http2.Frame, side func(*exchange) *message) {
	l.mu.Lock()
	defer l.mu.Unlock()
	stream := frame.Header().StreamID
	if l.open[stream] == nil {
		l.open[stream] = &exchange{caller: l.caller, server: l.server}
	}
	x := l.open[stream]
	m := side(x)

	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		block, announces := bytes.CutPrefix(frame.HeaderBlockFragment(), []byte(noTable))
		fields, err := hpack.NewDecoder(0, nil).DecodeFull(block) // it fails if a head refers to an earlier one
		if err != nil {
			d.note("%v", err)
		}
		if slices.Equal(fields, []hpack.HeaderField{{Name: ":status", Value: strconv.Itoa(http.StatusProcessing)}}) {
			return // heartbeats depend only on the time
		}
		x.readHead(m, fields)
		if announces {
			m.variable += len(noTable)
		}
	case *http2.DataFrame:
		m.body = append(m.body, frame.Data()...)
	}
	m.frames++
	m.bytes += frameHeaderSize + int(frame.Header().Length)
	if m.form == "" || len(m.body) > m.length {
		d.note("%v is outside every message", frame.Header())
	}

	if x.request.isWhole() && x.answer.isWhole() {
		if strings.Contains(x.answer.form, strings.ToLower(rpc.ProbesHeader)) {
			x.answer.body = bytes.TrimSuffix(x.answer.body, make([]byte, rpc.LossProbes)) // any other ending makes the piece too long
		}
		l.exchanges = append(l.exchanges, *x)
		delete(l.open, stream)
	}
}

func (x *exchange) readHead(m *message, fields []hpack.HeaderField) {
	var form []string
	for _, field := range fields {
		switch field.Name {
		case ":path":
			x.readPath(field.Value)
		case "content-length":
			m.length, _ = strconv.Atoi(field.Value)
		case ":status":
			x.status, _ = strconv.Atoi(field.Value)
		}

		if slices.Contains([]string{":path", ":authority", "content-length"}, field.Name) {
			m.variable += encodedLength(field.Value)
			field.Value = ""
		}
		form = append(form, field.Name+"="+field.Value)
	}
	slices.Sort(form)
	m.form += strings.Join(form, " ")
}

// encodedLength is what a value of under 127 bytes takes in HPACK, whose Huffman code is fixed.
func encodedLength(value string) int { return min(len(value), int(hpack.HuffmanEncodeLength(value))) }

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

func (m message) isWhole() bool { return m.form != "" && len(m.body) == m.length }

func (m message) payload() int { return m.bytes - m.frames*frameHeaderSize }

// checkWire checks that HTTP and TLS reveal nothing beyond a body's length: there is
// no compression, headers do not vary, and frames are split by length alone.
func (v *view) checkWire(t *testing.T, oddities []string) {
	kinds := map[string][]message{}
	for _, x := range v.exchanges {
		for _, m := range []message{x.request, x.answer} {
			kind := fmt.Sprint(x.endpoint, " ", m.form, " foreign=", x.caller.Position != x.server.Position)
			kinds[kind] = append(kinds[kind], m)
		}
	}

	failures := slices.Clone(oddities)
	head := func(m message) int { return m.payload() - len(m.body) - m.variable }
	for kind, all := range kinds {
		slices.SortFunc(all, func(a, b message) int { return cmp.Compare(len(a.body), len(b.body)) })
		for k, b := range all[1:] {
			a := all[k]
			if head(a) != head(b) || a.frames > b.frames || (len(a.body) == len(b.body) && a.frames != b.frames) {
				failures = append(failures, fmt.Sprintf("%s: a body of %d bytes took %d in %d frames, and one of %d took %d in %d",
					kind, len(a.body), a.bytes, a.frames, len(b.body), b.bytes, b.frames))
			}
		}
	}
	report(t, failures, 2*len(v.exchanges))
}
