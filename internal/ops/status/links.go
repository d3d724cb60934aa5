package status

import (
	"errors"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/ops/layout"
	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/health"
)

// redialledWithin is how long after a node's start its peers have all tried to connect to it.
const redialledWithin = 10 * time.Second

// A link leads from a node to one that it calls.
type link = [2]netconf.ID

// cutLinks lists the links on which a node cannot connect to a replica or a worker, although this machine reaches both.
func cutLinks(n *netconf.Network, answers []survey.Answer) (cut []link) {
	up := map[netconf.ID]bool{}
	for _, a := range answers {
		wholeRounds := int64(a.Report.Open) - int64(a.Report.First) - 1
		up[a.ID] = a.Err == nil && time.Duration(wholeRounds)*n.Period >= redialledWithin
		if a.ID.Role == netconf.Gateway { // it does not say when it started, but it polls before it is ready
			up[a.ID] = a.Err == nil && a.Report.Waiting == ""
		}
	}

	for _, a := range answers {
		for _, peer := range a.Report.Unreached {
			if up[peer] {
				cut = append(cut, link{a.ID, peer})
			}
		}
		for _, gateway := range a.Report.Unheard {
			if up[gateway] && up[a.ID] {
				cut = append(cut, link{gateway, a.ID})
			}
		}
	}
	return cut
}

// connected returns nodes that can all work together. It drops one of two replicas, or of two workers, whose
// link is cut. It then drops any other node that no longer reaches a majority of the replicas.
func connected(l layout.Layout, cut []link, majority int) layout.Layout {
	works := map[netconf.ID]bool{}
	for _, n := range l.Nodes {
		works[n.ID] = true
	}
	for _, c := range cut {
		if c[0].Role == c[1].Role && works[c[0]] {
			works[c[1]] = false
		}
	}
	l = l.Without(func(n layout.Node) bool { return !works[n.ID] })

	unreached := map[netconf.ID]int{}
	for _, c := range cut {
		if c[1].Role == netconf.Replica && works[c[1]] {
			unreached[c[0]]++
		}
	}
	spare := max(0, l.Count(netconf.Replica)-majority)
	return l.Without(func(n layout.Node) bool { return unreached[n.ID] > spare })
}

// checkLinks names the cut links, and the gateways that, by the replicas' reports, do not reach some workers.
func (v *View) checkLinks(n *netconf.Network, answers []survey.Answer) {
	report := func(problem string, links []link) {
		var names []string
		for _, l := range links {
			names = append(names, name(l[0])+" to "+name(l[1]))
		}
		if len(names) > 0 {
			slices.Sort(names)
			v.problem("%s, so check these links and their firewalls: %s.", problem, joinFew(slices.Compact(names)))
		}
	}

	var broken []link
	for _, a := range answers {
		broken = append(broken, a.Report.BrokenLinks...)
	}
	report("Gateways do not reach workers that are up", broken)
	report("Nodes do not reach others that are up", cutLinks(n, answers))
}

// takesClients reports whether some gateway to which clients are sent may be able to take their uploads.
// One that answers counts as able unless the open round has been announced, and the last rounds have ended.
// One with another protocol cannot be tried, and counts as able while rounds have clients.
func (v *View) takesClients(e *netconf.Edition, answers []survey.Answer) bool {
	announced := slices.ContainsFunc(answers, func(a survey.Answer) bool {
		return slices.ContainsFunc(a.Report.Rounds, func(r health.Round) bool {
			_, has := r.Moments[health.Moment(record.Announcement)]
			return has && r.Number == v.Open
		})
	})
	due := announced && len(v.ended()) > 1

	asked := false
	serving := e.Serving(v.Position, netconf.Gateway)
	for _, a := range answers {
		if !slices.Contains(serving, a.ID) {
			continue
		}
		asked = true
		unable := a.Report.Waiting != "" && (!a.Gateway.Ticket || !a.Gateway.Keys || a.Gateway.CutOff) || a.Gateway.DiskFull
		if a.Err == nil && !(due && unable) {
			return true
		}
		if errors.Is(a.Err, survey.ErrOtherProtocol) && v.Uploads > 0 {
			return true
		}
	}
	return !asked
}
