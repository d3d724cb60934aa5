package bench

import (
	"context"
	"regexp"

	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// A client hears "entered" and then "not included" if it loses the last draw, but also if a slow
// disk delays the round's intake logs. Only its gateway knows which it was.

// exposeDraws gives the gateways metrics addresses, before they start.
func exposeDraws(c *cluster.Cluster) (err error) {
	for _, n := range c.Nodes() {
		if n.ID.Role == netconf.Gateway && n.File.Metrics == "" && err == nil {
			n.File.Metrics, err = n.SpareAddress()
		}
	}
	return err
}

var noLosers = regexp.MustCompile(`(?m)^deaddrop_refused_full_total(\{.*\})? 0$`)

// noDrawLost reports whether every gateway answers, and says that nobody has lost a draw there.
func noDrawLost(ctx context.Context, c *cluster.Cluster) bool {
	for _, n := range c.Nodes() {
		if n.ID.Role != netconf.Gateway {
			continue
		}
		if metrics, err := n.Get(ctx, "/metrics"); err != nil || !noLosers.Match(metrics) {
			return false
		}
	}
	return true
}
