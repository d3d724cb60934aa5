package observer

import (
	"testing"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/messenger"
)

// Promise: a paid knock waits while the gateways name an edition that the client lacks. The link shows neither
// that wait, nor its end, nor which edition the client has stored.
func TestAKnockThatAwaitsAnEditionLooksLikeIdling(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Run("the edition comes late", func(t *testing.T) {
		onEveryPath(t, func(t *testing.T, p path) { testAwaitedEdition(t, p, true) })
	})
	t.Run("the edition never comes", func(t *testing.T) {
		onEveryPath(t, func(t *testing.T, p path) { testAwaitedEdition(t, p, false) })
	})
}

func testAwaitedEdition(t *testing.T, p path, comes bool) {
	const start, waiting, last = netconf.Notice + 2, 4, 16
	p.editionDelay = waiting * gw.Period
	withFixture(t, p, func(b fixture) {
		b.WithholdEditions = !comes
		b.Amend = func(_ *gw.Conn, a *wire.Answer) { a.Edition = 2 }
		card := nt.Must(b.create(t.TempDir(), messenger.Options{Desk: "A desk"}).Card())
		original := t.TempDir()
		b.create(original, messenger.Options{}).close()
		users := map[string]*user{}
		for _, name := range []string{"idle", "knocker", "tipper", "writer", "reader"} {
			users[name] = b.twin(original)
		}
		b.Publish(start-1, func(d *netconf.Configuration) { d.Capacity *= 10 })
		b.after(start)
		users["up to date"] = b.create(t.TempDir(), messenger.Options{})

		nt.Must(users["knocker"].Knock("", card))
		nt.Must(users["tipper"].KnockWithTip("", card, "a tip"))
		toReader, toWriter := introduce(users["writer"], users["reader"])
		nt.Must(users["writer"].Send(toReader, "hello"))
		for _, u := range users {
			u.run()
		}
		b.after(start + waiting + 1)
		if early := b.knocks(); early > 0 {
			t.Errorf("%d knocks did not wait", early)
		}
		b.after(start + last)

		for name, u := range users {
			sameList(t, name+" beside an idle client", u.seen(), users["idle"].seen())
		}
		sameList(t, "the reader has", users["reader"].received(toWriter), []string{"hello"})
		for _, name := range []string{"knocker", "tipper"} {
			if s := users[name].Status(); s.KnocksUsed == 0 || (s.Edition == 2) != comes {
				t.Errorf("the %s has sent %d knocks, and has edition %d", name, s.KnocksUsed, s.Edition)
			}
		}
	})
}
