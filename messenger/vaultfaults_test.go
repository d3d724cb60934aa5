package messenger

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// unplugged is a device without a network.
type unplugged struct{}

func (unplugged) DialContext(context.Context, string, string) (net.Conn, error) {
	return nil, errors.New("the network is unreachable")
}

// Promise: a change is stored within a round, whether or not the line can send.
func TestAVisitThatBeginsOfflineStoresItsChanges(t *testing.T) {
	effort.SkipUnlessFull(t)
	withPhone(t, func(p *phone) {
		p.unlock(true)
		old := p.tip("old", true)
		p.untilSaved("old (posted)")

		p.kill()
		p.dialer = unplugged{}
		p.visit()
		p.unlock(false)
		for _, change := range []func(){func() { check(p.Remove(old)) }, func() { p.tip("new", true) }} {
			change()
			p.wantSavedInARound()
		}

		p.kill()
		p.dialer = nil
		p.visit()
		p.unlock(false)
		p.untilSaved("new (posted)")
	})
}
