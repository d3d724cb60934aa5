package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/harborline/deaddrop/internal/lab/effort"
	nt "github.com/harborline/deaddrop/internal/protocol/netconf/netconftest"
)

// Replica 0 plays an earlier release, which sends no version, and does not wait for the others to copy
// the old ledger's commits. It must not begin a ledger and take replica 1 along, which has copied none.
func TestAnEarlierReleaseBeginsNoLedger(t *testing.T) {
	effort.SkipUnlessFull(t)
	t.Parallel()
	c, keeper := withOneKeeper(t, replicas)
	earlier, present := c.cfg[0].Call, c.cfg[1].Call
	c.cfg[0].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
		var fields map[string]json.RawMessage
		json.Unmarshal(req, &fields)
		delete(fields, "Version")
		answer, err := earlier(ctx, peer, nt.Must(json.Marshal(fields)))
		if err != nil {
			return nil, err
		}
		var resp response
		json.Unmarshal(answer, &resp)
		resp.Status.Gathered = 50
		return json.Marshal(resp)
	}
	c.cfg[1].Call = func(ctx context.Context, peer int, req []byte) ([]byte, error) {
		var r request
		if json.Unmarshal(req, &r) == nil && peer == keeper && r.Op == opInherited {
			return nil, errors.New("lost")
		}
		return present(ctx, peer, req)
	}

	c.start(c.all...)
	time.Sleep(quiet)
	for _, i := range c.all {
		if c.node(i).ownStatus().Phase == running {
			t.Errorf("replica %d has started", i)
		}
	}
}
