//go:build cluster && linux

package doctor

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/sleep"
	"github.com/harborline/deaddrop/internal/lab/cluster"
	"github.com/harborline/deaddrop/internal/lab/testnet"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/ops/status"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/config"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// The operators of a running network add table servers, and their tools follow those through a renewal,
// a revocation and the loss of a zone.
func TestOperatorsAddAndWatchTableServers(t *testing.T) {
	cfg := smallNetwork
	cfg.Zones = []int{0, 1, 2}
	c := testnet.Start(t, cfg)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()

	var added []netconf.ID
	for position := 1; position <= 3; position++ {
		for index := range 3 {
			added = append(added, netconf.ID{Position: position, Role: netconf.Table, Index: index})
			check(t, c.Place(added[len(added)-1]))
		}
	}
	key, _ := nt.DeskKey(0)
	nt.Must(c.Publish(ctx, operator.Terms{Desks: []netconf.Desk{{Key: netconf.Bytes(key), Rows: 256}}}))
	for _, id := range added {
		nt.Must(c.Join(id))
	}
	for _, id := range added {
		check(t, c.Node(id).AwaitCaughtUp(ctx))
	}

	officeFile := filepath.Join(c.Operators[1].Dir, operator.NodeFile)
	office := nt.Must(config.Load(officeFile))
	client := rpc.Connect(office)
	await := func(what string, holds func(status.View) bool) {
		t.Helper()
		for {
			view := status.Summarize(office.Net, 2, time.Now(), status.Survey(ctx, office, client))
			if holds(view) {
				return
			}
			if !sleep.For(ctx, 500*time.Millisecond) {
				t.Fatalf("status never showed %s:\n%s", what, view.Text(false))
			}
		}
	}
	awaitText := func(text string) {
		t.Helper()
		await(text, func(v status.View) bool { return strings.Contains(v.Text(false), text) })
	}

	awaitText("served by 3 of 3 servers, with the blocks of 0 of 1 desks")
	expect(t, Examine(ctx, officeFile), "peers", OK, "table servers of position 2: reached 3 of 3")
	r := Examine(ctx, c.Node(id("table0.p1")).Config())
	expect(t, r, "disk", OK, "may grow to about 640")
	for position, peers := range []int{2, 3, 3} {
		expect(t, r, "peers", OK, fmt.Sprintf("table servers of position %d: reached %d of %[2]d", position+1, peers))
	}

	until := time.Now().Add(100 * time.Hour)
	check(t, c.Renew(ctx, until))
	await("the renewals", func(v status.View) bool {
		return !slices.ContainsFunc(v.Nodes, func(n status.Node) bool { return n.Expires.Sub(until).Abs() > time.Minute })
	})

	check(t, c.Operators[1].Revoke(ctx, []netconf.ID{id("table1.p2")}, time.Now()))
	awaitText("Revoked: table1.")
	cluster.Kill(c.Zone(2, 0)...)
	awaitText("served by 1 of 3 servers")
	awaitText(", and no table server")
	c.Node(id("table2.p2")).Kill()
	awaitText("No table server serves the present issue")
}
