package messenger

import (
	"sync/atomic"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

// A desk comes back, and the first boards fail slowly. Wherever a tip lies among the rest, the desk must get all of it.
func TestATipIsWholeAlthoughEarlierBoardsFail(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, after := range []int{0, 15, 30} { // rounds between the tip and the desk's return
		bubble.Test(t, func(t *testing.T) {
			const lost = 20
			b := fixture{World: gw.New(t, 2), T: t}
			b.ScriptBoards = func(d *gw.Download) bool {
				if d.Round > lost {
					return false
				}
				if d.Gateway == 1 {
					d.Expire()
				}
				return true
			}
			desk := b.create(Options{Desk: "Desk"})
			b.rounds(lost + 2)
			b.postLongTip(desk)
			b.rounds(after)

			desk.start()
			b.rounds(40)
			if !desk.hasWholeTip() {
				t.Errorf("a desk that came back %d rounds after a tip has %d requests, and no whole tip", after, len(desk.requests()))
			}
		})
	}
}

// The board of a tip's knock comes late, and after that the boards with its pieces fail for a while. Even
// a desk that is restarted meanwhile must get the whole tip.
func TestBoardsThatCameEarlyAreSearchedForALateKnock(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, restart := range []bool{false, true} {
		withFixture(t, func(b fixture) {
			var first, last atomic.Uint64 // of the boards that fail
			b.ScriptBoards = func(d *gw.Download) bool {
				if d.Round < first.Load() || d.Round > last.Load() {
					return false
				}
				d.Refuse()
				return true
			}
			desk := b.create(Options{Desk: "Desk"})
			b.postLongTip(desk)
			knocked := uint64(1)
			for len(b.Board(knocked)) == 0 {
				knocked++
			}

			first.Store(knocked)
			last.Store(knocked)
			desk.start()
			b.rounds(10)
			first.Store(knocked + 1)
			last.Store(b.Net.RoundAt(time.Now()) - 5)
			b.rounds(10)
			if restart {
				desk.Close()
				desk.reopen().start()
			}
			last.Store(0)

			if b.rounds(10); !desk.hasWholeTip() {
				b.Errorf("restart %v: the desk has %d requests, and no whole tip", restart, len(desk.requests()))
			}
		})
	}
}

func (b fixture) postLongTip(desk *user) {
	source := b.create(Options{}).start()
	toDesk := must(source.KnockWithTip("", must(desk.Card()), tipOf(1000)))
	b.until("the tip is posted", func() bool { return source.sees(toDesk).Last.State == Posted })
	source.Close()
}

func (u *user) hasWholeTip() bool {
	requests := u.requests()
	return len(requests) == 1 && len(u.texts(requests[0], false)) == 1
}

// The disk takes no write from before a tip's knock until after its last piece.
func TestATipIsWholeAlthoughTheDiskWasFarBehind(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, hung := range []bool{false, true} {
		withFixtureOver(t, false, func(b fixture) {
			desk := b.create(Options{Desk: "Desk"})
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
			if !desk.reopen().hasWholeTip() || desk.warned("boards") {
				b.Errorf("hung %v: %d requests; whole tip: %v; %q", hung, len(desk.requests()), desk.hasWholeTip(), desk.Status().Warnings)
			}
		})
	}
}
