package replica

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/bits"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/mix"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// Replica 2 is away, and replica 1 comes back with an empty disk. One share is
// left, so the round lives on only through replica 0's memory.
func TestASecretIsRecoveredFromAPeersMemory(t *testing.T) {
	n, _ := nt.Found()
	secret := mix.Secret(bytes.Repeat([]byte("secret! "), 6))
	for name, c := range map[string]struct {
		memory    *mix.Secret
		recovered bool
	}{
		"it has the secret": {new(secret), true},
		"it has restarted":  {nil, false},
		"it has another":    {&mix.Secret{1}, false},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Second) // the losers of races linger
				disks := [2]durable.Dir{durable.Dir(t.TempDir()), durable.Dir(t.TempDir())}
				if err := disks[0].Write(durable.Name(shareFile, 1, secret.Hash()), sharing(netconf.MinReplicas).share(secret[:], 0)); err != nil {
					t.Fatal(err)
				}
				pair := bootPair(n, disks)
				if c.memory != nil {
					pair[0].secrets.set(1, c.memory)
				}
				got := recovered(t.Context(), pair[1], secret.Hash())
				if got != nil && *got != secret || c.recovered != (got != nil) {
					t.Fatalf("recovered a secret: %v; the right one: %v", got != nil, got != nil && *got == secret)
				}
				// It has stored its share again, so both may now lose their memory.
				if got = recovered(t.Context(), bootPair(n, disks)[0], secret.Hash()); c.recovered && (got == nil || *got != secret) {
					t.Error("the two disks do not give the secret")
				}
			})
		})
	}
}

// bootPair starts replicas 0 and 1, which can reach each other and nobody else.
func bootPair(n *netconf.Network, disks [2]durable.Dir) (pair [2]*Replica) {
	for k := range pair {
		self := netconf.ID{Position: 2, Role: netconf.Replica, Index: k}
		peers := rpctest.Peers(func(ctx context.Context, to netconf.ID, path string, body []byte) []byte {
			if to.Index >= len(pair) {
				return nil
			}
			return rpctest.Call(ctx, pair[to.Index], self, path, body)
		})
		pair[k] = New(Config{Net: n, Self: self, Client: rpc.NewClient(peers), Disk: disks[k], Wall: time.Now, Log: slog.New(slog.DiscardHandler)})
	}
	return pair
}

// recovered is round 1's secret after five seconds of trying, or nil.
func recovered(ctx context.Context, r *Replica, hash mix.Digest) *mix.Secret {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	r.secrets.recover(ctx, 1, hash)
	return r.secrets.entry(1).secret
}

// The plan is logged when distribute returns, so the shares that are synced by then are all that
// a failure may leave.
func TestEveryReplicaOfFiveThatAnswersSyncsItsShare(t *testing.T) {
	n, _ := nt.Found(nt.FiveReplicas)
	for silent := range 4 {
		bubble.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Second) // the losers of races linger
			var synced atomic.Int32
			peers := rpctest.Peers(func(ctx context.Context, to netconf.ID, _ string, _ []byte) []byte {
				if to.Index < silent {
					<-ctx.Done()
					return nil
				}
				time.Sleep(time.Duration(to.Index) * time.Millisecond)
				synced.Or(1 << to.Index)
				return []byte{}
			})
			store := newSecretStore(Config{Net: n, Self: netconf.ID{Position: 2, Role: netconf.Replica, Index: 4}, Client: rpc.NewClient(peers)}, nil)

			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			err := store.distribute(ctx, 1, &mix.Secret{1})
			if shares := bits.OnesCount(uint(synced.Load())); (err == nil) != (silent <= 2) || shares != 5-silent {
				t.Errorf("with %d replicas silent, %d shares were synced: %v", silent, shares, err)
			}
		})
	}
}

// A recordingDisk lists the writes and erasures that it is asked for.
type recordingDisk struct {
	durable.Folder
	unreadable bool
	calls      []string
}

func (d *recordingDisk) Open(name string) (durable.File, error) {
	if d.unreadable {
		return nil, errors.New("input/output error")
	}
	return d.Folder.Open(name)
}

func (d *recordingDisk) Write(name string, data []byte) error {
	d.calls = append(d.calls, "write")
	return d.Folder.Write(name, data)
}

func (d *recordingDisk) Erase(name string) error {
	d.calls = append(d.calls, "erase")
	return d.Folder.Erase(name)
}

func TestADamagedShareIsErasedAndAnUnreadableOneIsLeft(t *testing.T) {
	for unreadable, want := range map[bool][]string{false: {"erase", "write"}, true: nil} {
		disk := &recordingDisk{Folder: durable.Dir(t.TempDir()), unreadable: unreadable}
		nt.Must(0, disk.Folder.Write("share", []byte("a shard")))
		err := newSecretStore(Config{Disk: disk}, nil).store("share", []byte("a share"))
		if (err != nil) != unreadable || !slices.Equal(disk.calls, want) {
			t.Errorf("unreadable %v: the disk was told to %v, with the result %v", unreadable, disk.calls, err)
		}
	}
}
