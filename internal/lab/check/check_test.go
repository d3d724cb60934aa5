package check

import (
	"iter"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// The clients of a correct run: two pairs, a caller who waits alone, and a crowd.
const (
	alice = iota
	bob
	carol
	dave
	alone
	crowd1
	crowd2
	crowd3
	spare // sends nothing
	cast
)

var run = Run{Clients: cast, First: 1, Last: 2, Deadline: func(round uint64) time.Time { return time.Unix(int64(round)*100, 0) }}

func at(round uint64, seconds float64) int64 {
	return run.Deadline(round).UnixNano() + int64(seconds*1e9)
}

func message(round uint64, from uint32) Digest { return DigestOf(onion.Body{byte(round), byte(from)}) }

type script map[uint64][]Event

func correctRun() script {
	s := script{}
	for round := run.First; round <= run.Last; round++ {
		for c, mailbox := range []byte{1, 1, 2, 2, 3, 4, 4, 4} {
			c, got := uint32(c), empty
			if c < alone {
				got = message(round, c^1)
			}
			s.add(round,
				Event{Kind: Built, Client: c, At: at(round, -10), Mailbox: [16]byte{mailbox}, Body: message(round, c)},
				Event{Kind: Uploaded, Client: c, At: at(round, -9.5)},
				Event{Kind: Accepted, Client: c, At: at(round, -9)},
				Event{Kind: Outcome, Client: c, At: at(round, float64(1+c)), Status: wire.Replied, Body: got})
		}
	}
	return s
}

func (s script) add(round uint64, events ...Event) { s[round] = append(s[round], events...) }

// event finds an event of round 2.
func (s script) event(c uint32, k Kind) *Event {
	return &s[2][slices.IndexFunc(s[2], func(e Event) bool { return e.Client == c && e.Kind == k })]
}

func (s script) drop(c uint32, kinds ...Kind) {
	s[2] = slices.DeleteFunc(s[2], func(e Event) bool { return e.Client == c && slices.Contains(kinds, e.Kind) })
}

func (s script) tell(c uint32, status wire.Status, body Digest) {
	e := s.event(c, Outcome)
	e.Status, e.Body = status, body
}

func (s script) record(round uint64) iter.Seq2[Event, error] {
	return func(yield func(Event, error) bool) {
		for _, e := range s[round] {
			if !yield(e, nil) {
				return
			}
		}
	}
}

func (s script) check(t *testing.T) *Report {
	t.Helper()
	report, err := Check(run, s.record)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestCorrectRun(t *testing.T) {
	report := correctRun().check(t)
	all := Tally{Uploaded: 8, Accepted: 8, Replies: 8, Delivered: 4, Spread: Spread{P50: 4, P90: 8, P99: 8, P999: 8, Max: 8}}
	want := Round{Round: 2, Verdict: Committed, Tally: all, Honest: all, FirstReply: 1, Lag: time.Second / 2, TLS: all.Spread}
	want.OnTime = Inclusion{8, 8}
	want.WithMargin = want.OnTime
	want.Established = want.OnTime
	if report.Violations() != 0 || report.Rounds[1] != want {
		t.Errorf("got %v and %+v, want no violations and %+v", report.Examples, report.Rounds[1], want)
	}
}

func TestEachViolationIsReported(t *testing.T) {
	again := func(s script, gateway uint16, body Digest) {
		s.add(2, Event{Kind: Outcome, Client: alice, Gateway: gateway, At: at(2, 20), Status: wire.Replied, Body: body})
	}
	deliver := func(s script, body Digest) {
		s.add(2, Event{Kind: Delivered, Client: alice, At: at(2, 20), Status: wire.Replied, Body: body})
	}
	claim := Event{Kind: Claimed, Client: alice, Gateway: 1, At: at(2, 19)}
	for _, tc := range []struct {
		name      string
		change    func(script)
		violation ViolationKind
		client    uint32
	}{
		{"a lost message", func(s script) { s.tell(alice, wire.Replied, empty) }, Lost, alice},
		{"a doubled message", func(s script) { deliver(s, message(2, bob)); deliver(s, message(2, bob)) }, Doubled, alice},
		{"a repeat that differs", func(s script) { again(s, 0, empty) }, Split, alice},
		{"two different answers to one claim", func(s script) {
			s.drop(alice, Outcome)
			s.add(2, claim)
			again(s, 1, message(2, bob))
			again(s, 1, empty)
		}, Split, alice},
		{"the application gets something else", func(s script) { deliver(s, empty) }, Split, alice},
		{"the application gets nothing", func(s script) { s.add(2, Event{Kind: Handed, Client: alice, At: at(2, -10)}) }, Undelivered, alice},
		{"an answer on a connection that never asked", func(s script) {
			s.add(2, claim)
			again(s, 2, message(2, bob))
		}, Stray, alice},
		{"another pair's message", func(s script) { s.tell(alice, wire.Replied, message(2, carol)) }, Misrouted, alice},
		{"one's own message", func(s script) { s.tell(alone, wire.Replied, message(2, alone)) }, Misrouted, alone},
		{"a swap inside a crowd", func(s script) { s.tell(crowd1, wire.Replied, message(2, crowd2)) }, Misrouted, crowd1},
		{"the message of an onion that was not included", func(s script) {
			s.drop(bob, Accepted)
			s.tell(bob, wire.NotIncluded, Digest{})
		}, Misrouted, alice},
		{"the last round's message", func(s script) { s.tell(alice, wire.Replied, message(1, bob)) }, WrongRound, alice},
		{"a message that nobody sent", func(s script) { s.tell(alone, wire.Replied, message(9, 9)) }, Invented, alone},
		{"a reply that does not open", func(s script) { s.tell(alice, wire.Replied, Digest{}) }, Unreadable, alice},
		{"an abort among replies", func(s script) { s.tell(alone, wire.Aborted, Digest{}) }, Split, alone},
		{"a claim that gets another reply", func(s script) { s.add(2, claim); again(s, 1, empty) }, Split, alice},
		{"no outcome", func(s script) { s.drop(alice, Outcome) }, NoOutcome, alice},
		{"stalled while others have replies", func(s script) { s.event(alice, Outcome).Kind = Stalled }, NoOutcome, alice},
		{"expired", func(s script) { s.tell(alice, wire.Expired, Digest{}) }, NoOutcome, alice},
		{"accepted but not included", func(s script) { s.tell(alone, wire.NotIncluded, Digest{}) }, LeftOut, alone},
		{"a late upload", func(s script) { s.event(alice, Uploaded).At = at(2, 0.001) }, LateAccepted, alice},
		{"a message of the wrong length is taken", func(s script) { s.event(alone, Built).Marks = Malformed }, BadAccepted, alone},
		{"a message of the wrong length is answered", func(s script) {
			s.drop(alone, Outcome)
			s.event(alone, Built).Marks = Malformed
			*s.event(alone, Accepted) = Event{Kind: Refused, Client: alone, Status: wire.Busy}
		}, BadAccepted, alone},
		{"an upload for another round is taken", func(s script) { s.event(alone, Built).Status = wire.OtherRound }, BadAccepted, alone},
		{"an upload is refused for the wrong reason", func(s script) {
			s.drop(alone, Outcome)
			s.event(alone, Built).Status = wire.OtherRound
			*s.event(alone, Accepted) = Event{Kind: Refused, Client: alone, Status: wire.Elsewhere}
		}, BadAccepted, alone},
		{"a bad onion fails at the wrong layer", func(s script) {
			s.event(alone, Built).Marks, s.event(alone, Built).Body = Junk, Unopened(2)
			s.tell(alone, wire.Replied, Unopened(1))
		}, JunkOpened, alone},
		{"an outcome for nothing", func(s script) { s.add(2, Event{Kind: Outcome, Client: spare, Status: wire.NotIncluded}) }, Stray, spare},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := correctRun()
			tc.change(s)
			report, want := s.check(t), []Violation{{Kind: tc.violation, Round: 2, Client: tc.client}}
			if !slices.Equal(report.Examples, want) || !maps.Equal(report.ByKind, map[ViolationKind]int{tc.violation: 1}) {
				t.Errorf("got %v, want %v", report.Examples, want)
			}
		})
	}
}

func TestWhatIsNoViolation(t *testing.T) {
	everyone := func(change func(script, uint32)) func(script) {
		return func(s script) {
			for c := range uint32(spare) {
				change(s, c)
			}
		}
	}
	for _, tc := range []struct {
		name      string
		change    func(script)
		verdict   Verdict
		delivered int
	}{
		{"an abort for all", everyone(func(s script, c uint32) { s.tell(c, wire.Aborted, Digest{}) }), Aborted, 0},
		{"a stall for all", everyone(func(s script, c uint32) { s.event(c, Outcome).Kind = Stalled }), Undecided, 0},
		{"a late partner is refused", func(s script) {
			s.event(bob, Uploaded).At, s.event(bob, Accepted).Kind = at(2, 1), Refused
			s.tell(bob, wire.NotIncluded, Digest{})
			s.tell(alice, wire.Replied, empty)
		}, Committed, 2},
		{"a copy gets the same reply", func(s script) {
			s.event(alone, Built).Mailbox, s.event(alone, Built).Body = [16]byte{1}, message(2, alice)
			s.tell(alone, wire.Replied, message(2, bob))
		}, Committed, 5},
		{"a bad onion is no third visitor", func(s script) {
			e := s.event(alone, Built)
			e.Marks, e.Mailbox, e.Body = Junk, [16]byte{1}, Unopened(2)
			s.tell(alone, wire.Replied, Unopened(2))
		}, Committed, 4},
		{"a claim repeats the outcome", func(s script) {
			s.add(2, Event{Kind: Claimed, Client: alice, At: at(2, 19)},
				Event{Kind: Outcome, Client: alice, At: at(2, 20), Status: wire.Replied, Body: message(2, bob)})
		}, Committed, 4},
	} {
		t.Run(tc.name, func(t *testing.T) {
			s := correctRun()
			tc.change(s)
			report := s.check(t)
			if r := report.Rounds[1]; report.Violations() != 0 || r.Verdict != tc.verdict || r.Delivered != tc.delivered {
				t.Errorf("got %v and %+v, want %s with %d delivered", report.Examples, r, tc.verdict, tc.delivered)
			}
		})
	}
}

// A sender who never learnt its outcome is reported, and nobody else is for that reason.
func TestAnOnionInDoubtMayHaveBeenInOrOut(t *testing.T) {
	for _, tc := range []struct {
		name      string
		inDoubt   uint32
		aliceGot  Digest
		delivered int
	}{
		{"a partner was in", bob, message(2, bob), 3},
		{"a partner was out", bob, empty, 2},
		{"a third was in", crowd3, message(2, bob), 4},
	} {
		s := correctRun()
		s.drop(tc.inDoubt, Accepted, Outcome)
		s.tell(alice, wire.Replied, tc.aliceGot)
		report, want := s.check(t), []Violation{{Kind: NeverTold, Round: 2, Client: tc.inDoubt}}
		if r := report.Rounds[1]; !slices.Equal(report.Examples, want) || r.Verdict != Committed || r.Delivered != tc.delivered {
			t.Errorf("%s: got %v and %+v, want %v with %d delivered", tc.name, report.Examples, r, want, tc.delivered)
		}
	}
}

func TestAMissingReplyIsInfinitelyLate(t *testing.T) {
	s := correctRun()
	s.drop(alice, Outcome)
	if r := s.check(t).Rounds[1]; r.P50 != 5 || !math.IsInf(r.P999, 1) || !math.IsInf(r.Max, 1) {
		t.Errorf("got %+v", r)
	}
}

func TestHonestOnionsThatMissTheirRoundAreCounted(t *testing.T) {
	s := correctRun()
	for _, c := range []uint32{alice, bob, carol, dave, alone} {
		s.drop(c, Accepted)
		s.tell(c, wire.NotIncluded, Digest{})
	}
	s.event(bob, Uploaded).At = at(2, -0.01)
	s.drop(carol, Uploaded, Outcome)
	s.event(dave, Built).At, s.event(dave, Uploaded).At = at(2, -0.02), at(2, -0.01)
	s.event(alone, Built).Marks = Hostile
	if r := s.check(t).Rounds[1]; r.Honest.Stranded != 1 || r.Honest.Delayed != 2 || r.Hostile.Stranded != 1 || r.Stranded != 2 {
		t.Errorf("got %+v", r)
	}
}

func TestRecordOnDisk(t *testing.T) {
	s, dir := correctRun(), t.TempDir()
	s.tell(alice, wire.Replied, message(1, bob))
	s.add(0, Event{Kind: Outcome, Client: bob})
	writers := []*Writer{NewWriter(dir, "a"), NewWriter(dir, "b")}
	for round, events := range s {
		for _, e := range events {
			writers[e.Client%2].Add(round, e)
		}
	}
	for _, w := range writers {
		if err := w.Close(); err != nil {
			t.Fatal(err)
		}
	}
	got, err := Check(run, Dir(dir))
	if want := s.check(t); err != nil || want.Violations() != 2 || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
	if err := os.Truncate(filepath.Join(dir, "round2.a"), headerSize); err != nil {
		t.Fatal(err)
	}
	if _, err := Check(run, Dir(dir)); err == nil {
		t.Error("a record that is cut short was judged")
	}
}

// A load process has few files to spare, and a run may have any number of rounds.
func TestALongRecordHoldsFewFilesOpen(t *testing.T) {
	open := func() int { files, _ := os.ReadDir("/dev/fd"); return len(files) }
	const rounds = 200
	dir, before := t.TempDir(), open()
	w := NewWriter(dir, "a")
	want := []Event{{Kind: Uploaded}, {Kind: Accepted}}
	for _, e := range want { // so each round is come back to, long after
		for round := range uint64(rounds) {
			w.Add(round, e)
		}
	}
	if held := open() - before; held > rounds/4 {
		t.Errorf("%d files are open after %d rounds", held, rounds)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	for round := range uint64(rounds) {
		var got []Event
		for e, err := range Dir(dir)(round) {
			if got = append(got, e); err != nil {
				t.Fatal(err)
			}
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("round %d holds %+v", round, got)
		}
	}
	second := NewWriter(dir, "a")
	if second.Add(1, want[0]); second.Close() == nil {
		t.Error("a second writer added to the first one's file")
	}
}
