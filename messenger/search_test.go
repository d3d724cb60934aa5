package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

const unsearchedWarning = "more boards than it could search"

// The disk takes no write from before a tip's knock until after its last piece. Only two boxes may wait to be searched.
func TestATipIsWholeAlthoughTheDiskWasFarBehind(t *testing.T) {
	for _, hung := range []bool{false, true}[:effort.Pick(1, 2)] {
		withFixtureOver(t, false, func(b fixture) {
			desk := b.create(Options{Desk: "Desk"})
			desk.desk.maxWaiting = 2
			desk.start()
			b.rounds(2)

			back := make(chan struct{})
			desk.disk.set(func(int64) error {
				if !hung {
					return errDisk
				}
				<-back
				return nil
			})
			b.rounds(2)
			b.postLongTip(desk)
			b.rounds(2)
			desk.disk.set(nil)
			close(back)

			b.rounds(2)
			if !desk.reopen().hasWholeTip() || desk.warned(unsearchedWarning) {
				b.Errorf("hung %v: %d requests; whole tip: %v; %q", hung, len(desk.requests()), desk.hasWholeTip(), desk.Status().Warnings)
			}
		})
	}
}

// A backlog comes faster than it is searched, and only two boxes may wait.
func TestADeskSaysThatItCouldNotSearchABoard(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		desk.desk.maxWaiting = 2
		b.knock(desk, randomNotes(3)...)
		b.rounds(2)

		desk.start()
		b.rounds(2)
		if !desk.reopen().warned(unsearchedWarning) || len(desk.requests()) != 3 {
			b.Errorf("%d requests, and the warnings %q", len(desk.requests()), desk.Status().Warnings)
		}
	})
}

// Boards come in order, and take no time to fetch. Each search takes all the time that is allowed for it.
func TestTheReaderDoesNotOutrunTheSearch(t *testing.T) {
	contents := make([]client.BoxContent, 200_000)
	for _, boxes := range []int{1500, len(contents)} {
		bubble.Test(t, func(t *testing.T) {
			limit := throttle{period: gw.Period}
			start := time.Now()
			for round := uint64(1); round <= 2880; round++ {
				limit.admit(t.Context(), fetched{round: round, through: round, contents: contents[:boxes]})
				searched := int(time.Since(start) / limit.allowance(boxes))
				if waiting := (int(round) - searched) * boxes; waiting > maxBoxes {
					t.Fatalf("after %d boards, %d boxes wait to be searched", round, waiting)
				}
			}
		})
	}
}

func TestTheReaderIsNotPacedInAShortBacklogNorBeforeAnUnreadBoard(t *testing.T) {
	contents := make([]client.BoxContent, 200_000)
	bubble.Test(t, func(t *testing.T) {
		calm, ahead := throttle{period: gw.Period}, throttle{period: gw.Period}
		start := time.Now()
		for round := uint64(1); round <= 2400; round++ {
			calm.admit(t.Context(), fetched{round: round, through: round, contents: contents[:1500]})
			ahead.admit(t.Context(), fetched{round: round, contents: contents})
		}
		if waited := time.Since(start); waited > 0 {
			t.Errorf("the reader waited for %v", waited)
		}
	})
}
