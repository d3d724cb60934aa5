package replica

import (
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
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

// ticketKeyFile holds a random salt. A ticket key derives from that and the position's
// signing key, so the data folder alone does not give it away, and erasing the file
// erases the key. It is on disk so that restarting the whole position does not force
// every client into a handshake.
const ticketKeyFile = "ticketkey"

// admissionsFile holds the gateways' last reports. A gateway that restarts needs its own, or
// it would give its clients' places to a flood, and the replicas may have restarted too.
const admissionsFile = "admissions"

// A gatewayRegistry is safe for concurrent use.
type gatewayRegistry struct {
	replica *Replica
	started time.Time

	mu       sync.Mutex
	keys     []record.TicketKey
	heard    map[int]time.Time
	admitted map[int]record.Admissions // see admissions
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

// storeAdmissions saves the reports once a period, until ctx ends.
func (g *gatewayRegistry) storeAdmissions(ctx context.Context) {
	r := g.replica
	durable.Tidy(r.Disk, admissionsFile)
	for sleep.For(ctx, r.Net.Period) {
		g.mu.Lock()
		reports, _ := json.Marshal(g.admissions()) // numbers always encode
		g.mu.Unlock()
		r.Disk.Write(admissionsFile, reports) // a disk that fails is reported when a share is stored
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
		g.admissions()[from] = report
	}

	news := record.GatewayNews{Keys: g.keys, Admissions: g.admissions()[from]}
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

// rotateKeys keeps a current ticket key, and erases old ones, until ctx ends.
func (g *gatewayRegistry) rotateKeys(ctx context.Context) {
	r := g.replica
	if r.clock.Agreed(ctx) != nil {
		return
	}
	keys := g.loadKeys()

	var swept uint64
	for running := true; running; running = sleep.For(ctx, time.Second) {
		open := r.Net.RoundAt(r.clock.Now())
		revoked := r.Net.LastRevocation(1)
		expired := func(round uint64) bool { return r.Net.TicketKeyExpired(round, open) }
		keys = slices.DeleteFunc(keys, func(k record.TicketKey) bool { return expired(k.Round) })

		// The disk may also have keys that could not be loaded, or erased at the first try.
		if swept != open {
			swept = open
			if err := durable.Sweep(r.Disk, ticketKeyFile, expired, r.Disk.Erase); err != nil {
				r.Log.Error("could not erase an old ticket key", "err", err)
			}
		}

		current := func(k record.TicketKey) bool { return k.Revoked >= revoked && !r.Net.TicketKeyDue(k.Round, open) }
		if !slices.ContainsFunc(keys, current) {
			if key, err := g.newKey(open, revoked); err == nil {
				keys = append(keys, key)
			}
		}

		g.mu.Lock()
		g.keys = slices.Clone(keys[max(0, len(keys)-record.MaxTicketKeys):])
		g.mu.Unlock()
	}
}

func (g *gatewayRegistry) newKey(round uint64, revoked int64) (record.TicketKey, error) {
	r := g.replica
	salt := make([]byte, 32)
	defer clear(salt)
	if _, err := io.ReadFull(r.Random, salt); err != nil {
		return record.TicketKey{}, err
	}
	key, err := g.deriveKey(salt, round, revoked)
	if err != nil {
		return record.TicketKey{}, err
	}

	// A key that is only in memory still works, until this replica and a gateway have both restarted.
	if err := r.Disk.Write(durable.Name(ticketKeyFile, round, revoked), salt); err != nil {
		r.Log.Warn("could not store a ticket key", "err", err)
	}
	return key, nil
}

// loadKeys returns the stored keys, oldest first. It leaves out any that it cannot read.
func (g *gatewayRegistry) loadKeys() (keys []record.TicketKey) {
	disk := g.replica.Disk
	names, _ := disk.List()
	for _, name := range names {
		var round uint64
		var revoked int64
		fmt.Sscanf(name, ticketKeyFile+"-%d-%d", &round, &revoked)
		if name != durable.Name(ticketKeyFile, round, revoked) {
			continue
		}
		salt, err := durable.Read(disk, name)
		if err != nil || len(salt) != 32 {
			continue
		}
		if key, err := g.deriveKey(salt, round, revoked); err == nil {
			keys = append(keys, key)
		}
		clear(salt)
	}
	slices.SortFunc(keys, func(a, b record.TicketKey) int { return cmp.Compare(a.Round, b.Round) })
	return keys
}

func (g *gatewayRegistry) deriveKey(salt []byte, round uint64, revoked int64) (record.TicketKey, error) {
	r := g.replica
	signing := r.Signing(r.Net.At(round).Positions[0].SigningKey)
	if signing == nil {
		return record.TicketKey{}, errors.New("signing_key lacks the key of that round's edition")
	}

	key := record.TicketKey{Round: round, Revoked: revoked}
	derived, err := hkdf.Key(sha256.New, signing.Seed(), salt, "deaddrop ticket key", len(key.ID)+len(key.Secret))
	if err != nil {
		return record.TicketKey{}, err
	}
	defer clear(derived)
	copy(key.Secret[:], derived[copy(key.ID[:], derived):])
	return key, nil
}
