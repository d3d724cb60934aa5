package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/ops/operator"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/config"
)

func create(t *testing.T, cfg Config) *Cluster {
	t.Helper()
	cfg.Dir, cfg.Period, cfg.Noise = t.TempDir(), time.Second, 100
	c, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	return c
}

func TestLayout(t *testing.T) {
	effort.SkipUnlessFull(t)
	addresses := map[string]bool{}
	for _, cfg := range []Config{{Clients: 1}, {Clients: 100_000}, {Clients: 2_000_000, Machines: 7}} {
		c := create(t, cfg)
		for _, n := range c.Nodes() {
			if loaded, err := config.Load(n.Config()); err != nil || loaded.ID != n.ID {
				t.Fatalf("%v: %v", n.ID, err)
			}
			if addresses[n.Address] {
				t.Fatalf("%s was given out twice", n.Address)
			}
			addresses[n.Address] = true
		}
		left := len(c.Net.All(1, netconf.Gateway)) - (len(c.Machine(1, 0)) - 2)
		if left*MaxConnections < cfg.Clients {
			t.Errorf("without machine 0, %d gateways are left for %d clients", left, cfg.Clients)
		}
	}
}

func TestStartNamesANodeThatDies(t *testing.T) {
	binary := filepath.Join(t.TempDir(), "node")
	script := `#!/bin/sh
case "$*" in
ledger*) ;;
*worker1.p2*) echo "the port is busy" >&2; exit 1 ;;
*) exec sleep 600 ;;
esac
`
	if err := os.WriteFile(binary, []byte(script), 0o700); err != nil {
		t.Fatal(err)
	}
	err := create(t, Config{Binary: binary}).Start(t.Context())
	if err == nil || !strings.Contains(err.Error(), "worker1.p2 died") || !strings.Contains(err.Error(), "the port is busy") {
		t.Errorf("got %v", err)
	}
}

func TestNodesAreSpreadOverZones(t *testing.T) {
	c := create(t, Config{Clients: 120_000, Machines: 9, Replicas: 5, Workers: []int{9, 3, 12}, Zones: []int{0, 0, 0, 1, 1, 1, 2, 2, 2}})
	for _, want := range []struct {
		position, zone int
		nodes          string
	}{
		// Seven gateways hold the connections, so eleven are needed to lose the four of a zone.
		{1, 0, "replica0 replica3 worker0 worker1 worker2 gateway0 gateway1 gateway2 gateway9"},
		{1, 1, "replica1 replica4 worker3 worker4 worker5 gateway3 gateway4 gateway5 gateway10"},
		{1, 2, "replica2 worker6 worker7 worker8 gateway6 gateway7 gateway8"},
		{2, 1, "replica1 replica4 worker1"},
		{3, 0, "replica0 replica3 worker0 worker1 worker2 worker9 worker10 worker11"},
	} {
		var names []string
		for _, n := range c.Zone(want.position, want.zone) {
			names = append(names, operator.ShortName(n.ID))
			if listed, _ := c.Net.Node(n.ID); listed.Zone != fmt.Sprint("zone", want.zone) {
				t.Errorf("%v is in zone %d, and listed in %q", n.ID, want.zone, listed.Zone)
			}
		}
		if got := strings.Join(names, " "); got != want.nodes {
			t.Errorf("zone %d of position %d has %s, want %s", want.zone, want.position, got, want.nodes)
		}
	}
	if shards := c.Net.Newest().Positions[2].Shards; shards != 11 {
		t.Errorf("12 workers, of which one is a spare, have %d shards", shards)
	}
}
