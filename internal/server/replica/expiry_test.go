package replica

import (
	"context"
	"crypto/rand"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/host/durable"
	"github.com/harborline/deaddrop/internal/lab/bubble"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
	"github.com/harborline/deaddrop/internal/protocol/record"
	"github.com/harborline/deaddrop/internal/server/rpc"
	"github.com/harborline/deaddrop/internal/server/rpc/rpctest"
)

// A replacedLedger begins at the round epoch, and has no commits. A replica is down, so every
// question about an earlier round waits for it.
type replacedLedger struct {
	Ledger
	epoch, closed uint64
}

func (l *replacedLedger) Forget(context.Context, uint64) error { return nil }

func (l *replacedLedger) Close(_ context.Context, below uint64, _ int) error {
	l.closed = below
	return nil
}

func (l *replacedLedger) Wait(ctx context.Context, round uint64, _ string) ([]byte, error) {
	if round < l.epoch {
		<-ctx.Done()
	}
	return record.Outcome.Encode(record.Ended{}), ctx.Err()
}

func (l *replacedLedger) Commits(ctx context.Context, next uint64) (record.Commits, error) {
	if next > 0 {
		<-ctx.Done()
	}
	return record.Commits{From: l.epoch, Below: max(l.epoch, l.closed)}, ctx.Err()
}

// Promise: a round that fails is called aborted, although one replica is lost.
func TestRoundsCloseAfterAReplacementWhileAReplicaIsDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		n, founders := nt.Found(func(d *netconf.Configuration) { d.Genesis = time.Now() })
		peers := rpctest.Peers(func(context.Context, netconf.ID, string, []byte) []byte { return rpctest.Poll() })
		l := &replacedLedger{epoch: 5}
		var logged strings.Builder
		r := New(Config{
			Net: n, Self: netconf.ID{Position: 1, Role: netconf.Replica}, Signing: founders.Signing(1), Client: rpc.NewClient(peers),
			Disk: durable.Dir(t.TempDir()), Random: rand.Reader, Wall: time.Now, Log: slog.New(slog.NewTextHandler(&logged, nil)), Ledger: l,
		})

		ctx, cancel := context.WithDeadline(t.Context(), n.Deadline(8))
		defer cancel()
		var wg sync.WaitGroup
		wg.Go(func() { r.poll(ctx) })
		wg.Go(func() { r.expireRounds(ctx) })
		wg.Wait()

		if l.closed != 8 {
			t.Errorf("the rounds below %d are closed, want those below 8", l.closed)
		}
		if got := strings.Count(logged.String(), "round aborted"); got != 3 {
			t.Errorf("%d rounds were logged as aborted, want only rounds 5 to 7", got)
		}
	})
}
