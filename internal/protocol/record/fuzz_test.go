package record

import (
	"bytes"
	"testing"

	"github.com/harborline/deaddrop/internal/protocol/mix"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// JSON has many spellings, so it is the second encoding that must not change.
func settles[T any](t *testing.T, kind Kind[T], b []byte) {
	v, err := kind.Decode(b)
	if err != nil {
		return
	}
	logged := kind.Encode(v)
	if v, err = kind.Decode(logged); err != nil || !bytes.Equal(kind.Encode(v), logged) {
		t.Fatalf("%s record %s came back as %s, %v", kind, logged, kind.Encode(v), err)
	}
}

func FuzzRecord(f *testing.F) {
	n, founders := nt.Found()
	keys := nt.Keys(n, 7)
	f.Add(Plan.Encode(Planned{mix.Format, mix.Digest{2}, mix.Digest{1}, keys.Offers[0]}))
	f.Add(Keys.Encode(keys))
	f.Add(Announcement.Encode(nt.Announce(keys, founders)))
	f.Add(Intake.Encode(Assignment{Logs: [][2]IntakeReplica{{{0, 1}, {1, 2}}}}))
	f.Add(Input.Encode(mix.Input{Shards: []mix.Manifest{{{Len: 3, Digest: mix.Digest{1}}}}, UpstreamKey: mix.ShuffleKey{2}}))
	f.Add(Outcome.Encode(Ended{true, true, [][2]int{{0, 1}}, ShardKey{1}, PageDigests{2}, []int{3}, 4}))
	f.Fuzz(func(t *testing.T, b []byte) {
		settles(t, Plan, b)
		settles(t, Keys, b)
		settles(t, Announcement, b)
		settles(t, Intake, b)
		settles(t, Input, b)
		settles(t, Outcome, b)
	})
}
