package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborline/deaddrop/internal/ops/survey"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// addReleases needs a node for each answer. A gateway gives no report, and tells the replicas of its release after each round.
func (v *View) addReleases(answers []survey.Answer) {
	gateways := map[netconf.ID]string{}
	for _, a := range answers {
		if a.Report.Majority { // one that is cut off has old news
			maps.Copy(gateways, a.Report.GatewayReleases)
		}
	}
	for k, a := range answers {
		if a.Err == nil {
			v.Nodes[k].Release = rpc.PrintableText(cmp.Or(a.Report.Release, gateways[a.ID]))
		}
	}
}

// printReleases names the nodes only if they differ.
func (v View) printReleases(p *screen) {
	nodes := map[string][]string{}
	for _, n := range v.Nodes {
		if n.answers() {
			nodes[n.Release] = append(nodes[n.Release], name(n.ID))
		}
	}

	var parts []string
	for _, release := range slices.Backward(slices.Sorted(maps.Keys(nodes))) {
		part := cmp.Or(release, "not reported")
		if len(nodes) > 1 {
			part = fmt.Sprintf("%s: %s", part, joinFew(nodes[release]))
		}
		parts = append(parts, part)
	}
	if len(parts) > 0 {
		p.line("Release  %s", strings.Join(parts, "\n         "))
	}
}
