package convo

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

import mathrand "math/rand/v2"

// A link is two partners who have renewed their keys. The host sends files.
type link struct {
	round       uint64
	host, guest *Conversation
	body        []byte // what the guest has stored of the latest file
	whole       [][]byte
	texts       []string
	sender      Events // the host's, collected
}

func newLink(t failer) *link {
	w := byInvitation(t)
	w.run(100, func() bool { return w.sides[0].saved.C.Epoch() == 1 && w.sides[1].saved.C.Epoch() == 1 })
	l := &link{round: w.round, host: w.sides[0].saved.C, guest: w.sides[1].saved.C}
	l.guest.FileRoom = func() int { return maxFileBody }
	l.play(2)
	return l
}

func (l *link) play(rounds int) {
	for range rounds {
		l.round++
		sent := [2]*exchange.Message{l.host.Compose(l.round), l.guest.Compose(l.round)}
		result := func(i int) exchange.Result {
			if sent[0].Secret != sent[1].Secret {
				return exchange.Result{Round: l.round, Outcome: exchange.PartnerAbsent, Talked: true}
			}
			return exchange.Result{Round: l.round, Outcome: exchange.Delivered, Talked: true, Payload: sent[1-i].Payload}
		}

		events := l.host.HandleResult(result(0))
		l.sender.Delivered = append(l.sender.Delivered, events.Delivered...)
		l.sender.Refused = append(l.sender.Refused, events.Refused...)
		l.sender.Restored |= events.Restored
		l.take(l.guest.HandleResult(result(1)))
	}
}

func (l *link) take(events Events) {
	for _, it := range events.Arrived {
		l.texts = append(l.texts, it.Text)
	}
	if events.File.Dropped || events.File.Began {
		l.body = nil
	}
	l.body = append(l.body, events.File.Data...)
	if events.File.Whole != nil {
		l.whole = append(l.whole, must(OpenFile(l.body)))
	}
}

func (l *link) send(size int) (number uint64, data []byte) {
	data = make([]byte, size)
	mathrand.NewChaCha8([32]byte{byte(size)}).Read(data)
	number, _, err := l.host.SendFile(must(PackFile("a.jpg", "image/jpeg", data, func() {})))
	must(0, err)
	return number, data
}

// The file is longer than a day, so the keys are renewed on the way.
func TestTheLargestFileArrivesAndDelaysNoRenewal(t *testing.T) {
	l := newLink(t)
	_, data := l.send(MaxFile)
	l.play(FileRounds(MaxFile) + RenewalRounds + 4)
	if len(l.whole) != 1 || !bytes.Equal(l.whole[0], data) || len(l.sender.Delivered) != 1 || l.host.Epoch() != 2 {
		t.Errorf("%d files arrived, %d are delivered, and the epoch is %d", len(l.whole), len(l.sender.Delivered), l.host.Epoch())
	}
}

func TestFilesOfEveryLengthAroundAPieceArrive(t *testing.T) {
	l := newLink(t)
	for size := 1; size < 3*PieceSize; size++ {
		_, data := l.send(size)
		l.play(l.host.Pending()[0].Rounds)
		if len(l.whole) != size || !bytes.Equal(l.whole[size-1], data) || len(l.host.Pending()) > 0 {
			t.Fatalf("a file of %d bytes has not been delivered in the promised time", size)
		}
	}
}

// The partner follows the released program's rule: a piece of an unknown type moves the position, and is
// otherwise skipped.
func TestAPartnerThatSkipsFilesNeverMakesOneDelivered(t *testing.T) {
	for _, size := range []int{1, 1000} {
		l := newLink(t)
		file, _ := l.send(size)
		text := must(l.host.Say("afterwards"))

		at := l.guest.s.In.At
		var events Events
		for range 8 {
			l.round++
			m := l.host.Compose(l.round)
			answer := frame{ack: at.mark(l.round)}
			sent := plain(l.host, l.round, *m)
			if f := decodeFrame(&sent.Payload); f.inStream() && f.follows == answer.ack {
				at = at.after(f.piece)
			}
			e := l.host.HandleResult(exchange.Result{Round: l.round, Outcome: exchange.Delivered, Talked: true, Payload: newFrameKey(m.Secret, false).encipher(answer.encode())})
			events.Delivered = append(events.Delivered, e.Delivered...)
			events.Refused = append(events.Refused, e.Refused...)
			events.Restored |= e.Restored
		}
		if !slices.Equal(events.Delivered, []uint64{text}) || !slices.Equal(events.Refused, []Refusal{{file, Skipped}}) || events.Restored != 0 {
			t.Errorf("with %d bytes, the sender has %+v", size, events)
		}
	}
}

func TestAFileThatMayHaveBeenForgottenIsNotShownAgain(t *testing.T) {
	l := newLink(t)
	backup := l.host.Clone()
	backup.history = &history{}
	number, _ := l.send(300)
	backup.s.Out = l.host.Clone().s.Out
	l.play(10)
	for range 2 * remembered {
		must(l.host.SayPacked([]byte("x")))
		l.play(2)
	}

	l.host = backup
	l.play(20)
	if len(l.whole) != 1 || !slices.Equal(l.sender.Refused, []Refusal{{number, MayBeRepeat}}) {
		t.Errorf("it arrived %d times, and the sender has %+v", len(l.whole), l.sender.Refused)
	}
}

func TestFileNamesAreHarmless(t *testing.T) {
	for name, want := range map[string]string{
		"../../.bashrc": "bashrc", `C:\Users\ann\memo.txt`: "memo.txt", "": "file", "..": "file", "-rf": "rf", "a\x00\x1b[2Jb\n": "a__[2Jb",
		"gpj.\u202eexe": "gpj.exe", "NUL.txt": "_NUL.txt", "a:b": "a_b", "\xff.csv": "_.csv", "informe año 港.pdf": "informe año 港.pdf",
		strings.Repeat("é", 200) + ".png": strings.Repeat("é", 48) + ".png",
	} {
		if got := CleanFileName(name); got != want {
			t.Errorf("%q became %q, want %q", name, got, want)
		}
	}
	if CleanFileType("text/html") != "application/octet-stream" || CleanFileType("Text/Plain; charset=utf-8") != "text/plain" {
		t.Error("a type is not cleaned")
	}
}

func TestAFileCannotExpandPastItsSize(t *testing.T) {
	f := must(PackFile("a", "", make([]byte, MaxFile), func() {}))
	f.Size = 100
	if _, err := OpenFile(f.body(0)); err != ErrFileDamaged {
		t.Errorf("got %v", err)
	}
}

// Whatever pieces a hostile partner sends, it stores no more than it announced, and what is whole is well described.
func FuzzFilePieces(f *testing.F) {
	good := outgoing{File: true, Body: must(PackFile("a.txt", "text/plain", bytes.Repeat([]byte("ab"), 99), func() {})).body(time.Hour)}
	f.Add(append([]byte{0x80 | byte(len(good.piece(0).Data))}, good.piece(0).Data...))
	f.Add(bytes.Repeat([]byte{71, 0, 0, 0, 1}, 100))
	f.Fuzz(func(t *testing.T, input []byte) {
		if name := CleanFileName(string(input)); name != CleanFileName(name) || len(name) > MaxFileName || !utf8.ValidString(name) || path.Base(name) != name {
			t.Errorf("the name is %q", name)
		}

		var in inbox
		var body []byte
		for len(input) > 0 {
			p := piece{Control: typeText | flagFile | input[0]>>7*flagLast, Data: input[1:][:min(int(input[0]&0x7f), PieceSize, len(input)-1)]}
			input = input[1+len(p.Data):]
			var events Events
			in.receiveFile(p, step{fileRoom: func() int { return 500 }}, &events)
			if events.File.Dropped || events.File.Began {
				body = nil
			}
			if body = append(body, events.File.Data...); len(body) > 500 {
				t.Fatalf("%d bytes are stored", len(body))
			}
			if it := events.File.Whole; it != nil {
				if data, err := OpenFile(body); (err == nil && len(data) != it.File.Size) || it.File.Size > MaxFile {
					t.Errorf("%+v has %d bytes", it.File, len(data))
				}
			}
		}
	})
}
