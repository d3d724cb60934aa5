package contact

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/device/records"
	"github.com/harborline/deaddrop/internal/protocol/convo"
)

func TestATipThatAnEarlierVersionDidNotConfirmIsShownOnce(t *testing.T) {
	set := records.Set{RecordName("a"): []byte(`{"UnconfirmedTip":1,"Count":1,"Recent":[{"Number":1,"Text":"the tip"}]}`)}
	Upgrade(set)
	var s Snapshot
	if err := json.Unmarshal(set[RecordName("a")], &s); err != nil {
		t.Fatal(err)
	}

	for _, want := range []uint64{1, 2} { // the second time, the source has written it again
		s.apply(convo.Events{Arrived: []convo.Item{{Text: "the tip"}}}, time.Now())
		if s.Count != want {
			t.Errorf("there are %d messages, want %d", s.Count, want)
		}
	}
}
