package store

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/host/durable"
)

// Between the reads of any two records, a token moves to a new record. A snapshot that only
// read the records in turn would lose the token.
func TestASnapshotShowsOneMoment(t *testing.T) {
	v, _ := mustOpen(t, created(t))
	defer v.Close()
	large := filled(7, 3*pageSize)
	for _, name := range []string{"token 0", "large", "unwanted"} {
		if err := v.Put(name, large); err != nil {
			t.Fatal(err)
		}
	}

	moves := 0
	snapshot, err := v.Snapshot(func(name string) bool {
		if v.written != nil {
			v.Put(fmt.Sprint("token ", moves+1), []byte("token"))
			v.Delete(fmt.Sprint("token ", moves))
			moves++
		}
		return name != "unwanted"
	})

	want := map[string][]byte{"harbour": secret, "large": large, fmt.Sprint("token ", moves): []byte("token")}
	if err != nil || !maps.EqualFunc(snapshot, want, bytes.Equal) {
		t.Errorf("after %d moves the snapshot has %q (%v)", moves, slices.Sorted(maps.Keys(snapshot)), err)
	}
}

func TestAChangeOfPassphraseSurvivesACrash(t *testing.T) {
	dir := created(t)
	path := filepath.Join(dir, keyFile)
	next := Passphrase([]byte("another passphrase"))
	before, _ := os.ReadFile(path)
	v, _ := mustOpen(t, dir)
	if v.ChangeSecret(next, next) != ErrPassphrase || v.ChangeSecret(passphrase, next) != nil || v.CheckSecret(next) != nil {
		t.Fatal("the change must need the old passphrase, and then take effect")
	}
	v.Close()
	after, _ := os.ReadFile(path)
	if bytes.Contains(after, before[len(magic):summedSize]) {
		t.Error("the old key is still in the file")
	}

	for name, crash := range map[string]struct {
		file  []byte
		opens Secret
	}{
		"the first copy is torn":  {slices.Concat(after[:40], before[40:]), passphrase},
		"between the two writes":  {slices.Concat(after[:pageSize], before[pageSize:]), next},
		"the second copy is torn": {slices.Concat(after[:pageSize+40], before[pageSize+40:]), next},
	} {
		durable.WriteAt(path, 0, 0, crash.file)
		v, c, err := Open(dir, crash.opens, nil)
		if err != nil || !bytes.Equal(c.Records["harbour"], secret) {
			t.Fatalf("%s: %v", name, err)
		}
		v.Close()
		if repaired, _ := os.ReadFile(path); !bytes.Equal(repaired[:pageSize], repaired[pageSize:]) {
			t.Errorf("%s: the two copies still differ", name)
		}
	}
}
