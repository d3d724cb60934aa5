package mix

import (
	"encoding/json"
	"slices"
	"testing"
)

func TestAManifestIsShortAndTheFirstReleasesStillDecodes(t *testing.T) {
	empty := SourceOf(nil, 1)
	shard := Manifest{{333_000, Digest{1}}, empty, empty}
	if n := len(must(json.Marshal(Input{Shards: slices.Repeat([]Manifest{shard}, 330)}))); n > 19_000 {
		t.Errorf("the input record of 330 shards takes %d bytes", n)
	}

	for _, want := range []Manifest{nil, shard, {{}, empty, {1, empty.Digest}}} {
		for _, form := range []any{want, []Source(want)} {
			var got Manifest
			text := must(json.Marshal(form))
			if err := json.Unmarshal(text, &got); err != nil || !slices.Equal(got, want) {
				t.Errorf("%s gave %v, %v", text, got, err)
			}
		}
	}

	for _, b := range [][]byte{{0x80}, {5}, shard.appendBinary(nil)[:34]} {
		if json.Unmarshal(must(json.Marshal(b)), new(Manifest)) == nil {
			t.Errorf("%x was decoded", b)
		}
	}
}
