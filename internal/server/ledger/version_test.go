package ledger

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Replica 0 plays an earlier release, which would begin a ledger without importing the old one's commits.
// It must not do so, and take replica 1 along.
func TestAnEarlierReleaseBeginsNoLedger(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c, _ := withOneKeeper(t, replicas)
	call := c.cfg[0].Call
	c.cfg[0].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
		var fields map[string]json.RawMessage
		json.Unmarshal(req, &fields)
		fields["Version"] = nt.Must(json.Marshal(requestVersion - 1))
		return call(ctx, peer, nt.Must(json.Marshal(fields)))
	}

	c.start(c.all...)
	time.Sleep(quiet)
	for _, i := range c.all {
		if c.node(i).ownStatus().Phase == running {
			t.Errorf("replica %d has started", i)
		}
	}
}
