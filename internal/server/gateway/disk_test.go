package gateway_test

import (
	"io/fs"
	"maps"
	"path/filepath"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/gateway"
)

// A gateway's disk holds boards and nothing else, so clients change no file's name or size.
func TestClientsLeaveNothingOnTheDisk(t *testing.T) {
	const rounds = 4
	filesAfter := func(clients int) map[string]int64 {
		dir := t.TempDir()
		withFixture(t, 1, 1000, func(f *fixture) {
			s := f.start(0, func(cfg *gateway.Config) { cfg.Disk = durable.Dir(dir) })
			for round := uint64(1); round <= rounds; round++ {
				f.sleepUntil(round, -period/2)
				for k := range clients {
					s.newClient(int(round)*100+k).send(s, upload(round))
					s.connect(upload(round))
				}
				f.sleepUntil(round, period/3)
				if got := f.inRound(round); got != 2*clients {
					f.Errorf("round %d has %d onions, want %d", round, got, 2*clients)
				}
			}
		})

		sizes := map[string]int64{}
		err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				sizes[nt.Must(filepath.Rel(dir, path))] = nt.Must(entry.Info()).Size()
			}
			return err
		})
		return nt.Must(sizes, err)
	}

	idle := filesAfter(0)
	busy := filesAfter(10)
	if len(idle) < rounds || !maps.Equal(idle, busy) {
		t.Errorf("the disk holds %v without clients, and %v with them", idle, busy)
	}
}
