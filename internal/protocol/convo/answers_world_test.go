package convo

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

const (
	issueRounds = 8
	buildLead   = 3
)

// sharedDesk saves making a card for every history.
var sharedDesk = sync.OnceValues(func() (*Desk, string) {
	d := must(NewDesk(net, "The Harbour Post"))
	return d, d.Card(firstRound)
})

var sharedCard = sync.OnceValue(func() *CardKeys {
	_, card := sharedDesk()
	return must(ParseCard(net, card)).Keys()
})

// A disk is all that one side has saved.
type disk struct {
	store
	records   map[RecordID]string // the delivered texts
	missing   []string            // those that the partner may have lost
	cancelled []string
	results   []exchange.Result // that its line has yet to report

	// Only the desk has these.
	note     *Note
	tips     []heardTip
	offers   Offers
	built    uint64
	progress uint64 // the last board that was searched
	pieces   map[uint64][]PostPiece
	whole    []wholePost
}

type heardTip struct {
	note   Note
	key    TipKey
	round  uint64
	pieces []TipPiece
}

type wholePost struct {
	pieces []PostPiece
	round  uint64
}

// backup copies the disk. Whatever was only in memory is left behind.
func (d disk) backup() disk {
	if d.c != nil {
		d.c = reload(d.c)
	}
	for _, list := range []*[]string{&d.delivered, &d.withdrawn, &d.shown, &d.missing, &d.cancelled} {
		*list = slices.Clone(*list)
	}
	d.said = maps.Clone(d.said)
	d.records = maps.Clone(d.records)
	d.pieces = maps.Clone(d.pieces)
	d.results = slices.Clone(d.results)
	d.tips = slices.Clone(d.tips)
	d.whole = slices.Clone(d.whole)
	return d
}

// A party is a source or a desk.
type party struct {
	borrows bool // it knocks even while it is parked
	disk
	parked, offline bool
	late            bool // its line reports no result for now

	everSaid, everShown map[string]bool // by any copy of its disk
}

func newParty(c *Conversation) *party {
	d := disk{store: store{c: c, said: map[uint64]string{}}, records: map[RecordID]string{}, pieces: map[uint64][]PostPiece{}}
	return &party{disk: d, everSaid: map[string]bool{}, everShown: map[string]bool{}}
}

// A block is what the table holds for our one source.
type block struct {
	Build
	cell table.Cell
}

// A tableWorld is a source and a desk, with a line, the boards and the table between them.
type tableWorld struct {
	t            failer
	random       *rand.ChaCha8
	draws        io.Reader // if set, the conversations use it in place of random
	round        uint64
	source, desk *party

	boards map[uint64]exchange.Knock
	blocks []*block
	boxes  int // that the source has sent, whether or not they reached a board

	fate      func() fate // of one side's onion
	dropsBox  func() bool // a corrupt position leaves a box off the board
	keepsPost func() bool // the desk does not get round to a whole post, or forgets that it has handled it
	blind     bool        // the desk searches no boards
	mute      bool        // its uploads fail
}

func never() bool { return false }

func newTableWorld(t failer, source, desk *Conversation, round uint64) *tableWorld {
	w := &tableWorld{
		t: t, random: rand.NewChaCha8(random()), round: round,
		source: newParty(source), desk: newParty(desk), boards: map[uint64]exchange.Knock{},
	}
	w.desk.progress = round
	w.desk.parked = true
	w.calm()
	return w
}

// calm ends every fault.
func (w *tableWorld) calm() {
	w.fate = func() fate { return faultFree }
	w.dropsBox = never
	w.keepsPost = never
	w.blind = false
	w.mute = false
	for _, p := range w.parties() {
		p.offline = false
		p.late = false
	}
}

// tipped begins with a tip that has just been written.
func tipped(t failer) *tableWorld {
	_, card := sharedDesk()
	w := newTableWorld(t, must(KnockWithTip(net, card, []byte(tipText), firstRound)), nil, firstRound)
	w.source.said[TipItem] = tipText
	w.source.everSaid[tipText] = true
	return w
}

// answeredTip begins once the source has read its first row. The desk has given it no line.
func answeredTip(t failer) *tableWorld {
	w := tipped(t)
	w.finishPost()
	w.accept()
	w.readNext()
	return w
}

func (w *tableWorld) parties() []*party { return []*party{w.source, w.desk} }

func (w *tableWorld) partnerOf(p *party) *party {
	if p == w.source {
		return w.desk
	}
	return w.source
}

// change makes one write.
func (w *tableWorld) change(p *party, change func(c *Conversation)) {
	c := p.c.Clone()
	c.Rand = cmp.Or[io.Reader](w.draws, w.random)
	change(c)
	c.Prepare(p.built)
	p.c = c
}

// handle makes one write that has events.
func (w *tableWorld) handle(p *party, handle func(c *Conversation) Events) (events Events) {
	w.change(p, func(c *Conversation) { events = handle(c) })
	partner := w.partnerOf(p)

	for _, item := range events.Arrived {
		if !partner.everSaid[item.Text] || slices.Contains(p.shown, item.Text) {
			w.t.Fatalf("round %d: %.20q was never said, or is shown twice", w.round, item.Text)
		}
		p.shown = append(p.shown, item.Text)
		p.everShown[item.Text] = true
	}
	if events.Unreadable {
		w.t.Fatalf("round %d: a text is unreadable", w.round)
	}

	for _, id := range events.Missing {
		p.missing = append(p.missing, p.records[id])
	}
	if events.MissingEarlier || events.Restarted { // after a restart the line asks about each; see recheck.go
		p.missing = append(p.missing, p.delivered...)
	}
	for i, number := range events.Delivered {
		text := p.said[number]
		if !partner.everShown[text] || slices.Contains(p.delivered, text) {
			w.t.Fatalf("round %d: %.20q is delivered before it was stored, or twice", w.round, text)
		}
		p.delivered = append(p.delivered, text)
		p.records[events.Records[i].ID] = text
	}
	for _, number := range events.Withdrawn {
		if !slices.Contains(events.Exposed, number) {
			p.withdrawn = append(p.withdrawn, p.said[number])
		}
	}
	p.restored |= events.Restored
	return events
}

// say queues a text that is unlike any other all through.
func (w *tableWorld) say(p *party, size int) (number uint64) {
	word := fmt.Sprintf("%t.%d ", p == w.source, len(p.everSaid))
	text := strings.Repeat(word, 2+size/len(word))[:max(size, len(word))]
	w.change(p, func(c *Conversation) { number = must(c.SayPacked([]byte(text))) })
	p.said[number] = text
	p.everSaid[text] = true
	return number
}

func (w *tableWorld) cancel(p *party, number uint64) {
	w.change(p, func(c *Conversation) {
		certain, err := c.Cancel(number)
		if err == nil {
			p.cancelled = append(p.cancelled, p.said[number])
		}
		if certain {
			p.withdrawn = append(p.withdrawn, p.said[number])
		}
	})
}

func (w *tableWorld) startPost(p Post) (err error) {
	w.change(w.source, func(c *Conversation) { err = c.StartPost(p, w.round) })
	return err
}

func (w *tableWorld) addToTip(item uint64) (err error) {
	w.change(w.source, func(c *Conversation) { err = c.AddToTip(net, sharedCard(), item, w.round) })
	return err
}

// finishPost plays until the source sends no more boxes.
func (w *tableWorld) finishPost() {
	for n := 0; w.source.c.s.Post != nil || (w.source.c.knocks(w.round+1) && !w.source.parked); n++ {
		if n > 200 {
			w.t.Fatalf("a post never ends")
		}
		w.play()
	}
}

func (w *tableWorld) post(p Post) {
	if err := w.startPost(p); err != nil {
		w.t.Fatalf("posting %+v: %v", p, err)
	}
	w.finishPost()
}

func (w *tableWorld) wait(rounds int) {
	for range rounds {
		w.play()
	}
}

// restore puts an old disk back, with deaddrop restore if it is announced, and otherwise by hand.
func (w *tableWorld) restore(p *party, d disk, announced bool) {
	p.disk = d.backup()
	if announced && p.c != nil {
		p.results = nil
		w.change(p, func(c *Conversation) {
			c.AnnounceRestore()
			c.HoldAll()
		})
	}
}

func (w *tableWorld) releaseAll(p *party) {
	for _, item := range p.c.Pending() {
		w.change(p, func(c *Conversation) { c.Release(item.Number) })
	}
}

// play runs one round, and returns what the source sent in it.
func (w *tableWorld) play() *exchange.Message {
	w.round++
	var sent, in [2]*exchange.Message
	var fates [2]fate
	for i, p := range w.parties() {
		switch fates[i] = w.fate(); {
		case p.c != nil && !p.offline && p.parked && p.borrows && p.c.Knocking():
			if m := p.c.Compose(w.round); m != nil && m.Knock != nil {
				sent[i] = m
			}
		case p.c == nil || p.offline || (p.parked && p.c.s.Post == nil):
			fates[i] = absent
		case p.parked:
			sent[i] = p.c.ComposePost(w.round)
		default:
			sent[i] = p.c.Compose(w.round)
		}
		if f := fates[i]; f == faultFree || f == exchange.Expired || f == exchange.Garbled {
			in[i] = sent[i]
		}
	}
	if sent[0] != nil && sent[0].Knock != nil {
		w.boxes++
	}

	for i, p := range w.parties() {
		r := w.answer(in[i], in[1-i])
		if fates[i] != faultFree {
			r = exchange.Result{Outcome: fates[i]}
		}
		r.Round = w.round
		r.Talked = sent[i] != nil
		if fates[i] != absent {
			p.results = append(p.results, r)
		}
	}
	for _, p := range w.parties() {
		if !p.offline && (!p.late || len(p.results) > maxOutstanding) {
			w.catchUp(p)
		}
	}
	if !w.desk.offline {
		w.runDesk()
	}
	return sent[0]
}

func (w *tableWorld) answer(m, other *exchange.Message) exchange.Result {
	switch {
	case m == nil:
		return exchange.Result{Outcome: exchange.Idle}
	case m.Knock != nil:
		if !w.dropsBox() {
			w.boards[w.round] = *m.Knock
		}
		return exchange.Result{Outcome: exchange.Posted}
	case other != nil && other.Knock == nil && other.Secret == m.Secret:
		return exchange.Result{Outcome: exchange.Delivered, Payload: other.Payload}
	}
	return exchange.Result{Outcome: exchange.PartnerAbsent}
}

func (w *tableWorld) catchUp(p *party) {
	for _, r := range p.results {
		w.handle(p, func(c *Conversation) Events { return c.HandleResult(r) })
	}
	p.results = nil
	if p.c != nil && w.round%4 == 0 {
		w.change(p, func(c *Conversation) { c.Advance(w.round) })
	}
}

func (w *tableWorld) board(round uint64) TipBoard {
	if box := w.boards[round].Content; box != nil {
		return NewTipBoard(round, []exchange.BoxContent{*box})
	}
	return NewTipBoard(round, nil)
}

// runDesk searches the boards that are still kept, files what is whole, and builds a block if one is due.
func (w *tableWorld) runDesk() {
	d := w.desk
	for d.progress = max(d.progress, w.round-day); d.progress < w.round && !w.blind; {
		d.progress++
		if knock, found := w.boards[d.progress]; found {
			w.search(knock, d.progress)
		}
	}
	if d.c == nil {
		return
	}

	d.tips = slices.DeleteFunc(d.tips, w.fileTip)
	searched := d.progress
	d.whole = slices.DeleteFunc(d.whole, func(p wholePost) bool {
		done := !w.keepsPost()
		if done {
			w.handle(d, func(c *Conversation) Events { return c.HandlePost(p.pieces, p.round, d.offers) })
			done = !w.keepsPost()
		}
		if !done {
			searched = min(searched, p.round-1)
		}
		return done
	})

	if issue := w.round + buildLead; issue%issueRounds == 0 && issue > d.built {
		w.change(d, func(c *Conversation) { c.Searched(searched) })
		d.built = issue
		d.offers, _ = d.offers.For(issue, searched)
		b := &block{Build: Build{Issue: issue, Offers: d.offers, Searched: searched}}
		w.random.Read(b.Salt[:])
		d.c.Cell(b.Build, &b.cell)
		if !w.mute {
			w.blocks = append(w.blocks, b)
		}
	}
}

func (w *tableWorld) search(knock exchange.Knock, round uint64) {
	d := w.desk
	if knock.Content == nil {
		keys, _ := sharedDesk()
		note, key, isTip := keys.SplitNote(knock.Note)
		_, isAddition := AdditionTo(note)
		isNew := !slices.ContainsFunc(d.tips, func(t heardTip) bool { return t.key == key })
		if isTip && isNew && (isAddition || d.note == nil) {
			d.tips = append(d.tips, heardTip{note: note, key: key, round: round})
		}
		if !isAddition {
			d.note = &note
		}
		return
	}

	board := w.board(round)
	for i := range d.tips {
		t := &d.tips[i]
		if piece, found := board.Find(&t.key); found && !slices.Contains(t.pieces, piece) {
			t.pieces = append(slices.Clip(t.pieces), piece)
		}
	}
	if d.c == nil {
		return
	}
	for _, piece := range d.c.FindPieces(board) {
		if pieces := d.pieces[piece.Post()]; !slices.Contains(pieces, piece) {
			pieces = append(slices.Clip(pieces), piece)
			d.pieces[piece.Post()] = pieces
			if len(pieces) == piece.Count() {
				d.whole = append(d.whole, wholePost{pieces, round})
			}
		}
	}
}

// fileTip gives a tip or an addition to the conversation, and reports whether it was whole.
func (w *tableWorld) fileTip(t heardTip) bool {
	if len(t.pieces) == 0 || len(t.pieces) < t.pieces[0].Needed() {
		return false
	}
	keys, _ := sharedDesk()
	key := must(keys.OpenTip(&t.key, t.round, t.pieces))
	content := must(key.Content(t.pieces))

	w.handle(w.desk, func(c *Conversation) (events Events) {
		isNew := c.State() == Joining
		if id, isAddition := AdditionTo(t.note); isAddition && id == c.ID() {
			isNew, _ = c.TakeAddition(content.Record, t.round)
		} else {
			c.ConfirmTip()
			c.UseTipSecret(content.Secret)
		}
		if isNew {
			events.Arrived = []Item{content.Item}
		}
		return events
	})
	return true
}

func (w *tableWorld) accept() {
	if d := w.desk; d.c == nil && d.note != nil {
		keys, _ := sharedDesk()
		d.c = must(keys.Accept(*d.note, nil))
		d.tips = slices.DeleteFunc(d.tips, w.fileTip)
	}
}

// served returns the blocks whose issues have begun, oldest first.
func (w *tableWorld) served() []*block {
	if n := len(w.blocks); n > 0 && w.blocks[n-1].Issue > w.round {
		return w.blocks[:n-1]
	}
	return w.blocks
}

func (w *tableWorld) read(b *block) Events {
	return w.handle(w.source, func(c *Conversation) Events { return c.HandleCell(b.Issue, b.Salt, &b.cell) })
}

// nextBlock plays until a block is served that was built from the desk's present state.
func (w *tableWorld) nextBlock() *block {
	for n := len(w.blocks); len(w.served()) <= n; {
		w.play()
	}
	return w.blocks[len(w.blocks)-1]
}

func (w *tableWorld) readNext() Events { return w.read(w.nextBlock()) }
