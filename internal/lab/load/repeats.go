package load

import (
	"bytes"
	"time"

	"github.com/harborline/deaddrop/internal/lab/check"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// repeats spares a loop the work on frames that it has just seen. Every client gets the same
// announcement, and a datagram client's two copies of its outcome are handled one after the other. Each
// copy is still authenticated, and compared with the last byte by byte.
type repeats struct {
	announce, outcome parsedFrame

	// The last outcome that was recorded:
	client   *client
	recorded wire.Outcome
	event    check.Event
}

type parsedFrame struct {
	encoded []byte
	frame   wire.Frame
}

func (p *parsedFrame) set(encoded []byte, f wire.Frame) {
	p.encoded = append(p.encoded[:0], encoded...)
	p.frame = f
}

// parse has the results of wire.Parse.
func (l *loop) parse(b []byte) (wire.Frame, []byte, error) {
	r := &l.repeats
	for _, last := range [...]*parsedFrame{&r.announce, &r.outcome} {
		if rest, same := bytes.CutPrefix(b, last.encoded); same && last.frame != nil {
			return last.frame, rest, nil
		}
	}

	f, rest, err := wire.Parse(b)
	switch f.(type) {
	case wire.Announce:
		r.announce.set(b[:len(b)-len(rest)], f)
	case wire.Outcome:
		r.outcome.set(b[:len(b)-len(rest)], f)
	}
	return f, rest, err
}

// record has the effect of recorder.sawMarked, for a frame that a client has read.
func (l *loop) record(c *client, stream int, f wire.Frame, at time.Time, marks check.Marks) check.Event {
	outcome, ok := f.(wire.Outcome)
	if !ok || stream >= rawStream {
		return l.g.recorder.sawMarked(int(c.number), stream, f, at, marks)
	}

	r := &l.repeats
	if r.client == c && r.recorded == outcome {
		return l.g.recorder.addOn(outcome.Round, int(c.number), stream, r.event, at)
	}
	r.client = c
	r.recorded = outcome
	r.event = l.g.recorder.sawMarked(int(c.number), stream, f, at, marks)
	return r.event
}
