package messenger

import (
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// putBack replaces a stopped desk's folder by hand.
func (b *tableFixture) putBack(dir string, roundsOff int) {
	check(b.desk.Close())
	b.rounds(roundsOff)
	b.desk = b.open(b.copyStore(dir)).start()
}

// The desk starts in every round of an issue in turn, and so also just when its next block is due.
func TestAListedDeskThatIsPutBackPublishesNoCancelledAnswer(t *testing.T) {
	for off := range effort.Pick(1, issueRounds) {
		withTable(t, "", func(b *tableFixture) {
			b.listAndAccept()
			b.comeBack()
			check(b.source.Close())
			number := must(b.desk.Send(b.toSource, "cancelled"))
			old := b.copyStore(b.desk.dir)
			check(b.desk.Cancel(b.toSource, number))
			b.rounds(2*issueRounds + 4)

			b.putBack(old, off)
			b.source.reopen().start()
			for range 3 {
				b.comeBack()
			}
			b.wantTexts(b.source, b.toDesk)
			b.wantStates(b.desk, b.toSource, Held)
			if !b.desk.sees(b.toSource).Restored {
				b.Error("the desk is not told")
			}

			check(b.desk.Confirm(b.toSource, 0))
			b.desk.reopen().start()
			b.comeBack()
			b.comeBack()
			b.wantTexts(b.source, b.toDesk, "cancelled")
		})
	}
}

func TestAListedDeskThatWasOnlyOffHoldsNothing(t *testing.T) {
	for off := 0; off < effort.Pick(1, issueRounds); off += 3 {
		withTable(t, "", func(b *tableFixture) {
			b.listAndAccept()
			b.comeBack()
			must(b.desk.Send(b.toSource, "an answer"))
			check(b.desk.Close())

			b.putBack(b.desk.dir, 2*issueRounds+off)
			b.comeBack()
			b.comeBack()
			b.wantTexts(b.source, b.toDesk, "an answer")
			if b.desk.sees(b.toSource).Restored {
				b.Error("the desk is told of a restore")
			}
		})
	}
}
