package counters

import (
	"bytes"
	"reflect"
	"testing"
	"time"
)

// steady is a machine that sends 10 packets between two samples.
func steady(samples int) (s Series) {
	for k := range samples {
		s = append(s, Sample{At: time.UnixMilli(1e12).Add(time.Duration(k) * Interval)})
		s[k].Counts[PacketsOut] = int64(500 + 10*k)
	}
	return s
}

func TestGrowthCountsOnlyTheSampledPartOfAWindow(t *testing.T) {
	s := steady(5)
	for _, c := range []struct {
		from, to time.Duration
		packets  float64
	}{{Interval / 2, 2 * Interval, 15}, {-time.Hour, Interval, 10}, {3 * Interval, time.Hour, 10}, {Interval, Interval, 0}, {2 * Interval, Interval, 0}} {
		var g Growth
		g.Add(s, s[0].At.Add(c.from), s[0].At.Add(c.to))
		if g.Counts[PacketsOut] != c.packets || milliseconds(g.Seconds) != int64(10*c.packets) {
			t.Errorf("from %v to %v: got %+v, want %v packets", c.from, c.to, g, c.packets)
		}
	}
}

func TestAFileOutlivesAKill(t *testing.T) {
	s := steady(flushEvery + 3)
	var file bytes.Buffer
	w := NewWriter(&file)
	for _, sample := range s {
		w.Write(sample)
	}
	if got := Read(bytes.NewReader(file.Bytes())); !reflect.DeepEqual(got, s[:flushEvery]) {
		t.Errorf("an unfinished file gave %v", got)
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if got := Read(&file); !reflect.DeepEqual(got, s) {
		t.Errorf("a whole file gave %v", got)
	}
}
