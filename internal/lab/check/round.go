package check

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A client is what one client did and saw in the current round.
type client struct {
	mailbox   [onion.MailboxSize]byte
	body, got Digest

	due, sent, asked, answered int64 // sent is the first upload; asked, the last upload or claim
	handed, dropped, rejoined  int64

	id                                  uint32
	stream, expected                    int32 // its first stream, from 1, and the outcomes still expected on it
	uploads, claims, outcomes, refusals uint16
	gateway                             uint16 // of the last outcome
	status                              wire.Status
	marks                               Marks
	demanded                            wire.Reason

	built, accepted, wrongReason, stalled, expired bool
}

// finallyRefused reports whether every upload of the onion was refused.
func (s *client) finallyRefused() bool { return s.uploads > 0 && s.refusals >= s.uploads }

func (s *client) informed() bool {
	return s.status == wire.Replied || s.status == wire.Aborted || s.status == wire.NotIncluded
}

// read accumulates a round's events in c.clients.
func (c *checker) read(round uint64, record Record) error {
	clear(c.clients)
	c.expected = map[stream]int{}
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
		switch s.id = e.Client; e.Kind {
		case Built:
			if s.built {
				return fmt.Errorf("round %d of the record has two onions of client %d; are two runs mixed?", round, e.Client)
			}
			s.built, s.mailbox, s.body, s.due = true, e.Mailbox, e.Body, e.At
			s.marks, s.demanded = e.Marks, e.Reason
		case Handed:
			s.handed = e.At
		case Dropped:
			s.dropped = e.At
		case Rejoined:
			s.rejoined = e.At
		case Uploaded:
			s.uploads++
			c.expect(s, e.Gateway, 1)
			s.sent, s.asked = min(cmp.Or(s.sent, e.At), e.At), e.At
		case Claimed:
			s.claims++
			c.expect(s, e.Gateway, 1)
			s.asked = e.At
		case Accepted:
			s.accepted = true
		case Refused:
			if !s.accepted && s.claims == 0 { // else it may answer a claim
				s.refusals++
			}
			s.wrongReason = s.wrongReason || s.demanded != 0 && e.Reason != s.demanded
		case Stalled:
			s.stalled = true
		case Outcome:
			c.outcome(round, s, e)
		default:
			return fmt.Errorf("round %d of the record has an event of unknown kind %d", round, e.Kind)
		}
	}
	return nil
}

// A stream is one of a client's connections.
type stream struct {
	client  uint32
	gateway uint16
}

// expect changes how many outcomes a stream has asked for and not received, and returns that number.
// Most clients use one stream, which needs no map.
func (c *checker) expect(s *client, gateway uint16, change int) int {
	if s.stream == 0 || s.stream == 1+int32(gateway) {
		s.stream, s.expected = 1+int32(gateway), s.expected+int32(change)
		return int(s.expected)
	}
	c.expected[stream{s.id, gateway}] += change
	return c.expected[stream{s.id, gateway}]
}

// outcome allows a client that asked again, over a new connection, to be told
// the same thing again.
func (c *checker) outcome(round uint64, s *client, e Event) {
	s.expired = s.expired || e.Status == wire.Expired
	unasked := c.expect(s, e.Gateway, -1) < 0
	if s.outcomes++; s.outcomes > 1 {
		if unasked || s.outcomes > s.uploads+s.claims || e.Gateway == s.gateway && s.asked < s.answered {
			c.add(Doubled, round, s.id)
		}
		if s.informed() && e.Status != wire.Expired && (e.Status != s.status || e.Body != s.got) {
			c.add(Split, round, s.id)
		}
	}
	if s.gateway = e.Gateway; !s.informed() {
		s.status, s.got, s.answered = e.Status, e.Body, e.At
	}
}

func (c *checker) checkRound(round uint64, deadline int64) Round {
	r := Round{Round: round, Verdict: Undecided}
	for i := range c.clients {
		switch status := c.clients[i].status; {
		case status == wire.Replied || status == wire.NotIncluded:
			r.Verdict = Committed
		case status == wire.Aborted && r.Verdict == Undecided:
			r.Verdict = Aborted
		}
	}
	for i := range c.clients {
		if b := c.clients[i].violation(r.Verdict, deadline+c.grace); b != "" {
			c.add(b, round, c.clients[i].id)
		}
	}
	r.count(c.clients, deadline)
	c.checkBoard(&r, deadline)
	if r.Verdict == Committed {
		c.match(&r)
	}
	return r
}

// violation checks a client against the promises about intake and outcome.
func (s *client) violation(verdict Verdict, deadline int64) ViolationKind {
	taken := s.accepted || s.status == wire.Replied && s.marks&MaybeCopied == 0
	switch {
	case s.uploads == 0 && (s.accepted || s.outcomes > 0):
		return Stray
	case s.demanded != 0 && (taken || s.wrongReason):
		return BadAccepted
	case taken && s.sent > deadline:
		return LateAccepted
	case taken && s.finallyRefused():
		return RefusedIncluded
	case s.status == wire.Aborted && verdict == Committed:
		return Split
	case s.expired && verdict != Committed:
		return WronglyExpired
	case s.accepted && s.status == wire.NotIncluded:
		return LeftOut
	case s.accepted && !s.informed() && !(verdict == Undecided && s.stalled):
		return NoOutcome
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
	case s.status == wire.NotIncluded || s.finallyRefused():
		return absent
	}
	return unknown
}

// match checks every reply of a committed round. It reorders c.clients.
func (c *checker) match(r *Round) {
	for i := range c.clients {
		if s := &c.clients[i]; s.marks&Junk != 0 && s.status == wire.Replied {
			if r.replied(s, false); s.got != s.body {
				c.add(JunkOpened, r.Round, s.id)
			}
		}
	}
	in := slices.DeleteFunc(c.clients, func(s client) bool { return s.presence() == absent || s.marks&Junk != 0 })
	slices.SortFunc(in, func(a, b client) int { return bytes.Compare(a.mailbox[:], b.mailbox[:]) })
	for len(in) > 0 {
		n := 1
		for n < len(in) && in[n].mailbox == in[0].mailbox {
			n++
		}
		c.mailbox(r, in[:n])
		in = in[n:]
	}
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
