package check

import (
	"cmp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// The violations that show on boards.
const (
	NoBoard      ViolationKind = "no board"         // a reader never got the board of a committed round
	BoardsDiffer ViolationKind = "boards differ"    // two readers got different boards of one round
	AbortedBoard ViolationKind = "aborted board"    // an aborted round has a board
	KnockLost    ViolationKind = "knock lost"       // a knock of a committed round is not on its board
	KnockDoubled ViolationKind = "knock doubled"    // a box is on one board twice
	WrongBoard   ViolationKind = "wrong board"      // a board holds what was not a knock of that round, or a box of another board
	BareBoard    ViolationKind = "bare board"       // no fake knocks at all
	BoardTooLong ViolationKind = "too many unknown" // more boxes that nobody sent than the noise allows
)

// A Board is what the readers saw of one round's board.
type Board struct {
	Reads  int     // whole ones
	Knocks int     // clients' knocks that were found on it
	Fakes  int     // boxes that no client sent
	Last   float64 // seconds from the deadline until the last reader had it
}

// A reading is the board events of the current round.
type reading struct {
	asked int
	reads []Event
	boxes []Digest // as the first reader got them
}

// add reports whether the event was a reader's.
func (b *reading) add(e Event) bool {
	switch e.Kind {
	case BoardAsked:
		b.asked++
	case BoardRead:
		b.reads = append(b.reads, e)
	case Posted:
		b.boxes = append(b.boxes, e.Body)
	default:
		return false
	}
	return true
}

// checkBoard compares a round's board with its clients' knocks.
func (c *checker) checkBoard(r *Round, deadline int64) {
	b := &c.reading
	for _, e := range b.reads {
		if r.Board.Reads++; e.Body != b.reads[0].Body {
			c.add(BoardsDiffer, r.Round, 0)
		}
		r.Board.Last = max(r.Board.Last, since(deadline, e.At, true))
	}
	if r.Verdict == Committed && len(b.reads) < b.asked {
		c.add(NoBoard, r.Round, 0)
	}
	if r.Verdict == Aborted && len(b.boxes) > 0 {
		c.add(AbortedBoard, r.Round, 0)
	}
	if !slices.ContainsFunc(b.reads, func(e Event) bool { return e.Gateway == 0 }) {
		return
	}
	sent := make(map[Digest]bool, len(b.boxes)) // for each box, whether a client owns it
	for _, box := range b.boxes {
		if _, again := sent[box]; again {
			c.add(KnockDoubled, r.Round, 0)
		}
		sent[box] = false
	}
	for i := range c.clients {
		s := &c.clients[i]
		if s.marks&(Knock|Junk) != Knock || s.presence() == absent {
			continue
		}
		if _, posted := sent[s.body]; posted {
			sent[s.body] = true
			r.Board.Knocks++
		} else if r.Verdict == Committed && s.presence() == present {
			c.add(KnockLost, r.Round, s.id)
		}
	}
	for box, owned := range sent {
		if owned {
			continue
		}
		if r.Board.Fakes++; c.fakes[box] != 0 {
			c.add(WrongBoard, r.Round, 0)
		}
		c.fakes[box] = cmp.Or(c.fakes[box], r.Round)
	}
	if r.Board.Fakes > c.maxFakes {
		c.add(BoardTooLong, r.Round, 0)
	}
	// With this much noise, all three positions draw none less than once in a billion rounds.
	if r.Verdict == Committed && r.Board.Fakes == 0 && c.maxFakes >= 90 {
		c.add(BareBoard, r.Round, 0)
	}
}

// traceFakes reads the record again, to see that no box which passed for a fake
// is a client's: a knock of another round, one that was refused, or a message.
func (c *checker) traceFakes(run Run, record Record) error {
	if len(c.fakes) == 0 {
		return nil
	}

	owned := make([][]Event, run.Last-run.First+1) // by round
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for k := range owned {
		group.Go(func() error {
			for e, err := range record(run.First + uint64(k)) {
				if err != nil {
					return err
				}
				if e.Kind == Built && c.fakes[e.Body] != 0 {
					owned[k] = append(owned[k], e)
				}
			}
			return nil
		})
	}
	err := group.Wait()

	for _, e := range slices.Concat(owned...) {
		c.add(WrongBoard, c.fakes[e.Body], e.Client)
	}
	return err
}
