package released

import (
	"archive/tar"
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// The stores' passphrase has a combining accent and a ligature, so normalising it changes it.
const (
	passphrase           = "cafe\u0301 \ufb01nch harbor lantern"
	normalisedPassphrase = "caf\u00e9 \ufb01nch harbor lantern"
)

// A release is the commit whose programs made an archive.
type release string

const (
	first  release = "cadb7796"
	second release = "0695a79b" // from here on, the network also has zones, table servers, and an answer that waits on those
	third  release = "6c501405" // from here on, there is also an unlisted desk with files, a note and a spool
	fourth release = "358ee502"
)

func forEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, r := range []release{first, second, third, fourth} {
		t.Run(string(r), func(t *testing.T) { test(t, r) })
	}
}

func (r release) hasFiles() bool { return r != first && r != second }

// nodes returns how many nodes each position has.
func (r release) nodes() []int {
	if r == first {
		return []int{9, 6, 6}
	}
	return []int{12, 9, 9}
}

// A folder holds files from the archive.
type folder string

// unpack extracts the files at the top of the archive, and the folders whose names begin with one of the prefixes.
func (r release) unpack(t *testing.T, prefixes ...string) folder {
	t.Helper()
	file := nt.Must(os.Open("testdata/" + string(r) + ".tar.zst"))
	defer file.Close()
	plain := nt.Must(zstd.NewReader(file))
	defer plain.Close()

	f := folder(t.TempDir())
	archive := tar.NewReader(plain)
	for {
		header, err := archive.Next()
		if err == io.EOF {
			return f
		}
		check(t, err)

		wanted := !strings.Contains(header.Name, "/")
		for _, prefix := range prefixes {
			wanted = wanted || strings.HasPrefix(header.Name, prefix)
		}
		switch {
		case !wanted:
		case header.Typeflag == tar.TypeDir:
			check(t, os.Mkdir(f.path(header.Name), 0o700))
		default:
			writeSparse(t, f.path(header.Name), archive, header.Size)
		}
	}
}

// writeSparse leaves a hole for each block of zeros. Nearly all of the archive is the unused part of
// etcd's databases, and other tests need the disk. Small writes also keep the cached pages small.
func writeSparse(t *testing.T, path string, content io.Reader, size int64) {
	file := nt.Must(os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600))
	check(t, file.Truncate(size))

	var buffer, zeros [4096]byte
	for offset := int64(0); offset < size; offset += int64(len(buffer)) {
		block := buffer[:min(size-offset, int64(len(buffer)))]
		nt.Must(io.ReadFull(content, block))
		if !bytes.Equal(block, zeros[:len(block)]) {
			nt.Must(file.WriteAt(block, offset))
		}
	}
	check(t, file.Close())
}

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) bytes(name string) []byte { return nt.Must(os.ReadFile(f.path(name))) }

func (f folder) text(name string) string { return strings.TrimSpace(string(f.bytes(name))) }

// stopped is when the last of the released programs ended.
func (f folder) stopped() time.Time { return nt.Must(time.Parse(time.RFC3339, f.text("stopped.txt"))) }

// after runs a test on a fake clock that starts a given time after the released programs ended.
func (f folder) after(t *testing.T, d time.Duration, test func(*testing.T)) {
	bubble.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(f.stopped().Add(d)))
		test(t)
	})
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
