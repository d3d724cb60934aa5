package status

import (
	"fmt"
	"strings"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// listed is how many nodes of a role, and of those in trouble, get a line each.
const listed = 6

type screen struct {
	strings.Builder
	colour bool
}

// styled pads a state, and colours it by how bad it is.
func (p *screen) styled(state, text string, width int) string {
	text = fmt.Sprintf("%-*s", width, text)
	code, coloured := map[string]string{
		Well: "32", Ready: "32", Committed: "32", Served: "32", Degraded: "33", Waiting: "33", Slow: "33",
		Stalled: "1;31", Silent: "1;31", Revoked: "1;31", Aborted: "1;31", Failed: "1;31", "heading": "2",
	}[state]
	if !p.colour || !coloured {
		return text
	}
	return "\x1b[" + code + "m" + text + "\x1b[0m"
}

func (p *screen) line(format string, args ...any) {
	p.WriteString(strings.TrimRight(fmt.Sprintf(format, args...), " ") + "\n")
}

// Text lays the view out for a terminal: the verdict, the rounds, the machines.
func (v View) Text(colour bool) string {
	p := &screen{colour: colour}
	p.line("Position %d of %s is %s    %s", v.Position, v.Network, p.styled(v.State, strings.ToUpper(v.State), 0), v.Time.UTC().Format("2006-01-02 15:04:05 UTC"))
	for _, problem := range v.Problems {
		p.line("  %s %s", p.styled(v.State, "!", 0), problem)
	}

	ledger := fmt.Sprintf("%d of %d replicas", v.Quorum, v.Replicas)
	edition := fmt.Sprint(v.Edition)
	if v.Quorum == 0 {
		ledger = "no majority"
	} else if v.Leader != "" {
		ledger += ", led by " + v.Leader
	}
	if v.Next > 0 {
		edition += fmt.Sprintf("; %d from round %d, in %s", v.Next, v.NextFrom, span(time.Duration(float64(v.NextFrom-v.Open)*v.Period*float64(time.Second))))
	}
	p.line("\nLedger   %s\nEdition  %s\nExpires  %s", ledger, edition, v.Expires.UTC().Format(time.DateOnly))
	p.line("Network  %s, a round every %gs", v.Fingerprint, v.Period)
	v.printReleases(p)
	if !v.started() {
		p.line("Starts   %s, in %s\n", v.Starts.UTC().Format("2006-01-02 15:04:05 UTC"), span(v.Starts.Sub(v.Time)))
		v.printNodes(p)
		return p.String()
	}
	if v.Capacity > 0 {
		p.line("Clients  %d in the last round; the capacity is %d", v.Uploads, v.Capacity)
	}
	if v.Table != nil {
		v.Table.print(p)
	}
	if v.Survives != nil {
		v.Survives.print(p)
	}
	p.line("")
	v.printRounds(p)
	p.line("")
	v.printNodes(p)
	v.printTimes(p)
	return p.String()
}

func (v View) printRounds(p *screen) {
	heading := ""
	for _, s := range stages(v.Position) {
		heading += fmt.Sprintf("%8s", s.name)
	}
	heading += fmt.Sprintf("%8s", "total")
	if v.Position == 1 {
		heading += fmt.Sprintf("%8s", "sent")
	}
	p.line("%s", p.styled("heading", fmt.Sprintf("%-9s %-9s%s", "ROUND", "RESULT", strings.ToUpper(heading)), 0))
	p.line("%-9d open", v.Open)
	for _, r := range v.Rounds {
		rest := "   " + r.Why
		if r.Why == "" {
			rest = ""
			for _, s := range stages(v.Position) {
				seconds, ended := r.Stages[s.name]
				rest += cell(seconds, ended)
			}
			rest += cell(r.Total, r.good())
			if v.Position == 1 {
				rest += cell(max(r.Sent, r.Total), r.Sent > 0) // moments are rounded up
			}
		}
		if len(r.Slow) > 0 && r.Why == "" {
			var names []string
			for _, id := range r.Slow {
				names = append(names, name(id))
			}
			rest += "  " + p.styled(Slow, "late: "+joinFew(names), 0)
		}
		p.line("%-9d %s%s", r.Number, p.styled(r.Result, r.Result, 9), rest)
	}
}

func cell(seconds float64, known bool) string {
	if !known {
		return fmt.Sprintf("%8s", "")
	}
	return fmt.Sprintf("%7.1fs", seconds)
}

// printNodes fits a large position on a screen: those that are ready share a line.
func (v View) printNodes(p *screen) {
	width := 0
	for _, n := range v.Nodes {
		width = max(width, len(n.place()))
	}
	p.line("%s", p.styled("heading", fmt.Sprintf("%-11s %-8s %-*s  %-7s  %s", "NODE", "STATE", width, "ADDRESS", "EDITION", "CERT"), 0))
	for _, role := range []netconf.Role{netconf.Replica, netconf.Worker, netconf.Gateway, netconf.Table} {
		var total, printed int
		rest := map[string]int{} // the nodes that get no line of their own, by state
		for _, n := range v.Nodes {
			if n.ID.Role == role {
				total++
			}
		}
		for _, n := range v.Nodes {
			if n.ID.Role != role {
				continue
			}
			if total > listed && (printed == listed || (n.State == Ready && !n.Drained && !v.renewalDue(n))) {
				rest[n.State]++
				continue
			}
			printed++
			v.printNode(p, n, width)
		}
		for _, state := range []string{Revoked, Silent, Slow, Waiting, Ready} {
			if rest[state] > 0 {
				p.line("%-11s %s", fmt.Sprintf("%d %ss", rest[state], role), p.styled(state, state, 0))
			}
		}
	}
}

func (v View) printNode(p *screen, n Node, width int) {
	var edition, left, urgency string
	if n.reportsEdition() {
		edition = fmt.Sprint(n.Edition)
	}
	if !n.Expires.IsZero() {
		left = span(n.Expires.Sub(v.Time))
	}
	if v.renewalDue(n) {
		urgency = Degraded
	}
	if n.Spare {
		n.Detail = "drained; may be switched off"
	} else if n.Drained {
		n.Detail = strings.TrimSuffix("drained; "+n.Detail, "; ")
	}
	p.line("%-11s %s %-*s  %-7s  %s %s", name(n.ID), p.styled(n.State, n.State, 8), width, n.place(), edition, p.styled(urgency, left, 5), n.Detail)
}

func (n Node) place() string {
	if n.Zone == "" {
		return n.Address
	}
	return n.Address + " in " + n.Zone
}

// span gives a length of time in its largest useful unit, rounded down.
func span(d time.Duration) string {
	switch {
	case d >= 72*time.Hour:
		return fmt.Sprintf("%dd", d/(24*time.Hour))
	case d >= 2*time.Hour:
		return fmt.Sprintf("%dh", d/time.Hour)
	case d >= 2*time.Minute:
		return fmt.Sprintf("%dm", d/time.Minute)
	}
	return fmt.Sprintf("%ds", d/time.Second)
}
