package messenger

import (
	"errors"
	"os"
	"testing"
)

// The process is killed at each sync of SetLines in turn. No error can then tell the user to resume a contact.
func TestAKilledSetLinesParksNobody(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{Lines: 2})
		id := must(u.Invite("Bob"))
		c := must(u.find(id))
		check(u.doExclusive(func() error {
			return errors.Join(u.move(c, nil, nil), u.move(c, u.lines[1], nil))
		}))

		var remains []string
		u.disk.set(func(at int64) error {
			if at < 0 {
				dir := b.TempDir()
				for _, f := range must(os.ReadDir(u.dir)) {
					copyFile(u.dir, dir, f.Name())
				}
				remains = append(remains, dir)
			}
			return nil
		})
		check(u.SetLines(1))
		u.disk.set(nil)

		for i, dir := range remains {
			if b.open(dir).sees(id).Parked {
				b.Errorf("a kill at sync %d of %d leaves the contact parked", i+1, len(remains))
			}
		}
	})
}
