package replica

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/durable"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/health"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/sleep"
)

// Gateways call each replica of position 1 a few times a second. They get the keys that
// seal clients' tickets, and learn which gateways have fallen silent. None of this goes
// through the ledger, so it works in a stall too.

// admissionsFile holds the gateways' last reports. A gateway that restarts needs its own, or
// it would give its clients' places to a flood, and the replicas may have restarted too.
const admissionsFile = "admissions"

// A gatewayRegistry is safe for concurrent use.
type gatewayRegistry struct {
	replica *Replica
	started time.Time

	mu       sync.Mutex
	heard    map[int]time.Time
	admitted map[int]record.Admissions // see admissions
	grew     bool                      // a gateway has reserved more places since the last save
}

func newGatewayRegistry(r *Replica) *gatewayRegistry {
	return &gatewayRegistry{replica: r, started: time.Now(), heard: map[int]time.Time{}}
}

// admissions returns the gateways' last reports. It reads the stored ones at its first
// call, because New must not touch the disk. The caller holds g.mu.
func (g *gatewayRegistry) admissions() map[int]record.Admissions {
	if g.admitted == nil {
		g.admitted = map[int]record.Admissions{}
		if stored, err := durable.Read(g.replica.Disk, admissionsFile); err == nil {
			json.Unmarshal(stored, &g.admitted) // the reports are only hints
		}
	}
	return g.admitted
}

// storeAdmissions saves the reports until ctx ends: once a period, and sooner when a
// gateway has reserved more places, since it would give those out twice if they were lost.
func (g *gatewayRegistry) storeAdmissions(ctx context.Context) {
	r := g.replica
	durable.Tidy(r.Disk, admissionsFile)
	saved := time.Now()
	for sleep.For(ctx, time.Second) {
		var reports []byte
		g.mu.Lock()
		if g.grew || time.Since(saved) >= r.Net.Period {
			reports, _ = json.Marshal(g.admissions()) // numbers always encode
			g.grew = false
		}
		g.mu.Unlock()

		if reports != nil {
			saved = time.Now()
			r.Disk.Write(admissionsFile, reports) // a disk that fails is reported when a share is stored
		}
	}
}

func (g *gatewayRegistry) serve(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	var report record.Admissions
	if err := json.Unmarshal(req.Body, &report); err != nil {
		return nil, rpc.ErrBadRequest
	}
	from := req.From.Index

	g.mu.Lock()
	defer g.mu.Unlock()
	g.heard[from] = time.Now()
	if report.Round > 0 {
		g.grew = g.grew || report.Reserved > g.admissions()[from].Reserved
		g.admissions()[from] = report
	}

	news := record.GatewayNews{Keys: g.replica.ticketKeys.list(), Admissions: g.admissions()[from]}
	for _, id := range g.replica.Net.All(1, netconf.Gateway) {
		last, ok := g.heard[id.Index]
		if !ok {
			last = g.started
		}
		if time.Since(last) > g.replica.Net.GatewaySilence() {
			news.Down = append(news.Down, id.Index)
		}
	}
	return json.Marshal(news)
}

// report adds up the reserved places, because an operator cannot ask a gateway for a report.
func (g *gatewayRegistry) report(r *health.Report) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, id := range g.replica.Net.All(1, netconf.Gateway) {
		r.Reserved += g.admissions()[id.Index].Reserved
	}
}
