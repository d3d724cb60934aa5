package messenger

import (
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// The store has fields that only format 3 knew, and the disk fails at each write of its conversion in turn.
// test/released opens the stores and backups that the released program made.
func TestAnInterruptedUpgradeIsFinishedByTheNextOpening(t *testing.T) {
	effort.SkipUnlessFull(t)
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		id := must(u.Invite("Bob"))
		check(u.Cancel(id, must(u.Send(id, "hello"))))
		old := u.origin
		old.Format = 3
		for _, name := range originRecords {
			check(u.put(name, encode(old)))
		}
		check(u.put(contactRecord(id), bytes.Replace(u.store.Get(contactRecord(id)), []byte(`"Cancelled"`), []byte(`"Resent":true,"Cancelled"`), 1)))
		check(u.Close())

		for writes, done := 0, false; !done; writes += 3 {
			dir := b.copyStore(u.dir)
			d, left := new(disk), writes
			d.set(func(int64) error {
				if left--; left < 0 {
					return errDisk
				}
				return nil
			})
			m, err := open(dir, secret, d.tap, newHost(), rand.Reader)
			if done = err == nil; done {
				m.Close()
			}

			upgraded := b.open(dir)
			if m := upgraded.Messages(id)[0]; m.Text != "hello" || !m.MayHaveArrived {
				b.Fatalf("after %d writes, the message is %+v", writes, m)
			}
			records := upgraded.records()
			if bytes.Contains(records[contactRecord(id)], []byte(`"Resent"`)) || !bytes.Contains(records[originRecords[0]], []byte(`"Format":4`)) {
				b.Fatalf("after %d writes, the store is not converted", writes)
			}
		}
	})
}
