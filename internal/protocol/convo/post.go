package convo

// This file is the source's side of a post. Only the user starts one. Its bytes and its keys are fixed at that moment,
// and from then on only the public outcomes of rounds decide which boxes are sent.

import (
	"crypto/rand"
	"errors"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// maxUnconfirmed is how many posted records may wait for a row to name them.
const maxUnconfirmed = namedStored - namedDelivered

// Errors of posts and additions.
var (
	ErrNoRow       = errors.New("nothing can be posted until the desk has published an answer or a receipt; try again later")
	ErrPosting     = errors.New("something is still being posted to this desk; wait until that has finished")
	ErrNeedsLine   = errors.New("this is too large or too old to post; it is sent once the desk gives you a line and you are both online")
	ErrUnconfirmed = errors.New("16 posted messages are waiting for the desk to confirm them; try again once it has")
	ErrRenewFirst  = errors.New("this tip can be posted again only under stronger keys; renew the keys, and wait for the desk's next answer or receipt")
	ErrCannotRenew = errors.New("the keys cannot be renewed now, because a renewal is under way, several have just failed, or the desk has published nothing usable for a day")
	ErrHeld        = errors.New("this message is held, because it comes from a backup; confirm it first")
	ErrNotQueued   = errors.New("this message is not waiting to be sent")
)

// A Post is what the user asks to put on the boards. Every post also confirms the texts of the newest
// row, and carries the setting if that row lacks it. So the zero value is a confirmation.
type Post struct {
	Item    uint64 // the number of a queued text, or 0
	Renew   bool   // see RenewalDue
	Missing bool   // tell the desk which of its delivered texts we lack
}

// A posting is a post that is under way, and the renewal that follows it, if any. Its slices are never changed.
type posting struct {
	Item   uint64 `json:",omitzero"`
	Renews bool   `json:",omitzero"`
	Up     ladder // a copy, since a row may erase its generation
	Pieces []byte
	Left   []byte // the indexes of the pieces that are not on a board yet
	Tries  int    // boxes still allowed
	Until  uint64 // the last round for a box
	// Needed is how many of the first pieces make up the item's text. It is zero if that has been posted before.
	Needed int `json:",omitzero"`

	begunHere bool // it is not saved, since a folder that is put back cannot know how far its original got
}

// A lastPost is what a source keeps of its latest post. Its slice is never changed.
type lastPost struct {
	Names  idList `json:",omitzero"` // the texts that it confirms, or reports as missing
	Reseal bool   `json:",omitzero"` // it asks the desk to seal its texts again
	By     uint64 `json:",omitzero"` // it was whole on the boards by this round, unless that is zero
	Failed bool   `json:",omitzero"` // it ended before that
}

func (p *posting) count() int { return len(p.Pieces) / TipPieceSize }

func (p *posting) valid() bool {
	return p == nil || (len(p.Left) > 0 && int(slices.Max(p.Left)) < p.count())
}

// label names a piece in the history. It is unlike those of a tip, and of any other post.
func (p *posting) label(index byte) (label uint64) {
	for _, b := range slices.Concat([]byte{1}, p.Pieces[:postNumberSize], []byte{index}) {
		label = label<<8 | uint64(b)
	}
	return label
}

// postable returns a queued text that may go off the line.
func (s *saved) postable(item uint64) (*outgoing, error) {
	unconfirmed := 0
	for _, r := range s.Out.Queue {
		if r.OffLine && !r.Cancelled && r.Number != item {
			unconfirmed++
		}
	}

	switch r := s.Out.pointerTo(item); {
	case r == nil || r.Cancelled || r.Size != len(r.apart):
		return nil, ErrNotQueued
	case r.Hold == held:
		return nil, ErrHeld
	case s.needsLine(r):
		return nil, ErrNeedsLine
	case unconfirmed >= maxUnconfirmed:
		return nil, ErrUnconfirmed
	default:
		return r, nil
	}
}

// generationFor returns the keys for a post, or nil. While rows are locked, none can confirm a renewal, so a post without
// a text then uses the keys that the desk is known to have had.
func (s *saved) generationFor(p Post) *generation {
	if p.Item == 0 && s.Row.LockedSince != 0 {
		return s.Generations.sending()
	}
	return s.Generations.posting()
}

// contents returns a post's content, and then that of its renewal, with zeros in place of the answer. A renewal is a
// post of its own, so that the text does not wait for it.
func (c *Conversation) contents(p Post, round uint64) ([]postContent, error) {
	s := &c.s
	g := s.generationFor(p)
	switch {
	case !s.Host || g == nil:
		return nil, ErrNoRow
	case s.posts(round) || c.knocks(round):
		return nil, ErrPosting
	case p.Renew && !s.mayRenew(round):
		return nil, ErrCannotRenew
	}

	first := postContent{stored: s.Row.Stored, unopened: s.Row.Unopened > 0, forgotten: s.In.forgotten()}
	if p.Missing {
		first.lacking = s.Row.Lacking
	}
	if s.Setting.replaces(s.Row.Setting) {
		first.setting = s.Setting.piece().Data
	}
	if p.Item != 0 {
		r, err := s.postable(p.Item)
		if err != nil {
			return nil, err
		}
		if g.weak() && s.wasTip(r) {
			return nil, ErrRenewFirst
		}
		first.id = r.ID[:]
		first.body = r.body()
		// The desk knows when it last heard from us, and need not learn when we wrote.
		first.notBefore = min(r.Earliest, max(s.HeardAt, s.PostedAt))
		if s.tipQueued() {
			first.continues = s.Out.Continues
		}
	}

	list := []postContent{first}
	if p.Renew && p.Item != 0 {
		list = append(list, postContent{})
	}
	if p.Renew {
		list[len(list)-1].renewal = make([]byte, renewalSize)
	}
	return list, nil
}

func piecesOf(list []postContent) (pieces []byte) {
	for _, content := range list {
		var number [postNumberSize]byte
		rand.Read(number[:])
		pieces = append(pieces, cutPost(number, content.encode())...)
	}
	return pieces
}

// PostCost is how many knocks StartPost would spend if every round commits, and at most.
func (c *Conversation) PostCost(p Post, round uint64) (usual, most int, err error) {
	list, err := c.contents(p, round)
	if err != nil {
		return 0, 0, err
	}
	usual = len(piecesOf(list)) / TipPieceSize
	return usual, usual + tipRetries, nil
}

// StartPost makes a source send a post, with one box in each round. Round is the present one. Call it only
// when the user asks. It changes c.
func (c *Conversation) StartPost(p Post, round uint64) error {
	s := &c.s
	list, err := c.contents(p, round)
	if err != nil {
		return err
	}

	g := *s.generationFor(p)
	post := &posting{Item: p.Item, Renews: p.Renew, Up: g.Up, Until: max(round, g.Up.From) + postLife, begunHere: true}
	if p.Renew {
		renewal, next := s.answerOffer(&g, round)
		if renewal == nil {
			return ErrCannotRenew
		}
		list[len(list)-1].renewal = renewal
		next.Until = post.Until
		s.addRenewal(next)
	}

	post.Pieces = piecesOf(list)
	if r := s.Out.pointerTo(p.Item); r != nil && !r.OffLine && !s.wasTip(r) {
		post.Needed = len(piecesOf(list[:1])) / TipPieceSize
	}
	if r := s.Out.pointerTo(p.Item); r != nil && !g.weak() && s.Generations.sending().weak() {
		r.Added = true // whoever makes the renewal fail must not get the text under X25519 alone
	}
	post.Tries = post.count() + tipRetries
	for i := range post.count() {
		post.Left = append(post.Left, byte(i))
	}
	if g.Epoch > 0 {
		s.First = nil // the desk may now send under g while its line is still in epoch 0, and going back would erase g
	}
	s.Post = post
	s.LastPost = lastPost{Names: slices.Concat(list[0].stored, list[0].lacking), Reseal: list[0].unopened}
	s.Out.notePosted(p.Item, 0)
	s.meet()
	return nil
}

// notePosted records that an item has been given to the boards, and is whole there by a round, unless that is zero.
func (o *outbox) notePosted(item, round uint64) {
	if r := o.pointerTo(item); r != nil {
		r.OffLine = true
		r.PostedBy = round
	}
}

// cannotBeWhole reports whether an item is in its first post or addition, and too few boxes of that can have left for the desk to read it.
func (s *saved) cannotBeWhole(item uint64) bool {
	if p := s.Post; p != nil && p.Item == item {
		return p.count()+tipRetries-p.Tries+maxOutstanding < p.Needed
	}
	m := s.Meeting
	return m != nil && m.Tip.Item == item && m.Tip.First && m.Tip.spent()+maxOutstanding < m.Tip.Pieces-sparePieces
}

// stopPost ends a post before all of it is on the boards.
func (s *saved) stopPost() {
	if s.Post != nil {
		s.CutShort = true
		s.failPost()
	}
}

// failPost is stopPost for a post whose boxes have all been counted.
func (s *saved) failPost() {
	if s.Post.Renews && len(s.Post.Left) > maxOutstanding { // pieces go in order, so the last has never left
		s.Generations.abandonRenewal(s.Post.begunHere)
	}
	s.Post = nil
	s.LastPost = lastPost{Failed: true}
}

// PostFailed reports whether the latest post or addition has ended before all of it was on the boards.
func (c *Conversation) PostFailed() bool {
	if m := c.s.Meeting; m != nil && m.Tip.Item != 0 {
		return m.Tip.posted() < m.Tip.Pieces && !(m.Tip.sending() && c.knocks(0))
	}
	return c.s.LastPost.Failed
}

// ConfirmDue reports whether the desk waits for any post, and the latest one does not already give it what it needs.
func (c *Conversation) ConfirmDue() bool {
	r, last := &c.s.Row, &c.s.LastPost
	onItsWay := last.By > r.Searched && (last.Reseal || r.Unopened == 0) && slices.Concat(r.Stored, r.Lacking).without(last.Names.has) == nil
	waits := r.Unfit+r.Unopened+r.Lacking.count() > 0
	return (waits && !onItsWay) || (r.Advice == AdviseConfirm && r.ConfirmedBy == 0 && !c.LineDue())
}

// LineDue reports whether rows are locked while a line could still find a desk that has gone back to epoch 0. A post would end that.
func (c *Conversation) LineDue() bool { return c.s.Row.Advice == AdviseConfirm && c.s.mayLookBack() }

// posts reports whether a round may be used for a post.
func (s *saved) posts(round uint64) bool { return s.Post != nil && round <= s.Post.Until }

// ComposePost is Compose for a conversation that must visit no mailbox. It returns a round's box, or nil if there is
// no post, or the line must wait for an outcome.
func (c *Conversation) ComposePost(round uint64) *exchange.Message {
	if _, twice := c.history.find(round); twice || round <= c.s.Round || !c.s.posts(round) {
		return nil
	}

	p := c.s.Post
	outstanding, known := c.history.outstandingPieces(c.s.Round)
	next := slices.IndexFunc(p.Left, func(index byte) bool { return !slices.Contains(outstanding, p.label(index)) })
	key, kept := newPostKey(&p.Up, round)
	if !known || !kept || next < 0 || len(outstanding) >= min(maxOutstanding, p.Tries) {
		c.history.add(step{round: round})
		return nil
	}

	index := p.Left[next]
	c.history.add(step{round: round, knock: true, tip: true, piece: p.label(index)})
	return &exchange.Message{Knock: &exchange.Knock{Content: key.seal(round, p.Pieces[int(index)*TipPieceSize:][:TipPieceSize])}}
}

// notePostedPiece takes the label of a piece that is on a round's board.
func (s *saved) notePostedPiece(label, round uint64) {
	p := s.Post
	p.Left = slices.DeleteFunc(slices.Clone(p.Left), func(index byte) bool { return p.label(index) == label })
	if len(p.Left) > 0 {
		return
	}

	s.Out.notePosted(p.Item, round)
	s.PostedAt = roundDown(round)
	s.LastPost.By = roundUp(round)
	if s.Row.LockedSince != 0 && s.Row.ConfirmedBy == 0 {
		s.Row.ConfirmedBy = roundUp(round)
	}
	for i := range s.Generations {
		if g := &s.Generations[i]; p.Renews && g.Until != 0 {
			g.Until = round
			g.Whole = true
		}
	}
	s.Post = nil
}

// A PostProgress says how much of a post, or of an addition to a tip, is on the boards.
type PostProgress struct {
	Item           uint64 // or 0
	Posted, Pieces int
}

// Posting reports on the post or addition that is under way, if there is one.
func (c *Conversation) Posting() (PostProgress, bool) {
	if p := c.s.Post; p != nil {
		return PostProgress{Item: p.Item, Posted: p.count() - len(p.Left), Pieces: p.count()}, true
	}
	if m := c.s.Meeting; m != nil && m.Tip.Item != 0 && m.Tip.sending() && c.knocks(0) {
		return PostProgress{Item: m.Tip.Item, Posted: m.Tip.posted(), Pieces: m.Tip.Pieces}, true
	}
	return PostProgress{}, false
}

// A PostState says how far one of a source's texts has got on the boards, as a post or an addition.
type PostState uint8

// The states of a posted text.
const (
	NotPosted PostState = iota
	BeingPosted
	OnBoards
	PostLost // it was given up, or the desk has searched past it in vain; the user may post it again
)

func (c *Conversation) postState(r *outgoing) PostState {
	tip, _ := c.Tip()
	finishedTip := c.s.wasTip(r) && c.s.Row.Issue != 0 && !tip.Sending // until a row comes, Tip describes it
	switch p, _ := c.Posting(); {
	case !c.s.Host || !(r.OffLine || finishedTip):
		return NotPosted
	case p.Item == r.Number:
		return BeingPosted
	case r.PostedBy > c.s.Row.Searched:
		return OnBoards
	}
	return PostLost
}
