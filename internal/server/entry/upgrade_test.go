package entry

import (
	"bytes"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// A failingFolder fails its nth change. That may or may not have taken effect.
type failingFolder struct {
	durable.Folder
	left  *int
	lands bool
}

func (f failingFolder) change(do func() error) error {
	*f.left--
	if *f.left > 0 {
		return do()
	}
	if *f.left == 0 && f.lands {
		do()
	}
	return errors.New("the machine has crashed")
}

func (f failingFolder) Write(name string, data []byte) error {
	return f.change(func() error { return f.Folder.Write(name, data) })
}

func (f failingFolder) Remove(name string) error {
	return f.change(func() error { return f.Folder.Remove(name) })
}

func TestConvertingATableLosesNoReplyWhereverItIsInterrupted(t *testing.T) {
	old := make([]byte, 3*(16+144))
	rand.Read(old)
	var want []byte
	for row := range slices.Chunk(old, 16+144) {
		want = slices.Concat(want, row[:16+112], row[16+128:])
	}
	log := slog.New(slog.DiscardHandler)

	for failure := range 8 {
		disk := durable.Dir(t.TempDir())
		nt.Must(0, disk.Write("replies2-7-1", []byte("a bad sector")))
		nt.Must(0, durable.WriteSpare(disk, "replies2-7-1", old))

		err := ConvertTables(t.Context(), failingFolder{disk, new(1 + failure/2), failure%2 == 1}, log)
		if (err == nil) != (failure/2 == 3) { // there is one write, and two removals
			t.Errorf("failure %d: %v", failure, err)
		}
		nt.Must(0, ConvertTables(t.Context(), disk, log))

		got, err := durable.ReadChecked(disk, durable.Name(RepliesFile, 7, 1))
		if names := nt.Must(disk.List()); !bytes.Equal(got, want) || len(names) != 1 {
			t.Errorf("failure %d left the files %q, with other replies: %v", failure, names, err)
		}
	}
}

func TestAnOldTableThatCannotBeReadIsLeftAlone(t *testing.T) {
	disk := durable.Dir(t.TempDir())
	nt.Must(0, disk.Write("replies2-7-0", []byte("damaged")))
	nt.Must(0, durable.WriteChecked(disk, "replies2-8-0", nil))
	nt.Must(0, ConvertTables(t.Context(), disk, slog.New(slog.DiscardHandler)))
	if names := slices.Sorted(slices.Values(nt.Must(disk.List()))); !slices.Equal(names, []string{"replies2-7-0", durable.Name(RepliesFile, 8, 0)}) {
		t.Errorf("the files are %q", names)
	}
}
