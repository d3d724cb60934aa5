package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A trace is what the record says of one onion.
type trace struct {
	Event
	uploads, refusals int
	punctual          bool // at least one upload was sent before the deadline, allowing for clock skew
	accepted          bool
	outcome           Event // the first that was not "expired"
}

type roundTrace struct {
	onions []*trace
	status int // replied if it committed, or aborted
	shards []int
	boards []Event
	output [3]map[string]Event // the shards that positions 1 and 2 sent on
}

// An exchange is one round on one connection.
type exchange struct {
	onion    *trace
	latest   *trace  // of the uploads
	sent     float64 // the first upload
	uploads  int
	outcomes int
}

type checker struct {
	*Plan
	onions    map[string]*trace
	rounds    map[int]*roundTrace
	exchanges map[[2]int]*exchange
	firsts    map[string]Event // of each piece and announcement
	steps     map[int]float64  // when each was done everywhere
	breaches  map[string][]string
	tally     map[string]int
}

func (c *checker) breach(rule, format string, args ...any) {
	c.breaches[rule] = append(c.breaches[rule], fmt.Sprintf(format, args...))
}

func (c *checker) round(r int) *roundTrace {
	if c.rounds[r] == nil {
		c.rounds[r] = &roundTrace{output: [3]map[string]Event{nil, {}, {}}}
	}
	return c.rounds[r]
}

func (c *checker) time(e Event) float64 { return c.when(time.UnixMilli(e.Time)) }
func (c *checker) skew() float64        { return float64(c.Skew) / float64(c.Period) }

// check checks a record against the rules that README.md lists.
func check(p *Plan, events []Event) *checker {
	c := &checker{p, map[string]*trace{}, map[int]*roundTrace{}, map[[2]int]*exchange{}, map[string]Event{},
		map[int]float64{}, map[string][]string{}, map[string]int{}}
	slices.SortStableFunc(events, func(a, b Event) int { return cmp.Compare(a.Time, b.Time) })
	for _, e := range events {
		c.note(e)
	}
	for r := firstRound; r <= p.Last; r++ {
		c.delivery(r)
		c.board(r)
		c.counts(r)
		c.progress(r)
	}
	c.fakes()
	return c
}

func (c *checker) note(e Event) {
	switch e.Kind {
	case "built":
		c.onions[e.Onion] = &trace{Event: e}
		c.round(e.Round).onions = append(c.round(e.Round).onions, c.onions[e.Onion])
		c.tally["onions"]++
	case "upload", "claim", "accepted", "refused", "outcome":
		c.frame(e)
	case "unpaid":
		c.breach("no outcome", "round %d: onion %s was still owed one at the end", e.Round, e.Onion)
	case "announce":
		if first := c.first(fmt.Sprint("keys ", e.Round), e); first.Hash != e.Hash {
			c.breach("second key set", "round %d: %s and %s", e.Round, first.Hash, e.Hash)
		}
		c.round(e.Round).shards = e.Shards
	case "edition":
		c.tally["new editions taken up"]++
	case "board":
		c.round(e.Round).boards = append(c.round(e.Round).boards, e)
	case "piece":
		c.piece(e)
	case "step":
		c.steps[e.N] = c.time(e)
	case "wrong":
		c.breach("misbehaved", "at %.2f %s: %s", c.time(e), e.Who, e.Path)
	}
}

func (c *checker) first(key string, e Event) Event {
	if _, ok := c.firsts[key]; !ok {
		c.firsts[key] = e
	}
	return c.firsts[key]
}

func (c *checker) frame(e Event) {
	key, at, deadline := [2]int{e.Conn, e.Round}, c.time(e), float64(e.Round)
	x := c.exchanges[key]
	if x == nil && e.Onion == "" {
		c.breach("unasked", "round %d: %s %d on connection %d", e.Round, e.Kind, e.Status, e.Conn)
		return
	} else if x == nil {
		x = &exchange{onion: c.onions[e.Onion], sent: at}
		c.exchanges[key] = x
	}
	switch o := x.onion; e.Kind {
	case "upload":
		o = c.onions[e.Onion]
		o.uploads++
		o.punctual = o.punctual || at < deadline+c.skew()
		x.latest = o
		x.uploads++
	case "accepted":
		o.accepted = true
		c.tally["accepted"]++
		if x.sent > deadline+c.skew() || x.uploads == 0 {
			c.breach("late accepted", "round %d: onion %s, sent at %.3f", e.Round, o.Onion, x.sent)
		}
	case "refused":
		c.tally[fmt.Sprint("refused, reason ", e.Status)]++
		if e.Status == second && x.uploads > 1 && x.latest != o {
			x.latest.refusals++
		} else if e.Status != early && x.uploads == 1 {
			o.refusals++
		}
		if e.Status == late && at < deadline-c.skew() || e.Status == early && x.sent > deadline-1+c.skew() || e.Status > closed ||
			e.Status == second && (x.latest == nil || x.latest == o) {
			c.breach("false refusal", "round %d: reason %d at %.3f", e.Round, e.Status, at)
		}
	case "outcome":
		if x.outcomes++; x.outcomes > 1 {
			c.breach("doubled", "round %d: onion %s on connection %d", e.Round, o.Onion, e.Conn)
		}
		if x.uploads == 0 && x.sent > deadline+5 {
			c.tally[fmt.Sprint("claims over 5 rounds later, status ", e.Status)]++
		}
		c.outcome(o, e)
	}
}

var noReply = short(make([]byte, 144))

func (c *checker) outcome(o *trace, e Event) {
	c.tally[fmt.Sprint("outcomes, status ", e.Status)]++
	if e.Status < replied || e.Status > expired || e.Status != replied && e.Hash != noReply {
		c.breach("misbehaved", "round %d: status %d with reply %s", e.Round, e.Status, e.Hash)
	}
	if e.Status == expired {
		if c.time(e) < float64(e.Round+25)-c.skew() {
			c.breach("expired early", "round %d: onion %s at %.2f", e.Round, o.Onion, c.time(e))
		}
		return
	}
	if o.outcome.Status == 0 {
		o.outcome = e
	} else if o.outcome.Status != e.Status || o.outcome.Hash != e.Hash {
		c.breach("two answers", "round %d: onion %s got status %d at %.2f, and %d at %.2f", e.Round, o.Onion, o.outcome.Status, c.time(o.outcome), e.Status, c.time(e))
	}
	rt, status := c.round(e.Round), map[bool]int{true: aborted, false: replied}[e.Status == aborted]
	if rt.status = cmp.Or(rt.status, status); rt.status != status {
		c.breach("split outcome", "round %d: onion %s got status %d", e.Round, o.Onion, e.Status)
	}
}

// piece compares all the answers to one path, for the kinds that docs/design.md calls
// immutable.
func (c *checker) piece(e Event) {
	parts := strings.Split(e.Path, "/")
	if len(parts) < 4 || !slices.Contains([]string{"output", "cell", "back", "reply", "board"}, parts[1]) {
		return
	}
	position := int(e.Who[len(e.Who)-1] - '0')
	first := c.first(fmt.Sprint(position, e.Path), e)
	if first.Hash != e.Hash {
		c.breach("second version", "%s: %s from %s at %.2f, and %s from %s at %.2f", e.Path, first.Hash, first.Who, c.time(first), e.Hash, e.Who, c.time(e))
	}
	if c.tally["pieces"]++; e.Step > 0 && c.Steps[e.Step].At > c.time(first) {
		c.tally[fmt.Sprintf("pieces sent again after a restart: %s of position %d", parts[1], position)]++
	} else if first.Who != e.Who {
		c.tally["pieces sent again by another worker"]++
	}
	if r, _ := strconv.Atoi(parts[2]); parts[1] == "output" && position < 3 {
		c.round(r).output[position][parts[3]] = first
	}
}

func (c *checker) delivery(r int) {
	rt, mailboxes, unsure := c.round(r), map[string][]*trace{}, map[string]bool{}
	for _, o := range rt.onions {
		switch status := o.outcome.Status; {
		case status == 0:
			unsure[o.Mailbox] = true
			c.breach("no outcome", "round %d: onion %s (%s)", r, o.Onion, o.Who)
		case status == notIncluded && o.accepted:
			c.breach("lost", "round %d: onion %s was accepted, and is not included", r, o.Onion)
		case status == replied && o.uploads > 0 && !o.punctual:
			c.breach("late accepted", "round %d: onion %s is in the round", r, o.Onion)
		case status == replied && o.uploads == o.refusals:
			c.breach("refused yet included", "round %d: onion %s (%s)", r, o.Onion, o.Who)
		}
		if o.outcome.Status == replied {
			mailboxes[o.Mailbox] = append(mailboxes[o.Mailbox], o)
		}
	}
	for mailbox, met := range mailboxes {
		for i, o := range met {
			want := "empty"
			if o.Who == "junk" {
				want = "unreadable"
			} else if len(met) == 2 && o.Who != "knock" {
				want = met[1-i].Body
				c.tally["messages delivered"]++
			}
			if o.outcome.Body != want && !unsure[mailbox] {
				c.breach("wrong reply", "round %d: onion %s (%s, one of %d) got %s, not %s", r, o.Onion, o.Who, len(met), o.outcome.Body, want)
			}
		}
	}
}

// fakeBoxes is how many boxes of a board the desk could not open.
func fakeBoxes(b Event) int { return b.N - len(b.Knocks) }

func (c *checker) board(r int) {
	rt := c.round(r)
	var want []string
	for _, o := range rt.onions {
		if o.Who == "knock" && o.outcome.Status == replied {
			want = append(want, o.Body)
		}
	}
	slices.Sort(want)
	c.tally["knocks in committed rounds"] += len(want)
	for _, b := range rt.boards {
		c.tally[fmt.Sprint("boards read, status ", b.Status)]++
		switch {
		case b.Status == 0 || rt.status != 0 && b.Status != rt.status:
			c.breach("board status", "round %d has status %d, and its board %d at %.2f", r, rt.status, b.Status, c.time(b))
		case b.Status != replied:
		case b.Hash != c.first(fmt.Sprint("board ", r), b).Hash:
			c.breach("boards differ", "round %d at %.2f", r, c.time(b))
		case !slices.Equal(slices.Sorted(slices.Values(b.Knocks)), want):
			c.breach("knocks", "round %d: its board has %d, and they are not the %d of the round", r, len(b.Knocks), len(want))
		case fakeBoxes(b) > 3*c.noise(r)/300:
			c.breach("board noise", "round %d has %d fakes", r, fakeBoxes(b))
		}
	}
}

// fakes compares the fake knocks on all boards with the sum of three positions' noise
// samples, which detects a position that adds none.
func (c *checker) fakes() {
	var got, mean, variance float64
	for r := range c.rounds {
		if b, ok := c.firsts[fmt.Sprint("board ", r)]; ok {
			k := float64(c.noise(r) / 300)
			got, mean, variance = got+float64(fakeBoxes(b)), mean+3*k/2, variance+3*k*(k+8)/36
		}
	}
	if c.tally["fake boxes"], c.tally["fake boxes expected"] = int(got), int(mean); math.Abs(got-mean) > 5*math.Sqrt(variance) {
		c.breach("board noise", "%.0f fakes, where %.0f ± %.0f are due", got, mean, math.Sqrt(variance))
	}
}

// counts checks that each hop's size is its input plus a noise total in the range that
// docs/privacy.md gives.
func (c *checker) counts(r int) {
	rt, mean := c.round(r), c.noise(r)
	least := 2*(mean*29/60) + mean/300
	low, high := 0, 0 // of what the next position takes in
	for _, o := range rt.onions {
		if in := o.outcome.Status == replied; o.Who != "junk" {
			low += map[bool]int{true: 1}[in || o.accepted]
			high += map[bool]int{true: 1}[in || o.uploads > 0 && o.outcome.Status != notIncluded]
		}
	}
	for position := 1; position < 3 && rt.shards != nil; position++ {
		low, high = low+least, high+2*mean-least
		total, shards := 0, float64(rt.shards[position])
		for shard, e := range rt.output[position] {
			n, share := e.N/(256-48*position), float64(low)/shards
			if total += n; float64(n) < share-7*math.Sqrt(share) {
				c.breach("noise", "round %d: shard %s of position %d has %d onions, where %.0f are due", r, shard, position, n, share)
			}
			c.tally[fmt.Sprint("output shards measured, round's status ", rt.status)]++
		}
		if len(rt.output[position]) == rt.shards[position] {
			if c.tally[fmt.Sprint("whole outputs measured, round's status ", rt.status)]++; total < low || total > high {
				c.breach("noise", "round %d: position %d sent %d onions, not %d to %d", r, position, total, low, high)
			}
			low, high = total, total
		} else if rt.status == replied {
			c.breach("unseen", "round %d committed, and the tap saw %d shards of position %d", r, len(rt.output[position]), position)
		}
	}
}

// progress checks that a round stalls when it must, and commits when it should.
func (c *checker) progress(r int) {
	rt, deadline, excused, calm := c.round(r), float64(r), false, true
	c.tally[fmt.Sprint("rounds, status ", rt.status)]++
	for _, f := range c.Faults {
		start, end := c.Steps[f.Start].At, max(c.Steps[f.End].At, c.steps[f.End])
		near := start < deadline+5.0/6 && deadline < end+4
		excused, calm = excused || near && f.Severe, calm && (!near || !f.Severe && deadline > end+1.5)
		if f.Stalls == 0 || c.steps[f.Start] > deadline || c.Steps[f.End].At < deadline+5.0/6 {
			continue
		}
		c.tally["rounds with no majority"]++
		if rt.status == replied {
			c.breach("no stall", "round %d committed during %q", r, f.Name)
		}
		for _, e := range rt.output[f.Stalls%3] {
			c.breach("no stall", "%s left during %q", e.Path, f.Name)
		}
	}
	if excused {
		return
	}
	if c.tally["rounds that had to commit"]++; rt.status != replied {
		c.breach("round lost", "round %d has status %d, with one machine of a position out at most", r, rt.status)
	}
	for _, o := range rt.onions {
		if calm && o.Who == "pair" && o.outcome.Status == notIncluded && c.time(o.Event) < deadline-0.1 {
			c.breach("left out", "round %d: onion %s, with no fault near", r, o.Onion)
		}
	}
}

// report checks the record, and fails if a promise broke or the run did not test it.
func report(p *Plan) error {
	events, err := readRecord(*out)
	if err != nil {
		return err
	}
	c := check(p, events)
	for i := range p.Steps {
		if _, ok := c.steps[i]; !ok && i < len(p.Steps)-1 {
			c.breach("untested", "step %d was not done", i)
		}
	}
	tested := strings.Join(slices.Collect(maps.Keys(c.tally)), "\n")
	for _, need := range []string{"messages delivered", "after a restart: output", "no majority", "new editions", "refused, reason 1", "later, status 1", "boards read, status 1"} {
		if !strings.Contains(tested, need) {
			c.breach("untested", "nothing like %q", need)
		}
	}
	for _, f := range p.Faults {
		fmt.Printf("%6.2f to %5.2f  %s\n", p.Steps[f.Start].At, c.steps[f.End], f.Name)
	}
	fmt.Printf("rounds from %d (+ committed, x aborted, . no onion): ", firstRound)
	for r := firstRound; r <= p.Last; r++ {
		fmt.Printf("%c", ".+x"[c.round(r).status])
	}
	fmt.Println()
	for _, name := range slices.Sorted(maps.Keys(c.tally)) {
		fmt.Printf("%9d  %s\n", c.tally[name], name)
	}
	for _, rule := range slices.Sorted(maps.Keys(c.breaches)) {
		list := c.breaches[rule]
		fmt.Printf("BREACH %s, %d times:\n  %s\n", rule, len(list), strings.Join(list[:min(8, len(list))], "\n  "))
	}
	if len(c.breaches) > 0 {
		return errors.New("the record has violations")
	}
	fmt.Println("no violation with seed", p.Seed)
	return nil
}
