package mirror

import (
	"errors"
	"syscall"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/boardstore"
)

type badSector struct {
	durable.Folder
	name string
}

func (b badSector) Open(name string) (durable.File, error) {
	if name == b.name {
		return nil, syscall.EIO
	}
	return b.Folder.Open(name)
}

// Promise: a file that gives a read error is never overwritten.
func TestASummaryIsStoredBesideOneThatCannotBeRead(t *testing.T) {
	n, founders := nt.Found()
	disk := badSector{durable.Dir(t.TempDir()), durable.Name(summaryFile, 1, 0)}
	if err := disk.Write(disk.name, []byte("old")); err != nil {
		t.Fatal(err)
	}
	restart := func() *summaryStore {
		s := &summaryStore{net: n, disk: disk}
		s.load()
		return s
	}

	summary := board.Sign(founders.SigningKeys[0], n, 1, make([]byte, board.Pages(n.At(1))*board.EntrySize))
	if err := restart().put(summary); err != nil {
		t.Fatal(err)
	}
	if string(nt.Must(durable.Read(disk.Folder, disk.name))) != "old" {
		t.Error("the unreadable file was overwritten")
	}
	if _, ok := restart().get(1); !ok {
		t.Error("the new copy did not outlast a restart")
	}
}

// Promise P75: damage is repaired within 120 rounds, whatever the file's age.
func TestAScrubRepairsASummary(t *testing.T) {
	n, founders := nt.Found()
	summary := board.Sign(founders.SigningKeys[0], n, 1, make([]byte, board.Pages(n.At(1))*board.EntrySize))
	name := durable.Name(summaryFile, 1, 0)

	for kind, damage := range map[string]func(*badSector) error{
		"a changed bit": func(disk *badSector) error {
			data := summary.Encode()
			data[len(data)-1] ^= 1
			return disk.Write(name, data)
		},
		"a missing file": func(disk *badSector) error { return disk.Remove(name) },
		"a read error": func(disk *badSector) error {
			disk.name = name
			return nil
		},
	} {
		disk := &badSector{Folder: durable.Dir(t.TempDir())}
		running := &summaryStore{net: n, disk: disk}
		if err := errors.Join(running.load(), running.put(summary), running.scrub(1000), damage(disk)); err != nil {
			t.Fatal(err)
		}

		running.load() // as at a new edition, which must not forget the good copy
		for open := uint64(1001); open <= 1000+boardstore.MaxScrubGap; open++ {
			running.scrub(open)
		}

		restarted := &summaryStore{net: n, disk: disk}
		restarted.load()
		if _, ok := restarted.get(1); !ok {
			t.Errorf("after %s, a restart lost the summary", kind)
		}
	}
}
