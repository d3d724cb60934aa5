package workload

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestBadMachinesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"machine.mbit_s = -1":                                                      "machine.mbit_s must be",
		"machine.packets_s = 0.5":                                                  "machine.packets_s must be",
		"machine.all_packets_s = inf":                                              "machine.all_packets_s must be",
		"machine.cores = nan":                                                      "machine.cores must be",
		"machine.fixed_packets_s = 400":                                            "need all_packets_s",
		"machine = {all_packets_s = 99, gentle_start = [0.5]}":                     "gentle_start must",
		"machine.withheld.share = 0.1":                                             "withheld needs cores",
		"machine = {cores = 1, withheld.share = 1.0}":                              "share must be",
		"machine = {cores = 1, withheld = {share = 0.1, least = 0.5, most = 1.0}}": "needs least and most",
		"machine = {cores = 1, withheld = {share = 0.1, least = 0.5, most = 0.5, lasts = 5}}":    "lasts must be",
		"machine = {cores = 1, withheld = {share = 0.1, least = 0.5, most = 0.5, lasts = '5s'}}": "needs first and last",
		"machine.core = 1":                    "unknown key",
		"machine.pace_mbit = -1":              "out of range",
		"direct = true\nmachine.mbit_s = 100": "does not go with direct",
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

func TestMachinesGetProxiesOnlyIfTheyNeedThem(t *testing.T) {
	for text, want := range map[string]bool{
		`fault = [{what = "kill"}, {what = "pause", when = "commit"}, {what = "narrow", when = "half_input"}]`: false,
		`fault = [{what = "narrow", when = "half_input", position = "all"}]`:                                   true,
		`fault = [{what = "kill", when = "first_output"}]`:                                                     true,
		`fault = [{what = "cut"}]`: true,
		`fault = [{what = "power_loss"}, {what = "power_loss", who = "zone"}]`: false,
		`fault = [{what = "power_loss", who = "leader", whole = true}]`:        false,
		`fault = [{what = "power_loss", who = "worker"}]`:                      true,
		`links.delay = "40ms"`: true,
		`skew = [{by = "1s"}]`: true,
	} {
		w, err := Parse([]byte("machine.cores = 1\n" + text))
		if err != nil || w.NeedsProxies() != want {
			t.Errorf("%s: got %v, %v", text, w.NeedsProxies(), err)
		}
		if w.Machine = nil; !w.NeedsProxies() {
			t.Errorf("%s: a run on loopback is not watched", text)
		}
	}
}

func TestScaleModelsAreValid(t *testing.T) {
	files, _ := filepath.Glob("../../../workloads/scale/*.toml")
	if len(files) == 0 {
		t.Fatal("found no files")
	}
	for _, file := range files {
		w, err := Load(file)
		if err != nil || w.Validate() != nil || !w.Machine.LimitsLink() || w.NeedsProxies() {
			t.Errorf("%s: %v, %v", file, err, w.Validate())
		}
	}
}
