package worker_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/onion"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

func TestOnlyAWorkerThatFallsBehindAsksForHelp(t *testing.T) {
	const onions = 3000
	n, _ := nt.Found()
	atLastPosition(t, n, func(_ context.Context, l *lone) {
		time.Sleep(100 * time.Millisecond) // its own shard is peeled
		r := nt.Must(l.Round(1))
		input := make([]byte, onions*onion.SizeAt(onion.Positions))

		if err := r.PeelSlowly(input, time.Millisecond); err != nil || l.multiplied.Load() > 0 {
			t.Errorf("a quick worker had %d points multiplied, and ended with %v", l.multiplied.Load(), err)
		}
		if err := r.PeelSlowly(input, 100*time.Millisecond); err != nil || l.multiplied.Load() < onions*3/4 || l.multiplied.Load() > onions {
			t.Errorf("a slow worker had %d of %d points multiplied, and ended with %v", l.multiplied.Load(), onions, err)
		}
	})
}

// The speed of its help would show when a step on mailboxes ends, in spite of the jitter.
func TestAWorkerGivesNoHelpDuringASecretStep(t *testing.T) {
	n, _ := nt.Found()
	atLastPosition(t, n, func(ctx context.Context, l *lone) {
		helps := func() bool { return rpctest.Call(ctx, l, l.Self, "/multiply/1", make([]byte, onion.KeySize)) != nil }
		time.Sleep(100 * time.Millisecond)
		if !helps() {
			t.Error("an idle worker gave no help")
		}

		var scattered time.Time
		var asking sync.WaitGroup
		asking.Go(func() {
			rpctest.Call(ctx, l, l.Self, "/cell/1/1/0", nil)
			scattered = time.Now()
		})
		synctest.Wait()
		if helps() {
			t.Error("it helped during a scatter's jitter")
		}
		rpctest.Call(ctx, l, l.Self, "/multiply/1", nil)
		idle := time.Now()
		asking.Wait()
		if !idle.Equal(scattered) || !helps() {
			t.Errorf("it was idle %v after its cell had left", idle.Sub(scattered))
		}

		asking.Go(func() { rpctest.Call(ctx, l, l.Self, "/back/1/0/0", nil) })
		synctest.Wait()
		if helps() {
			t.Error("it helped during a match's jitter")
		}
		asking.Wait()
	})
}
