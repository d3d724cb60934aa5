// Package convo is the messenger's end-to-end protocol. Partners meet by invitation or by
// knock, erase their keys as rounds pass (forward secrecy), renew them in turns (post-compromise
// security), and send each message in pieces, one piece a round.
//
// A source and a desk can also talk without a line, by rows of the table and by posts (generation.go).
//
// It has no socket, disk or clock. docs/messenger.md and docs/answers.md give the formats.
//
// Each message arrives once, whichever rounds are lost in whichever direction, and is called
// delivered only once the partner has stored it. Messages keep their order, except that a short
// one overtakes a long one, any text overtakes a file, and rows and posts overtake the line. The
// partner may be hostile: what it sends is bounded, and cleaned of everything
// but markup. All this holds if the caller keeps two rules:
//
//   - Call Compose only on a Conversation that is on disk. To change one, change
//     a Clone, save that, and then use it in place of the old.
//   - Give a conversation to one line a round, and do not give it another line's
//     result for that round. Results may be late or repeated.
//
// A saved state may also be rolled back, or run in two places. Messages still
// arrive whole and at most once, and delivered still means that the partner stored
// that very message. Both sides are told (Events.Restored, Crowded), and the stream
// resynchronises. What only the abandoned state held is not recovered. A state from
// before the last renewal of the keys cannot find its partner at all, unless that renewal was the first.
package convo

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/exchange"
)

// A Network is what this package needs of a *client.Network.
type Network interface {
	ID() [32]byte
	Period() time.Duration
}

func rounds(n Network, d time.Duration) uint64 { return max(1, uint64(d/n.Period())) }

// A State is how far two partners have got in setting up a conversation.
type State string

// The states.
const (
	Invited  State = "invited"  // nobody has used our invitation yet
	Joining  State = "joining"  // we have taken an invitation or a knock, and not yet met its maker
	Knocking State = "knocking" // our knock is not on a board yet, or is followed by a repeat of the tip that is not
	Waiting  State = "waiting"  // the knock is on a board, or its tries are used up (see Posted); the desk has not answered
	Active   State = "active"
	Expired  State = "expired" // the invitation ran out before we met
)

// A Conversation is one side's state. Invite, Join, Knock and Desk.Accept make one. It is
// stored as JSON, which holds secrets. The comments say which methods change it. The others,
// including Compose, may run concurrently.
type Conversation struct {
	// Rand is the source of message IDs and of backoff. It is not saved, and the
	// default is crypto/rand.Reader. Keys always come from crypto/rand.
	Rand io.Reader
	// BoardRounds is for how many rounds the board of the next result is kept. It is not saved, and
	// the default is a day's.
	BoardRounds uint64
	// Present is the open round, or zero. Set it before handling anything from the partner, when the clock is known to be right.
	Present uint64
	// ChosenBy is a round by which our user had certainly made the latest call of SetLifetime, or zero. Set it with Present.
	ChosenBy uint64
	// FileRoom returns the length of the largest body of a file that the partner may begin to send. It is not
	// saved, and the default refuses every file.
	FileRoom func() int

	s       saved
	history *history
	notice  *cancelNotice
}

func (c *Conversation) random() io.Reader { return cmp.Or(c.Rand, rand.Reader) }

// saved is the part of a Conversation that is stored.
type saved struct {
	ID      ID
	Host    bool   // this side made the invitation or the knock
	Safety  string `json:",omitzero"`
	Met     bool   `json:",omitzero"` // the partner has been heard, and the meeting's secrets are gone
	Round   uint64 // the round of the last result
	HeardAt uint64 // the last round in which the partner was heard
	Tries   int    `json:",omitzero"` // knocks still allowed
	Knocks  int    `json:",omitzero"` // knocks made

	TipNeeded int  `json:",omitzero"` // how many pieces give our tip, if we sent one
	CutShort  bool `json:",omitzero"` // a tip or a post was stopped, and results of its boxes may be outstanding

	TipCutShort bool `json:",omitzero"` // the meeting ended before we had posted enough of our tip
	TipNamed    bool `json:",omitzero"` // a row has confirmed our tip, which another copy of this state may have finished

	Meeting *meeting `json:",omitzero"` // nil once met or expired
	Keys    *ratchet `json:",omitzero"` // nil until both public keys are known
	Turn    turn
	First   *epoch `json:",omitzero"` // epoch 0, while we are in epoch 1; see firstepoch.go
	Out     outbox
	In      inbox
	Setting setting `json:",omitzero"`
	// Overruled is one more than the version that our own choice replaced, until the partner is known to have that choice.
	Overruled uint64  `json:",omitzero"`
	Silence   silence `json:",omitzero"`

	PreviousEpoch uint64 `json:",omitzero"` // the round in which the epoch before this one began, or 0
	Announce      bool   `json:",omitzero"` // see AnnounceRestore
	Wide          bool   `json:",omitzero"` // the partner's latest body was wide, or said that it opens such bodies

	Generations   generations `json:",omitzero"`
	RenewedBefore uint64      `json:",omitzero"` // one more than the last epoch that was renewed by post

	// Only a desk has these.
	HasRow     bool   `json:",omitzero"` // Prepare has been called
	FirstHeard uint64 `json:",omitzero"` // a round by which it had heard the source

	// Only a source has these.
	Row      lastRow  `json:",omitzero"`
	Post     *posting `json:",omitzero"`
	LastPost lastPost `json:",omitzero"`
	PostedAt uint64   `json:",omitzero"` // a round shortly before the end of its last whole post
}

// Format keeps secrets out of logs.
func (Conversation) Format(f fmt.State, _ rune) { io.WriteString(f, "[redacted]") }

// MarshalJSON implements json.Marshaler.
func (c Conversation) MarshalJSON() ([]byte, error) { return json.Marshal(c.s) }

// UnmarshalJSON loads a conversation after a restart. Do not use it in place of Clone.
func (c *Conversation) UnmarshalJSON(data []byte) error {
	var s saved
	if err := json.Unmarshal(data, &s); err != nil {
		return err
	}

	needsKeys := s.Met || (s.Meeting != nil && !s.Host)
	consistent := (s.Keys != nil || !needsKeys) && (s.Meeting == nil || (!s.Met && s.Meeting.valid()))
	consistent = consistent && s.Row.valid() && s.Post.valid() && s.LastPost.Names.valid(maxEntries+namedDelivered) && s.In.OffLine.valid()
	consistent = consistent && (s.Keys != nil || s.Generations == nil) && len(s.Generations) <= maxGenerations
	if !consistent || !s.Out.valid() || !s.Turn.valid() || !s.In.Seen.valid() || len(s.In.File.Head) > maxFileHead {
		return errors.New("the conversation's state is damaged")
	}
	s.spendChains()
	*c = Conversation{s: s, history: &history{restarted: true}}
	c.ExposeAll() // what the earlier process sent last is not known
	return nil
}

// Clone returns a copy that can be changed while c goes on composing. The two share their
// history of composed rounds, so either may handle a round's result.
func (c *Conversation) Clone() *Conversation {
	d := *c
	if c.s.Meeting != nil {
		d.s.Meeting = new(*c.s.Meeting)
	}
	if c.s.Keys != nil {
		d.s.Keys = new(*c.s.Keys)
	}
	if c.s.Turn.Pending != nil {
		d.s.Turn.Pending = new(*c.s.Turn.Pending)
	}
	if c.s.First != nil {
		d.s.First = new(*c.s.First)
	}
	if c.s.Post != nil {
		d.s.Post = new(*c.s.Post)
	}
	d.s.Generations = slices.Clone(c.s.Generations)
	d.s.Out.Queue = slices.Clone(c.s.Out.Queue)
	d.s.Out.Window = slices.Clone(c.s.Out.Window)
	for i, partial := range c.s.In.Partial {
		d.s.In.Partial[i] = slices.Clone(partial)
	}
	d.s.In.Seen.New = slices.Clone(c.s.In.Seen.New)
	return &d
}

// ID is the same for both partners, and for every use of one invitation or knock.
func (c *Conversation) ID() ID { return c.s.ID }

// SafetyNumber is 24 digits, equal on both sides unless someone is in between.
// It is empty until the conversation is active.
func (c *Conversation) SafetyNumber() string {
	if c.State() != Active {
		return ""
	}
	return c.s.Safety
}

// LastHeard is the last round in which the partner was there, or 0.
func (c *Conversation) LastHeard() uint64 { return c.s.HeardAt }

// Erased is the last round whose keys have been erased, or 0. The network has confirmed that
// it is over.
func (c *Conversation) Erased() uint64 {
	if c.s.Keys == nil {
		return 0
	}
	return max(c.s.Keys.From, 1) - 1
}

// State says how far the meeting is.
func (c *Conversation) State() State {
	switch m := c.s.Meeting; {
	case c.s.Met || c.s.answered():
		return Active
	case m == nil:
		return Expired
	case !c.s.Host:
		return Joining
	case m.Desk == nil:
		return Invited
	case c.s.Tries > 0 || c.RepeatingTip():
		return Knocking
	}
	return Waiting
}

// Compose makes a round's message, or returns nil if there is no mailbox to visit. It erases
// nothing, so a wrong clock does no harm. It returns a message only once for a round, because
// a second line would be a third visitor to the mailbox.
func (c *Conversation) Compose(round uint64) *exchange.Message {
	s := &c.s
	if _, twice := c.history.find(round); twice || round <= s.Round {
		return nil
	}
	if s.posts(round) {
		return c.ComposePost(round)
	}
	if !s.tipHeld() {
		if knock := c.knock(round); knock != nil {
			return &exchange.Message{Knock: knock}
		}
		if c.sendsTip(round) && (s.Meeting.Posted || s.Tries > 0) {
			return c.composeTip(round)
		}
	}

	keys := s.Keys
	step := step{round: round, met: s.Met, epoch: s.Turn.Epoch}
	if s.visitsNextEpoch(round) {
		keys = &s.Turn.Pending.Keys
		step.epoch++
		step.turnTag = s.Turn.Tag
	}

	f := frame{ack: s.In.At.mark(round), opensWide: true}
	switch {
	case s.Met && (s.Out.Diverged || s.In.Asked):
		f.piece = s.In.status(s.Out.Diverged).piece()
		step.status = true
	case s.Met:
		if !s.holdsTextBack() {
			step.piece, step.carried = c.choose(round)
		}
		if step.carried {
			f.piece, f.follows = s.Out.piece(step.piece, round)
			step.completes = s.Out.completes(step.piece)
		} else if step.epoch == s.Turn.Epoch {
			f.piece, f.follows = s.Turn.frame()
			step.turnPiece = f.Control != typeNone
			step.turnLabel = f.follows
			if !step.turnPiece && s.lineIsStale() {
				f.Data = []byte{wantsTurn}
			}
		}
	case s.Meeting != nil && s.Meeting.open(round) && (s.Host || guestVisitsRendezvous(round)):
		keys = &s.Meeting.Keys
		step.rendezvous = true
	case keys == nil:
		return nil
	default:
		// A guest cannot know whether its hello arrived, so it alternates between the rendezvous
		// and the conversation's mailbox. It sends no text yet, because the host may not have
		// erased its private key.
	}

	secret, ok := keys.at(round)
	if !ok {
		return nil
	}
	// A state that has just been restored does not back off, since it may be looked for in just those rounds.
	justRestored := s.Announce && s.Met && s.Silence.Rounds < absentAfter
	if !justRestored && s.Silence.skipsRound(round, s.Met, &secret, c.random()) {
		step.carried = false
		if s.mayLookBack() && !s.guestMayFollow(round) {
			secret, _ = s.First.Keys.at(round) // it has the same rounds as s.Keys
			f = frame{piece: piece{Control: typeAhead}}
			step.lookedBack = true
		}
	}

	m := &exchange.Message{Secret: secret, First: s.Host, Wide: s.Wide}
	if step.rendezvous {
		m.Payload = s.Meeting.hello(s.Host)
	} else {
		m.Payload = newFrameKey(secret, s.Host).encipher(f.encode())
		step.incoming = newFrameKey(secret, !s.Host)
	}
	c.history.add(step)
	return m
}

// Events lists what one round, row or post has brought.
type Events struct {
	Arrived    []Item    // from the partner, in order
	Delivered  []uint64  // the numbers of our items that the partner has now stored
	Receipt    Receipt   // covers the items in Delivered
	Records    []Record  // one for each item in Delivered
	Withdrawn  []uint64  // the numbers of cancelled items that the partner is now certain to lack
	Exposed    []uint64  // those of Withdrawn that it may have shown all the same, if its state was rolled back
	Refused    []Refusal // our files that the partner will not store; they have left the queue
	Unreadable bool      // the partner sent a message that could not be unpacked
	Knocked    bool      // knocks of ours went out, or may have, and spent privacy budget; see Knocks

	File FileEvents

	// Continues is what the partner claims to continue. It comes no later than the first item.
	Continues Claim

	// Heard says that a row or a post of the partner's has opened.
	Heard bool
	// Missing lists delivered items that a row or a post shows the partner to lack. With MissingEarlier,
	// it may also lack any item that was delivered before those.
	Missing        []RecordID
	MissingEarlier bool

	// Restored is not zero if the two sides' histories turned out to differ.
	Restored Restored
	// PartnerHas, if not nil, is how much of our stream the partner's restored state holds.
	PartnerHas *Receipt
	// Restarted says that our stream now continues from the partner's position, which may lack any
	// item that was delivered since CommonBefore. Query finds out which.
	Restarted bool
	// FromBackup says that the partner has announced a restore. It may lack such items even if the stream is
	// unbroken, since those in rows and posts are not part of that.
	FromBackup bool
	Report     *Report
}

// A Record is what Query needs to know of a delivered item.
type Record struct {
	ID      RecordID
	Written uint64 // the first round in which it can have been sent
}

// A Receipt says how much of our stream the partner has stored, and by when.
type Receipt struct {
	Round uint64 // the last round in which a piece can have arrived
	Count uint64 // pieces
}

// Covers reports whether a partner that holds r also holds the items that were delivered with
// another receipt. Copies of a store can reach one count with different pieces, so the rounds
// are compared too. When in doubt it says no.
func (r Receipt) Covers(other Receipt) bool { return other.Round <= r.Round && other.Count <= r.Count }

// Restored is a set of flags that say whose state was rolled back, or is one of several
// copies. It relies on what the partner reports, and may name only one side when both were
// restored.
type Restored uint8

// The flags of Restored.
const (
	RestoredSomewhere Restored = 1 << iota // which side is not known yet
	RestoredHere
	RestoredThere
)

// HandleResult processes the result of a round that c composed, and advances past that round
// if the network has confirmed that it is over. It changes c. Save c and the events in one
// write.
func (c *Conversation) HandleResult(r exchange.Result) (events Events) {
	s := &c.s
	if r.Round <= s.Round {
		return events
	}
	events.Knocked = c.countDropped(r)
	step, known := c.history.find(r.Round)
	if !r.Talked && !Confirmed(r.Outcome) && !(known && step.knock) {
		c.history.forget(r.Round)
		return events // only our own clock says that this round has passed
	}
	c.noteExposure(r)
	if c.countKnock(r, step, known) {
		events.Knocked = true
	}
	if known && step.met {
		s.Tries = 0 // no knock is outstanding
	}
	payload := step.incoming.decipher(r.Payload) // even if nothing came, so that both take as long
	switch {
	case r.Outcome != exchange.Delivered || !r.Talked || !known || step.knock:
		// A result from before a restart may be another contact's, or come from
		// the rendezvous. It counts as lost, and the partner sends it again.
	case step.rendezvous: // anyone with a copy of the note can send to the rendezvous
		if s.Host && s.Meeting != nil {
			c.receiveHello(r)
		}
	case decodeFrame(&payload).Control == typeAhead:
		r.Outcome = exchange.PartnerAbsent // the partner takes nothing from this round
	case step.lookedBack:
		s.goBack()
	case s.Keys != nil && s.followEpoch(step):
		s.hear(r.Round)
		s.Row.withdrawAdvice()
		if !s.Host || s.First == nil || step.epoch > 0 { // a late result of epoch 0 must not satisfy mayLookBack
			s.HeardAt = r.Round
		}
		s.retireBelow(rank{Epoch: step.epoch}, r.Round)
		step.fileRoom = c.FileRoom
		step.dates = c.dates()
		f := decodeFrame(&payload)
		s.Wide = r.Wide || f.opensWide // every frame counts, since a partner that has gone back to an earlier release may only repeat pieces
		s.receive(f, step, &events)
	}
	if known && !step.knock {
		s.Silence.note(r, step.met)
	}
	if r.Talked || Confirmed(r.Outcome) {
		s.Round = r.Round
	} else {
		c.history.forget(r.Round)
	}
	if Confirmed(r.Outcome) {
		c.Advance(r.Round)
	}
	return events
}

// receive takes the partner's frame of the step's round.
func (s *saved) receive(f frame, step step, events *Events) {
	stored := s.In.receive(f, step, events)
	if stored {
		switch f.Control {
		case typeSetting:
			s.receiveSetting(f.Data, step.dates)
		case typeRestart, typeRestart | flagFile:
			s.Out.SettingDue = true // the partner may have lost its own choice
			s.Out.queueQuery()      // and its report
		case typeQuery:
			s.receiveQuery(f.Data, events)
		case typeContinues:
			events.Continues = claimOf(f.Data)
		}
	}
	s.acknowledgeTip(f.ack, step.round, events)
	s.Out.acknowledge(f.ack, step, events)
	if stored && f.Control == typeReport {
		s.Out.receiveReport(f.Data, events)
	}
	if s.Announce {
		s.Announce = false
		s.Out.queue(piece{Control: typeRestored})
	}
	if s.holdsTextBack() {
		s.Out.Ignored = 0 // the partner has been sent nothing to store
	}
	s.takeTurn(f, step)

	theirs, ok := decodeStatus(f, step.round)
	asks := ok && theirs.Asks
	s.In.Asked = asks && !step.status // if our status crossed the question, that was the answer
	if asks || s.Out.Diverged {
		events.Restored |= RestoredSomewhere
	}
	if ok && s.Out.Diverged {
		s.Out.restart(theirs, step.round, events)
	}
	s.Out.askAboutOffLine(events)
	s.Out.FilesGo = !s.renewsKeys()
	s.Out.fill(s.Setting)
}

// Confirmed reports whether an outcome shows that its round is really over.
func Confirmed(o exchange.Outcome) bool { return o != exchange.Missed && o != exchange.Expired }

// Advance erases the keys of every round up to and including this one. It also erases an
// invitation that has run out, whose queued items then fail. It changes c. Call it for
// conversations that had no line. It cannot be undone, so call it only with a round whose
// outcome is Confirmed.
func (c *Conversation) Advance(round uint64) {
	if c.s.Keys != nil {
		c.s.Keys.erase(round)
	}
	if next := c.s.Turn.Pending; next != nil {
		next.Keys.erase(round)
	}
	if c.notice != nil && round >= c.notice.last() {
		c.notice = nil
	}
	c.s.ageFirstEpoch(round)
	c.s.eraseSendingKeys(round)
	if m := c.s.Meeting; m != nil {
		m.Keys.erase(round)
		if !c.sendsTip(round+1) && !c.s.tooLate(round+1) { // Redate can still save the latter
			m.Tip.finish()
		}
		if c.s.answered() && !c.knocks(round+1) {
			m.Tip.finish()
			m.Note = Note{}
			m.Desk = nil
		}
		if !m.open(round + 1) {
			c.s.expire()
		}
	}
}

// guestVisitsRendezvous is true in five of six even rounds. A copy of a store from before
// the meeting goes to the conversation's mailbox in the other rounds. If those were only
// the odd ones, it would block every second round for ever, and the partners would never
// be silent for long enough to find out why.
func guestVisitsRendezvous(round uint64) bool { return round%2 == 0 && round%12 != 2 }
