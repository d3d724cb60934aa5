package gossip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/deaddrop/internal/link"
	"github.com/harborline/deaddrop/internal/network"
)

const (
	publishRoute   = "/publish"
	publishTimeout = 10 * time.Second
)

// News is a signed description, some revocations, or both.
type News struct {
	Description []byte // the file's text
	Revocations []network.Revocation
}

// Publish hands news to a position's replicas, as its operator. When it returns
// nil, at least two have it in force and on disk, and all nodes will get it.
func Publish(ctx context.Context, client *link.Client, n *network.Network, position int, news News) error {
	body := answer{News: news}.encode()
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var errs [network.Replicas]error
	for i, to := range n.All(position, network.Replica) {
		calls.Go(func() { _, errs[i] = client.Do(ctx, link.Call{To: to, Path: publishRoute, Body: body}) })
	}
	calls.Wait()
	took := 0
	for _, err := range errs {
		if err == nil {
			took++
		}
	}
	if took <= network.Replicas/2 {
		return fmt.Errorf("%d of %d replicas took it, which is too few to be sure; see their logs and publish again: %w", took, network.Replicas, errors.Join(errs[:]...))
	}
	return nil
}

// LearnRevocations gives n the revocations that a position's replicas hold, for a
// caller that follows no news. It returns once two have answered, one of which has
// all that was published; or with what it has, when no more will or ctx ends.
func LearnRevocations(ctx context.Context, client *link.Client, n *network.Network, position int) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, _ := json.Marshal(question{Edition: math.MaxInt32}) // so that no description comes
	var calls sync.WaitGroup
	var sure atomic.Int32
	for _, from := range n.All(position, network.Replica) {
		calls.Go(func() {
			var a answer
			b, err := client.Do(ctx, link.Call{To: from, Path: newsRoute, Body: body, Limit: maxNews})
			if err != nil || a.decode(b) != nil || n.Revoke(a.Revocations...) != nil || a.Behind {
				return
			}
			if sure.Add(1) > network.Replicas/2 {
				cancel()
			}
		})
	}
	calls.Wait()
}
