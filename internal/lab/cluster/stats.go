package cluster

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"

	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/network"
)

// WANBytes is the traffic between positions so far, by the nodes' own count. A
// node that is down or has restarted counts for what it last reported.
func (c *Cluster) WANBytes(ctx context.Context) int64 {
	var total atomic.Int64
	var wg sync.WaitGroup
	for _, n := range c.servers {
		if n.ID.Role != network.Gateway {
			wg.Go(func() { total.Add(n.wanBytes(ctx)) })
		}
	}
	wg.Wait()
	return total.Load()
}

func (n *Node) wanBytes(ctx context.Context) int64 {
	var stats link.Stats
	body, err := n.cluster.operators[n.ID.Position-1].Do(ctx, link.Call{To: n.ID, Path: "/stats", Limit: 4 << 10})
	n.mu.Lock()
	defer n.mu.Unlock()
	if err == nil && json.Unmarshal(body, &stats) == nil {
		n.wan = stats.WANBytes
	}
	return n.earlierWAN + n.wan
}
