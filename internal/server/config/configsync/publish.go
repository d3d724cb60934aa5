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

// An Update is a signed network configuration, some revocations, or both.
type Update struct {
	Configuration []byte // the file's text
	Revocations   []netconf.Revocation
}

// Publish sends an update to a position's replicas, as its operator. When it returns
// nil, a majority has applied it and stored it, and every node will receive it.
func Publish(ctx context.Context, client *rpc.Client, n *netconf.Network, position int, update Update) error {
	body := syncResponse{Update: update}.encode()
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_, errs := client.BroadcastAll(ctx, api.Publish.Call(api.None{}, body).Each(n.All(position, netconf.Replica)))

	stored := 0
	for _, err := range errs {
		if err == nil {
			stored++
		}
	}
	if stored < n.Majority(position) {
		return fmt.Errorf("%d of %d replicas took it, which is too few to be sure; see their logs and publish again: %w", stored, n.Replicas(position), errors.Join(errs...))
	}
	return nil
}

// LearnRevocations gives n the revocations that a position's replicas hold, for a caller
// that runs no Follower. It returns once a majority has answered, since any majority has all
// that was published. It returns with what it has if too few answer or ctx ends.
func LearnRevocations(ctx context.Context, client *rpc.Client, n *netconf.Network, position int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, _ := json.Marshal(syncRequest{Edition: math.MaxInt32}) // so that no configuration is sent

	var current atomic.Int32
	call := api.ConfigSync.Call(api.None{}, body)
	call.Check = func(b []byte) error {
		var a syncResponse
		if a.decode(b) != nil || n.Revoke(a.Revocations...) != nil || a.Stale {
			return errors.New("the answer is malformed or stale")
		}
		if int(current.Add(1)) >= n.Majority(position) {
			cancel()
		}
		return nil
	}
	client.BroadcastAll(ctx, call.Each(n.All(position, netconf.Replica)))
}
