package messenger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/contact"
	"github.com/harborline/deaddrop/internal/lab/effort"
)

func TestPostsWaitWhileTooMuchIsUnread(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		long := strings.Repeat("x", maxUnread)
		check(b.desk.edit(b.toSource, func(s *contact.Snapshot) error {
			s.Add(entry{Text: long, Packed: b.desk.pack("short on the disk")}, time.Now())
			return nil
		}))

		b.post("first")
		b.post("second")
		b.comeBack()
		b.wantTexts(b.desk, b.toSource, "a tip", long)
		b.wantStates(b.source, b.toDesk, Delivered, Posted, Posted)

		check(b.desk.MarkRead(b.toSource))
		b.rounds(3)
		b.wantTexts(b.desk, b.toSource, "a tip", long, "first", "second")
		b.comeBack()
		b.wantStates(b.source, b.toDesk, Delivered, Delivered, Delivered)
	})
}

func TestAdditionsBeyondARequestsRoomWaitUntilItIsAccepted(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		want := []string{"a tip"}
		for i := range 17 {
			want = append(want, fmt.Sprint("addition ", i))
			b.post(want[i+1])
			check(b.source.Cancel(b.toDesk, uint64(i+2))) // which erases it here, and frees its place
		}
		b.wantTexts(b.desk.reopen().start(), b.toSource, want[:17]...)

		b.listAndAccept()
		b.wantTexts(b.desk, b.toSource, want...)
	})
}

func TestAnAnswerThatARestoreHasLostIsMarkedOnALine(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		b.post("before the backup")
		backup := must(b.source.backup(secret))
		lost := must(b.desk.Send(b.toSource, "an answer"))
		b.comeBack()
		b.post("")
		b.wantStates(b.desk, b.toSource, Delivered)

		check(b.source.Close())
		dir := b.TempDir()
		check(restore(dir, secret, backup))
		b.rounds(issueRounds + 4) // until no row has the answer
		later := must(b.desk.Send(b.toSource, "on the line"))
		check(b.desk.Resume(b.toSource))
		b.source = b.open(dir).start()
		b.rounds(30)
		for _, m := range b.desk.Messages(b.toSource) {
			if m.MayBeMissing != (m.Number == lost) || (m.Number == later && m.State != Delivered) {
				b.Errorf("%q is %s, and possibly missing: %v", m.Text, m.State, m.MayBeMissing)
			}
		}
	})
}

func TestASpareThatWasRestoredEarlierCanAnswer(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		spare := b.TempDir()
		check(restore(spare, secret, must(b.desk.backup(secret))))
		b.rounds(issueRounds)
		b.comeBack()

		check(b.desk.Close())
		b.desk = b.open(spare)
		must(b.desk.Send(b.toSource, "from the spare"))
		b.desk.start()
		b.rounds(issueRounds)
		b.comeBack()
		b.wantTexts(b.source, b.toDesk, "from the spare")
	})
}

func TestAPostLeavesTheLogWhenItIsShown(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		check(b.source.SetExpiry(b.toDesk, time.Minute))
		number := must(b.source.Send(b.toDesk, "fleeting"))
		check(b.source.Post(b.toDesk, number, must(b.source.PostCost(b.toDesk, number))))
		for changed := b.desk.Changed(); len(b.desk.Messages(b.toSource)) == 0; changed = b.desk.Changed() {
			<-changed
		}

		before := len(b.desk.reopen().desk.Knocks.Posts())
		must(b.desk.Show(b.toSource))
		if after := len(b.desk.desk.Knocks.Posts()); before == 0 || after > 0 {
			b.Errorf("the log had %d posts, and has %d", before, after)
		}
	})
}
