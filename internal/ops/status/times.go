package status

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/server/health"
)

// Times is how fast one worker is, in seconds.
type Times struct {
	// Cores and Link are how long it would take to decrypt one shard of a full round, and to transfer it, by its latest probe.
	Cores float64 `json:"cores_s"`
	Link  float64 `json:"link_s"`
	// Ended has the time from the deadline to the end of each of its stages, in the last round that is over. A spare has none.
	Ended map[string]float64 `json:"ended_s"`
}

func (t *Times) probed() float64 { return t.Cores + t.Link }

// addTimes needs the view's rounds, and a node for each answer.
func (v *View) addTimes(answers []survey.Answer) {
	var latest health.Round
	for _, a := range answers {
		for _, part := range a.Report.Rounds {
			if part.Speeds != nil && part.Number > latest.Number {
				latest = part
			}
		}
	}

	ended := v.ended()
	for k, a := range answers {
		at := slices.IndexFunc(latest.Speeds, func(s health.Speed) bool { return s.Node == a.ID })
		if at < 0 {
			continue
		}
		times := &Times{Cores: latest.Speeds[at].Cores, Link: latest.Speeds[at].Link, Ended: map[string]float64{}}
		v.Nodes[k].Times = times

		last := slices.IndexFunc(a.Report.Rounds, func(r health.Round) bool { return len(ended) > 0 && r.Number == ended[0].Number })
		if last < 0 {
			continue
		}
		for _, s := range stages(v.Position) {
			if seconds, ok := a.Report.Rounds[last].Moments[s.end]; ok {
				times.Ended[s.name] = seconds
			}
		}
	}
}

// printTimes lists the slowest workers first.
func (v View) printTimes(p *screen) {
	workers := slices.DeleteFunc(slices.Clone(v.Nodes), func(n Node) bool { return n.Times == nil })
	if len(workers) == 0 {
		return
	}
	slices.SortStableFunc(workers, func(a, b Node) int { return cmp.Compare(b.Times.probed(), a.Times.probed()) })

	heading := fmt.Sprintf("%-11s%8s%8s   ended:", "worker", "cores", "link")
	for _, s := range stages(v.Position) {
		heading += fmt.Sprintf("%8s", s.name)
	}
	p.line("\n%s", p.styled("heading", strings.ToUpper(heading), 0))
	for _, n := range workers[:min(len(workers), listed)] {
		line := fmt.Sprintf("%-11s%s%s%9s", name(n.ID), cell(n.Times.Cores, true), cell(n.Times.Link, true), "")
		for _, s := range stages(v.Position) {
			seconds, ended := n.Times.Ended[s.name]
			line += cell(seconds, ended)
		}
		p.line("%s", line)
	}
	if len(workers) > listed {
		p.line("%d more are no slower; --json has them all", len(workers)-listed)
	}
}
