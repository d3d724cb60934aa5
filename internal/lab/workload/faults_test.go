package workload

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func TestSchedule(t *testing.T) {
	w, err := Parse([]byte(`rounds = 6
		fault = [
			{},
			{ round = "+2", position = [3, 2], when = "-2s", repair = 1 },
			{ round = "+0", every = 2, what = "changed_batch", position = 2, repair = "3s" },
			{ round = -1, when = 0.5, who = "link", what = "cut", to = 3 },
		]`))
	if err == nil {
		err = w.Validate()
	}
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, f := range w.Schedule() {
		got = append(got, fmt.Sprintln(f.Round.N, f.Position, f.Who, f.What, f.When.Stage, f.When.Offset.Of(w.Period), f.Repair.Of(w.Period)))
	}
	if got, want := strings.Join(got, ""), `1 [1] machine kill  0s 3s
3 [3] machine kill  -2s 6s
3 [2] machine kill  -2s 6s
3 [2] worker changed_batch first_output 0s 3s
5 [2] worker changed_batch first_output 0s 3s
6 [1] link cut  3s 3s
`; got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
	var again Workload // as a load process gets it
	if text, _ := json.Marshal(w); json.Unmarshal(text, &again) != nil || !reflect.DeepEqual(again.Disruptions, w.Disruptions) {
		t.Error("the faults do not survive JSON")
	}
}

func TestInvalidDisruptionsAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		`fault = [{ whom = "all" }]`:                  "unknown key",
		`fault = [{ who = "boss" }]`:                  "who must be",
		`fault = [{ what = "burn" }]`:                 "what must be",
		`fault = [{ when = "soon" }]`:                 "half_input",
		`fault = [{ round = 0 }]`:                     "for the last",
		`fault = [{ position = 4 }]`:                  "a list of them",
		`fault = [{ repair = "5" }]`:                  "not a time",
		`fault = [{ index = 3 }]`:                     "no machine 3",
		`fault = [{ what = "pause", disk = "old" }]`:  "only if",
		`fault = [{ who = "link" }]`:                  "only be cut",
		`fault = [{ who = "gateway", position = 2 }]`: "only position 1",
		`fault = [{ what = "skew" }]`:                 "go together",
		`fault = [{ who = "zone", index = 3 }]`:       "no zone 3",
		`workers = [3, 60]`:                           "one number for each position",
		`workers = [3, 2, 3]`:                         "between 3 and",
		`zones = [0, -1]`:                             "count from 0",
		`zones = [0, 1, 2, 3]`:                        "no position has more than 3",
		`links.delay = 80`:                            "need a unit",
		`skew = [{ replica = 3, by = "1s" }]`:         "from 0 to 2",
	} {
		w, err := Parse([]byte(text))
		if err == nil {
			err = w.Validate()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", text, err, want)
		}
	}
}

func TestFaultFilesAreValid(t *testing.T) {
	for _, name := range []string{"faults.toml", "disasters.toml", "zones.toml", "zone-disks-replies.toml", "zone-p1-block.toml",
		"zone-p3-block.toml", "zone-p3-striped.toml", "cold-start-5.toml", "all-restart.toml"} {
		w, err := Load(filepath.Join("../../../workloads", name))
		if err != nil || w.Validate() != nil || w.FaultFree() {
			t.Errorf("%s: %v, %v", name, err, w.Validate())
		}
	}
}
