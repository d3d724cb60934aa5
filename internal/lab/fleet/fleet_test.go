package fleet

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/lab/workload"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// hosts lists loopback addresses that no other test is likely to use.
func hosts(machines, loads int) Hosts {
	h, prefix := Hosts{Port: 7000, Connect: time.Second}, fmt.Sprintf("127.%d", 2+rand.N(250))
	base := rand.N(60) * 4
	for i := range h.Positions {
		for k := range machines {
			h.Positions[i] = append(h.Positions[i], fmt.Sprintf("%s.%d.%d", prefix, base+i, k+1))
		}
	}
	for k := range loads {
		h.Load = append(h.Load, fmt.Sprint("load", k))
	}
	return h
}

func TestAPlanAtFullSize(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir, w := filepath.Join(t.TempDir(), "plan"), workload.Default()
	w.Clients, w.Noise, w.TLSShare = 2_000_000, 300_000, 1
	if _, err := Plan(hosts(60, 2), w, dir, time.Minute); err == nil {
		t.Fatal("two hosts are to hold a million connections each")
	}
	_, err := Plan(hosts(60, 40), w, dir, time.Minute)
	must(t, err)
	p, n, err := readPlan(dir)
	must(t, err)
	clients, nodes := 0, 0
	for host, part := range p.Hosts {
		for _, r := range part.Loads {
			if clients += r[1] - r[0]; r[1]-r[0] > perAddress {
				t.Errorf("%s has a process of %d clients", host, r[1]-r[0])
			}
		}
		for _, id := range part.Nodes {
			if listed, _ := n.Node(id); !strings.HasPrefix(listed.Address, host+":") {
				t.Errorf("%v runs on %s, and is listed at %s", id, host, listed.Address)
			}
			nodes++
		}
	}
	if gateways := len(n.All(1, netconf.Gateway)); clients != w.Clients || gateways != 120 || nodes != 180+9+gateways {
		t.Errorf("%d clients, %d gateways, %d nodes", clients, gateways, nodes)
	}
}
