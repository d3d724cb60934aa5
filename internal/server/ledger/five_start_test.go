//go:build unix

package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// beginWithoutTheFifth starts a new ledger on five replicas, and stops the last before anyone has been admitted.
func (c *cluster) beginWithoutTheFifth() {
	var dead atomic.Bool
	for _, i := range c.all {
		call := c.cfg[i].Call
		c.cfg[i].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
			var r request
			if json.Unmarshal(req, &r) == nil && r.Op == opAdmit && !dead.Load() {
				return nil, errors.New("lost")
			}
			return call(ctx, peer, req)
		}
	}

	c.init(0, c.all...)
	c.start(c.all...)
	c.joined(0, 1, 2)
	c.stop(4)
	dead.Store(true)
}

// Promise: one dead replica of five leaves a spare.
func TestAFourthJoinsIfTheFifthDiesAsALedgerBegins(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newClusterOf(t, five)
	c.beginWithoutTheFifth()
	c.joined(3)
	c.stop(0)
	c.put(3, 1, "with its vote", "with its vote")
}

// The fifth replica never confirmed the addresses, so it might accept a machine that the others have replaced.
func TestAStartRecordsNoAddressesThatAReplicaHasNotConfirmed(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c := newClusterOf(t, five)
	text := c.move(3, 0, 1, 2)
	c.cfg[3].Node = c.enrol(3, text)
	c.beginWithoutTheFifth()
	c.stalls(1, 3)

	nt.Must(c.cfg[4].Node.Net.Adopt(text))
	c.start(4)
	c.joined(3, 4)
}
