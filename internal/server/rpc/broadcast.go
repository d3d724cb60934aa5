package rpc

import (
	"context"
	"sync"
)

// A Broadcast is a request that goes to several nodes at once, and waits for a quorum.
// Its fields mean the same as those of a Hedge.
type Broadcast struct {
	Calls []Call
	Need  int
	Once  bool
	Final error
}

// Broadcast returns the first Need answers. Unless Once or Final says otherwise, it
// repeats the calls that fail until ctx ends.
func (c *Client) Broadcast(ctx context.Context, b Broadcast) ([]Answer, error) {
	h := Hedge{Calls: b.Calls, Need: b.Need, Once: b.Once, Final: b.Final}
	return c.fanOut(ctx, h, len(b.Calls))
}

// BroadcastAll makes each call once, concurrently, and waits for all of them. The bodies
// and errors are in the order of the calls.
func (c *Client) BroadcastAll(ctx context.Context, calls []Call) ([][]byte, []error) {
	bodies := make([][]byte, len(calls))
	errs := make([]error, len(calls))
	var wg sync.WaitGroup
	for i, call := range calls {
		wg.Go(func() { bodies[i], errs[i] = c.Do(ctx, call) })
	}
	wg.Wait()
	return bodies, errs
}
