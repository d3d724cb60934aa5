package messenger

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/onion"
)

// allowLargeBoards raises the network's capacity.
func (b fixture) allowLargeBoards() {
	b.Publish(1+netconf.Notice, func(d *netconf.Configuration) { d.Capacity = 100_000 })
}

// sendLargeBoard answers with a board of three sections, and the round's real boxes in the first. While
// withhold is set, it refuses the last section.
func (b fixture) sendLargeBoard(d *gw.Download, withhold bool) {
	time.Sleep(time.Until(b.Net.Deadline(d.Round).Add(gw.Latency)))
	filler := make([]byte, 180_000*onion.BoxSize) // two of these do not fit in a section
	page := min(d.From/len(filler), 2)
	if page == 2 && withhold {
		d.Refuse()
		return
	}
	d.SendPages([][]byte{append(b.Board(d.Round), filler...), filler, filler}, page+1)
}

// A tip's knock, and so many of its pieces that it cannot do without them, are each on a board of
// several sections. The desk must get the whole tip.
func TestATipOnVeryLargeBoardsIsRead(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		b.allowLargeBoards()
		const largeTipBoards = 1 + 2 + 1 // the knock, and more pieces than are spare
		var withBoxes atomic.Int32
		var last atomic.Uint64
		b.ScriptBoards = func(d *gw.Download) bool {
			time.Sleep(time.Until(b.Net.Deadline(d.Round).Add(gw.Latency)))
			if len(b.Board(d.Round)) > 0 && last.Swap(d.Round) != d.Round {
				withBoxes.Add(1)
			}
			if last.Load() != d.Round || withBoxes.Load() > largeTipBoards {
				return false
			}
			b.sendLargeBoard(d, false)
			return true
		}

		const text = "The ferries are not inspected."
		desk := b.create(Options{Desk: "Desk"}).start()
		source := b.create(Options{}).start()
		toDesk := must(source.KnockWithTip("", must(desk.Card()), text))
		b.until("the tip is posted", func() bool { return source.sees(toDesk).Last.State == Posted })
		b.rounds(2)

		if requests := desk.requests(); len(requests) != 1 || len(desk.texts(requests[0], false)) != 1 {
			t.Errorf("the desk has %d requests, and no whole tip", len(requests))
		}
	})
}

// A gateway lets a desk have all but the last section of a board, again and again. The desk must open each
// section once, or the gateway could time that work as often as it liked. The board must stay unread meanwhile.
func TestARetriedBoardHasNoSectionOpenedTwice(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		const round = 2
		b.allowLargeBoards()
		var attempts atomic.Int32
		b.ScriptBoards = func(d *gw.Download) bool {
			if d.Round != round {
				return false
			}
			if d.From == 0 {
				attempts.Add(1)
			}
			b.sendLargeBoard(d, attempts.Load() < 3)
			return true
		}

		desk := b.create(Options{Desk: "Desk"})
		ctx, cancel := context.WithTimeout(b.T.Context(), 6*gw.Period)
		defer cancel()
		var early, whole int
		waiting := must(desk.desk.OpenSpool())
		defer waiting.Close()
		desk.desk.Read(ctx, client.NewBoards(desk.net, b.Dial), waiting, func(f fetched) {
			switch {
			case f.Round == round && f.Reach == nil:
				early++
			case f.Round == round:
				whole++
			case whole == 0 && f.Reach.Through >= round:
				t.Errorf("the boards up to round %d count as read", f.Reach.Through)
			}
		})
		if early != 2 || whole != 1 || attempts.Load() != 3 {
			t.Errorf("in %d attempts, %d early sections were opened, and the last %d times", attempts.Load(), early, whole)
		}
		time.Sleep(3 * gw.Period) // the reader keeps its connection a while
	})
}
