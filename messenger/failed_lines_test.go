package messenger

import (
	"errors"
	"testing"
)

// The disk fails from each sync of SetLines in turn, either for one write or for good.
func TestAFailedSetLinesParksNobodySilently(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{Lines: 2})
		c := must(u.find(must(u.Invite("Bob"))))
		for _, failures := range []int{3, 1000} { // putNow tries three times
			for first, done := 0, false; !done; first++ {
				check(u.SetLines(2))
				check(u.doExclusive(func() error {
					return errors.Join(u.move(c, nil, nil), u.move(c, u.lines[1], nil))
				}))
				syncs := 0
				u.disk.set(func(at int64) error {
					if at < 0 {
						if syncs++; syncs > first && syncs <= first+failures {
							return errDisk
						}
					}
					return nil
				})
				err := u.SetLines(1)
				u.disk.set(nil)
				done = err == nil

				if line := c.Now().Line; line == 0 || u.lines[line-1].contact() != c {
					b.Errorf("%d failures after %d syncs: the error is %v, and no line serves the contact", failures, first, err)
				}
			}
		}
	})
}
