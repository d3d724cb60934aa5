package configsync

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/protocol/netconf"
	"github.com/harborline/deaddrop/internal/server/api"
	"github.com/harborline/deaddrop/internal/server/rpc"
)

const publishTimeout = 10 * time.Second

// News is a signed description, some revocations, or both.
type News struct {
	Description []byte // the file's text
	Revocations []netconf.Revocation
}

// Publish hands news to a position's replicas, as its operator. When it returns
// nil, at least two have it in force and on disk, and all nodes will get it.
func Publish(ctx context.Context, client *rpc.Client, n *netconf.Network, position int, news News) error {
	body := answer{News: news}.encode()
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_, errs := client.BroadcastAll(ctx, api.Publish.Call(api.None{}, body).Each(n.All(position, netconf.Replica)))

	took := 0
	for _, err := range errs {
		if err == nil {
			took++
		}
	}
	if took <= netconf.Replicas/2 {
		return fmt.Errorf("%d of %d replicas took it, which is too few to be sure; see their logs and publish again: %w", took, netconf.Replicas, errors.Join(errs...))
	}
	return nil
}

// LearnRevocations gives n the revocations that a position's replicas hold, for a
// caller that follows no news. It returns once two have answered, one of which has
// all that was published; or with what it has, when no more will or ctx ends.
func LearnRevocations(ctx context.Context, client *rpc.Client, n *netconf.Network, position int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, _ := json.Marshal(question{Edition: math.MaxInt32}) // so that no configuration is sent

	var current atomic.Int32
	call := api.ConfigSync.Call(api.None{}, body)
	call.Check = func(b []byte) error {
		var a answer
		if a.decode(b) != nil || n.Revoke(a.Revocations...) != nil || a.Stale {
			return errors.New("the answer is malformed or stale")
		}
		if current.Add(1) > netconf.Replicas/2 {
			cancel()
		}
		return nil
	}
	client.BroadcastAll(ctx, call.Each(n.All(position, netconf.Replica)))
}
