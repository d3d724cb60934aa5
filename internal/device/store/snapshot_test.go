package store

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
)

// Between the reads of any two records, a token moves to a new record. A snapshot that only
// read the records in turn would lose the token.
func TestASnapshotShowsOneMoment(t *testing.T) {
	effort.SkipUnlessFull(t)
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
