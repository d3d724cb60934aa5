package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/protocol/wire"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

// An overloaded network lets only a share of its clients into each round (gateway/load.go). That is the median of what
// the gateways ask for, so one slow or stolen gateway does not count, and its clients go to the others.
// Each replica of position 1 works it out, and a gateway follows the majority. It is a hint, so it is not logged.

// A throttle is safe for concurrent use. Its zero value lets everybody in.
type throttle struct {
	mu       sync.Mutex
	gateways map[netconf.ID]reportedLoad
	first    time.Time // when the first report came
}

type reportedLoad struct {
	share    uint8
	received time.Time
}

func (t *throttle) serveLoad(_ context.Context, req rpc.Request, _ api.None) ([]byte, error) {
	if len(req.Body) != 1 {
		return nil, rpc.ErrBadRequest
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.gateways == nil {
		t.gateways = map[netconf.ID]reportedLoad{}
		t.first = time.Now()
	}
	t.gateways[req.From] = reportedLoad{req.Body[0], time.Now()}
	return nil, nil
}

// congested reports whether most gateways are under strain.
func (t *throttle) congested(period time.Duration) bool { return t.share(period) < wire.Everybody }

// share is the median of the recent reports.
func (t *throttle) share(period time.Duration) uint8 {
	t.mu.Lock()
	defer t.mu.Unlock()
	var reported []uint8
	for _, load := range t.gateways {
		if time.Since(load.received) < api.LoadPeriods*period {
			reported = append(reported, load.share)
		}
	}
	// A lone report counts only once the other gateways have had time to send theirs.
	if len(reported) > 1 || (len(reported) == 1 && time.Since(t.first) >= api.LoadPeriods*period) {
		slices.Sort(reported)
		return reported[len(reported)/2]
	}
	return wire.Everybody
}
