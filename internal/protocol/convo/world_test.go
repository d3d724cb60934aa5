package convo

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

type testNetwork byte

func (n testNetwork) ID() [32]byte        { return [32]byte{byte(n)} }
func (testNetwork) Period() time.Duration { return 30 * time.Second }

const (
	net        testNetwork = 1
	firstRound uint64      = 1_000_000
)

type failer interface {
	Fatalf(string, ...any)
}

// A record is what a side saves in one write.
type record struct {
	C         *Conversation
	Said      []Item
	Shown     []Item
	Delivered []uint64 // item numbers
	Knocks    int
}

// A side is a messenger that keeps the package's rules, and no more.
type side struct {
	saved   record
	changed *record           // not on disk yet
	results []exchange.Result // its line's store, which outlives a crash
	taken   int               // how many of those it has heard, saved or not
	kept    int               // and saved
}

func (s *side) change() *record {
	if s.changed == nil {
		r := s.saved
		r.C, r.Said, r.Shown = r.C.Clone(), slices.Clip(r.Said), slices.Clip(r.Shown)
		r.Delivered = slices.Clip(r.Delivered)
		s.changed = &r
	}
	return s.changed
}

func (s *side) save() {
	if s.changed != nil {
		s.saved, s.changed, s.kept = *s.changed, nil, s.taken
	}
}

func (s *side) crash() {
	s.saved.C, s.changed, s.taken = reload(s.saved.C), nil, s.kept
}

func reload(c *Conversation) *Conversation {
	d := new(Conversation)
	must(0, json.Unmarshal(must(json.Marshal(c)), d))
	return d
}

// say sends a text without compression, so that its length decides how many pieces it has.
func (s *side) say(text string) {
	r := s.change()
	must(r.C.SayPacked([]byte(text)))
	r.Said = append(r.Said, Item{Text: text, Lifetime: r.C.Lifetime()})
}

func (s *side) hear(t failer, result exchange.Result) {
	r := s.change()
	events := r.C.HandleResult(result)
	r.Shown = append(r.Shown, events.Arrived...)
	r.Delivered = append(r.Delivered, events.Delivered...)
	if events.Restored != 0 {
		t.Fatalf("a restore was reported in round %d, and there was none", result.Round)
	}
	if events.Knocked {
		r.Knocks++
	}
}

func (s *side) catchUp(t failer) {
	for ; s.taken < len(s.results); s.taken++ {
		s.hear(t, s.results[s.taken])
	}
	s.save()
}

// A world is a host, a guest, and the chain between them.
type world struct {
	t      failer
	round  uint64
	sides  [2]*side // the guest is nil until a knock is accepted
	desk   *Desk
	notes  []Note
	knocks int  // that the host really sent
	copied seed // what a thief of the invitation or the desk's key knows
	thief  bool // it speaks to whoever is alone at the rendezvous
	tape   []visit
}

type visit struct {
	round uint64
	exchange.Message
}

// plain undoes the frame cipher on what c composed.
func plain(c *Conversation, round uint64, m exchange.Message) exchange.Message {
	if step, _ := c.history.find(round); !step.rendezvous {
		m.Payload = newFrameKey(m.Secret, m.First).decipher(m.Payload)
	}
	return m
}

// textPiece is a whole message in one piece.
func textPiece(text string) piece {
	return piece{Control: typeText | flagLast, Data: []byte("abcd" + text)}
}

func helloFrame(key [32]byte) frame { return frame{piece: piece{Control: typeHello, Data: key[:]}} }

// forge makes the partner's payload for a round: a piece that fits c's stream, with
// an acknowledgement that c recognises.
func forge(c *Conversation, round uint64, p piece) frame {
	return frame{piece: p, follows: c.s.In.At.mark(round), ack: c.s.Out.Acked.mark(round)}
}

func byInvitation(t failer) *world {
	h := Invite(net, firstRound)
	g := must(Join(net, h.Invitation(), firstRound, nil))
	note := (*Note)(must(invitationText.decode(net, h.Invitation()))[8:])
	return &world{t: t, round: firstRound, sides: [2]*side{{saved: record{C: h}}, {saved: record{C: g}}}, copied: newSeed(net.ID(), nil, note)}
}

func byKnock(t failer) *world {
	d := must(NewDesk(net, "The Harbour Post"))
	h := must(Knock(net, d.Card(firstRound), firstRound))
	return &world{t: t, round: firstRound, sides: [2]*side{{saved: record{C: h}}}, desk: d, copied: newSeed(net.ID(), d.identity(), &h.s.Meeting.Note)}
}

var waysToMeet = map[string]func(failer) *world{"invitation": byInvitation, "knock": byKnock}

func (w *world) accept() {
	if w.sides[1] == nil && len(w.notes) > 0 {
		w.sides[1] = &side{saved: record{C: must(w.desk.Accept(w.notes[0], nil))}}
	}
}

// A fate is what befalls one side in a round: nothing, absence, or an outcome.
type fate = exchange.Outcome

const (
	faultFree fate = 0
	absent    fate = 255
)

// play runs a round, and leaves the results with the lines.
func (w *world) play(fates [2]fate) {
	w.round++
	var sent, in [2]*exchange.Message
	for i, s := range w.sides {
		if s == nil || fates[i] == absent {
			continue
		}
		if sent[i] = s.saved.C.Compose(w.round); sent[i] == nil {
			continue
		}
		if sent[i].Knock != nil {
			w.knocks++
		} else {
			w.tape = append(w.tape, visit{w.round, plain(s.saved.C, w.round, *sent[i])})
		}
		// An expired or garbled reply is to an onion that may have got through.
		if f := fates[i]; f == faultFree || f == exchange.Expired || f == exchange.Garbled {
			in[i] = sent[i]
		}
	}
	for i, s := range w.sides {
		if s == nil || fates[i] == absent {
			continue
		}
		r := w.answer(in[i], in[1-i])
		if fates[i] != faultFree {
			r = exchange.Result{Outcome: fates[i]}
		}
		r.Round, r.Talked = w.round, sent[i] != nil
		s.results = append(s.results, r)
	}
}

func (w *world) answer(m, other *exchange.Message) exchange.Result {
	rendezvous, _ := w.copied.rendezvous().at(w.round)
	switch {
	case m == nil:
		return exchange.Result{Outcome: exchange.Idle}
	case m.Knock != nil:
		if key, ok := w.desk.Key(w.round); ok && public(key) == m.Knock.To {
			w.notes = append(w.notes, m.Knock.Note)
		}
		return exchange.Result{Outcome: exchange.Posted}
	case other != nil && other.Secret == m.Secret:
		if other.First == m.First {
			w.t.Fatalf("both sides seal with one key")
		}
		return exchange.Result{Outcome: exchange.Delivered, Payload: other.Payload}
	case w.thief && m.Secret == rendezvous:
		return exchange.Result{Outcome: exchange.Delivered, Payload: w.forgery(m.First)}
	}
	return exchange.Result{Outcome: exchange.PartnerAbsent}
}

// forgery is the thief's message to one side. It would be shown if a result from the
// rendezvous were taken for the partner's: it has the marks that the partner would use,
// and is enciphered under the empty key that a step at the rendezvous holds.
func (w *world) forgery(toHost bool) [exchange.PayloadSize]byte {
	f := frame{piece: textPiece("forged")}
	if guest := w.sides[1]; guest != nil && toHost {
		f.follows = guest.saved.C.s.Out.Acked.mark(w.round)
	} else if guest != nil {
		f.follows = guest.saved.C.s.In.At.mark(w.round)
	}

	payload := frameKey{}.encipher(f.encode())
	if decodeFrame(&payload).Control == typeHello { // by chance; the thief would be the partner
		return f.encode()
	}
	return payload
}

// run plays fault-free rounds until done, and says how many.
func (w *world) run(limit int, done func() bool) int {
	for n := 0; ; n++ {
		w.accept()
		for _, s := range w.sides {
			if s != nil {
				s.catchUp(w.t)
			}
		}
		if w.check(); w.sides[1] != nil && done() {
			return n
		}
		if n == limit {
			w.t.Fatalf("not done after %d fault-free rounds", limit)
		}
		w.play([2]fate{})
	}
}

func (w *world) active() bool {
	return w.sides[0].saved.C.State() == Active && w.sides[1].saved.C.State() == Active
}

func (w *world) drained() bool {
	a, b := &w.sides[0].saved, &w.sides[1].saved
	return w.active() && len(a.Delivered) == len(a.Said) && len(b.Delivered) == len(b.Said)
}

// check holds what each side has been told, even unsaved, against the other's disk.
func (w *world) check() {
	for i, s := range w.sides {
		if s == nil {
			continue
		}
		var other record
		if o := w.sides[1-i]; o != nil {
			other = o.saved
		}
		r := &s.saved
		if s.changed != nil {
			r = s.changed
		}
		if !inOrder(r.Shown, other.Said) {
			w.t.Fatalf("side %d was shown %v, but its partner said %v", i, r.Shown, other.Said)
		}
		for n, number := range r.Delivered {
			if n >= len(other.Shown) || other.Shown[n] != r.Said[number-1] {
				w.t.Fatalf("side %d believes item %d delivered, but its partner has not stored it in that place", i, number)
			}
		}
		if got := len(r.C.Pending()); got != len(r.Said)-len(r.Delivered) {
			w.t.Fatalf("side %d has %d pending of %d, with %d delivered", i, got, len(r.Said), len(r.Delivered))
		}
	}
}

// inOrder reports whether each item was shown when it was the oldest of those that were said and
// not yet shown, or else was short and had only long ones before it.
func inOrder(shown, said []Item) bool {
	long := func(it Item) bool {
		size := len(it.Text) + lengthSize
		if it.Lifetime != 0 {
			size += lifetimeSize
		}
		return piecesFor(size) > shortPieces
	}

	waiting := slices.Clone(said)
	for _, it := range shown {
		i := 0
		for i < len(waiting) && !long(it) && long(waiting[i]) {
			i++
		}
		if i == len(waiting) || waiting[i] != it {
			return false
		}
		waiting = slices.Delete(waiting, i, i+1)
	}
	return true
}
