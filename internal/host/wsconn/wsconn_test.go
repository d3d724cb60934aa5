package wsconn

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"

	"github.com/gobwas/ws"
)

// A script is a connection whose input comes in pieces, with a timeout before each.
type script struct {
	net.Conn
	input   []byte
	piece   int
	paused  bool
	written [][]byte
}

func (s *script) Read(b []byte) (int, error) {
	s.paused = !s.paused
	switch {
	case s.paused:
		return 0, os.ErrDeadlineExceeded
	case len(s.input) == 0:
		return 0, errDrained
	}
	n := copy(b, s.input[:min(s.piece, len(s.input))])
	s.input = s.input[n:]
	return n, nil
}

func (s *script) Write(b []byte) (int, error) {
	s.written = append(s.written, slices.Clone(b))
	return len(b), nil
}

var errDrained = errors.New("the script has ended")

// play reads all that a server makes of some input. If unlimited is set, its bucket is refilled before each read.
func play(input []byte, piece int, unlimited bool) (content, answers []byte, err error) {
	s := &script{input: input, piece: piece}
	c := New(s, s, ws.StateServerSide)
	buffer := make([]byte, 600)
	for err == nil || err == os.ErrDeadlineExceeded {
		if unlimited {
			c.tokens = maxTokens
		}
		var n int
		n, err = c.Read(buffer)
		content = append(content, buffer[:n]...)
	}
	return content, slices.Concat(s.written...), err
}

func fromClient(frames ...ws.Frame) (all []byte) {
	for _, f := range frames {
		all = append(all, ws.MustCompileFrame(ws.MaskFrameWith(f, [4]byte{1, 2, 3, 4}))...)
	}
	return all
}

func binary(text string) ws.Frame { return ws.NewBinaryFrame([]byte(text)) }

var long = string(bytes.Repeat([]byte("0123456"), 10_000)) // its length takes eight bytes

var conversation = fromClient(
	binary("one"), binary(""), binary(long[:200]),
	ws.NewFrame(ws.OpBinary, false, []byte("two")), ws.NewPingFrame([]byte("ping")), ws.NewFrame(ws.OpContinuation, true, []byte("three")),
	ws.NewPongFrame([]byte("unasked")), ws.NewPingFrame(nil),
)

func TestContentArrivesWholeHoweverItIsCut(t *testing.T) {
	input := slices.Concat(conversation, fromClient(binary(long), ws.NewCloseFrame(nil), binary("too late")))
	want := "one" + long[:200] + "twothree" + long
	pongs := slices.Concat(ws.MustCompileFrame(ws.NewPongFrame([]byte("ping"))), ws.CompiledPong)
	for _, piece := range []int{1, 2, 3, 5, 13, 14, 15, 599, len(input)} {
		content, answers, err := play(input, piece, true)
		if string(content) != want || !bytes.Equal(answers, pongs) || err != io.EOF {
			t.Errorf("in pieces of %d: %d bytes of %d, the answers %q, and %v", piece, len(content), len(want), answers, err)
		}
	}
}

func TestAPeerThatBreaksARuleGetsNoFurther(t *testing.T) {
	compressed := binary("x")
	compressed.Header.Rsv = ws.Rsv(true, false, false)
	for name, c := range map[string]struct {
		input []byte
		piece int
		want  error
	}{
		"text":                 {fromClient(ws.NewTextFrame([]byte("x"))), 600, errText},
		"no mask":              {ws.MustCompileFrame(binary("x")), 600, ws.ErrProtocolMaskRequired},
		"compression":          {fromClient(compressed), 600, ws.ErrProtocolNonZeroRsv},
		"a long ping":          {fromClient(ws.NewPingFrame(make([]byte, 126))), 600, ws.ErrProtocolControlPayloadOverflow},
		"a stray continuation": {fromClient(ws.NewFrame(ws.OpContinuation, true, nil)), 600, ws.ErrProtocolContinuationUnexpected},
		"a negative length":    {append([]byte{0x82, 0xff}, bytes.Repeat([]byte{0xff}, 12)...), 600, ws.ErrHeaderLengthMSB},
		"empty frames":         {bytes.Repeat(fromClient(binary("")), 130), 600, errPieces},
		"frames of one byte":   {bytes.Repeat(fromClient(binary("x")), 150), 600, errPieces},
		"reads of one byte":    {fromClient(binary(long[:150])), 1, errPieces},
		"pings":                {bytes.Repeat(fromClient(ws.NewPingFrame(nil)), 9), 600, errPieces},
	} {
		content, _, err := play(append(c.input, fromClient(binary("after"))...), c.piece, false)
		if err != c.want || bytes.Contains(content, []byte("after")) {
			t.Errorf("%s: got %q and %v", name, content, err)
		}
	}
}

func TestTheShortestTLSRecordsNeverEmptyTheBucket(t *testing.T) {
	record := fromClient(binary(long[:22]))
	if _, _, err := play(bytes.Repeat(record, 10_000), len(record), false); err != errDrained {
		t.Error(err)
	}
}

func TestEachSideReadsWhatTheOtherWrites(t *testing.T) {
	for _, sides := range [][2]ws.State{{ws.StateClientSide, ws.StateServerSide}, {ws.StateServerSide, ws.StateClientSide}} {
		out := new(script)
		sent := []byte(long)
		New(out, out, sides[0]).Write(sent)
		if len(out.written) != len(long)/maxFrame+1 || string(sent) != long {
			t.Errorf("it made %d writes, or changed its argument", len(out.written))
		}

		near, far := net.Pipe()
		go func() {
			far.Write(slices.Concat(out.written...))
			far.Close()
		}()
		if got, err := io.ReadAll(New(near, near, sides[1])); string(got) != long || err != nil {
			t.Errorf("it read %d bytes, and %v", len(got), err)
		}
	}
}

// contentOf is the plain way to read frames, with the whole input at hand.
func contentOf(input []byte) (content []byte) {
	r := bytes.NewReader(input)
	for state := ws.StateServerSide; ; {
		h, err := ws.ReadHeader(r)
		if err != nil || ws.CheckHeader(h, state) != nil || h.OpCode == ws.OpClose || h.OpCode == ws.OpText {
			return content
		}
		payload, _ := io.ReadAll(io.LimitReader(r, h.Length))
		ws.Cipher(payload, h.Mask, 0)
		if h.OpCode.IsControl() {
			continue
		}

		content = append(content, payload...)
		state = ws.StateServerSide
		if !h.Fin {
			state |= ws.StateFragmented
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(conversation, uint8(0))
	f.Add(conversation, uint8(200))
	f.Fuzz(func(t *testing.T, input []byte, piece uint8) {
		want := contentOf(input)
		content, answers, err := play(slices.Clone(input), 1+int(piece), true)
		if !bytes.HasPrefix(want, content) || (err != errPieces && len(content) < len(want)) {
			t.Errorf("got %q and %v, want %q", content, err, want)
		}
		if len(answers) > len(input) {
			t.Errorf("%d bytes were answered with %d", len(input), len(answers))
		}
	})
}
