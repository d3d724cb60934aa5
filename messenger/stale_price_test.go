package messenger

import (
	"bytes"
	"context"
	"net"
	"testing"
	"time"

	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
)

// slowEditions delays each plain request for the edition, as the spread of a large network does.
type slowEditions struct{ net.Conn }

func (c slowEditions) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(wire.EditionPath)) {
		time.Sleep(3 * gw.Period)
	}
	return c.Conn.Write(data)
}

// The sources' stores are from before an edition that raised the price, and their first fetch of it takes some rounds.
func TestATipFromAStoreWithAnOldEditionPaysThePresentPrice(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"}).start()
		var sources []*user
		for range 3 {
			source := b.create(Options{})
			must(source.KnockWithTip("", must(desk.Card()), "a tip"))
			sources = append(sources, source)
		}
		b.Publish(desk.round()+netconf.Notice, func(d *netconf.Configuration) { d.Capacity *= 10 })
		b.rounds(netconf.Notice + 1)

		for _, source := range sources {
			go source.Run(context.Background(), Transport{Listen: b.Listen, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := b.Dial(ctx, network, address)
				return slowEditions{conn}, err
			}})
		}
		b.until("the desk has the requests", func() bool { return len(desk.requests()) == len(sources) })
		if paid := len(desk.paidRequests()); paid != len(sources) {
			b.Errorf("%d of %d requests are paid", paid, len(sources))
		}
	})
}
