package store

import (
	"bytes"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/knownbug"
)

// A messengerFlakyFile is on a device that fails every read for a while, as in a reset of a USB
// disk or a break in a network file system. Nothing on the device is damaged.
type messengerFlakyFile struct {
	File
	reads *int // of both mirrors
}

func (f messengerFlakyFile) ReadAt(data []byte, at int64) (int, error) {
	*f.reads++
	if *f.reads > 2 && *f.reads < 2*firstPages { // the outage spans most of the first reading of the mirrors
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, at)
}

func TestBugAPassingReadErrorDestroysNoRecord(t *testing.T) {
	if knownbug.Fails(t, "is gone for good") {
		return
	}
	key := func([]byte) []byte { return make([]byte, 32) }
	dir := filepath.Join(t.TempDir(), "store")
	records := map[string][]byte{"desk": []byte("the desk's keys"), "contact/1": []byte("a conversation"), "contact/2": []byte("another")}
	if err := Create(dir, key, records); err != nil {
		t.Fatal(err)
	}

	// This opening may fail, or find less. It must destroy nothing.
	reads := 0
	if v, _, err := Open(dir, key, func(f File) File { return messengerFlakyFile{f, &reads} }); err == nil {
		v.Close()
	}

	v, contents, err := Open(dir, key, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer v.Close()
	for name, data := range records {
		if !bytes.Equal(contents.Records[name], data) {
			t.Errorf("the disk works again, and the record %q is gone for good; %d pages were overwritten with zeros", name, contents.Lost)
		}
	}
}
