package main

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// soundCrowd adds to the sound record a source in a browser, which tips the desk and reads its answer, and a reader.
func soundCrowd() (*Plan, map[string]*Event) {
	p, r := sound()
	p.Nodes = []Node{{Name: "replica0.p1", Position: 1}, {Name: "replica0.p2", Position: 2}}
	p.Steps[1].Nodes = []string{"replica0.p2"}
	tip, answer := []string{"tip"}, []string{"answer"}
	maps.Copy(r, map[string]*Event{
		"crowd":       {Time: 3700, Kind: "crowd", N: 7},
		"web upload":  {Time: 2700, Kind: "browser upload", Who: "source", Round: 3, Onion: "a"},
		"web repeat":  {Time: 2800, Kind: "browser upload", Who: "source", Round: 3, Onion: "a"},
		"web other":   {Time: 2800, Kind: "browser upload", Who: "reader", Round: 3, Onion: "b"},
		"web taken":   {Time: 2810, Kind: "browser answer", Who: "source", Round: 3, Onion: "a", Status: accepted},
		"web reply":   {Time: 3500, Kind: "browser answer", Who: "source", Round: 3, Onion: "a", Status: replied},
		"web denial":  {Time: 3500, Kind: "browser answer", Who: "reader", Round: 3, Onion: "b", Status: notIncluded},
		"web abort":   {Time: 5000, Kind: "browser answer", Who: "source", Round: 4, Onion: "c", Status: aborted},
		"tip":         {Time: 1000, Kind: "wrote", Who: "source", Path: "desk", Body: "tip"},
		"saved":       {Time: 2000, Kind: "view", Who: "source", Path: "desk", Mine: tip, Saved: tip},
		"arrived":     {Time: 4000, Kind: "view", Who: "desk", Path: "source", Theirs: tip},
		"answer":      {Time: 4100, Kind: "wrote", Who: "desk", Path: "source", Body: "answer"},
		"read":        {Time: 8000, Kind: "view", Who: "source", Path: "desk", Mine: tip, Delivered: tip, Theirs: answer},
		"desk's last": {Time: 9000, Asked: 8900, Kind: "view", Who: "desk", Path: "source", Mine: answer, Saved: answer, Theirs: tip},
		"files":       {Time: 9000, Kind: "page", Who: "source", Body: "vault: 10"},
		"same files":  {Time: 9000, Kind: "page", Who: "reader", Body: "vault: 10"},
	})
	return p, r
}

func TestPlantedViolationsOfTheCrowd(t *testing.T) {
	type record = map[string]*Event
	for i, c := range []struct {
		rule  string
		plant func(record)
	}{
		{"", func(record) {}},
		{"wrong crowd", func(r record) { r["crowd"].N = 30 }},
		{"wrong crowd", func(r record) { r["crowd"].Time = 30000 }},
		{"shed without overload", func(r record) { r["share"] = &Event{Time: 4500, Kind: "share", N: 100} }},
		{"browser: two onions", func(r record) { r["web repeat"].Onion = "another" }},
		{"browser: lost", func(r record) { r["web reply"].Status = notIncluded }},
		{"browser: expired early", func(r record) { r["web reply"].Status = expired }},
		{"browser: two answers", func(r record) { r["web denial"].Onion, r["web taken"].Status = "a", entered }},
		{"browser: split outcome", func(r record) { r["web reply"].Status = aborted }},
		{"browser: split outcome", func(r record) { r["web abort"].Status = replied }},
		{"browser: right person", func(r record) { r["answer"].Path = "another source" }},
		{"browser: right person", func(r record) { r["arrived"].Theirs = []string{"ti"} }},
		{"browser: once", func(r record) { r["read"].Theirs = []string{"answer", "answer"} }},
		{"browser: saved survives", func(r record) { r["read"].Mine = nil }},
		{"browser: saved survives", func(r record) { r["desk's last"].Theirs = nil }},
		{"browser: delivered means stored", func(r record) {
			r["desk's last"].Delivered, r["read"].Time, r["read"].Asked, r["read"].Theirs = []string{"answer"}, 9500, 9400, nil
		}},
		{"browser: all arrives", func(r record) { r["read"].Theirs = nil }},
		{"browser: all arrives", func(r record) { delete(r, "arrived"); delete(r, "desk's last") }},
		{"browser: equal storage", func(r record) { r["files"].Body = "vault: 11" }},
	} {
		t.Run(fmt.Sprint(i, " ", c.rule), func(t *testing.T) {
			p, r := soundCrowd()
			c.plant(r)
			var events []Event
			for _, name := range slices.Sorted(maps.Keys(r)) {
				events = append(events, *r[name])
			}
			if found := check(p, events).violations; (c.rule == "" && len(found) > 0) || (c.rule != "" && found[c.rule] == nil) {
				t.Errorf("found %v", found)
			}
		})
	}
}
