package gossip

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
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
	Description []byte               `json:",omitempty"` // the file's text
	Revocations []network.Revocation `json:",omitempty"`
}

// Publish hands news to a position's replicas, as its operator. When it returns
// nil, at least two have it in force and on disk, and all nodes will get it.
func Publish(ctx context.Context, client *link.Client, n *network.Network, position int, news News) error {
	body, err := json.Marshal(news)
	if err != nil {
		return err
	}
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
