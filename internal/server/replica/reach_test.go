package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
)

// A worker that has just restarted is ready, so it must get its intake logs, and its links must not be blamed.
func TestOnlyALastingCutCountsAsABrokenLink(t *testing.T) {
	const up, silent, unknown, idle = api.WorkerAnswered, api.WorkerSilent, api.WorkerUnknown, api.WorkerAnsweredIdle
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}
		d.Positions[0].Gateways = []netconf.Node{{Address: "d:1"}, {Address: "e:1"}}
	})
	live := []record.IntakeReplica{{Worker: 0}, {Worker: 1}, {Worker: 2}}
	all := []int{0, 1, 2}

	for name, c := range map[string]struct {
		reports       [][]byte // by gateway, in both rounds
		heardBefore   []int
		assigned      []int
		brokenReports int
	}{
		"no reports":          {nil, all, []int{0, 1, 2}, 0},
		"the worker was down": {[][]byte{{silent, up, up}, {silent, up, up}}, []int{1, 2}, []int{0, 1, 2}, 0},
		"gateways are busy":   {[][]byte{{unknown, up, up}, {unknown, up, up}}, all, []int{0, 1, 2}, 0},
		"one gateway's cut":   {[][]byte{{silent, up, up}, {up, up, up}}, all, []int{0, 1, 2}, 1},
		"both gateways' cut":  {[][]byte{{silent, up, up}, {silent, up, up}}, all, []int{1, 2}, 2},
		"the other is idle":   {[][]byte{{silent, up, up}, {idle, idle, idle}}, all, []int{1, 2}, 1},
		"both are idle":       {[][]byte{{idle, idle, idle}, {idle, idle, idle}}, all, []int{0, 1, 2}, 0},
		"one worker is left":  {[][]byte{{silent, silent, up}}, all, []int{2, 0}, 2},
		"no worker is left":   {[][]byte{{silent, silent, silent}}, all, []int{0, 1, 2}, 3},
		"reports are short":   {[][]byte{{}, {silent}}, all, []int{0, 1, 2}, 1},
	} {
		r := round{&Replica{Config: Config{Net: n}}, 2}
		for number, heard := range map[uint64][]int{1: c.heardBefore, 2: all} {
			r.reach.update(number, 1, func(known *roundReach) {
				known.heard = heard
				for k, report := range c.reports {
					known.reports[netconf.ID{Position: 1, Role: netconf.Gateway, Index: k}] = report
				}
			})
		}

		var assigned []int
		for _, w := range r.withoutUnreached(live) {
			assigned = append(assigned, w.Worker)
		}
		report := health.Report{Open: 2}
		r.reportBrokenLinks(&report)
		if !slices.Equal(assigned, c.assigned) || len(report.BrokenLinks) != c.brokenReports {
			t.Errorf("%s: the logs go to %v, and the broken links are %v", name, assigned, report.BrokenLinks)
		}
	}
}

// A client tries the gateways one after another, so a few good ones among many are not enough.
func TestAWorkerThatMostOfManyGatewaysMissIsNotReached(t *testing.T) {
	const up, silent = api.WorkerAnswered, api.WorkerSilent
	live := []record.IntakeReplica{{Worker: 0}, {Worker: 1}, {Worker: 2}}

	for _, c := range []struct {
		gateways, cut int
		report        []byte // of those that are cut
		reached       bool
	}{
		{30, 29, []byte{silent, up, up}, false},
		{30, 16, []byte{silent, up, up}, false},
		{30, 15, []byte{silent, up, up}, true},
		{9, 8, []byte{silent, up, up}, true},
		{30, 29, []byte{silent, silent, silent}, true},
	} {
		n, _ := nt.Found(func(d *netconf.Configuration) {
			d.Positions[0].Workers = []netconf.Node{{Address: "a:1"}, {Address: "b:1"}, {Address: "c:1"}}
			d.Positions[0].Gateways = nil
			for k := range c.gateways {
				d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: fmt.Sprintf("g%d:1", k)})
			}
		})
		r := round{&Replica{Config: Config{Net: n}}, 2}
		for _, number := range []uint64{1, 2} {
			r.reach.update(number, 1, func(known *roundReach) {
				known.heard = []int{0, 1, 2}
				for k, gateway := range n.All(1, netconf.Gateway) {
					known.reports[gateway] = []byte{up, up, up}
					if k < c.cut {
						known.reports[gateway] = c.report
					}
				}
			})
		}

		if logs := r.withoutUnreached(live); slices.Contains(logs, live[0]) != c.reached {
			t.Errorf("%d of %d gateways report %v, and the logs go to %v", c.cut, c.gateways, c.report, logs)
		}
	}
}

// A silent gateway lends its quota, so one that is listed wrongly lets a flood pass the capacity.
func TestOnlyGatewaysThatStoppedPollingAreSilent(t *testing.T) {
	n, _ := nt.Found(func(d *netconf.Configuration) {
		d.Positions[0].Gateways = nil
		for k := range 6 {
			d.Positions[0].Gateways = append(d.Positions[0].Gateways, netconf.Node{Address: fmt.Sprintf("g%d:1", k), Zone: fmt.Sprint("z", k/2)})
		}
	})
	gateways := n.All(1, netconf.Gateway)

	// Any four have the capacity.
	for polling, want := range map[int][]int{6: nil, 5: nil, 4: nil, 3: {3, 4, 5}, 1: {1, 2, 3, 4, 5}, 0: nil} {
		bubble.Test(t, func(t *testing.T) {
			r := round{&Replica{Config: Config{Net: n}}, 2}
			for _, running := range []int{len(gateways), polling} {
				for range n.Period / n.GatewaySyncInterval() {
					for _, gateway := range gateways[:running] {
						r.reach.notePoll(gateway)
					}
					time.Sleep(n.GatewaySyncInterval())
					if silent := r.silentGateways(); len(silent) > 0 && slices.Min(silent) < running {
						t.Fatalf("the first %d gateways poll, and %v are called silent", running, silent)
					}
				}
			}
			if got := r.silentGateways(); !slices.Equal(got, want) {
				t.Errorf("the first %d gateways poll, and %v are called silent; want %v", polling, got, want)
			}
		})
	}
}
