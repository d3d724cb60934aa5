package convo

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// traffic is all that a source sends in the next rounds, apart from what its frames say.
func traffic(c *Conversation, round uint64) (sent []exchange.Message) {
	c = c.Clone()
	c.history = new(history)
	c.Rand = rand.NewChaCha8([32]byte{})
	for range 50 {
		round++
		r := exchange.Result{Round: round, Outcome: exchange.Idle}
		var m exchange.Message
		if composed := c.Compose(round); composed != nil {
			m = exchange.Message{Secret: composed.Secret, Knock: composed.Knock}
			r.Talked = true
			r.Outcome = exchange.PartnerAbsent
		}
		if m.Knock != nil {
			r.Outcome = []exchange.Outcome{exchange.Aborted, exchange.Posted, exchange.Posted, exchange.Posted}[round%4]
		}
		c.HandleResult(r)
		sent = append(sent, m)
	}
	return sent
}

// busySources returns one source in each state in which it sends, or could, and the world in which it ends.
func busySources(t failer) (w *tableWorld, sources map[string]*Conversation) {
	w = tipped(t)
	sources = map[string]*Conversation{}
	keep := func(name string) {
		held := w.source.c.Clone()
		held.HoldAll()
		sources[name] = w.source.c
		sources[name+", restored"] = held
	}

	w.wait(3)
	keep("tipping")
	w.finishPost()
	keep("waiting")
	w.change(w.source, func(c *Conversation) { c.KnockAgain(w.round) })
	keep("knocking again")
	w.finishPost()
	must(0, w.addToTip(w.say(w.source, 10)))
	keep("adding")
	w.finishPost()

	w.accept()
	w.say(w.desk, 10)
	w.readNext()
	keep("answered")
	must(0, w.startPost(Post{Item: w.say(w.source, 100), Renew: true}))
	keep("posting")
	return w, sources
}

// Promise: a desk that knows when each client reads the table learns nothing from a source's traffic. No row
// starts, stops or changes a knock, a tip or a post, or sends the line to another mailbox.
func FuzzRowsCauseNoSending(f *testing.F) {
	w, sources := busySources(f)
	desk, issue := w.desk.c.s, w.round+issueRounds
	keys := []generation{desk.Generations[0], sources["posting"].s.Generations[1]} // the second is the renewal's

	honest := rowBody{stored: desk.In.latestStored()}
	desk.addEntries(&honest)
	lying := honest
	lying.Searched = 1 << 50
	lying.stored = lying.stored.with(w.source.c.s.Out.Queue[0].ID[:])
	lying.delivered = idList("lost")
	for _, body := range []rowBody{{}, honest, lying} {
		f.Add(bytes.TrimRight(body.encode(), "\x00"))
	}

	want := map[string][]exchange.Message{}
	for name, c := range sources {
		want[name] = traffic(c, issue)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		body := make([]byte, rowBodySize)
		copy(body, data)
		decoded, valid := decodeRowBody(body)
		if valid && !bytes.HasPrefix(body, bytes.TrimRight(decoded.encode(), "\x00")) {
			t.Fatal("the body encodes to other bytes")
		}

		for i, g := range keys {
			var cell table.Cell
			down, _ := g.Down.at(issue)
			sealCell(&cell, desk.ID, table.Salt{}, desk.Meeting.Public, down, body)
			for name, c := range sources {
				c = c.Clone()
				events := c.HandleCell(issue, table.Salt{}, &cell)
				if (i == 0 && events.Heard != valid) || slices.ContainsFunc(events.Arrived, func(it Item) bool { return !safe(it) }) {
					t.Fatalf("%s: a row gives %+v", name, events)
				}
				if events.Heard && !reflect.DeepEqual(traffic(reload(c), issue), want[name]) {
					t.Fatalf("%s: a row has changed what the source sends", name)
				}
			}
		}
	})
}

// A hostile source can make a desk store only so much, and cannot stop it from publishing.
func FuzzPosts(f *testing.F) {
	w := answeredTip(f)
	w.say(w.desk, 3000)
	w.say(w.desk, 10)
	w.readNext()
	source := &w.source.c.s
	renewal, _ := source.answerOffer(source.Generations.sending(), w.round)
	for _, p := range []postContent{
		{stored: source.Row.Stored, lacking: source.Row.Stored},
		{unopened: true, forgotten: w.round, setting: setting{1, 1}.piece().Data},
		{id: []byte("abcd"), body: encodeBody(Pack(prose()[:500]), MaxLifetime)},
		{renewal: renewal},
	} {
		f.Add(p.encode(), []byte(nil))
	}

	f.Fuzz(func(t *testing.T, content, damage []byte) {
		content = content[:min(len(content), MaxPostPieces*postDataSize)]
		if p, valid := decodePost(content); valid && !bytes.HasPrefix(content[1:], p.encode()[1:]) {
			t.Fatal("the post encodes to other bytes")
		}

		c, round := w.desk.c.Clone(), w.round
		cut := cutPost([postNumberSize]byte{}, content)
		copy(cut, damage)
		var pieces []PostPiece
		for piece := range slices.Chunk(cut, TipPieceSize) {
			round++
			key, _ := newPostKey(&source.Generations[0].Up, round)
			pieces = append(pieces, c.FindPieces(NewTipBoard(round, []exchange.BoxContent{*key.seal(round, piece)}))...)
		}

		first := c.HandlePost(pieces, round, w.desk.offers)
		again := c.HandlePost(pieces, round, w.desk.offers)
		if len(first.Arrived) > 1 || len(again.Arrived)+len(again.Delivered) > 0 || slices.ContainsFunc(first.Arrived, func(it Item) bool { return !safe(it) }) {
			t.Fatalf("a post gives %+v, and then %+v", first, again)
		}
		c.Prepare(round)
		reload(c).Cell(Build{Issue: round + 1}, new(table.Cell))
		if growth := len(must(json.Marshal(c))) - len(must(json.Marshal(w.desk.c))); growth > 2000 || c.KnocksAllowed() > 0 {
			t.Fatalf("a post adds %d bytes, or makes the desk knock", growth)
		}
	})
}

func FuzzTipTrailers(f *testing.F) {
	for _, trailer := range []string{"", "\x01", "\x02abcd\xff\xff\xff\xff", "\x030123456789abcdef"} {
		f.Add([]byte(trailer))
	}
	f.Fuzz(func(t *testing.T, trailer []byte) {
		var key TextKey
		plain := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(tipText))), []byte(tipText), trailer)
		got, err := key.open(sealOnce(nil, key, plain, nil))
		if err != nil || got.Text != tipText || !safe(got.Item) || (got.Continues != Claim{} && len(got.Continues.Earlier) != 2*rawIDSize) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func TestAPostsBoxOpensOnlyUnchangedAndInItsRound(t *testing.T) {
	w := answeredTip(t)
	round := w.round + 1
	key, _ := newPostKey(&w.source.c.s.Generations[0].Up, round)
	box := *key.seal(round, cutPost([postNumberSize]byte{}, []byte{0}))
	finds := func(round uint64, box exchange.BoxContent) bool {
		return w.desk.c.FindPieces(NewTipBoard(round, []exchange.BoxContent{box})) != nil
	}
	if !finds(round, box) || finds(round+1, box) {
		t.Error("the box is not found in just its own round")
	}
	for i := range box {
		changed := box
		changed[i]++
		if finds(round, changed) {
			t.Errorf("byte %d can be changed", i)
		}
	}

	// Two copies of a source must not use one pad for two pieces.
	other := key.seal(round, cutPost([postNumberSize]byte{}, []byte{1}))
	if bytes.Equal(box[20:40], other[20:40]) {
		t.Error("two pieces share a pad")
	}
}
