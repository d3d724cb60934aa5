package messenger

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/deaddrop/client"
	"github.com/harborline/deaddrop/internal/device/session/gatewaytest"
)

func TestHealthSaysWhetherTheMessengerDoesItsJob(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		desk := b.create(Options{Desk: "Desk"})
		expect := func(what string, working bool, state client.State) {
			b.until(what, func() bool {
				h := desk.Health()
				return h.Working == working && h.State == state
			})
		}
		expect("it is not running", false, client.Offline)
		desk.start()
		expect("it works", true, client.Connected)

		b.Set(0, gatewaytest.Down)
		expect("it is offline", false, client.Offline)
		b.Set(0, gatewaytest.Up)
		expect("it is back", true, client.Connected)

		desk.disk.set(func(int64) error { return errors.New("the disk is full") })
		b.rounds(2)
		for range 30 {
			if time.Sleep(time.Second); desk.Health().Working || len(desk.Health().Warnings) == 0 {
				b.Fatalf("with a full disk it says %+v", desk.Health())
			}
		}
		desk.disk.set(nil)
		expect("the disk has room", true, client.Connected)
	})
}

func TestHealthStartsNoLifetime(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		alice, bob, toBob, toAlice := b.pair()
		check(alice.SetExpiry(toBob, time.Minute))
		must(alice.Send(toBob, "fleeting"))
		b.until("it arrives", func() bool { return bob.sees(toAlice).Unread == 1 })
		bob.Health()
		b.rounds(4)
		if got := bob.Messages(toAlice); len(got) != 1 || !got[0].Expires.IsZero() {
			b.Errorf("Bob has %+v", got)
		}
	})
}
