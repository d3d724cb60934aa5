package check

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A client is what one client did and saw in the current round.
type client struct {
	mailbox   [onion.MailboxSize]byte
	body, got Digest
	sealed    Digest // the reply that held got

	due, sent, answered       int64 // sent is the first upload, and answered the first outcome
	handed, dropped, rejoined int64
	left                      int64 // when its sender's visit ended

	id                   uint32
	streams              [2]int32 // the first two on which it sent anything, from 1
	uploads, claims      uint16
	outcomes, deliveries uint16
	status               wire.Status
	marks                Marks
	demanded             wire.Status

	built, accepted, refused, wrongReason, stalled, expired bool
	full                                                    bool // a gateway refused it as full
	entered                                                 bool // a gateway kept it for a draw
	expected                                                bool // it was Due

	library libraryOutcomes
}

// libraryOutcomes is what the wire shows of the responses that the client library received. It lets the
// checker judge what the library tells its application, without believing the library.
type libraryOutcomes struct {
	// These are one more than a gateway's number.
	deniedBy  [wire.Expired - wire.Replied]uint16 // for each denial, the latest that sent it
	sentTo    uint16                              // the one that was sent the upload, or severalGateways
	refusedBy uint16

	denials uint8
	final   uint8 // a bit for each status that the library must believe
}

const severalGateways = math.MaxUint16

func (l *libraryOutcomes) note(e Event) {
	from := e.Gateway + 1
	switch {
	case e.Marks&Raw != 0:
	case e.Kind == Restarted:
		l.sentTo = 0
	case e.Kind == Uploaded && cmp.Or(l.sentTo, from) == from:
		l.sentTo = from
	case e.Kind == Uploaded:
		l.sentTo = severalGateways
	case e.Kind == Refused && e.Status != wire.Elsewhere && e.Status != wire.Renew:
		l.refusedBy = from
	case e.Kind == Outcome && e.Status.Ends() && l.isFinal(e):
		l.final |= 1 << e.Status
	}
}

// isFinal takes an outcome. One without a reply needs a proof, or must come from two gateways. A refusal counts
// as "not included", if no other gateway was sent the onion.
func (l *libraryOutcomes) isFinal(e Event) bool {
	if e.Status == wire.Replied || e.Marks&Proved != 0 {
		return true
	}
	another := func(gateway uint16) bool { return gateway != 0 && gateway != e.Gateway+1 }
	by := &l.deniedBy[e.Status-wire.Aborted]
	final := another(*by) || (e.Status == wire.NotIncluded && l.refusedBy == l.sentTo && another(l.refusedBy))
	*by = e.Gateway + 1
	l.denials = plus(l.denials, 1)
	return final
}

func (l *libraryOutcomes) mayBelieve(status wire.Status) bool {
	return status == wire.Replied || l.final&(1<<status) != 0
}

// keptToOneGateway reports whether a hostile client has given its library no second gateway to ask.
func (s *client) keptToOneGateway() bool { return s.marks&Hostile != 0 && s.streams[1] == 0 }

// mustBeRefused reports whether the onion was sent in a way that no gateway may take.
func (s *client) mustBeRefused() bool { return s.demanded != 0 || s.marks&Malformed != 0 }

// mustBeTold reports whether the sender of an onion that was not accepted still needs an outcome, to
// know whether the onion was in its round. No refusal tells it that, since the gateway may be stolen, and
// the network can replay an upload. A hostile client is owed an outcome only if it asked.
func (s *client) mustBeTold() bool {
	return s.uploads > 0 && !s.mustBeRefused() && (s.marks&Hostile == 0 || s.claims > 0)
}

// taken reports whether a gateway is known to have taken this client's upload.
func (s *client) taken() bool {
	return s.accepted || (s.status == wire.Replied && s.marks&MaybeCopied == 0)
}

func (s *client) informed() bool {
	return s.status == wire.Replied || s.status == wire.Aborted || s.status == wire.NotIncluded
}

// leftWaiting reports whether the sender ended its visit before it had an outcome, and so is owed none.
func (s *client) leftWaiting() bool { return s.left != 0 && s.deliveries == 0 }

// read accumulates a round's events in c.clients.
func (c *checker) read(round uint64, record Record) error {
	clear(c.clients)
	c.asked = map[stream]bool{}
	c.reading = reading{}
	for e, err := range record(round) {
		if err != nil {
			return err
		}
		if c.reading.add(e) {
			continue
		}
		if int(e.Client) >= len(c.clients) {
			return fmt.Errorf("round %d of the record names client %d, of %d", round, e.Client, len(c.clients))
		}
		s := &c.clients[e.Client]
		c.requests.add(round, e)
		s.library.note(e)
		switch s.id = e.Client; e.Kind {
		case Built:
			if s.built {
				return fmt.Errorf("round %d of the record has two onions of client %d; are two runs mixed?", round, e.Client)
			}
			s.built, s.mailbox, s.body, s.due = true, e.Mailbox, e.Body, e.At
			s.marks, s.demanded = e.Marks, e.Status
		case Due:
			s.expected = true
		case Left:
			s.left = cmp.Or(s.left, e.At)
		case Handed:
			s.handed = e.At
		case Dropped:
			s.dropped = e.At
		case Rejoined:
			s.rejoined = e.At
		case Uploaded:
			s.uploads++
			c.noteRequest(s, e.Gateway)
			s.sent = min(cmp.Or(s.sent, e.At), e.At)
		case Claimed:
			s.claims++
			c.noteRequest(s, e.Gateway)
		case Accepted:
			s.accepted = true
		case Refused:
			s.refused = true
			s.full = s.full || e.Status == wire.Full
			s.wrongReason = s.wrongReason || (s.mustBeRefused() && e.Status != s.demanded && e.Status != wire.Renew)
		case Entered:
			s.entered = true
		case Asked, Restarted, Resumed, RequestLost, ResponseLost:
		case Stalled:
			s.stalled = true
		case Outcome:
			c.outcome(round, s, e)
		case Delivered:
			s.deliveries++
			if s.handed != 0 && !s.library.mayBelieve(e.Status) && !s.keptToOneGateway() {
				c.add(HastyDenial, round, s.id)
			}
			c.compare(round, s, e)
		default:
			return fmt.Errorf("round %d of the record has an event of unknown kind %d", round, e.Kind)
		}
	}
	return nil
}

// A stream is one of a client's connections, or its datagrams to and from one gateway.
type stream struct {
	client  uint32
	gateway uint16
}

// noteRequest records that a stream has sent an upload or a claim. Most clients use two
// streams at most, which need no map.
func (c *checker) noteRequest(s *client, gateway uint16) {
	for k, known := range s.streams {
		if known == 0 || known == 1+int32(gateway) {
			s.streams[k] = 1 + int32(gateway)
			return
		}
	}
	c.asked[stream{s.id, gateway}] = true
}

// outcome allows an outcome to arrive any number of times, on streams that asked for it.
func (c *checker) outcome(round uint64, s *client, e Event) {
	asked := slices.Contains(s.streams[:], 1+int32(e.Gateway)) || c.asked[stream{s.id, e.Gateway}]
	if !asked && s.uploads > 0 { // a client that sent nothing at all is reported once, later
		c.add(Stray, round, s.id)
	}
	s.outcomes++
	c.compare(round, s, e)
}

// compare requires every outcome of an onion to be the same, except that "expired" may
// follow. It keeps the first, and the earliest time of arrival. A copy that came too late to be
// opened is compared only as it came.
func (c *checker) compare(round uint64, s *client, e Event) {
	s.expired = s.expired || e.Status == wire.Expired
	switch {
	case !s.informed():
		s.status = e.Status
		s.got = e.Body
		s.sealed = e.Sealed
		s.answered = e.At
	case e.Status == wire.Expired:
	case e.Status != s.status, e.Sealed != s.sealed, e.Body != s.got && e.Body != KeysDiscarded():
		c.add(Split, round, s.id)
	default:
		s.answered = min(s.answered, e.At)
	}
}

func (c *checker) checkRound(round uint64, deadline int64) Round {
	r := Round{Round: round, Verdict: Undecided}
	logged := c.committed != nil && c.committed(round)
	for i := range c.clients {
		switch status := c.clients[i].status; {
		case status == wire.Replied, status == wire.NotIncluded, logged && c.clients[i].uploads > 0:
			r.Verdict = Committed
		case status == wire.Aborted && r.Verdict == Undecided:
			r.Verdict = Aborted
		}
	}
	flooded := c.flooded != nil && c.flooded(round)
	for i := range c.clients {
		s := &c.clients[i]
		if b := s.violation(r.Verdict, deadline+c.grace); b != "" {
			c.add(b, round, s.id)
		}
		// A client need not hear that it has lost a draw. But it also hears "entered" while a fault or a slow disk holds up the logs.
		lostDraw := c.blameDraws && s.entered && s.status == wire.NotIncluded
		if (s.full || lostDraw) && !flooded {
			c.add(FullWithoutFlood, round, s.id)
		}
	}
	r.count(c.clients, deadline, c.requests.period)
	if r.Verdict == Committed {
		c.match(&r)
	}
	return r
}

// violation checks a client against the promises about intake and outcome.
func (s *client) violation(verdict Verdict, deadline int64) ViolationKind {
	taken := s.taken()
	uninformed := !s.informed() && !(verdict == Undecided && s.stalled) && !s.leftWaiting()
	waiting := s.handed != 0 && s.deliveries == 0 // the application is
	switch {
	case s.uploads == 0 && (s.accepted || s.outcomes > 0):
		return Stray
	case s.mustBeRefused() && (taken || s.wrongReason):
		return BadAccepted
	case taken && s.sent > deadline:
		return LateAccepted
	case s.status == wire.Aborted && verdict == Committed:
		return Split
	case s.expired && verdict != Committed:
		return WronglyExpired
	case s.accepted && s.status == wire.NotIncluded:
		return LeftOut
	case s.accepted && uninformed:
		return NoOutcome
	case s.mustBeTold() && uninformed:
		return NeverTold
	case s.deliveries > 1:
		return Doubled
	case waiting && s.library.final != 0:
		return Undelivered
	case waiting && s.library.denials > 0 && !s.keptToOneGateway() && !s.leftWaiting():
		return Unconfirmed
	}
	return ""
}

// A presence is whether an onion was in its committed round.
type presence uint8

const (
	absent  presence = iota
	unknown          // its sender never found out
	present
)

func (s *client) presence() presence {
	switch {
	case s.uploads == 0:
		return absent
	case s.accepted || s.status == wire.Replied:
		return present
	case s.status == wire.NotIncluded || s.mustBeRefused():
		return absent
	}
	return unknown
}

// match checks every reply of a committed round.
func (c *checker) match(r *Round) {
	for i := range c.clients {
		if s := &c.clients[i]; s.marks&Junk != 0 && s.status == wire.Replied {
			if r.replied(s, false); s.got != s.body {
				c.add(JunkOpened, r.Round, s.id)
			}
		}
	}

	var visitors []client
	visits := c.visits()
	for k, v := range visits {
		visitors = append(visitors, c.clients[v.client])
		if k+1 == len(visits) || visits[k+1].mailbox != v.mailbox {
			c.mailbox(r, visitors)
			visitors = visitors[:0]
		}
	}
}

// A visit is an onion that may have reached its mailbox. It is much quicker to sort than a client.
type visit struct {
	mailbox [2]uint64
	client  int
}

// visits lists the round's visits by mailbox.
func (c *checker) visits() []visit {
	visits := make([]visit, 0, len(c.clients))
	for i := range c.clients {
		if s := &c.clients[i]; s.presence() != absent && s.marks&Junk == 0 {
			mailbox := [2]uint64{binary.BigEndian.Uint64(s.mailbox[:]), binary.BigEndian.Uint64(s.mailbox[8:])}
			visits = append(visits, visit{mailbox, i})
		}
	}
	slices.SortFunc(visits, func(a, b visit) int {
		if a.mailbox[0] != b.mailbox[0] {
			return cmp.Compare(a.mailbox[0], b.mailbox[0])
		}
		return cmp.Compare(a.mailbox[1], b.mailbox[1])
	})
	return visits
}

func (c *checker) mailbox(r *Round, visitors []client) {
	pair, swap := swapped(visitors)
	swap = swap && visitors[0].marks&Knock == 0 // the board matches nothing
	for i := range visitors {
		s := &visitors[i]
		if s.status != wire.Replied {
			continue
		}
		want := empty
		if swap {
			if want = pair[0]; want == s.body {
				want = pair[1]
			}
		}
		switch r.replied(s, swap && s.got == want); {
		case s.got == want:
		case s.got == KeysDiscarded():
			c.add(Forgotten, r.Round, s.id)
		case s.got.unopened():
			c.add(Unreadable, r.Round, s.id)
		case s.got == empty:
			c.add(Lost, r.Round, s.id)
		default:
			c.wrong[s.got] = append(c.wrong[s.got], Violation{Kind: Invented, Round: r.Round, Client: s.id})
		}
	}
}

// swapped is the mailbox rule: exactly two distinct bodies swap, and any other
// number get empty replies. An onion whose sender never learnt its fate is
// taken to be in the round if that explains the replies, and otherwise not.
func swapped(visitors []client) (pair [2]Digest, swap bool) {
	bodies, heard := make([]Digest, 0, 3), empty
	for i := range visitors {
		s := &visitors[i]
		if s.presence() == present && !slices.Contains(bodies, s.body) {
			if bodies = append(bodies, s.body); len(bodies) == 3 {
				return pair, false
			}
		}
		if s.status == wire.Replied && s.got != empty {
			heard = s.got
		}
	}
	for i := range visitors {
		s := &visitors[i]
		explains := len(bodies) == 1 && s.body == heard || len(bodies) == 2 && heard == empty
		if explains && s.presence() == unknown && !slices.Contains(bodies, s.body) {
			bodies = append(bodies, s.body)
		}
	}
	copy(pair[:], bodies)
	return pair, len(bodies) == 2
}

// sorted keeps the report independent of the order of a map.
func sorted(wrong map[Digest][]Violation) []Violation {
	all := slices.Concat(slices.Collect(maps.Values(wrong))...)
	slices.SortFunc(all, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.Round, b.Round), cmp.Compare(a.Client, b.Client))
	})
	return all
}
