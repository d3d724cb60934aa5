package cluster

import (
	"context"
	"encoding/json"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
)

// A Traffic is a node's answer to api.Stats, or a sum of them.
type Traffic api.Traffic

// Plus returns the sum of two counts.
func (s Traffic) Plus(t Traffic) Traffic { return s.add(t, +1) }

// Since returns what has been added to an earlier count.
func (s Traffic) Since(earlier Traffic) Traffic { return s.add(earlier, -1) }

func (s Traffic) add(t Traffic, sign int64) Traffic {
	addEach := func(a, b map[string]int64) map[string]int64 {
		sum := map[string]int64{}
		maps.Copy(sum, a)
		for name, count := range b {
			sum[name] += sign * count
		}
		return sum
	}
	return Traffic{
		WANBytes:   s.WANBytes + sign*t.WANBytes,
		Calls:      s.Calls + sign*t.Calls,
		Handshakes: s.Handshakes + sign*t.Handshakes,
		ByEndpoint: addEach(s.ByEndpoint, t.ByEndpoint),
		Dials:      addEach(s.Dials, t.Dials),
	}
}

// Traffic is what has passed between the servers of rounds so far, by their own count. A
// node that is down or has restarted counts for what it last reported.
func (c *Cluster) Traffic(ctx context.Context) (total Traffic) {
	nodes := c.Nodes()
	counts := make([]Traffic, len(nodes))
	var wg sync.WaitGroup
	for i, n := range nodes {
		if n.ID.Role != netconf.Gateway && n.ID.Role != netconf.Table {
			wg.Go(func() { counts[i] = n.traffic(ctx) })
		}
	}
	wg.Wait()

	for _, count := range counts {
		total = total.Plus(count)
	}
	return total
}

func (n *Node) traffic(ctx context.Context) Traffic {
	var stats Traffic
	body, err := n.cluster.operators[n.ID.Position-1].Do(ctx, api.Stats.Call(api.None{}, nil).At(n.ID))
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && json.Unmarshal(body, &stats) == nil {
		n.stats = stats
	}
	return n.earlierStats.Plus(n.stats)
}

// A Footprint is the resources that some nodes use at one moment, measured from
// outside.
type Footprint struct {
	Memory int64 `json:"memory_bytes"` // resident
	Disk   int64 `json:"disk_bytes"`   // the lengths of the files in their data folders
	Files  int64 `json:"open_files"`   // sockets too; Linux only
}

// Footprints adds up the nodes of each role.
func (c *Cluster) Footprints() map[netconf.Role]Footprint {
	all := map[netconf.Role]Footprint{}
	for _, n := range c.Nodes() {
		f := all[n.ID.Role]
		if p, err := n.latest(); err == nil && p.Running() {
			f.Memory += p.Resident()
			f.Files += int64(p.Files())
		}
		// Files are created and deleted during the walk, so errors are ignored.
		filepath.Walk(n.Data(), func(_ string, info fs.FileInfo, err error) error {
			if err == nil && !info.IsDir() {
				f.Disk += info.Size()
			}
			return nil
		})
		all[n.ID.Role] = f
	}
	return all
}
