package messenger

import (
	"testing"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// crowdOf tells every client of 2,047 others until a round, and then of none.
func crowdOf(w *gw.World, until uint64) {
	w.Amend = func(c *gw.Conn, a *wire.Answer) {
		a.Crowd = wire.CountOf(0)
		if c.Round <= until {
			a.Crowd = wire.CountOf(2047)
		}
	}
}

func TestTheCrowdIsRememberedWhileOffline(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		crowdOf(b.World, 3)
		u := b.create(Options{})
		if got := u.Status().Crowd; got != (Crowd{}) {
			b.Errorf("a new store has the crowd %+v", got)
		}
		for _, want := range []client.Crowd{{Clients: 2047}, {Small: true}} {
			u.start()
			b.rounds(3)
			if got := u.reopen().Status().Crowd; got.Crowd != want || got.At.IsZero() {
				b.Errorf("it remembers %+v, and not %+v", got, want)
			}
		}
	})
}

func TestAVaultKnowsTheCrowdAsSoonAsItIsOpen(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.kill()
		check(p.desk.Close())
		p.rounds(2)
		crowdOf(p.World, 0)
		p.visit()
		p.rounds(2)
		p.unlock(true)
		if got := p.view().Crowd.Crowd; !got.Small || got != p.reader.Status().Crowd {
			p.Errorf("the vault has %+v, and its reader %+v", got, p.reader.Status().Crowd)
		}
	})
}
