// Package check is the checker. It decides whether a run kept its promises, from nothing but what the
// clients sent and received.
//
// It works out what the mailbox rule requires of the onions that were in each round, and compares
// every reply and board with that. It shares no logic with the servers, and reads no clock. It keeps
// a few rounds in memory at a time, each with about 300 bytes a client, and the fake knocks of all rounds.
package check

import (
	"fmt"
	"math"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"
)

// A ViolationKind is a way to break a promise.
type ViolationKind string

// The violations that show in receipts and replies.
const (
	Lost             ViolationKind = "lost"                 // an empty reply where the partner's message was due
	Doubled          ViolationKind = "doubled"              // an outcome that reached the application twice
	Misrouted        ViolationKind = "misrouted"            // a message of this round that was not due here
	WrongRound       ViolationKind = "wrong round"          // a message of another round
	Invented         ViolationKind = "invented"             // a message that nobody sent
	Unreadable       ViolationKind = "unreadable"           // a reply that does not open
	Forgotten        ViolationKind = "forgotten"            // a reply that came after its client had dropped the keys
	Split            ViolationKind = "split outcome"        // one round ended in two ways, for one client or for two
	NoOutcome        ViolationKind = "no outcome"           // an accepted onion never learnt its fate
	NeverTold        ViolationKind = "never told"           // nor did one that was sent, and not accepted
	NothingChecked   ViolationKind = "nothing checked"      // no client had a reply in any measured round
	WronglyExpired   ViolationKind = "wrongly expired"      // "expired" for a round that no client saw commit
	LeftOut          ViolationKind = "left out"             // an accepted onion was not in its committed round
	LateAccepted     ViolationKind = "late accepted"        // an onion first sent after the deadline was taken
	HastyDenial      ViolationKind = "hasty denial"         // the application was given a denial that had no proof and no second gateway
	Unconfirmed      ViolationKind = "unconfirmed"          // one gateway denied a reply without proof, and no second ever answered
	OffTimetable     ViolationKind = "off timetable"        // the client library sent more in a period than the timetable allows
	Amplified        ViolationKind = "amplified"            // an address got a datagram that it had not paid for
	Stray            ViolationKind = "stray"                // an answer to a client, or on a connection, that had sent nothing
	BadAccepted      ViolationKind = "bad accepted"         // a message that must be refused was taken, or refused for another reason
	JunkOpened       ViolationKind = "junk opened"          // the reply to a bad onion did not fail at the bad layer
	Undelivered      ViolationKind = "undelivered"          // an outcome reached the client library, and not the application
	OverCapacity     ViolationKind = "over capacity"        // a round took more onions than the gateways may admit in a flood
	FullWithoutFlood ViolationKind = "full without a flood" // an upload was refused as full, or lost a draw, in a round that had no flood
)

// A Violation is one broken promise, as one client saw it.
type Violation struct {
	Kind   ViolationKind `json:"breach"`
	Round  uint64        `json:"round"`
	Client uint32        `json:"client"`
	Piece  string        `json:"piece,omitempty"` // in place of a client, between positions
}

func (v Violation) String() string {
	if v.Piece != "" {
		return fmt.Sprintf("%s: round %d, %s", v.Kind, v.Round, v.Piece)
	}
	return fmt.Sprintf("%s: round %d, client %d", v.Kind, v.Round, v.Client)
}

// A Verdict is how a round ended, as far as its clients or the ledger show.
type Verdict string

// The verdicts.
const (
	Committed Verdict = "committed"
	Aborted   Verdict = "aborted"
	Undecided Verdict = "stalled" // nobody got an outcome
)

// A Round is what the clients saw of one round.
type Round struct {
	Round   uint64
	Verdict Verdict

	Tally           // of all clients
	Honest, Hostile Tally
	// Due is the honest clients that meant to upload, whether or not they could.
	Due Inclusion
	// OnTime is the honest onions that were handed to their clients at least GoodTime before
	// the deadline, and WithMargin those handed over at least Margin before it. Established
	// is those of OnTime whose clients were in one of the last EstablishedRounds rounds.
	OnTime, WithMargin, Established Inclusion
	// TLS and Datagrams are the latencies of each transport, as in Tally.
	TLS, Datagrams Spread
	// FirstReply is the seconds from the deadline until any client held a reply, or infinite.
	FirstReply float64
	// Lag is the furthest that the generator fell behind its schedule.
	Lag time.Duration
	// Rejoin is the time from a drop that the workload ordered to the next connection.
	Rejoin Spread
	Board  Board
}

// A Report is the result of checking a run.
type Report struct {
	Rounds []Round
	ByKind map[ViolationKind]int
	// Overflows is how many datagrams were dropped because a generator read too slowly.
	Overflows int
	// Unpaid is how many datagrams no request had paid for. They are violations, unless Run.MayDuplicate.
	Unpaid   int
	Counters map[Counter]int64
	Examples []Violation // the first few of each kind
	// Histories explain the examples of a missing outcome, and the slowest reply.
	Histories []History
}

// Violations counts the violations of all kinds.
func (r *Report) Violations() (n int) {
	for _, count := range r.ByKind {
		n += count
	}
	return n
}

const examples = 5

func (r *Report) note(v Violation) {
	if r.ByKind[v.Kind]++; r.ByKind[v.Kind] <= examples {
		r.Examples = append(r.Examples, v)
	}
}

func (r *Report) add(b ViolationKind, round uint64, client uint32) {
	r.note(Violation{Kind: b, Round: round, Client: client})
}

// AddBetween adds a violation that was observed between positions, where no client can see it.
func (r *Report) AddBetween(b ViolationKind, round uint64, piece string) {
	r.note(Violation{Kind: b, Round: round, Piece: piece})
}

// A Run says what a record covers.
type Run struct {
	Clients     int
	First, Last uint64
	Deadline    func(round uint64) time.Time
	// Grace is how far position 1's clock may be behind the record's, and so how late an upload may be.
	Grace time.Duration
	// MaxFakes is the most fake knocks that the positions together add to a round.
	MaxFakes int
	// MaxUploads, if set, is the most onions that a round may take.
	MaxUploads func(round uint64) int
	// Flooded, if set, says in which rounds a gateway may refuse an upload as full.
	Flooded func(round uint64) bool
	// FaultFree says that the test bed disturbed no server.
	FaultFree bool
	// NoDrawLost says that every gateway was asked, and has counted no loser of a draw in the whole run.
	NoDrawLost bool
	// Committed, if set, says which rounds position 1's ledger is known to have committed. Their
	// clients are owed replies, whatever the gateways told them.
	Committed func(round uint64) bool
	// Sending, if set, says in which measured rounds clients should send. At least one of those
	// rounds must have a reply, or the run has shown nothing.
	Sending func(round uint64) bool
	// MayDuplicate says that a real network lay between the clients and the gateways. It can copy a
	// datagram, which then looks unpaid for.
	MayDuplicate bool
}

// maxInMemory bounds the clients of all the rounds that are checked at once, and so the memory, to about 6 GB.
const maxInMemory = 20_000_000

// Check evaluates a record, which it reads from several goroutines. It fails only if the record cannot be read.
func Check(run Run, record Record) (*Report, error) {
	c := newChecker(run)
	c.fakes = map[Digest]uint64{}
	c.lastIn = make([]uint64, run.Clients)
	if err := c.readOutside(run, record); err != nil {
		return nil, err
	}
	if err := c.checkRounds(run, record); err != nil {
		return nil, err
	}
	c.requests.judge(&c.Report, math.MaxInt64)
	c.checkSomeReply(run)
	if err := c.trace(run, record); err != nil {
		return nil, err
	}
	if err := c.traceFakes(run, record); err != nil {
		return nil, err
	}
	if err := c.addHistories(run, record); err != nil {
		return nil, err
	}
	return &c.Report, nil
}

// readOutside reads round 0.
func (c *checker) readOutside(run Run, record Record) error {
	for e, err := range record(0) {
		if err != nil {
			return err
		}
		c.requests.add(0, e)
		switch e.Kind {
		case Accepted, Outcome:
			c.add(Stray, 0, e.Client)
		case Overflowed:
			c.Overflows += int(e.At)
		case Counted:
			c.Counters[Counter(e.Gateway)] += e.At
		case Stopped:
			c.stops = append(c.stops, e)
		case Unpaid:
			c.Unpaid++
			if !run.MayDuplicate {
				c.add(Amplified, uint64(c.requests.periodOf(e.At)), e.Client)
			}
		}
	}
	return nil
}

// checkRounds gives each of a few rounds at a time to a checker of its own. What depends on earlier rounds
// is then checked in order.
func (c *checker) checkRounds(run Run, record Record) error {
	memory := make([][]client, min(runtime.GOMAXPROCS(0), max(maxInMemory/max(run.Clients, 1), 1)))
	for first := run.First; first <= run.Last; first += uint64(len(memory)) {
		parts := make([]*checker, min(len(memory), int(run.Last-first)+1))
		rounds := make([]Round, len(parts))
		var group errgroup.Group
		for k := range parts {
			if memory[k] == nil {
				memory[k] = make([]client, run.Clients)
			}
			parts[k] = newChecker(run)
			parts[k].clients = memory[k]
			group.Go(func() error {
				round := first + uint64(k)
				err := parts[k].read(round, record)
				if err == nil {
					rounds[k] = parts[k].checkRound(round, run.Deadline(round).UnixNano())
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}

		for k, part := range parts {
			c.conclude(part, rounds[k], run.Deadline(rounds[k].Round).UnixNano())
		}
	}
	return nil
}

// conclude finishes a round that another checker has begun, and takes over its findings.
func (c *checker) conclude(part *checker, r Round, deadline int64) {
	part.fakes = c.fakes
	part.lastIn = c.lastIn
	part.countIncluded(&r, deadline)
	part.checkBoard(&r, deadline)
	c.Rounds = append(c.Rounds, r)
	c.noteSlowest(part.clients, r.Round, deadline)
	c.requests.merge(part.requests)
	c.requests.judge(&c.Report, int64(r.Round)-keysAhead)

	for _, v := range part.Examples {
		c.note(v)
		part.ByKind[v.Kind]--
	}
	for kind, others := range part.ByKind {
		c.ByKind[kind] += others
	}
	for body, violations := range part.wrong {
		c.wrong[body] = append(c.wrong[body], violations...)
	}
}

func newChecker(run Run) *checker {
	return &checker{
		Report:     Report{ByKind: map[ViolationKind]int{}, Counters: map[Counter]int64{}},
		requests:   newRequestCounts(run),
		blameDraws: run.FaultFree && !run.NoDrawLost,
		grace:      int64(run.Grace),
		wrong:      map[Digest][]Violation{},
		maxFakes:   run.MaxFakes,
		maxUploads: run.MaxUploads,
		flooded:    run.Flooded,
		committed:  run.Committed,
	}
}

type checker struct {
	Report
	grace   int64
	clients []client        // of the current round
	asked   map[stream]bool // the streams that have sent an upload or a claim, beyond each client's first two
	// wrong holds the replies that were not due, by what they held, until trace
	// finds out where that came from.
	wrong map[Digest][]Violation

	requests requestCounts
	stops    []Event // one for each generator
	slowest  lateReply

	reading  reading
	fakes    map[Digest]uint64 // the boxes that no client of their round sent, and that round
	maxFakes int

	maxUploads func(round uint64) int
	flooded    func(round uint64) bool
	blameDraws bool // "entered" and then "not included" means a lost draw
	committed  func(round uint64) bool
	lastIn     []uint64 // by client, the last round that took its onion
}

// checkSomeReply fails a run in which clients should have sent, and no reply was checked.
func (c *checker) checkSomeReply(run Run) {
	sending, replies := false, 0
	for _, r := range c.Rounds {
		if run.Sending != nil && run.Sending(r.Round) {
			sending = true
			replies += r.Replies
		}
	}
	if sending && replies == 0 {
		c.AddBetween(NothingChecked, run.Last, "and every measured round before it")
	}
}

// trace reads the record again to classify each wrong reply. A correct run has none.
func (c *checker) trace(run Run, record Record) error {
	for round := run.First; round <= run.Last && len(c.wrong) > 0; round++ {
		for e, err := range record(round) {
			if err != nil {
				return err
			}
			if e.Kind != Built {
				continue
			}
			for i, v := range c.wrong[e.Body] {
				if v.Round == round {
					c.wrong[e.Body][i].Kind = Misrouted
				} else if v.Kind == Invented {
					c.wrong[e.Body][i].Kind = WrongRound
				}
			}
		}
	}
	for _, v := range sorted(c.wrong) {
		c.add(v.Kind, v.Round, v.Client)
	}
	return nil
}
