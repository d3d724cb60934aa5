package messenger

import (
	"math"
	"reflect"
	"strings"
	"testing"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/desk/knocklog"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

// A part of the log takes its whole room for as long as it has one entry. So a stranger with 1,024
// clients puts a piece of a late tip into every part, for two days. The desk declines the earlier
// tips, as its warning tells it to, and the stranger replaces them. It never has 101,000 requests,
// so the store must not fill up.
//
// The knocks and pieces go straight to the log, in the order that such boards would give them.
// The test takes 2 GB of disk and 2 GB of memory, and so needs the tag full.
func TestAFloodWithinTheLimitCannotFillTheStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	if effort.Racing {
		t.Skip("with the race detector it takes over eight minutes")
	}
	withFixtureOver(t, false, func(b fixture) {
		const early, late, pieces, clients = 96_000, 200, 60, 1024
		desk := b.create(Options{Desk: "Desk", Lines: 2})
		friend := must(desk.Invite("Friend"))
		s := desk.desk

		// knock adds tips, and returns a function that adds their next piece, while there is one.
		knock := func(n int) (next func() bool) {
			tips, sent := addTipKnocks(desk, n), 0
			return func() bool {
				if sent == len(tips)*pieces {
					return false
				}
				// Each board has pieces of different tips, and each tip is finished before long.
				group := tips[sent/(clients*pieces)*clients:]
				group = group[:min(len(group), clients)]
				at := sent % (clients * pieces)
				s.Knocks.AddPiece(group[at%len(group)].ID, convo.TipPiece{byte(at / len(group)), pieces})
				sent++
				return true
			}
		}

		earlyPiece, latePiece := knock(early), knock(late)
		for s.Knocks.RoomInPart() != 1 {
			earlyPiece()
		}
		for more := true; more; { // one board
			latePiece()
			latePiece()
			for range clients - 2 {
				more = earlyPiece()
			}
		}
		check(s.Knocks.SaveAll())

		const declined = early - MaxRequests
		for range declined / MaxRequests {
			desk.desk.ShowRequests(func() {})
			check(desk.DeclineAll())
		}
		desk.desk.ShowRequests(func() {})

		var full error
		for i, next := 1, knock(declined); full == nil && next(); i++ {
			if i%(100*clients) == 0 {
				full = s.Knocks.SaveAll()
			}
		}
		if full != nil {
			b.Errorf("with %d requests, the desk saves no more knocks: %v", s.Knocks.Count(), full)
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
			desk.desk.ShowRequests(func() {})
		}
		if _, err := desk.Send(friend, strings.Repeat("a", MaxMessage)); err != nil {
			b.Errorf("a message after that: %v", err)
		}
	})
}

func addTipKnocks(desk *user, n int) (added []knocklog.Knock) {
	for _, note := range randomNotes(n) {
		note[len(note)-1] |= 0x80
		k, _ := desk.desk.AddKnock(client.OpenedKnock{Note: note}, 1)
		added = append(added, k)
	}
	return added
}

// addTips puts tips straight into a desk's log. Their pieces take turns, so that every part has
// pieces of every tip.
func addTips(desk *user, tips, pieces int) {
	s := desk.desk
	added := addTipKnocks(desk, tips)
	for piece := range pieces {
		for _, tip := range added {
			s.Knocks.AddPiece(tip.ID, convo.TipPiece{byte(piece), byte(pieces)})
		}
	}
}

// The worst fragmentation leaves every part just over half full, so that no two neighbours fit in
// one. Whatever is left of each, the log must be packed, and a failed write must lose nothing.
func TestADesksLogStaysPacked(t *testing.T) {
	effort.SkipUnlessFull(t)
	const tips, pieces = 128, 60
	for _, declined := range []int{15, 17, 63, 100, 127} {
		for _, writes := range []int{10, 20, 40, 70, 130, 200, 330, math.MaxInt} {
			withFixtureOver(t, false, func(b fixture) {
				desk := b.create(Options{Desk: "Desk"})
				addTips(desk, tips, pieces)
				check(desk.desk.Knocks.SaveAll())
				desk.desk.ShowRequests(func() {})
				all := desk.desk.Knocks.Arriving()
				for i := range all {
					all[i], _ = desk.desk.Knocks.Get(all[i].ID)
				}

				var ids []ID
				for _, tip := range all[:declined] {
					ids = append(ids, ID(tip.ID))
				}
				left := writes
				desk.disk.set(func(int64) error {
					left--
					if left < 0 {
						return errDisk
					}
					return nil
				})
				desk.remove(ids...)
				desk.reopen()

				kept := desk.desk.Knocks.Arriving()
				for i := range kept {
					kept[i], _ = desk.desk.Knocks.Get(kept[i].ID)
				}
				if !reflect.DeepEqual(kept, all[declined:]) {
					b.Errorf("%d declined, and a fault after %d writes: the %d tips that are left are not the rest", declined, writes, len(kept))
				}

				parts := 0
				for name := range desk.records() {
					if strings.HasPrefix(name, knocklog.Prefix) {
						parts++
					}
				}
				if needed := len(kept) * (1 + pieces) / knocklog.EntriesPerPart; parts > needed*8/7+2 {
					b.Errorf("%d declined, and a fault after %d writes: the log has %d parts, and needs %d", declined, writes, parts, needed)
				}
			})
		}
	}
}

// The disk is full, and a board has more knocks than fit. Each DeclineAll must work, and must bring
// the next requests, until there is room for that board.
func TestDecliningFreesAFullStore(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		const old, fresh = 4 * MaxRequests, 3 * MaxRequests
		desk := b.create(Options{Desk: "Desk"})
		addTips(desk, old, 0)
		check(desk.desk.Knocks.SaveAll())
		desk.start()
		b.rounds(1)

		desk.fill()
		addTips(desk, fresh, 0)

		for i := range (old + fresh) / MaxRequests {
			if b.rounds(1); len(desk.requests()) != MaxRequests {
				b.Fatalf("after declining %d times, there are %d requests", i, len(desk.requests()))
			}
			if err := desk.DeclineAll(); err != nil {
				b.Fatalf("declining, time %d: %v", i+1, err)
			}
		}
	})
}
