package observer

import (
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/messenger"
)

// Promise: nothing that journalists or a desk's owner do to the store shows on the desk's link.
func TestJournalistsAndBackupsDoNotShow(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixture(t, byDatagram, func(b fixture) {
		const start, last = 4, 12
		original := t.TempDir()
		first := b.create(original, messenger.Options{Desk: "A desk", Lines: 2}).run()
		b.after(start - 1)
		first.close()
		b.after(start)
		idle := b.twin(original).run()
		busy := b.twin(original).run()

		id := nt.Must(busy.Invite("A source"))
		for _, act := range []func() error{
			func() error { _, err := busy.AddJournalist("Ana"); return err },
			func() error { return busy.Assign(id, "Ana") },
			func() error { _, err := busy.SendAs("Ana", id, "an answer"); return err },
			func() error { _, err := busy.Backup([]byte(passphrase)); return err },
			func() error { return busy.Cancel(id, 1) },
			func() error { return busy.DeleteMessage(id, 1) },
			func() error { return busy.ChangePassphrase([]byte(passphrase), []byte("harbour otter violin")) },
			func() error { return busy.RevokeJournalist("Ana") },
		} {
			time.Sleep(13 * time.Second)
			check(act())
		}
		b.after(last)

		sameList(t, "a desk in use beside an idle one", busy.seen(), idle.seen())
		if len(idle.seen()) < 2*(last-start) {
			t.Errorf("only %d packets were seen", len(idle.seen()))
		}
	})
}
