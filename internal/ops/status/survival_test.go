package status

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/health"
)

// machines gives position 1 a machine for each letter, which is its zone, or a hyphen for none. Each has a
// worker and a gateway, and the first five a replica.
func machines(zones string) func(*netconf.Configuration) {
	return func(d *netconf.Configuration) {
		p := &d.Positions[0]
		p.Replicas, p.Workers, p.Gateways = nil, nil, nil
		for m, zone := range zones {
			node := netconf.Node{Address: fmt.Sprintf("m%d:1", m), Zone: strings.Trim(string(zone), "-")}
			p.Workers = append(p.Workers, node)
			p.Gateways = append(p.Gateways, node)
			if node.Ledger = node.Address; m < 5 {
				p.Replicas = append(p.Replicas, node)
			}
		}
	}
}

// viewOf shows a position in which the named nodes and machines are silent.
func viewOf(zones string, silent ...string) func() View {
	n, _ := nt.Found(machines(zones))
	return viewIn(n, 101, silent...)
}

func viewIn(n *netconf.Network, open uint64, silent ...string) func() View {
	answers := answersIn(n, open, silent...)
	return func() View { return Summarize(n, 1, n.Opens(open).Add(time.Second), answers) }
}

func answersIn(n *netconf.Network, open uint64, silent ...string) (answers []survey.Answer) {
	for _, id := range slices.Concat(n.All(1, netconf.Replica), n.All(1, netconf.Worker), n.All(1, netconf.Gateway)) {
		a := survey.Answer{ID: id, Report: health.Report{Majority: true, First: open, Open: open, NewestEdition: n.Newest().Edition}}
		if slices.Contains(silent, name(id)) || slices.Contains(silent, fmt.Sprint("m", id.Index)) {
			a = survey.Answer{ID: id, Err: context.DeadlineExceeded}
		}
		answers = append(answers, a)
	}
	return answers
}

func TestWhichFailuresThePositionWouldSurviveNow(t *testing.T) {
	for _, c := range []struct{ zones, silent, text, json string }{
		{"abcabcabc", "", "Survives the loss of any one machine; the loss of any one zone (a, b, c); a power cut\n",
			`"survives":{"any_machine":true,"any_zone":true,"zones":["a","b","c"],"risks":[],"power_cut":"resumes"}`},
		{"-----", "", "Survives the loss of any one machine; a power cut\n", `"any_machine":true,"any_zone":true,"zones":[]`},

		// Zones a and b have two replicas each.
		{"abcabcabc", "replica0", "Risk     the loss of zone b would leave no majority of the replicas\n",
			`"any_machine":true,"any_zone":false,"zones":["a","c"],"risks":[{"kind":"zone","name":"b","stops_rounds":true,`},
		{"abcabcabc", "replica0", "or you run deaddrop-server ledger resume", `"power_cut":"needs_command"`},
		{"abcde", "replica0", "(a, b, c, d, e); a power cut", `"power_cut":"resumes"`},
		{"-----", "replica0", "any one machine; a power cut", `"power_cut":"resumes"`},
		{"-----", "replica0 replica1", "one of the machines m2, m3, m4 would leave no majority", `"power_cut":"stalls"`},

		{"abcabcabc", "gateway8", "one of the zones a, b would leave gateways whose quotas add up to less", `"name":"a","stops_rounds":false`},
		{"abcabcabc", "worker8", "one of the machines m0, m1, m3, m4, m6, m7 would leave some replies", `"any_machine":false,"any_zone":false,"zones":["c"]`},
		{"abcabcabc", "m2 m5 m8", "Zones that the position cannot lose now: a, b.", `"name":"a","stops_rounds":true,"leaves":"no majority of the replicas, and workers in fewer than two zones`},
	} {
		v := viewOf(c.zones, strings.Fields(c.silent)...)()
		text, encoded := v.Text(false), string(nt.Must(json.Marshal(v)))
		if !strings.Contains(text, c.text) || !strings.Contains(encoded, c.json) || (v.State == Well) != (c.silent == "") {
			t.Errorf("zones %s without %q: want %q and %s, and got\n%s\n%s", c.zones, c.silent, c.text, c.json, text, encoded)
		}
	}
}

func TestAPositionThatCannotRunRoundsSurvivesNothing(t *testing.T) {
	if v := viewOf("abcab", "worker0", "worker2", "worker3")(); v.Survives != nil || strings.Contains(v.Text(false), "Survives") {
		t.Errorf("with workers in one zone:\n%s", v.Text(false))
	}
}

// Both copies of a file may be in one of the zones that an edition names, until a worker in another has made a third.
// That does not take a retention. But rounds choose their backup workers by the new zones only once the edition has begun.
func TestNewlyNamedZonesProtectNothingUntilTheWorkersHaveCopied(t *testing.T) {
	n, founders := nt.Found(machines("---------"))
	next := n.Newest().Next(100, n.Genesis)
	machines("abcabcabc")(&next)
	next.Retention = time.Minute
	nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))

	if s := viewIn(n, 50)().Survives; len(s.Zones) > 0 || !s.AnyMachine {
		t.Errorf("before the edition begins: %+v", s)
	}
	for _, open := range []uint64{101, 110, 5000} {
		for state, c := range map[string]struct {
			change func(*health.Report)
			zones  []string
		}{
			"is ready":          {func(*health.Report) {}, []string{"a", "b", "c"}},
			"is copying":        {func(r *health.Report) { r.Waiting = "its copies of replies and boards" }, []string{"c"}},
			"lacks the edition": {func(r *health.Report) { r.NewestEdition-- }, []string{"c"}},
		} {
			answers := answersIn(n, open)
			c.change(&answers[slices.IndexFunc(answers, func(a survey.Answer) bool { return name(a.ID) == "worker8" })].Report)
			if s := Summarize(n, 1, n.Opens(open), answers).Survives; !slices.Equal(s.Zones, c.zones) {
				t.Errorf("in round %d, when a worker of zone c %s: %+v", open, state, s)
			}
		}
	}
}

// A node is on its new machine as soon as the edition is published.
func TestAMovedReplicaCountsInItsNewZone(t *testing.T) {
	n, founders := nt.Found(machines("abcabcabc"))
	next := n.Newest().Next(1000, n.Genesis)
	next.Positions[0].Replicas[0] = netconf.Node{Address: "new:1", Ledger: "new:2", Zone: "c"}
	nt.Must(n.Adopt(nt.Must(nt.Sign(next, founders).Marshal())))

	if s := viewIn(n, 101, "replica3")().Survives; !slices.Equal(s.Zones, []string{"a"}) {
		t.Errorf("with two replicas in each of zones b and c, and none in a: %+v", s)
	}
}

func BenchmarkAViewOf330Machines(b *testing.B) {
	view := viewOf(strings.Repeat("abc", 110), "m7")
	for b.Loop() {
		view().Text(false)
	}
}

// Promise: a failure that is listed under Survives costs no round and no capacity.
func TestANodeThatCannotDoItsPartIsNotCountedOn(t *testing.T) {
	full := func(r *health.Report) { r.DiskFull = true }
	for _, c := range []struct {
		zones, sick string
		harm        func(*health.Report)
		want        string
	}{
		{"abc", "worker0", full, "one of the zones b, c would leave too few workers or gateways with room"},
		{"abcde", "worker0", full, "the loss of any one zone"},
		{"abcde", "worker0 worker1", full, "one of the zones c, d, e would leave too few workers"},
		{"abc", "gateway0", full, "one of the zones b, c would leave too few workers or gateways with room"},
		{"abc", "replica0", func(r *health.Report) { r.DiskHeadroom = new(0.0) }, "a power cut would stall"},
		{"abc", "replica0", func(r *health.Report) { r.LacksKey = true }, "a power cut would stall"},
	} {
		n, _ := nt.Found(machines(c.zones))
		answers := answersIn(n, 101)
		for i, a := range answers {
			if strings.Contains(c.sick, name(a.ID)) {
				c.harm(&answers[i].Report)
			}
		}
		if text := Summarize(n, 1, n.Opens(101), answers).Text(false); !strings.Contains(text, c.want) {
			t.Errorf("zones %s, with %s unwell: want %q in\n%s", c.zones, c.sick, c.want, text)
		}
	}
}

func TestASpareWorkerThatIsSwitchedOffIsNoRisk(t *testing.T) {
	n, _ := nt.Found(machines("abcabc"), func(d *netconf.Configuration) { d.Positions[0].Workers[5].Drained = true })
	workers := n.All(1, netconf.Worker)
	for _, unneeded := range [][]netconf.ID{nil, workers[5:]} {
		answers := answersIn(n, 101, "worker5")
		answers[slices.IndexFunc(answers, func(a survey.Answer) bool { return a.ID == workers[0] })].Report.Unneeded = unneeded
		if v := Summarize(n, 1, n.Opens(101), answers); v.Survives.AnyZone != (unneeded != nil) {
			t.Errorf("with %v unneeded:\n%s", unneeded, v.Text(false))
		}
	}
}

func TestADrainedWorkerWithALastCopyIsARisk(t *testing.T) {
	n, _ := nt.Found(machines("abc"), func(d *netconf.Configuration) {
		d.Positions[0].Workers = append(d.Positions[0].Workers, netconf.Node{Address: "m3:1", Zone: "d", Drained: true})
	})
	if v := viewIn(n, 101)(); len(v.Survives.Risks) > 0 {
		t.Errorf("with all workers up:\n%s", v.Text(false))
	}

	v := viewIn(n, 101, "worker0")()
	for _, name := range []string{"d", "m3"} {
		if !slices.ContainsFunc(v.Survives.Risks, func(r Risk) bool { return r.Name == name && r.Leaves == string(noCopy) }) {
			t.Errorf("%s is no risk:\n%s", name, v.Text(false))
		}
	}
}
