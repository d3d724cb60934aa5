package replica

import (
	"context"
	"io/fs"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/protocol/ticket"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A hungDisk opens and lists nothing until the test ends.
type hungDisk struct {
	durable.Folder
	testEnded <-chan struct{}
}

func (d hungDisk) Open(string) (durable.File, error) {
	<-d.testEnded
	return nil, fs.ErrClosed
}

func (d hungDisk) List() ([]string, error) {
	<-d.testEnded
	return nil, fs.ErrClosed
}

// replicaOnHungDisk returns a replica whose peers have the secret that round 1's plan names.
func replicaOnHungDisk(t *testing.T) *Replica {
	n, _ := nt.Found(func(d *netconf.Configuration) { d.Genesis = time.Now() })
	secret := mix.Secret{1, 2, 3}
	plan := record.Plan.Encode(record.Planned{Secret: secret.Hash()})
	peers := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return slices.Clone(secret[:]) })
	return New(Config{
		Net: n, Self: netconf.ID{Position: 1, Role: netconf.Replica}, Ledger: plannedRound{plan: plan},
		Client: rpc.NewClient(peers), Disk: hungDisk{testEnded: t.Context().Done()}, Wall: time.Now, Log: slog.New(slog.DiscardHandler),
	})
}

// A plannedRound is a ledger that never gets further than a plan.
type plannedRound struct {
	Ledger
	plan []byte
}

func (plannedRound) Healthy() bool { return false }

func (l plannedRound) Wait(ctx context.Context, _ uint64, kind string) ([]byte, error) {
	if kind == string(record.Plan) {
		return l.plan, nil
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestAHungDiskKeepsNoRoundSecretInMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := replicaOnHungDisk(t)
		ctx, endRound := context.WithCancel(t.Context())
		defer endRound()
		go r.drive(ctx, 1)

		held := r.secrets.entry(1)
		<-held.ready
		secret := held.secret
		time.Sleep(time.Second)
		endRound()
		time.Sleep(time.Second)

		r.secrets.mu.Lock()
		defer r.secrets.mu.Unlock()
		if *secret != (mix.Secret{}) {
			t.Error("the secret has outlasted its round")
		}
	})
}

func TestAHungDiskKeepsNoExpiredTicketKeyInMemory(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := replicaOnHungDisk(t).epochs
		key := &heldKey{secret: ticket.Secret{1}, statement: wire.Statement{FirstRound: 1}}
		hash := hashOf(&key.secret)
		s.held[hash] = key
		go s.run(t.Context())

		time.Sleep(12*time.Hour - 90*time.Second)
		if s.key(hash) == nil {
			t.Fatal("the key was erased before it expired")
		}
		time.Sleep(4 * time.Minute)
		if s.key(hash) != nil || key.secret != (ticket.Secret{}) {
			t.Error("the expired key is still in memory")
		}
	})
}

// Each call that hangs holds a thread, an open file or a share.
func TestALimitedNumberOfCallsWaitForAHungDisk(t *testing.T) {
	for name, call := range map[string]func(*Replica){
		"read a round's share": func(r *Replica) {
			r.secrets.serveShare(context.Background(), rpc.Request{Body: make([]byte, len(mix.Digest{}))}, 1)
		},
		"read a ticket key's share": func(r *Replica) { r.epochs.keyOrShare(1, mix.Digest{}) },
		"store a share":             func(r *Replica) { r.secrets.store("share", []byte("a share")) },
		"erase shares":              func(r *Replica) { r.secrets.eraseFiles(r.secrets.ended) },
	} {
		bubble.Test(t, func(t *testing.T) {
			r := replicaOnHungDisk(t)
			var waiting atomic.Int32
			for range 3 * durable.MaxBacklog {
				waiting.Add(1)
				go func() {
					defer waiting.Add(-1)
					call(r)
				}()
			}

			time.Sleep(time.Second)
			if got := waiting.Load(); got != durable.MaxBacklog {
				t.Errorf("%s: %d calls wait, want %d", name, got, durable.MaxBacklog)
			}
		})
	}
}
