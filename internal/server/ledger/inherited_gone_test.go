package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	"github.com/harborline/deaddrop/internal/protocol/netconf"
)

// Promise: a replica with an empty disk catches up before it answers. An earlier ledger's boards outlast
// its replies, and gateways and workers take one replica's ErrGone as final.
func TestAnEmptiedReplicaCallsNoEarlierRoundGoneBeforeItHasAsked(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := bootCluster(t)
	c.commit(0, 3)
	c.replace()
	c.joined(c.all...)
	for round := range uint64(netconf.Retention + 1) {
		c.commit(1, 52+round)
	}

	c.stop(0)
	c.restore(0, "")
	var heard atomic.Bool
	call := c.cfg[0].Call
	c.cfg[0].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
		var r request
		if json.Unmarshal(req, &r) == nil && r.Op == opInherited && (peer == 2 || !heard.Load()) {
			return nil, errors.New("lost")
		}
		return call(ctx, peer, req)
	}
	c.start(0)
	_, err := c.node(0).Wait(c.within(patience), 52, outcomeKind)
	check(t, err)
	if _, err := c.node(0).Wait(c.within(quiet), 3, outcomeKind); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("before any other replica has answered: %v", err)
	}

	heard.Store(true)
	if got, err := c.node(0).Wait(c.within(patience), 3, outcomeKind); err != nil || !isCommit(got) {
		t.Errorf("round 3 has %s, and the error %v", got, err)
	}
	if _, err := c.node(0).Wait(c.within(patience), 4, outcomeKind); !errors.Is(err, ErrGone) {
		t.Errorf("a round that nobody has: %v", err)
	}
}
