package messenger

// The search for the pieces of tips never waits for the disk. It hands on only the pieces that it has
// found, so a disk that is slow, full or hung does not make boards pile up.

import (
	"context"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// maxEntries is the most that a desk's log can hold: a knock and 60 pieces for each source.
const maxEntries = (MaxRequests + MaxOverflow) * (1 + 60)

// findings are what the search has found on some boards.
type findings struct {
	summary
	pieces     map[convo.TipKey][]convo.TipPiece
	pieceCount int
}

// addPiece adds a piece, unless its tip has one with that index.
func (f *findings) addPiece(tip convo.TipKey, piece convo.TipPiece) {
	if slices.ContainsFunc(f.pieces[tip], func(p convo.TipPiece) bool { return p.Index() == piece.Index() }) {
		return
	}
	if f.pieceCount == maxEntries {
		f.unsearched = true
		return
	}

	if f.pieces == nil {
		f.pieces = map[convo.TipKey][]convo.TipPiece{}
	}
	f.pieces[tip] = append(f.pieces[tip], piece)
	f.pieceCount++
}

// A searcher is the state of searchLoop.
type searcher struct {
	*desk
	pace  func() // waits until work on secrets may start
	found findings

	watched []convo.TipKey // the arriving tips in the log, and in the findings that saveLoop has taken
	fresh   []convo.TipKey // the tips in found
	// held are the boards that were read ahead of an earlier one, which may have the knock of
	// a tip whose pieces they hold.
	held []convo.TipBoard
}

// searchLoop searches a batch in each slot, and passes on its findings so far if saveLoop is idle.
func (s *searcher) searchLoop(r *run, opened *batchBuffer, toSave chan<- findings) {
	defer close(toSave)
	for r.slots.Next(r.ctx) {
		if b := opened.take(); b.count > 0 {
			s.search(b)
		}
		select {
		case toSave <- s.found:
			s.handedOver()
		default:
		}
	}
}

// handedOver starts new findings. By then saveLoop has saved all but the last, so its list lacks only their tips.
func (s *searcher) handedOver() {
	if saved := s.arriving.Swap(nil); saved != nil {
		clear(s.watched)
		s.watched = *saved
	}
	s.watched = append(s.watched, s.fresh...)
	clear(s.fresh)
	s.fresh = nil
	s.found = findings{}
}

// search adds a batch's notes and pieces to the findings.
func (s *searcher) search(b batch) {
	keys := s.keys.Load()
	var knocked []convo.TipKey // the tips in this batch's notes
	for _, found := range b.notes {
		s.pace()
		added := s.found.addNote(found)
		_, key, isTip := keys.SplitNote(found.note)
		if isTip {
			knocked = append(knocked, key)
		}
		if isTip && added {
			s.fresh = append(s.fresh, key)
		}
	}
	defer clear(knocked)

	for _, board := range b.boards {
		s.find(s.watched, board)
		s.find(s.fresh, board)
	}
	for _, board := range s.held {
		if b.earliest != 0 && board.Round() > b.earliest {
			s.find(knocked, board) // it has been searched for the other tips
			s.found.boxes += board.Len()
		}
	}
	s.hold(b)

	s.found.count += b.count
	s.found.boxes += b.boxes
	s.found.through = b.through
	s.found.unsure = b.unsure
	s.found.missed = s.found.missed || b.missed
	s.found.full = s.found.full || b.full
	s.found.unsearched = s.found.unsearched || b.unsearched
}

func (s *searcher) find(tips []convo.TipKey, board convo.TipBoard) {
	for some := range slices.Chunk(tips, 1000) {
		s.pace()
		for i := range some {
			if piece, found := board.Find(&some[i]); found {
				s.found.addPiece(some[i], piece)
			}
		}
	}
}

// hold keeps the boards that come after one that is still unread, if the reader has found room for them.
func (s *searcher) hold(b batch) {
	boxes := 0
	s.held = slices.DeleteFunc(append(s.held, b.boards...), func(board convo.TipBoard) bool {
		if board.Round() <= b.through || b.unheld[board.Round()] {
			return true
		}
		boxes += board.Len()
		return boxes > s.maxHeld
	})
}

// arrivingKeys lists the keys of the tips that are being waited for.
func (l *knockLog) arrivingKeys() []convo.TipKey {
	tips := l.arriving()
	defer clear(tips)
	keys := make([]convo.TipKey, len(tips))
	for i := range tips {
		keys[i] = tips[i].key
	}
	return keys
}

// A throttle keeps the reader from bringing boards faster than they can be searched. How long the search
// really takes depends on the desk's tips, so the throttle knows only the boards' sizes, and assumes a full log.
type throttle struct {
	period  time.Duration
	waiting []assumedSearch
	boxes   int       // in waiting
	last    time.Time // when the last board was handed on
}

type assumedSearch struct {
	boxes int
	ends  time.Time
}

// allowance is the time that is allowed for searching a board: at a period of 30 s, one second
// to look for every tip, and seven more if each can have a piece there.
func (t *throttle) allowance(boxes int) time.Duration {
	const tips = MaxRequests + MaxOverflow
	return t.period / 30 * time.Duration(tips+7*min(boxes, tips)) / tips
}

// admit waits until there should be room for a board. It lets one through in each longest allowance, so that the
// reader stays ahead of a flood's evictions. For the same reason it never waits while an earlier board is unread.
func (t *throttle) admit(ctx context.Context, f fetched) {
	boxes := len(f.contents)
	if boxes == 0 {
		return
	}

	latest := t.last.Add(t.allowance(maxBoxes))
	for len(t.waiting) > 0 {
		first := t.waiting[0]
		if t.boxes+boxes > maxBoxes && f.round <= f.through {
			sleep(ctx, min(time.Until(first.ends), time.Until(latest)))
		}
		if time.Now().Before(first.ends) {
			break
		}
		t.boxes -= first.boxes
		t.waiting = t.waiting[1:]
	}

	t.last = time.Now()
	begins := t.last
	if len(t.waiting) > 0 {
		begins = t.waiting[len(t.waiting)-1].ends
	}
	if t.boxes <= maxBoxes { // which bounds the list
		t.waiting = append(t.waiting, assumedSearch{boxes, begins.Add(t.allowance(boxes))})
		t.boxes += boxes
	}
}
