package messenger

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/harborline/deaddrop/internal/device/contact"
)

// The background work has listed a line's dummy contact, and saves it while the line is being removed. If that
// write goes ahead, it lands in pages that the store has freed, and that another record may have by then.
func TestARemovedLinesDummyIsNotSavedAgain(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{Lines: 2})
		dummy := u.dummies()[1]
		cleanUp := func() { dummy.Update(func(*contact.Snapshot) error { return nil }) }
		pages := u.pagesOf(cleanUp)

		var background sync.WaitGroup
		var once sync.Once
		u.disk.set(func(at int64) error {
			if slices.Contains(pages, at) { // the record is being deleted
				once.Do(func() { background.Go(cleanUp) })
				runtime.Gosched()
			}
			return nil
		})
		check(u.SetLines(1))
		background.Wait()
		u.disk.set(nil)

		if u.records()[coverRecord(2)] != nil {
			b.Error("the removed line's record was written again")
		}
	})
}
