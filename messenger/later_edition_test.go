package messenger

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/table"
)

// Promise P88. The desk's rows decide which answers it calls published, and the source reads only desks that it takes to be listed.
func TestAListingChangesOnlyWhenItsEditionBegins(t *testing.T) {
	effort.SkipUnlessFull(t)
	for _, rows := range []int{0, 2 * table.RowStep} {
		withTable(t, "", func(b *tableFixture) {
			b.listAndAccept()
			want := func(when string, rows int) {
				l := must(b.desk.Listing())
				if read := b.source.sees(b.toDesk).Offline.Answered; l.Rows != rows || read != (rows > 0) {
					b.Errorf("%s, the desk has %d rows and not %d; the source reads them: %v", when, l.Rows, rows, read)
				}
			}

			issue := table.TimetableOf(b.Net).IssueAt(time.Now())
			b.Publish(issue+3*issueRounds, func(d *netconf.Configuration) {
				d.Desks[0].Rows = rows
				if rows == 0 {
					d.Desks = nil
				}
			})
			b.until("both have the edition", func() bool {
				return min(b.desk.net.Edition(), b.source.net.Edition()) == b.Net.Newest().Edition
			})
			want("before it begins", table.RowStep)
			b.rounds(3 * issueRounds)
			want("once it has begun", rows)
		})
	}
}

// The servers delete the block of a desk that is no longer listed, and a new listing does not bring it back.
func TestAnAnswerIsPublishedAgainOnlyInABlockOfTheNewListing(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		check(b.source.Close())
		must(b.desk.Send(b.toSource, "the answer"))
		b.rounds(2 * issueRounds)
		b.wantStates(b.desk, b.toSource, Published)

		desks := b.Net.Newest().Desks
		list := func(desks []netconf.Desk) {
			issue := table.TimetableOf(b.Net).IssueAt(time.Now())
			b.Publish(issue+3*issueRounds, func(d *netconf.Configuration) { d.Desks = desks })
			b.until("the desk has the edition", func() bool { return b.desk.net.Edition() == b.Net.Newest().Edition })
		}
		list(nil)
		b.rounds(4 * issueRounds)
		b.wantStates(b.desk, b.toSource, Queued)

		list(desks)
		b.rounds(3)
		b.wantStates(b.desk, b.toSource, Queued)
		b.rounds(4 * issueRounds)
		b.wantStates(b.desk, b.toSource, Published)
	})
}
