package table_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Position 3's servers miss an upload, and are back as the issue begins. They must not log the old block.
func TestServersThatWereAwayCatchUpBeforeTheyPropose(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		for k := range 4 {
			text := fmt.Sprint("answer ", k)
			time.Sleep(time.Until(w.times().Build(w.next())))
			w.Isolate(server(3, 0), true)
			w.Isolate(server(3, 1), true)
			w.publish(0, text, server(1, 0), server(2, 0))

			w.skipIssue()
			time.Sleep(w.times().Step() * time.Duration(k) / 4)
			w.Isolate(server(3, 0), false)
			w.Isolate(server(3, 1), false)
			time.Sleep(3 * w.times().Step())
			w.expect(0, text)
		}
	})
}

// Promises P88 and P90. Each position loses a zone and its disks before any server has copied the block.
func TestABlockOutlastsOneZoneOfEveryPosition(t *testing.T) {
	inWorld(t, func(t *testing.T, w world) {
		for zones := range 8 {
			text := fmt.Sprint("answer ", zones)
			time.Sleep(time.Until(w.times().Upload(w.next())) + w.times().Step()/2)
			w.publish(0, text)

			lost := []netconf.ID{server(1, zones&1), server(2, zones>>1&1), server(3, zones>>2)}
			for _, id := range lost {
				w.Stop(id)
				w.Disk(id).Wipe()
			}
			w.Resume()
			w.skipIssue()
			time.Sleep(10 * time.Second)
			w.expect(0, text)
		}
	})
}
