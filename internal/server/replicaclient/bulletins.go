package replicaclient

import (
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// Bulletins holds the latest bulletin of each replica. A replica that cannot hear suspects every
// worker, so a node believes only what a majority say. It is safe for concurrent use.
type Bulletins struct {
	majority int

	mu     sync.Mutex
	latest map[netconf.ID]datedBulletin
}

type datedBulletin struct {
	api.Bulletin
	received time.Time
}

// NewBulletins returns an empty set of bulletins, for the replicas of one position.
func NewBulletins(n *netconf.Network, position int) *Bulletins {
	return &Bulletins{majority: n.Majority(position), latest: map[netconf.ID]datedBulletin{}}
}

// Add replaces a replica's bulletin with a copy of the given one.
func (b *Bulletins) Add(replica netconf.ID, bulletin api.Bulletin) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.latest[replica] = datedBulletin{slices.Clone(bulletin), time.Now()}
}

// On returns the worst news of a worker that a majority of the replicas have just matched or exceeded.
func (b *Bulletins) On(worker netconf.ID) byte {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	news := make([]byte, 0, netconf.MaxReplicas)
	for _, bulletin := range b.latest {
		if now.Sub(bulletin.received) < rpc.FindingLife {
			news = append(news, bulletin.On(worker))
		}
	}

	if len(news) < b.majority {
		return api.NoNews
	}
	slices.Sort(news)
	return news[len(news)-b.majority]
}
