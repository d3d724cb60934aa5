package convo

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// FuzzPayloads is a partner who sends anything, at each stage of meeting.
func FuzzPayloads(f *testing.F) {
	for _, seed := range []piece{
		textPiece("hi\xff"),
		textPiece("\xff\xff\xff\xff\xffhi"),
		textPiece(string(bomb(1<<20, windowBits)[:40])),
		cancelPiece(flagLong),
		{Control: typeOffer, Data: make([]byte, PieceSize)},
		{Control: typeAnswer, Data: make([]byte, PieceSize)},
		setting{Seconds: 1<<32 - 1, Version: 7}.piece(),
		{Control: typeHello, Data: slices.Repeat([]byte{9}, 32)},
		status{Asks: true, At: position{Count: 7}, Forgotten: 1 << 30}.piece(),
		restart{Resent: 1000}.piece(),
	} {
		fr := frame{piece: seed}
		p := fr.encode()
		f.Add(p[:])
	}
	w := byInvitation(f)
	stages := []*Conversation{w.sides[0].saved.C, w.sides[1].saved.C, met(f).sides[0].saved.C}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, c := range stages {
			c = reload(c)
			must(c.SayPacked(slices.Repeat([]byte("a"), 200)))
			for chunk := range slices.Chunk(data, exchange.PayloadSize) {
				var p [exchange.PayloadSize]byte
				copy(p[:], chunk)
				// A fuzzer cannot guess a mark, so the same piece comes again with marks that fit.
				arrived := tellPayload(c, p).Arrived
				fitting := forge(c, c.s.Round+1, decodeFrame(&p).piece)
				if s := new(status); fitting.Control == typeStatus && decodeExactly(fitting.Data, s) {
					fitting.ack = s.At.mark(c.s.Round + 1)
				}
				for _, it := range append(arrived, tell(c, fitting).Arrived...) {
					if !safe(it) {
						t.Fatalf("shown: %+v", it)
					}
				}
			}
			reload(c).Pending()
		}
	})
}

// FuzzPasted tries its input as text, and as a body under a good checksum.
func FuzzPasted(f *testing.F) {
	invitation, card := Invite(net, 1).Invitation(), must(NewDesk(net, "desk")).Card(1)
	f.Add([]byte(invitation))
	f.Add([]byte(card))
	f.Add(must(invitationText.decode(net, invitation)))
	f.Add(must(cardText.decode(net, card)))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, text := range []string{string(data), invitationText.encode(net, data), cardText.encode(net, data)} {
			if c, err := Join(net, text, 1, nil); err == nil {
				reload(c).Compose(2)
			}
			if c, err := Knock(net, text, 1); err == nil {
				reload(c).Compose(2)
			}
		}
		if c, ok := splitCard(data); ok { // as a desk might sign it
			must(c.keys.at(c.From))
			must(c.keys.at(c.Until))
		}
	})
}

func FuzzNote(f *testing.F) {
	d := must(NewDesk(net, "desk"))
	f.Add(slices.Repeat([]byte{9}, exchange.NoteSize))
	f.Fuzz(func(t *testing.T, data []byte) {
		var note Note
		copy(note[:], data)
		id, ok := d.Request(note)
		if c, err := d.Accept(note, nil); ok != (err == nil) || ok && c.ID() != id {
			t.Fatal("Request and Accept disagree")
		}
	})
}

func FuzzState(f *testing.F) {
	for _, w := range []*world{byInvitation(f), byKnock(f), met(f)} {
		w.sides[0].say("queued")
		f.Add(must(json.Marshal(w.sides[0].change().C)))
	}
	w := answeredTip(f)
	w.say(w.desk, 10)
	must(0, w.startPost(Post{Item: w.say(w.source, 10)}))
	for _, p := range w.parties() {
		f.Add(must(json.Marshal(p.c)))
	}
	b := w.nextBlock()

	f.Fuzz(func(t *testing.T, data []byte) {
		c := new(Conversation)
		if json.Unmarshal(data, c) == nil {
			c.Prepare(b.Issue)
			c.Cell(b.Build, new(b.cell))
			c.HandleCell(b.Issue, b.Salt, &b.cell)
			c.Clone().StartPost(Post{Item: 2, Missing: true}, b.Issue)
			tellPiece(c, textPiece("hi"))
			at := c.s.Out.Acked
			for _, s := range c.s.Out.Window {
				at = at.after(s.piece)
			}
			tell(c, frame{ack: at.mark(c.s.Round + 1)})
			tell(c, frame{})
			c.Pending()
		}
	})
}
