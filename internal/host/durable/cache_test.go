package durable

import (
	"bytes"
	"errors"
	"testing"
)

// A staleCache is a folder with one file, whose copy in memory differs from the one on its disk.
type staleCache struct {
	Folder
	*bytes.Reader
	onDisk []byte
}

func (c staleCache) Open(string) (File, error) { return c, nil }
func (c staleCache) Close() error              { return nil }
func (c staleCache) evict()                    { c.Reset(c.onDisk) }

func TestVerifyFindsDamageBehindThePageCache(t *testing.T) {
	intact := WithSums("table", []byte("replies"))
	damaged := bytes.Clone(intact)
	damaged[0] ^= 1
	folder := WithSpares(staleCache{Reader: bytes.NewReader(intact), onDisk: damaged})
	if err := Preload(folder, "table"); err != nil {
		t.Fatal(err)
	}
	if err := Verify(folder, "table"); !errors.Is(err, ErrDamaged) {
		t.Errorf("Verify returned %v", err)
	}
}

func TestARealFileCanBeEvicted(t *testing.T) {
	dir := Dir(t.TempDir())
	if err := dir.Write("table", nil); err != nil {
		t.Fatal(err)
	}
	f, err := dir.Open("table")
	if _, ok := f.(cachedFile); !ok {
		t.Fatalf("Open returned a %T, and %v", f, err)
	}
	f.Close()
}
