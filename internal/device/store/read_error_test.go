package store

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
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

// Reads fail in both mirrors while the store opens, and writes work.
func TestAPassingReadErrorDestroysNoRecord(t *testing.T) {
	key := func([]byte, Form) []byte { return make([]byte, 32) }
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

// A badSectorFile fails to read one page, or every page if bad is negative.
type badSectorFile struct {
	File
	bad int
}

func (f badSectorFile) ReadAt(data []byte, at int64) (int, error) {
	if f.bad < 0 || at == int64(f.bad)*pageSize {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(data, at)
}

func (m *machine) openWithBadSector(mirror, bad int) (Contents, error) {
	m.failAt = 0
	v := m.attach()
	v.mirrors[mirror] = badSectorFile{v.mirrors[mirror], bad}
	return v.recover()
}

func (m *machine) sameFiles(other *machine) bool {
	return slices.EqualFunc(m.files[0].cache, other.files[0].cache, bytes.Equal) &&
		slices.EqualFunc(m.files[1].cache, other.files[1].cache, bytes.Equal)
}

// Once the disk reads again, or the user has moved the failing file away, every record is there.
func TestAReadErrorInOneMirrorChangesNothing(t *testing.T) {
	base, start := started(t)
	for mirror := range 2 {
		for bad := -1; bad < 8; bad++ {
			m := base.clone()
			if _, err := m.openWithBadSector(mirror, bad); !errors.Is(err, ErrUnreadable) || !m.sameFiles(base) {
				t.Fatalf("mirror %d, page %d: files unchanged: %v, error: %v", mirror, bad, m.sameFiles(base), err)
			}

			if bad%2 == 0 {
				m.files[mirror].cache = nil
			}
			if _, c := m.open(t); !maps.EqualFunc(c.Records, start, bytes.Equal) || c.Lost > 0 {
				t.Fatalf("mirror %d, page %d: %d records, and %d pages lost", mirror, bad, len(c.Records), c.Lost)
			}
		}
	}
}

// One mirror is old, and the disk fails to read the pages in which the other is newer. All that
// can be read agrees, yet a store that opened would show old records, and write over the new ones.
func TestAnOldMirrorIsNotUsedWhileTheNewerCannotBeRead(t *testing.T) {
	base, _ := started(t)
	v, _ := base.open(t)
	old := base.clone()
	want := []byte("a tip")
	if err := v.Put("tip", want); err != nil {
		t.Fatal(err)
	}

	for newer := range 2 {
		for _, bad := range []int{-1, v.records["tip"].pages[0]} {
			m := base.clone()
			m.files[1-newer].cache = slices.Clone(old.files[1-newer].cache)
			failing := m.attach()
			failing.mirrors[newer] = badSectorFile{failing.mirrors[newer], bad}
			if _, err := failing.recover(); err == nil {
				failing.Put("next", []byte("a later write"))
			}
			if _, c := m.open(t); !bytes.Equal(c.Records["tip"], want) {
				t.Errorf("mirror %d is newer, and page %d unread: the record is gone", newer, bad)
			}
		}
	}
}

// The mirror that cannot be read holds the only good copy of a record, because the other was
// half written, is damaged, or is old.
func TestAReadErrorInTheOnlyGoodCopyDestroysNothing(t *testing.T) {
	base, _ := started(t)
	v, _ := base.open(t)
	old := base.clone()
	want := filled(7, 9000)
	if err := v.Put("b", want); err != nil {
		t.Fatal(err)
	}
	pages := v.records["b"].pages

	for name, spoil := range map[string]func(m *machine){
		"half written": func(m *machine) {
			v, _ := m.open(t)
			v.WriteAncestry()
			m.calls = 0
			m.failAt = 2
			v.Put("b", filled(8, 9000))
		},
		"damaged": func(m *machine) { m.files[0].cache[pages[0]] = filled(0xff, pageSize) },
		"old":     func(m *machine) { m.files[0].cache = slices.Clone(old.files[0].cache) },
	} {
		for _, bad := range []int{-1, pages[0]} {
			m := base.clone()
			spoil(m)
			m.openWithBadSector(1, bad)
			if _, c := m.open(t); !bytes.Equal(c.Records["b"], want) {
				t.Errorf("%s, and page %d unread: the record is gone", name, bad)
			}
		}
	}
}

func TestAKeyThatCannotBeReadIsNotCalledDamaged(t *testing.T) {
	effort.SkipUnlessFull(t)
	f, err := os.Open(filepath.Join(created(t), keyFile))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()

	for bad, want := range map[int]error{0: nil, -1: ErrUnreadable} {
		copies, readErr := readKeyPages(badSectorFile{f, bad})
		if _, _, err := openKey(copies, readErr, passphrase); !errors.Is(err, want) || copies[0] != nil {
			t.Errorf("page %d: got %v, want %v", bad, err, want)
		}
	}
}
