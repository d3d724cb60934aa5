package messenger

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/knownbug"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// A desk comes back in a flood, and searches for the oldest board that is kept, so it reads later boards
// first. It has room to hold two boxes of those. Wherever a tip lies among the boards, the desk must get all of it.
func TestATipIsWholeAlthoughLaterBoardsCouldNotBeHeld(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, after := range []int{0, 15, 30} { // rounds between the tip and the desk's return
		bubble.Test(t, func(t *testing.T) {
			const evicted = 20
			b := fixture{World: gw.New(t, 2), T: t}
			b.Script = func(c *gw.Conn, f wire.Frame) bool {
				fetch, isFetch := f.(wire.Fetch)
				if !isFetch || fetch.Round > evicted {
					return false
				}
				if c.Gateway == 1 {
					c.Send(wire.Leaf{Round: fetch.Round, Status: wire.Expired})
				}
				return true
			}
			desk := b.create(Options{Desk: "Desk"})
			desk.desk.maxHeld = 2
			b.rounds(evicted + 2)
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

// The board of a tip's knock comes late, and after that the boards with its pieces fail for a while. They
// must count as unread, so that even a desk that is restarted meanwhile gets the whole tip.
func TestABoardThatMustBeReadAgainCountsAsUnread(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, restart := range []bool{false, true} {
		withFixture(t, func(b fixture) {
			var first, last atomic.Uint64 // of the boards that fail
			b.Script = func(c *gw.Conn, f wire.Frame) bool {
				fetch, isFetch := f.(wire.Fetch)
				if !isFetch || fetch.Round < first.Load() || fetch.Round > last.Load() {
					return false
				}
				c.Send(wire.Waiting{Round: fetch.Round, State: wire.CutOff})
				return true
			}
			desk := b.create(Options{Desk: "Desk"})
			desk.desk.maxHeld = 2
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

// A flood has evicted the first boards of the queue, and evicts two more during each failure. New boards keep coming.
func TestRereadsGetAheadOfTheEvictions(t *testing.T) {
	const boards = 1000
	r := newRereads(0)
	for round := range uint64(boards) {
		r.hold(2+round, 1)
	}
	r.opened(1)

	for evicted := uint64(20); r.queue[0] <= evicted; evicted += 2 {
		if evicted > 100 {
			t.Fatalf("the boards up to round %d were each evicted before their turn", evicted)
		}
		r.failed()
		r.opened(boards + evicted)
	}
}

// The reader never waits for the search. It brings one more board while 4,000,000 boxes wait to be searched.
func TestBugABoardThatComesWhileTheDeskIsFarBehindIsSearchedForPieces(t *testing.T) {
	if knownbug.Fails(t, "counts as read, and will not be searched") {
		return
	}
	found := batchBuffer{limit: maxBoxes}
	found.searchable = maxBoxes
	found.add(fetched{round: 11, contents: make([]client.BoxContent, 1), unheld: true, through: 11}, nil)
	if b := found.take(); b.through >= 11 && len(b.boards) == 0 {
		t.Error("the board counts as read, and will not be searched")
	}
}
