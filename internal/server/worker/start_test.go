package worker

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A watchedStore notes whether it has been run.
type watchedStore struct {
	Store
	ran atomic.Bool
}

func (s *watchedStore) Run(context.Context) { s.ran.Store(true) }

// Until it has caught up, a worker may believe a revoked replica. But it catches up by polling.
func TestAWorkerOnlyPollsUntilItHasCaughtUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, _ := nt.Found(func(d *netconf.Configuration) { d.Genesis = time.Now().Add(time.Hour) })
		store := new(watchedStore)
		caughtUp := make(chan struct{})
		w := New(Config{
			Net: n, Self: netconf.ID{Position: 1, Role: netconf.Worker}, Log: slog.New(slog.DiscardHandler),
			Client:    rpc.NewClient(rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return rpctest.Poll() })),
			CatchUp:   func(context.Context) { <-caughtUp },
			OpenStore: func(*Worker) Store { return store },
		})
		go w.Run(t.Context())

		time.Sleep(10 * time.Second)
		if !w.Clock.HasAgreed() || store.ran.Load() {
			t.Errorf("it has polled: %v; its store has run: %v", w.Clock.HasAgreed(), store.ran.Load())
		}
		close(caughtUp)
		time.Sleep(time.Second)
		if !store.ran.Load() {
			t.Error("the store did not run")
		}
	})
}
