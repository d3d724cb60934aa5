package messenger

import (
	"crypto/rand"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A part of the log takes its whole room for as long as it has one entry. So a stranger with 1,024
// clients puts a piece of a late tip into every part, for two days. The desk declines the earlier
// tips, as its warning tells it to, and the stranger replaces them. It never has 101,000 requests.
//
// The knocks and pieces go straight to the log, in the order that such boards would give them.
// The test takes 2 GB of disk and 2 GB of memory, and so needs the tag full.
func TestBugAFloodWithinTheLimitCannotFillTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	if knownbug.Fails(t, "the store has reached") {
		return
	}
	withFixtureOver(t, false, func(b fixture) {
		const early, late, pieces, clients = 96_000, 200, 60, 1024
		desk := b.create(Options{Desk: "Desk", Lines: 2})
		friend := must(desk.Invite("Friend"))
		s := saver{desk: desk.desk, pace: func() {}}

		// knock adds tips, and returns a function that adds their next piece, while there is one.
		knock := func(n int) (next func() bool) {
			notes := make([]foundNote, n)
			for i := range notes {
				rand.Read(notes[i].note[:])
				notes[i].note[len(notes[i].note)-1] |= 0x80
				notes[i].round = 1
			}
			before := len(s.knocks.arriving())
			s.addKnocks(notes)
			tips, sent := s.knocks.arriving()[before:], 0
			return func() bool {
				if sent == len(tips)*pieces {
					return false
				}
				// Each board has pieces of different tips, and each tip is finished before long.
				group := tips[sent/(clients*pieces)*clients:]
				group = group[:min(len(group), clients)]
				at := sent % (clients * pieces)
				s.knocks.addPiece(group[at%len(group)].id, convo.TipPiece{byte(at / len(group)), pieces})
				sent++
				return true
			}
		}

		earlyPiece, latePiece := knock(early), knock(late)
		for len(s.knocks.parts[s.knocks.last]) != entriesPerPart-1 {
			earlyPiece()
		}
		for more := true; more; { // one board
			latePiece()
			latePiece()
			for range clients - 2 {
				more = earlyPiece()
			}
		}
		check(s.knocks.saveAll())

		const declined = early - MaxRequests
		for range declined / MaxRequests {
			desk.desk.showRequests(func() {})
			check(desk.DeclineAll())
		}
		desk.desk.showRequests(func() {})

		var full error
		for i, next := 1, knock(declined); full == nil && next(); i++ {
			if i%(100*clients) == 0 {
				full = s.knocks.saveAll()
			}
		}
		if full != nil {
			b.Errorf("with %d requests, the desk saves no more knocks: %v", len(s.knocks.sources), full)
		}

		for i := range 3 {
			if _, err := desk.Send(friend, strings.Repeat("a", MaxMessage)); err != nil {
				b.Errorf("message %d to another contact: %v", i+1, err)
				break
			}
		}
		for i := range 3 {
			if err := desk.DeclineAll(); err != nil {
				b.Errorf("declining every request, try %d: %v", i+1, err)
			}
			desk.desk.showRequests(func() {})
		}
		if _, err := desk.Send(friend, strings.Repeat("a", MaxMessage)); err != nil {
			b.Errorf("a message after that: %v", err)
		}
	})
}
