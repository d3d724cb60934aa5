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

func TestAFleetsClientsClaimForEightPeriods(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir, w := filepath.Join(t.TempDir(), "plan"), workload.Default()
	times, err := Plan(hosts(3, 1), w, dir, time.Minute)
	must(t, err)
	p, n, err := readPlan(filepath.Join(dir, "load0"))
	must(t, err)
	if got := p.Spec.GivesUp(n, times.Ends).Sub(n.Deadline(times.Last)); got != 8*w.Period {
		t.Errorf("the clients give up %v after the last deadline", got)
	}
	p.Spec.Patience = 0
	if got := p.Spec.GivesUp(n, times.Ends).Sub(times.Ends); got != 2*w.Period {
		t.Errorf("outside a fleet, the clients give up %v after the run's end", got)
	}
}

func TestAPlanWithZonesAndUnequalPositions(t *testing.T) {
	effort.SkipUnlessFull(t)
	dir, w := filepath.Join(t.TempDir(), "plan"), workload.Default()
	w.Zones = []int{0, 0, 1, 1, 2, 2}
	h := hosts(7, 1)
	h.Positions[0] = h.Positions[0][:6]
	h.Positions[1] = h.Positions[1][:6]
	if _, err := Plan(h, w, dir, time.Minute); err == nil {
		t.Fatal("a host was left without a node")
	}

	w.Workers = []int{6, 6, 7}
	_, err := Plan(h, w, dir, time.Minute)
	must(t, err)
	p, n, err := readPlan(dir)
	must(t, err)
	var got []string
	for _, host := range h.Positions[2] {
		listed, _ := n.Node(p.Hosts[host].Nodes[0])
		got = append(got, fmt.Sprint(listed.Zone, p.Hosts[host].Nodes))
	}
	want := "zone0[replica0.p3 worker0.p3] zone0[worker1.p3] zone1[replica1.p3 worker2.p3] zone1[worker3.p3] " +
		"zone2[replica2.p3 worker4.p3] zone2[worker5.p3] zone0[worker6.p3]"
	if strings.Join(got, " ") != want {
		t.Errorf("the hosts of position 3 run %s", got)
	}
}
