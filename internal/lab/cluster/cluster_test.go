package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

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
