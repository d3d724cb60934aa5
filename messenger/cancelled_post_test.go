package messenger

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

func TestACancelledPostMayHaveArrivedOnlyNearItsEnd(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, addition := range []bool{true, false} {
		for _, early := range []bool{true, false} {
			t.Run(fmt.Sprintf("addition %t, early %t", addition, early), func(t *testing.T) {
				withTable(t, "", func(b *tableFixture) {
					if !addition {
						b.listAndAccept()
						b.comeBack()
					}
					number := must(b.source.Send(b.toDesk, incompressible()))
					check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
					b.until("it is time to cancel", func() bool {
						p := b.source.sees(b.toDesk).Offline.Posting
						return (early && p.Pieces >= 3) || p.Pieces >= p.Total-2
					})

					check(b.source.Cancel(b.toDesk, number))
					if m := b.source.Messages(b.toDesk)[0]; m.MayHaveArrived == early {
						b.Error(m.Label)
					}
				})
			})
		}
	}
}

// A desk cannot tell a cancelled tip from a source that has gone offline, and must not promise the rest.
func TestADeskSaysThatAnUnfinishedTipMayBeCancelled(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		id := must(source.KnockWithTip("", must(desk.Card()), "a tip"))
		b.rounds(6)
		check(source.Cancel(id, 1))
		b.rounds(6)
		if request := desk.requests()[0]; desk.told(request, "on its way") || !desk.told(request, "cancelled") {
			b.Error(desk.sees(request).Problem)
		}
	})
}

func TestADeskErasesThePiecesOfACancelledPost(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		number := must(b.source.Send(b.toDesk, incompressible()))
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		b.rounds(4)
		check(b.source.Cancel(b.toDesk, number))
		if b.rounds(2 * issueRounds); len(b.desk.desk.Knocks.Posts()) > 0 {
			b.Error("the desk still has its pieces")
		}
	})
}

func incompressible() (text string) {
	for range 30 {
		text += rand.Text()
	}
	return text
}

func TestADeskStopsAwaitingACancelledTip(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
		id := must(source.KnockWithTip("", must(desk.Card()), "a tip"))
		b.rounds(6)
		check(source.Cancel(id, 1))
		if b.rounds(80); desk.tipState(desk.requests()[0]) == TipArriving {
			b.Error("the tip is still on its way")
		}
	})
}

// A source that cancels and closes its messenger must not show the desk when it is next online.
func TestACancellationIsAnnouncedByOneCountedBoxAndOnlyAtOnce(t *testing.T) {
	for closes, want := range map[bool]int{false: 1, true: 0} {
		withFixtureOver(t, false, func(b fixture) {
			desk, source := b.create(Options{Desk: "Desk"}).start(), b.create(Options{}).start()
			id := must(source.KnockWithTip("", must(desk.Card()), "a tip"))
			b.rounds(6)
			if closes {
				source.reopen()
			}
			check(source.Cancel(id, 1))
			before := b.knocksSent()
			if closes {
				source.reopen().start()
			}

			b.rounds(10)
			if sent, counted := b.knocksSent(), source.Status().KnocksUsed; sent-before != want || counted < sent {
				b.Errorf("%d boxes followed, and not %d; %d of %d are counted", sent-before, want, counted, sent)
			}
		})
	}
}
