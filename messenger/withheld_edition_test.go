package messenger

import (
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Two corrupt operators release an edition with less noise to the servers, and keep it from a
// client. The client must show the noise that its rounds had, and must go on talking.
func TestAWithheldEditionCannotRaiseTheNoiseShown(t *testing.T) {
	withFixture(t, func(b fixture) {
		b.WithholdEditions = true
		alice, bob, toBob, toAlice := b.pair()
		less := alice.Status().Noise / 2
		b.Publish(alice.round()+netconf.Notice, func(d *netconf.Configuration) { d.Noise = less })
		b.rounds(netconf.Notice + 2)

		must(alice.Send(toBob, "hello"))
		b.until("the message arrives", func() bool { return len(bob.texts(toAlice, false)) == 1 })
		if edition := alice.net.Edition(); edition == b.Net.Newest().Edition {
			b.Fatalf("the client has edition %d", edition)
		}
		if shown := alice.Status().Noise; shown != less {
			b.Errorf("the client shows a noise of %d, and its rounds had %d", shown, less)
		}
		if shown := alice.reopen().Status().Noise; shown != less {
			b.Errorf("after a restart, the client shows a noise of %d, and its rounds had %d", shown, less)
		}
	})
}
