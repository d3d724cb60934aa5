package fleet

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/deaddrop/internal/lab/counters"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// countersFile is the name of a host's samples. Each start has its own, since a kill leaves one unfinished.
const countersFile = "counters-%v.gz"

// followCounters samples the host until ctx ends. If it fails, the trace only lacks this host.
func (h *host) followCounters(ctx context.Context, servers []int) {
	file, err := os.Create(filepath.Join(h.Out, fmt.Sprintf(countersFile, time.Now().UnixMilli())))
	if err != nil {
		return
	}
	defer file.Close()
	samples := counters.NewWriter(file)
	defer samples.Close()

	replicas := h.net.All(1, netconf.Replica)
	elsewhere := slices.IndexFunc(replicas, func(id netconf.ID) bool { return !slices.Contains(h.Hosts[h.name].Nodes, id) })
	peer, _ := h.net.Node(replicas[elsewhere])
	counters.Follow(ctx, h.net.Deadline(0), counters.Host(peer.Address, func() []int { return servers }), samples.Write)
}

// addCounters reads the samples in a host's output.
func (ev *hostReports) addCounters(dir string, nodes []netconf.ID) {
	paths, _ := filepath.Glob(filepath.Join(dir, fmt.Sprintf(countersFile, "*")))
	for _, path := range paths {
		if file, err := os.Open(path); err == nil {
			ev.steps.AddMachine(nodes, counters.Read(file))
			file.Close()
		}
	}
}
