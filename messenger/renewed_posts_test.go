package messenger

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
)

// Promise P97. A backup from before the listing has the first keys, and no offer with which to follow a renewal. So it
// stands for a quantum computer. The source reads no row between its posts.
func TestTextAfterAPostedRenewalIsUnderTheNewKeys(t *testing.T) {
	effort.SkipUnlessFull(t)
	for name, c := range map[string]struct {
		first   string
		deskOff bool
	}{
		"after a text": {"first", false}, "after a receipt": {"", false}, "at a desk that catches up": {"first", true},
	} {
		t.Run(name, func(t *testing.T) {
			withTable(t, "", func(b *tableFixture) {
				check(b.source.Park(b.toDesk))
				check(b.desk.AcceptParked(b.toSource, ""))
				old := must(b.desk.backup(secret))
				tabletest.List(b.World, table.RowStep, must(b.desk.Listing()).Key)
				b.rounds(5)
				b.comeBack()
				b.servers.Close()
				if c.deskOff {
					check(b.desk.Close())
				}

				if cost := b.post(c.first); !cost.Renews {
					b.Errorf("the first post leaves the keys as they are: %+v", cost)
				}
				b.source.reopen().start()
				b.post("second")
				if c.deskOff {
					b.desk.reopen().start()
				}
				b.until("the desk has the text", func() bool { return slices.Contains(b.desk.texts(b.toSource, false), "second") })
				check(b.desk.Close())

				dir := b.TempDir()
				check(restore(dir, secret, old))
				thief := b.open(dir).start()
				b.until("the copy has read the boards", func() bool { return thief.Status().BoardsBehind == 0 })
				b.rounds(2)
				b.wantTexts(thief, b.toSource, slices.DeleteFunc([]string{c.first}, func(text string) bool { return text == "" })...)
			})
		})
	}
}

// Whoever drops a piece of the renewal must not get the next text posted again under the first keys.
func TestTextThatFollowedALostRenewalWaitsForAnother(t *testing.T) {
	effort.SkipUnlessFull(t)
	withMissedBoards(t, func(b *tableFixture, miss func(func())) {
		check(b.source.Park(b.toDesk))
		b.listAndAccept()
		b.comeBack()
		check(b.desk.Close())
		b.rounds(issueRounds)
		miss(func() { b.post("") })
		b.post("protected")

		b.desk.reopen().start()
		b.until("a row shows the loss", func() bool { return b.source.Messages(b.toDesk)[0].State == Queued })
		b.want(errorOf(b.source.PostCost(b.toDesk, 1)), ErrRenewFirst)
		b.post("")
		check(b.source.Post(b.toDesk, 1, must(b.source.PostCost(b.toDesk, 1))))
		b.until("the desk has the text", func() bool { return len(b.desk.Messages(b.toSource)) > 0 })
		b.wantTexts(b.desk, b.toSource, "protected")
	})
}
