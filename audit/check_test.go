package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// sound is a small record that keeps every promise, with a name for each event. Round 3 commits;
// round 4 aborts while position 2 has no majority. Alice uses datagrams, and the others TLS.
func sound() (*Plan, map[string]*Event) {
	p := &Plan{Genesis: time.UnixMilli(0), Period: time.Second, Skew: 10 * time.Millisecond, Noise: [2]int{6000, 6000}, Last: 4, Flood: 3, Capacity: 3, Loopback: true,
		Steps:  []Step{{At: 0}, {At: 3.9}, {At: 5}},
		Faults: []Fault{{Name: "no majority", Start: 1, End: 2, Severe: true, Stalls: 2}}}
	r, conn := map[string]*Event{}, -1
	send := func(round int, name, habit, mailbox string, status int, got string) {
		conn++
		t, hash := int64(round*1000), noReply
		if status == replied {
			hash = "reply to " + name
		}
		r["built "+name] = &Event{Time: t - 400, Kind: "built", Round: round, Onion: name, Who: habit, Mailbox: mailbox, Body: "from " + name}
		r["upload "+name] = &Event{Time: t - 300, Kind: "upload", Round: round, Conn: conn, Onion: name}
		r["accepted "+name] = &Event{Time: t + 50, Kind: "accepted", Round: round, Conn: conn, Onion: name}
		r["outcome "+name] = &Event{Time: t + 500, Kind: "outcome", Round: round, Conn: conn, Onion: name, Status: status, Hash: hash, Body: got}
	}
	send(3, "alice", "pair", "m", replied, "from bob")
	send(3, "bob", "pair", "m", replied, "from alice")
	send(3, "source", "knock", "board", replied, "empty")
	send(3, "tardy", "late", "n", notIncluded, "")
	r["upload tardy"].Time, r["accepted tardy"].Kind, r["accepted tardy"].Status = 3020, "refused", late
	for _, name := range []string{"x", "y", "z"} {
		send(3, name, "crowd", "c", replied, "empty")
	}
	send(4, "carol", "pair", "o", aborted, "")
	send(4, "dan", "pair", "o", aborted, "")
	maps.Copy(r, map[string]*Event{
		"claim":         {Time: 20000, Kind: "claim", Round: 3, Conn: 99, Onion: "alice"},
		"claimed":       {Time: 20010, Kind: "outcome", Round: 3, Conn: 99, Onion: "alice", Status: replied, Hash: "reply to alice", Body: "from bob"},
		"repeated":      {Time: 3800, Kind: "outcome", Round: 3, Onion: "alice", Status: replied, Hash: "reply to alice", Body: "from bob"},
		"replay":        {Time: 3100, Kind: "upload", Round: 3, Onion: "alice"},
		"replay answer": {Time: 3700, Kind: "refused", Round: 3, Onion: "alice", Status: late},
		"extra":         {Time: 2800, Kind: "built", Round: 3, Onion: "extra", Who: "extra", Mailbox: "e"},
		"extra upload":  {Time: 2810, Kind: "upload", Round: 3, Onion: "extra"},
		"extra refused": {Time: 2820, Kind: "refused", Round: 3, Onion: "extra", Status: second},
		"extra outcome": {Time: 3500, Kind: "outcome", Round: 3, Onion: "extra", Status: notIncluded, Hash: noReply},
		"old claim":     {Time: 40000, Kind: "claim", Round: 4, Onion: "dan"},
		"old outcome":   {Time: 40010, Kind: "outcome", Round: 4, Onion: "dan", Status: aborted, Hash: noReply},
		"bytes":         {Time: 3050, Kind: "bytes", Round: 3, N: 624, Sent: 624},
		"ticket":        {Time: 6000, Kind: "ticket", Status: honoured, Asked: 3500},
		"keys 3":        {Time: 1000, Kind: "announce", Round: 3, Hash: "k3", Shards: []int{1, 1, 1}},
		"keys 4":        {Time: 2000, Kind: "announce", Round: 4, Hash: "k4", Shards: []int{1, 2, 1}},
		"output 1":      {Time: 3100, Kind: "piece", Who: "worker0.p1", Path: "/output/3/0", Hash: "a", N: 6006*208 + 32},
		"replayed":      {Time: 3150, Kind: "piece", Who: "worker1.p1", Path: "/output/3/0", Hash: "a", N: 6006*208 + 32},
		"output 2":      {Time: 3200, Kind: "piece", Who: "worker0.p2", Path: "/output/3/0", Hash: "b", N: 12006*160 + 32},
		"half":          {Time: 4100, Kind: "piece", Who: "worker0.p1", Path: "/output/4/0", Hash: "c", N: 3000*208 + 32},
		"board":         {Time: 3600, Kind: "board", Round: 3, Status: replied, Hash: "d", N: 41, Knocks: []string{"from source"}},
		"board anew":    {Time: 9000, Kind: "board", Round: 3, Status: replied, Hash: "d", N: 41, Knocks: []string{"from source"}},
		"no board":      {Time: 5000, Kind: "board", Round: 4, Status: aborted},
		"fault":         {Time: 3900, Kind: "step", N: 1},
	})
	return p, r
}

func TestPlantedViolations(t *testing.T) {
	type record = map[string]*Event
	again := func(r record, name string) *Event { e := *r[name]; r["again"] = &e; return &e }
	without := func(e *Event, status int) { e.Status, e.Hash, e.Body = status, noReply, "" }
	// crowd has gateway 0 accept more onions on a connection, or by datagram if that is 0. A quota is one onion.
	crowd := func(r record, onions, conn int) {
		for i := range onions {
			name := fmt.Sprint("more ", i)
			for j, kind := range []string{"built", "upload", "accepted"} {
				r[kind+name] = &Event{Time: int64(2600 + j), Kind: kind, Round: 3, Conn: conn, Onion: name}
			}
		}
	}
	for i, c := range []struct {
		rule  string
		plant func(record)
	}{
		{"", func(record) {}},
		{"lost", func(r record) { without(r["outcome x"], notIncluded) }},
		{"wrong reply", func(r record) { r["outcome bob"].Body = "empty" }},
		{"wrong reply", func(r record) { r["outcome bob"].Body = "from carol" }},
		{"wrong reply", func(r record) { r["outcome bob"].Body = "unreadable" }},
		{"wrong reply", func(r record) { r["outcome x"].Body = "from y" }},
		{"doubled", func(r record) { again(r, "outcome bob") }},
		{"doubled", func(r record) { delete(r, "replay") }},
		{"two answers", func(r record) { r["repeated"].Hash = "another" }},
		{"two answers", func(r record) { without(r["repeated"], notIncluded) }},
		{"unasked", func(r record) { r["repeated"].Gateway = 1 }},
		{"unasked", func(r record) { again(r, "claimed").Kind = "accepted" }},
		{"amplified", func(r record) { r["bytes"].N++ }},
		{"over capacity", func(r record) { crowd(r, 2, 0) }},
		{"over capacity", func(r record) { crowd(r, 7, 50) }},
		{"false refusal", func(r record) {
			r["early"] = &Event{Time: 1500, Kind: "built", Round: 2, Onion: "early"}
			r["early upload"] = &Event{Time: 1600, Kind: "upload", Round: 2, Onion: "early"}
			r["early refused"] = &Event{Time: 1700, Kind: "refused", Round: 2, Onion: "early", Status: busy}
		}},
		{"false refusal", func(r record) {
			r["early"] = &Event{Time: 1500, Kind: "built", Round: 2, Onion: "early"}
			r["early upload"] = &Event{Time: 1600, Kind: "upload", Round: 2, Onion: "early"}
			r["early refused"] = &Event{Time: 2000, Kind: "refused", Round: 2, Onion: "early", Status: full}
		}},
		{"wrongly expired", func(r record) { r["old outcome"].Status = expired }},
		{"wrongly expired", func(r record) {
			r["old outcome"].Status = expired
			delete(r, "outcome dan")
			delete(r, "outcome carol")
		}},
		{"false refusal", func(r record) { r["hang-up"] = &Event{Time: 1500, Kind: "dismissed"} }},
		{"wrong reply", func(r record) { r["built x"].Who = "moved" }},
		{"two answers", func(r record) {
			r["outcome x"].Readings = []string{"a", "b"}
			again(r, "outcome x").Readings = []string{"c"}
		}},
		{"ticket lost", func(r record) { r["ticket"].Status = 0 }},
		{"ticket lost", func(r record) { r["ticket"].Status = renew }},
		{"ticket lost", func(r record) { r["ticket"].Kind = "renew" }},
		{"ticket lost", func(r record) { r["ticket"].N, r["ticket"].Status = -1, renew }},
		{"repeat refused", func(r record) { r["replay answer"].Time = 3200 }},
		{"second onion", func(r record) { r["extra refused"].Kind = "accepted" }},
		{"false refusal", func(r record) { r["replay answer"].Status = second }},
		{"false refusal", func(r record) { r["replay answer"].Status = early; r["replay answer"].Asked = 3100 }},
		{"left out", func(r record) { again(r, "built bob").Kind = "missed" }},
		{"misbehaved", func(r record) { r["output 1"].N -= 32 }},
		{"unasked", func(r record) { again(r, "outcome bob").Round = 4 }},
		{"no outcome", func(r record) { delete(r, "outcome carol") }},
		{"no outcome", func(r record) { r["claimed"].Kind = "unanswered" }},
		{"split outcome", func(r record) { without(r["outcome bob"], aborted) }},
		{"two answers", func(r record) { r["claimed"].Hash = "another" }},
		{"two answers", func(r record) { without(r["claimed"], notIncluded) }},
		{"expired early", func(r record) { without(r["claimed"], expired) }},
		{"expired early", func(r record) { // 25 periods have passed, but rounds 4 and 5 aborted
			without(r["claimed"], expired)
			r["claimed"].Time = 28010
			for _, step := range []string{"built ", "upload ", "accepted ", "outcome "} {
				e := *r[step+"carol"]
				e.Time, e.Round, e.Onion = e.Time+1000, 5, "erin"
				r[step+"erin"] = &e
			}
		}},
		{"late accepted", func(r record) { r["accepted tardy"].Kind = "accepted" }},
		{"late accepted", func(r record) { r["upload x"].Time = 3020; delete(r, "accepted x") }},
		{"refused yet included", func(r record) { r["accepted x"].Kind, r["accepted x"].Status = "refused", full }},
		{"false refusal", func(r record) { r["upload tardy"].Time, r["accepted tardy"].Time = 2800, 2900 }},
		{"second key set", func(r record) { again(r, "keys 3").Hash = "another" }},
		{"second version", func(r record) { r["replayed"].Hash = "another" }},
		{"noise", func(r record) { r["output 2"].N = 6006*160 + 32 }},
		{"noise", func(r record) { r["output 1"].N = 5825*208 + 32 }},
		{"noise", func(r record) { r["half"].N = 208 + 32 }},
		{"unseen", func(r record) { delete(r, "output 2") }},
		{"knocks", func(r record) { r["board"].Knocks = nil }},
		{"knocks", func(r record) { r["board"].Knocks = []string{"from source", "from source"} }},
		{"boards differ", func(r record) { r["board anew"].Hash = "another" }},
		{"board status", func(r record) { r["board anew"].Status = expired }},
		{"board status", func(r record) { r["no board"].Status = replied }},
		{"board noise", func(r record) { r["board"].N = 70 }},
		{"no stall", func(r record) { r["half"].Who = "worker0.p2" }},
		{"no stall", func(r record) { r["outcome carol"].Status, r["outcome dan"].Status = replied, replied }},
		{"left out", func(r record) { delete(r, "accepted bob"); without(r["outcome bob"], notIncluded) }},
		{"left out", func(r record) { r["upload tardy"].Time, r["upload tardy"].Written = 2700, 2890 }},
		{"", func(r record) { r["upload tardy"].Time, r["upload tardy"].Written = 2700, 3020 }}, // the client was held up
		{"", func(r record) { r["accepted bob"].Time = r["upload bob"].Time }},                  // and is first in the record
		{"round lost", func(r record) { maps.DeleteFunc(r, func(_ string, e *Event) bool { return e.Round == 3 }) }},
		{"misbehaved", func(r record) { r["outcome dan"].Hash = "not zeros" }},
		{"misbehaved", func(r record) { again(r, "fault").Kind = "wrong" }},
	} {
		t.Run(fmt.Sprint(i, " ", c.rule), func(t *testing.T) {
			p, r := sound()
			c.plant(r)
			var events []Event
			for _, name := range slices.Sorted(maps.Keys(r)) {
				events = append(events, *r[name])
			}
			if found := check(p, events).violations; c.rule == "" && len(found) > 0 || c.rule != "" && found[c.rule] == nil {
				t.Errorf("found %v", found)
			}
		})
	}
}

func TestScheduleFollowsItsSeed(t *testing.T) {
	draw := func(seed uint64) string {
		p := &Plan{Seed: seed, Replicas: 5}
		p.lay(nil)
		p.draw()
		return fmt.Sprint(p.Steps)
	}
	if first := draw(1); first != draw(1) || first == draw(2) {
		t.Error("the seed does not decide the schedule")
	}
}

// A fault that is caused from outside hits whole hosts, but only one machine of a position loses its disk.
func TestRealFaultsStayWithinTheFaultModel(t *testing.T) {
	for seed := range uint64(20) {
		hosts := strings.Split("abcd", "")[:3+seed%2]
		p := &Plan{Seed: seed, Replicas: 5}
		p.lay(hosts)
		p.draw()
		p.makeReal(hosts[:len(hosts)-1])

		for i, s := range p.Steps {
			machines := map[int]bool{}
			for _, n := range p.Nodes {
				hit := slices.Contains(s.Nodes, n.Name)
				if hit {
					machines[n.Machine] = true
				} else if slices.Contains(s.Hosts, n.Host) {
					t.Errorf("seed %d: step %d spares %s on a host that it hits", seed, i, n.Name)
				}
			}
			if (s.Do == "wipe" || s.Do == "restore") && len(machines) > 1 {
				t.Errorf("seed %d: step %d loses the disks of machines %v", seed, i, machines)
			}
		}
	}
}

// An overload has been tested only if an outcome was late, and if starving the gateways did some harm by itself.
func TestAnOverloadMustShow(t *testing.T) {
	outcome := func(round int, delay int64) []Event {
		deadline := int64(round * 1000)
		return []Event{
			{Time: deadline - 400, Kind: "built", Round: round, Onion: "a"},
			{Time: deadline - 300, Kind: "upload", Round: round, Onion: "a"},
			{Time: deadline - 200, Kind: "accepted", Round: round, Onion: "a"},
			{Time: deadline + delay, Kind: "outcome", Round: round, Onion: "a", Status: replied},
		}
	}
	shed := func(round int) []Event { return []Event{{Time: int64(round * 1000), Kind: "missed", Round: round}} }
	for name, want := range map[string]struct {
		events      []Event
		late, signs bool
	}{
		"a prompt outcome":              {outcome(8, 900), false, false},
		"a late one, before":            {outcome(5, 1100), false, false},
		"only the withheld one is late": {outcome(6, 1100), true, false},
		"a later one is late":           {outcome(8, 1100), true, true},
		"shed during the withholding":   {shed(7), false, false},
		"shed later":                    {shed(8), false, true},
		"shed after the overload":       {shed(13), false, false},
	} {
		p := &Plan{Genesis: time.UnixMilli(0), Period: time.Second, Last: 14, Flood: 15, Replicas: 3,
			Steps:  []Step{{At: 5.5, Do: "withhold", Round: 6}, {At: 6.05, Do: "starve"}, {At: 12.05, Do: "feed"}},
			Faults: []Fault{{Start: 1, End: 2, Severe: true}}}
		tested := strings.Join(slices.Collect(maps.Keys(check(p, want.events).tally)), "\n")
		late, signs := strings.Contains(tested, "outcome took over a period"), strings.Contains(tested, "signs of the overload itself")
		if late != want.late || signs != want.signs {
			t.Errorf("%s: late is %t, and signs is %t", name, late, signs)
		}
	}
}

// A gateway that restarts between a line's two onions takes the second for the first, and then truly refuses
// the first as a second. Every other such refusal of a first onion is false.
func TestAFirstOnionIsSecondOnlyAfterARestart(t *testing.T) {
	type record = map[string]*Event
	for name, c := range map[string]struct {
		change func(*Step, record)
		untrue bool
	}{
		"a restart between the two":    {func(*Step, record) {}, false},
		"no restart":                   {func(s *Step, _ record) { s.Do = "resume" }, true},
		"another gateway restarts":     {func(s *Step, _ record) { s.Nodes = []string{"gateway1.p1"} }, true},
		"a restart before both":        {func(s *Step, _ record) { s.At = 2.5 }, true},
		"a restart after both":         {func(s *Step, _ record) { s.At = 2.9 }, true},
		"the second is never sent":     {func(_ *Step, r record) { delete(r, "extra upload") }, true},
		"the second goes elsewhere":    {func(_ *Step, r record) { r["extra upload"].Gateway = 1 }, true},
		"the second is another line's": {func(_ *Step, r record) { r["extra upload"].Chain = 1 }, true},
		"the second is late":           {func(_ *Step, r record) { r["extra upload"].Time = 3050 }, true},
		"the second is refused too": {func(_ *Step, r record) {
			r["too"] = &Event{Time: 2820, Kind: "refused", Round: 3, Onion: "extra", Status: second}
		}, true},
	} {
		p, r := sound()
		restart := Step{At: 2.75, Do: "start", Nodes: []string{"gateway0.p1"}}
		delete(r, "extra refused")
		r["replay answer"].Status = second
		c.change(&restart, r)
		p.Steps = append(p.Steps, restart)

		var events []Event
		for _, e := range r {
			events = append(events, *e)
		}
		if got := check(p, events).violations["false refusal"]; (len(got) > 0) != c.untrue {
			t.Errorf("%s: the false refusals are %q", name, got)
		}
	}
}
