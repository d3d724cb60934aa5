package mirror

import (
	"syscall"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/protocol/board"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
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
