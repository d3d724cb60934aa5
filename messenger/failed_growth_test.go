package messenger

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

func TestAStoreThatFailsToGrowGivesTheRoomBack(t *testing.T) {
	withFixtureOver(t, false, func(b fixture) {
		u := b.create(Options{})
		size := func() int64 { return must(os.Stat(filepath.Join(u.dir, "pages.1"))).Size() }
		before, writes := size(), 0
		u.disk.set(func(at int64) error {
			if at >= before {
				if writes++; writes > 1 { // the first file has grown
					return errDisk
				}
			}
			return nil
		})
		for i := 0; u.store.Put(fmt.Sprint("filler", i), []byte{1}) == nil; i++ {
		}
		if size() != before {
			b.Errorf("the file has grown from %d bytes to %d", before, size())
		}
	})
}
