package messenger

import (
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// The desk gets the knock of a restricted source that reconnects, and none of its tip.
func TestARestrictionFollowsASourceWhoseTipTheDeskHasMissed(t *testing.T) {
	effort.SkipUnlessFull(t)
	const text = "for one journalist"
	ways := map[string]func(b *tableFixture){
		"on a line": func(b *tableFixture) {
			check(b.desk.Accept(b.toSource, ""))
			must(b.source.Send(b.toDesk, text))
		},
		"in a post": func(b *tableFixture) {
			check(b.desk.AcceptParked(b.toSource, ""))
			b.comeBack()
			b.post(text)
		},
		"in an addition": func(b *tableFixture) { b.post(text) },
	}

	for name, send := range ways {
		t.Run(name, func(t *testing.T) {
			withMissedBoards(t, func(b *tableFixture, miss func(func())) {
				b.listAndAccept()
				oldToDesk, oldToSource := b.toDesk, b.toSource
				b.toDesk, b.toSource = b.reconnectRestricted()
				check(b.source.Remove(oldToDesk))
				miss(func() {
					b.until("the tip is posted", func() bool { return b.source.tipState(b.toDesk) == TipPosted })
				})

				send(b)
				b.until("the text arrives", func() bool {
					if seen := b.desk.As("Bo").Messages(b.toSource); len(seen) > 0 {
						b.Fatalf("the other journalist reads %q", seen[0].Text)
					}
					return slices.Contains(b.desk.texts(b.toSource, false), text)
				})
				if c := b.desk.reopen().sees(b.toSource); c.Continues != oldToSource || !slices.Equal(c.Readers, []string{"Ana"}) {
					b.Errorf("after a restart it continues %q, and its readers are %q", c.Continues, c.Readers)
				}
			})
		})
	}
}

func TestOpeningAConversationLiftsNoRestrictionThatWasSetByHand(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		b.listAndAccept()
		_, request := b.reconnectRestricted()
		b.until("the request is whole", b.desk.hasWholeTip)
		check(b.desk.SetReaders(b.toSource, nil))
		check(b.desk.SetReaders(request, []string{"Ana"}))

		check(b.desk.reopen().SetReaders(b.toSource, []string{"Ana"}))
		check(b.desk.SetReaders(b.toSource, nil))
		if readers := b.desk.sees(request).Readers; !slices.Equal(readers, []string{"Ana"}) {
			b.Errorf("the request's readers are %q", readers)
		}
	})
}
