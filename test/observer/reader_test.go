package observer

import (
	"context"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/deaddrop/client"
	gw "github.com/harborline/deaddrop/internal/device/session/gatewaytest"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/table"
	"github.com/harborline/deaddrop/internal/server/table/tabletest"
	"github.com/harborline/deaddrop/messenger"
	"github.com/harborline/deaddrop/reader"
)

// A tappedDialer gives a reader a user's link.
type tappedDialer struct{ u *user }

func (d tappedDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d.u.dial(ctx, network, address)
}

func (d tappedDialer) Listen() (client.Socket, error) { return d.u.listen() }

// runReader returns a user that has only a tap, and no messenger.
func (b fixture) runReader(storage reader.Storage) (*user, *reader.Reader) {
	u := &user{fixture: b, random: &scriptedRand{t: b.t}}
	u.random.left.Store(1)
	r := nt.Must(reader.New(&reader.Config{
		Network: nt.Must(b.Net.Newest().Configuration.Marshal()), Storage: storage,
		Dialer: tappedDialer{u}, TLSOnly: !b.path.datagrams, Rand: tabletest.SameSchedule{Reader: u.random},
	}))

	var running sync.WaitGroup
	running.Go(func() { check(r.Run()) })
	b.t.Cleanup(running.Wait)
	b.t.Cleanup(r.Stop)
	synctest.Wait()
	return u, r
}

// Promise: a reader's link looks like that of an idle messenger with one line, and so like a source's.
func TestAReaderLooksLikeAnIdleMessenger(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Run("over TLS", func(t *testing.T) { testReader(t, overTLS) })
	t.Run("by datagram with loss", func(t *testing.T) { testReader(t, path{datagrams: true, loss: 0.2}) })
}

func testReader(t *testing.T, p path) {
	bubble.Test(t, func(t *testing.T) {
		w, _ := tabletest.NewWorld(t, issueRounds)
		b := fixture{w, t, p}
		b.Carry = b.carry
		b.Takes = func(round uint64) (time.Duration, bool) { // some rounds are late, and some abort
			return gw.Latency + time.Duration(round%4*7)*time.Second, round%5 == 2
		}
		const start, withheld = 4 * issueRounds, 4*issueRounds + 2
		b.Script = func(c *gw.Conn) bool { return c.Round == withheld } // a line that does not resend stops 26 rounds later

		desk := b.create(t.TempDir(), messenger.Options{Desk: "A desk"})
		tabletest.List(b.World, table.RowStep, nt.Must(desk.Listing()).Key)
		desk.run()
		b.after(start)

		idle := b.create(t.TempDir(), messenger.Options{}).run()
		tap, r := b.runReader(nil)
		b.after(start + 5*issueRounds)

		sameList(t, "a reader beside an idle messenger", tap.seen(), idle.seen())
		if s := r.Status(); s.Reads < 2 || s.Rounds < 2*issueRounds {
			t.Errorf("the reader did not do as planned: %+v", s)
		}
	})
}

// Promise: that holds from the first packet, whenever in a round both start, and although the messenger has run before.
func TestAReaderStartsLikeAMessengerThatHasRunBefore(t *testing.T) {
	effort.SkipUnlessFull(t)
	bubble.Test(t, func(t *testing.T) {
		w, _ := tabletest.NewWorld(t, issueRounds)
		b := fixture{w, t, path{datagrams: true}}
		b.Carry = b.carry
		dir := t.TempDir()
		used := b.create(dir, messenger.Options{}).run()
		b.after(3)
		used.close()

		for _, into := range []time.Duration{time.Second, gw.Period * 2 / 5, gw.Period * 4 / 5} {
			round := b.Net.RoundAt(time.Now()) + 30 // so that the messenger claims nothing
			time.Sleep(time.Until(b.Net.Opens(round).Add(into)))
			used := b.open(dir).run()
			tap, r := b.runReader(nil)
			b.after(round + 2)

			sameList(t, fmt.Sprint("a start ", into, " into a round"), tap.seen(), used.seen())
			used.close()
			r.Stop()
		}
	})
}
