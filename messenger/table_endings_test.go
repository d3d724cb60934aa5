package messenger

import (
	"bytes"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// fastForward lets time pass while both users are off. It stops the table servers meanwhile, because they would poll each other all along.
func (b *tableFixture) fastForward(d time.Duration) {
	b.servers.Close()
	time.Sleep(d)
	b.servers.Resume()
}

func TestADeskThatIsNoLongerListedErasesItsOffers(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "", func(b *tableFixture) {
		hasOffer := func() bool { return bytes.Contains(b.desk.store.Get("published"), []byte("Private")) }
		b.listAndAccept()
		check(b.source.Close())
		b.until("the desk has made an offer", hasOffer)

		b.Publish(b.desk.round()+4, func(d *netconf.Configuration) { d.Desks = nil })
		b.rounds(10)
		check(b.desk.Close())
		b.fastForward(5 * day)
		b.desk.reopen().start()
		b.until("the offer is erased", func() bool { return !hasOffer() })
	})
}

func TestAParkedSourceIsToldThatTheDeskHasLostItsConversation(t *testing.T) {
	effort.SkipUnlessFull(t)
	withTable(t, "a tip", func(b *tableFixture) {
		b.listAndAccept()
		b.comeBack()
		check(b.desk.Remove(b.toSource))
		b.comeBack()
		if m := b.source.Messages(b.toDesk)[0]; m.State != Delivered || m.MayBeMissing {
			b.Fatalf("after one read, the tip is %s", m.Label)
		}

		check(b.desk.Close())
		check(b.source.Close())
		b.fastForward(day)
		b.desk.reopen().start()
		b.rounds(issueRounds)
		b.comeBack()
		if m := b.source.Messages(b.toDesk)[0]; !m.MayBeMissing || !b.source.told(b.toDesk, "may lack") {
			b.Errorf("the tip is %s, and the problem is %q", m.Label, b.source.sees(b.toDesk).Problem)
		}
	})
}
