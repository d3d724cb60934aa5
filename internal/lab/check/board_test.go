package check

import (
	"maps"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// knocking is a correct run in which two of the crowd knock, and two readers find
// those knocks and a fake on each board.
func knocking() script {
	s := correctRun()
	for round := run.First; round <= run.Last; round++ {
		for i, e := range s[round] {
			if e.Kind == Built && (e.Client == crowd1 || e.Client == crowd2) {
				s[round][i].Marks, s[round][i].Mailbox = Knock, [16]byte{9}
				s.add(round, Event{Kind: Posted, Body: e.Body})
			}
		}
		s.add(round, Event{Kind: Posted, Body: message(round, 100)})
		for reader := range uint16(2) {
			s.add(round, Event{Kind: BoardAsked, Gateway: reader}, Event{Kind: BoardRead, Gateway: reader, At: at(round, 3), Body: Digest{7}})
		}
	}
	return s
}

func TestBoards(t *testing.T) {
	post := func(body Digest) func(script) {
		return func(s script) { s.add(2, Event{Kind: Posted, Body: body}) }
	}
	abort := func(s script) {
		for c := range uint32(spare) {
			s.tell(c, wire.Aborted, Digest{})
		}
	}
	unpost := func(s script) {
		s[2] = slices.DeleteFunc(s[2], func(e Event) bool { return e.Kind == Posted && e.Body == message(2, crowd1) })
	}
	for name, c := range map[string]struct {
		change func(script)
		want   ViolationKind
	}{
		"all is well":           {func(script) {}, ""},
		"a knock is copied":     {func(s script) { unpost(s); s.event(crowd1, Built).Body = message(2, crowd2) }, ""},
		"an abort has no board": {func(s script) { abort(s); s.drop(0, Posted) }, ""},
		"an abort has a board":  {abort, AbortedBoard},
		"a knock is missing":    {unpost, KnockLost},
		"a knock comes twice":   {post(message(2, crowd1)), KnockDoubled},
		"an old knock is back":  {post(message(1, crowd1)), WrongBoard},
		"an old fake is back":   {post(message(1, 100)), WrongBoard},
		"a message is posted":   {post(message(2, alice)), WrongBoard},
		"a knock comes early":   {func(s script) { s.add(1, Event{Kind: Posted, Body: message(2, crowd1)}) }, WrongBoard},
		"an absent knock is in": {func(s script) { s.drop(crowd1, Accepted); s.tell(crowd1, wire.NotIncluded, Digest{}) }, WrongBoard},
		"boxes are made up":     {func(s script) { post(Digest{1})(s); post(Digest{2})(s) }, BoardTooLong},
		"no reader gets it":     {func(s script) { s.drop(0, BoardRead, Posted) }, NoBoard},
		"readers disagree":      {func(s script) { s.event(0, BoardRead).Body = Digest{8} }, BoardsDiffer},
		"two knocks are paired": {func(s script) { s.tell(crowd1, wire.Replied, message(2, crowd2)) }, Misrouted},
	} {
		s, run, want := knocking(), run, map[ViolationKind]int{}
		if c.change(s); c.want != "" {
			want[c.want] = 1
		}
		run.MaxFakes = 2
		report, err := Check(run, s.record)
		if err != nil {
			t.Fatal(err)
		}
		if !maps.Equal(report.ByKind, want) {
			t.Errorf("%s: got %v, want %v", name, report.ByKind, want)
		}
		if got := report.Rounds[1].Board; name == "all is well" && got != (Board{Reads: 2, Knocks: 2, Fakes: 1, Last: 3}) {
			t.Errorf("got %+v", got)
		}
	}
}

func TestABoardWithoutNoise(t *testing.T) {
	s, run := knocking(), run
	s[2] = slices.DeleteFunc(s[2], func(e Event) bool { return e.Kind == Posted && e.Body == message(2, 100) })
	run.MaxFakes = 3000
	if report, err := Check(run, s.record); err != nil || !maps.Equal(report.ByKind, map[ViolationKind]int{BareBoard: 1}) {
		t.Errorf("got %+v, %v", report, err)
	}
}
